as: 64500
router_id: 192.0.2.1

ports:
{{- range $index, $link := .}}
  - name: {{.Name}}
    card: {{$index}}
    ipv4: {address: {{index .Local 0}}, peer: {{index .Remote 0}}}
    bfd: {disabled: true}
{{- end}}

neighbors:
{{- range $index, $link := .}}
  - {address: {{index .Remote 0}}, as: {{.RemoteAS}}, import: accept, export: {{if $index}}reject{{else}}accept{{end}}}
{{- end}}
