name: {{.Name}}
as: 64500
router_id: {{.LoopbackIPv4}}
loopback: {ipv4: {{.LoopbackIPv4}}, ipv6: "{{.LoopbackIPv6}}"}
isis: {net: 49.0001.0000.0000.{{printf "%04d" .SystemID}}.00, password: audit}
chassis: {card_count: {{.CardCount}}, fabric: "{{.Network}}.1:11900", api: "{{.Network}}.1:{{.APIPort}}"}
bgp: {grace_period: {{.GracePeriod}}, nonstop_routing: {{.NonstopRouting}}}
interfaces:
{{- range .Links}}
  - {name: {{.Device}}, card: {{.Card}}, device: {{.Device}}, ipv4: {{.IPv4}}, ipv6: "{{.IPv6}}", isis: {metric: 10}}
{{- end}}
{{- range .Neighbors}}
  - name: port-{{.Index}}
    card: {{.Card}}
    device: port-{{.Index}}
    ipv4: 10.0.{{.Index}}.1/30
    ipv6: "2001:db8:{{printf "%x" .Index}}::1/64"
    peer: {ipv4: 10.0.{{.Index}}.2, ipv6: "2001:db8:{{printf "%x" .Index}}::2"}
{{- end}}
neighbors:
{{- range $index, $link := .Links}}
  - address: {{.PeerLoopback}}
    as: 64500
    description: {{if eq $index 0}}request-0{{else}}backbone{{end}}
    update_source: loopback
    families: [ipv4, ipv6]
    route_reflector_client: {{.IsClient}}
{{- end}}
{{- range .Neighbors}}
  - address: 10.0.{{.Index}}.2
    as: {{.AS}}
    families: [ipv4, ipv6]
    hold_time: 9s
    passive: {{.Passive}}
    import: validate
    export: accept
{{- end}}
{{- if .Neighbors}}
rpki: {caches: ["{{.Cache}}"]}
policies:
  validate:
    - {match: {rpki: invalid}, action: reject}
    - {action: accept}
{{- end}}
