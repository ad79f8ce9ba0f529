as: 64500
router_id: 192.0.2.1
{{- with .Machines}}
chassis:
  fabric: 0.0.0.0:11900
  api: 0.0.0.0:{{$.APIPort}}
  machines: {processor-0: {{index . 0}}, processor-1: {{index . 1}}, cards: {{index . 2}}}
{{- else}}
chassis: {fabric: "{{.Network}}.1:11900", api: "{{.Network}}.1:{{.APIPort}}"}
{{- end}}
bgp: {grace_period: {{.GracePeriod}}{{if .DisablesNonstopRouting}}, nonstop_routing: false{{end}}}
ports:
{{- range .Neighbors}}
  - name: port-{{.Index}}
    card: {{.Card}}
    ipv4: {address: 10.0.{{.Index}}.1, peer: 10.0.{{.Index}}.2}
    ipv6: {address: "2001:db8:{{printf "%x" .Index}}::1", peer: "2001:db8:{{printf "%x" .Index}}::2"}
    transport: {local: "{{.Local}}:14754", remote: "{{.Remote}}:14754"}
    bfd:
      transport: {local: "{{.Local}}:13784", remote: "{{.Remote}}:13784"}
{{- end}}
neighbors:
{{- range .Neighbors}}
  - address: 10.0.{{.Index}}.2
    as: {{.AS}}
    description: {{if eq .Index 0}}request-0{{else}}emulated{{end}}
    families: [ipv4, ipv6]
    hold_time: 9s
    passive: {{.Passive}}
    import: {{if .Demoted}}demote{{else if .Tagged}}from-customer{{else}}accept{{end}}
    export: {{if .Filtered}}omit-aggregates{{else if .Restricted}}customers-only{{else}}accept{{end}}
    transport: {local: "{{.Local}}:10179", remote: "{{.Remote}}:10179"}
{{- end}}
prefix_lists:
  aggregates: [0.0.0.0/0 le 20]
policies:
  from-customer:
    - {set: {add_communities: ["65001:0"]}, action: accept}
  customers-only:
    - {match: {communities: ["65001:0"]}, action: accept}
  demote:
    - {match: {prefix_list: aggregates}, action: reject}
    - {set: {local_preference: 50}, action: accept}
  omit-aggregates:
    - {match: {prefix_list: aggregates}, action: reject}
    - {action: accept}
