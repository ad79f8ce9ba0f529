VERSION := $(shell sed -n 's/^const Release = "\(.*\)"/\1/p' internal/platform/buildinfo/version.go)
GOARCH ?= $(shell go env GOARCH)
NFPM ?= go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0

export CGO_ENABLED := 0

.PHONY: build test package clean

build:
	go build -trimpath -o bin/nsfr ./cmd/nsfr

test:
	go test ./...

# Writes dist/nsfr and dist/nsfr_VERSION_GOARCH.deb. The tools run with an empty
# GOARCH, so that `make package GOARCH=arm64` works on any machine. The state of
# example routers holds credentials and stays out of the package.
package:
	GOOS=linux GOARCH=$(GOARCH) go build -trimpath -ldflags='-s -w' -o dist/nsfr ./cmd/nsfr
	rm -rf dist/examples
	tar -c --exclude=state examples | tar -x -C dist
	mkdir -p dist/completion
	for shell in bash zsh fish; do \
		GOARCH= go run -trimpath ./cmd/nsfr completion $$shell > dist/completion/nsfr.$$shell || exit; \
	done
	printf 'nsfr (%s) unstable; urgency=medium\n\n  * See /usr/share/doc/nsfr/CHANGELOG.md.\n\n -- %s  %s\n' $(VERSION) \
		"$$(sed -n 's/^maintainer: //p' packaging/nfpm.yaml)" "$$(date -R -r CHANGELOG.md)" | gzip -9n > dist/changelog.gz
	GOARCH= VERSION=$(VERSION) ARCHITECTURE=$(GOARCH) $(NFPM) package --config packaging/nfpm.yaml --packager deb --target dist

clean:
	rm -rf bin dist
