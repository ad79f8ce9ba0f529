{{$zone := ""}}{{if .LinkLocal}}{{$zone = print "%" .DaemonLink.Name}}{{end -}}
as: 64500
router_id: {{index .DaemonLink.Local 0}}
bgp: {nonstop_routing: {{.NonstopRouting}}{{if .GracePeriod}}, grace_period: {{.GracePeriod}}{{end}}}

ports:
  - name: daemon
    card: 0
    ipv4: {address: {{index .DaemonLink.Local 0}}, peer: {{index .DaemonLink.Remote 0}}}
    ipv6: {address: "{{index .DaemonLink.Local 1}}{{$zone}}", peer: "{{index .DaemonLink.Remote 1}}"}
{{- if not .BFDFamily}}
    bfd: {disabled: true}
{{- else if eq .BFDFamily "ipv6"}}
    bfd: {transport: {local: "[{{index .DaemonLink.Local 1}}{{$zone}}]:3784", remote: "[{{index .DaemonLink.Remote 1}}]:3784"}}
{{- end}}
  - name: source
    card: 1
    ipv4: {address: {{index .SourceLink.Local 0}}, peer: {{index .SourceLink.Remote 0}}}
    ipv6: {address: "{{index .SourceLink.Local 1}}", peer: "{{index .SourceLink.Remote 1}}"}
    bfd: {disabled: true}

peer_groups:
  daemon:
    as: {{.DaemonLink.RemoteAS}}
    route_reflector_client: {{.Internal}}
    graceful_restart: {{not .NoGracefulRestart}}
    import: accept
    export: accept
{{- if .Password}}
    password: "{{.Password}}"
{{- end}}
{{- if .HoldTime}}
    hold_time: {{.HoldTime}}
{{- end}}
    ttl_security: {{.TTLSecurity}}
  source: {as: {{.SourceLink.RemoteAS}}, import: accept, export: accept}

neighbors:
{{- range .ListDaemonSessions}}
  - {address: "{{.Remote}}", peer_group: daemon, families: [{{range .Families}}{{.}}, {{end}}]}
{{- end}}
{{- range .SourceLink.Remote}}
  - {address: "{{.}}", peer_group: source}
{{- end}}
