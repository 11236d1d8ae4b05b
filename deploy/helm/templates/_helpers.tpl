{{- define "quillmark.labels" -}}
app.kubernetes.io/name: quillmark
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The name of a zone's StatefulSet, from a list of the release's name and the zone. */}}
{{- define "quillmark.set" -}}
{{ compact . | join "-" }}
{{- end }}
