# The Debian package. `make package` builds it.
name: nsfr
version: ${VERSION}
arch: ${ARCHITECTURE}
section: net
priority: optional
maintainer: The nsfr developers <nsfr@example.invalid>
description: |
  BGP router with hitless route processor switchover
  nsfr keeps forwarding when its route processor fails, using BGP graceful
  restart and BFD. It includes a lab that runs fleets of routers.
umask: 0o022
contents:
  - {src: dist/nsfr, dst: /usr/bin/nsfr}
  - {src: packaging/nsfr.service, dst: /lib/systemd/system/nsfr.service}
  - {src: packaging/router.yaml, dst: /etc/nsfr/router.yaml, type: config|noreplace}
  - {src: packaging/needrestart.conf, dst: /etc/needrestart/conf.d/nsfr.conf, type: config|noreplace}
  - {src: dist/changelog.gz, dst: /usr/share/doc/nsfr/changelog.gz}
  - {src: README.md, dst: /usr/share/doc/nsfr/README.md}
  - {src: journal, dst: /usr/share/doc/nsfr/journal, type: tree}
  - {src: CHANGELOG.md, dst: /usr/share/doc/nsfr/CHANGELOG.md}
  - {src: dist/completion/nsfr.bash, dst: /usr/share/bash-completion/completions/nsfr}
  - {src: dist/completion/nsfr.zsh, dst: /usr/share/zsh/vendor-completions/_nsfr}
  - {src: dist/completion/nsfr.fish, dst: /usr/share/fish/vendor_completions.d/nsfr.fish}
  - {src: docs, dst: /usr/share/doc/nsfr/docs, type: tree}
  - {src: dist/examples, dst: /usr/share/doc/nsfr/examples, type: tree}
scripts:
  postinstall: packaging/postinst
  preremove: packaging/prerm
  postremove: packaging/postrm
