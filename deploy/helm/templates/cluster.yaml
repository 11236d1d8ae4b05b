{{- $zones := .Values.zones | default (list "") }}
{{- if lt (mul (len $zones) .Values.nodes) 3 }}
{{- fail "a cluster needs at least three nodes" }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "quillmark.labels" . | nindent 4 }}
data:
  cluster.toml: |
    groups = {{ int64 .Values.groups }}
    {{- range $place, $zone := $zones }}
    {{- range $index := until (int $.Values.nodes) }}
    {{- $id := add (mul $place 1000) $index 1 }}
    {{- $set := include "quillmark.set" (list $.Release.Name $zone) }}
    {{- $host := printf "%s-%d.%s.%s.svc" $set $id $.Release.Name $.Release.Namespace }}

    [[nodes]]
    id = {{ $id }}
    client = "{{ $host }}:7100"
    peer = "{{ $host }}:7200"
    {{- with $zone }}
    zone = {{ quote . }}
    {{- end }}
    {{- end }}
    {{- end }}
