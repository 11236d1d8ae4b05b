{{- $zones := .Values.zones | default (list "") }}
{{- if lt (mul (len $zones) .Values.nodes) (int .Values.replicas) }}
{{- fail "a cluster needs at least as many nodes as replicas" }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "quillmark.labels" . | nindent 4 }}
data:
  cluster.toml: |
    groups = {{ int64 .Values.groups }}
    {{- if ne (int .Values.replicas) 3 }}
    replicas = {{ int .Values.replicas }}
    {{- end }}
    {{- range $set := include "quillmark.sets" . | fromJsonArray }}
    {{- range $index := until (int $set.count) }}
    {{- $id := add $set.first $index }}
    {{- $host := printf "%s-%d.%s.%s.svc" $set.name $id $.Release.Name $.Release.Namespace }}

    [[nodes]]
    id = {{ $id }}
    client = "{{ $host }}:7100"
    peer = "{{ $host }}:7200"
    {{- with $set.zone }}
    zone = {{ quote . }}
    {{- end }}
    {{- if $set.witness }}
    witness = true
    {{- end }}
    {{- end }}
    {{- end }}
