{{- define "quillmark.labels" -}}
app.kubernetes.io/name: quillmark
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The name of a zone's StatefulSet, from a list of the release's name and the zone. */}}
{{- define "quillmark.set" -}}
{{ compact . | join "-" }}
{{- end }}

{{/* Nothing that selects the nodes by their release may match these. */}}
{{- define "quillmark.adminLabels" -}}
app.kubernetes.io/name: quillmark-admin
app.kubernetes.io/instance: {{ printf "%s-admin" .Release.Name | quote }}
{{- end }}

{{- define "quillmark.nodeId" -}}
- name: NODE_ID
  valueFrom:
    fieldRef:
      fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
{{- end }}

{{- define "quillmark.podSecurity" -}}
runAsNonRoot: true
fsGroup: 7100
fsGroupChangePolicy: OnRootMismatch
seccompProfile: { type: RuntimeDefault }
{{- end }}

{{- define "quillmark.containerSecurity" -}}
allowPrivilegeEscalation: false
readOnlyRootFilesystem: true
capabilities: { drop: [ALL] }
{{- end }}
