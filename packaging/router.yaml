# Set as, router_id and chassis before the first start: a commit cannot change them.
# Afterwards, apply edits with `nsfr config commit /etc/nsfr/router.yaml`.
# Reference: /usr/share/doc/nsfr/docs/configuration.md
as: 64500
router_id: 192.0.2.1

chassis:
  state_directory: /var/lib/nsfr

# ports:
#   - name: uplink
#     card: 0
#     ipv4: {address: 192.0.2.1, peer: 192.0.2.2}
#
# neighbors:
#   - address: 192.0.2.2
#     as: 64501
#     import: accept
#     export: reject
