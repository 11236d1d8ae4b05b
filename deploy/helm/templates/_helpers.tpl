{{- define "quillmark.labels" -}}
app.kubernetes.io/name: quillmark
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The name of a zone's StatefulSet, from a list of the release's name and the zone. */}}
{{- define "quillmark.set" -}}
{{ compact . | join "-" }}
{{- end }}

{{/* What differs between the StatefulSets, as a list in JSON: one for each zone, and the witness's. */}}
{{- define "quillmark.sets" -}}
{{- $sets := list }}
{{- range $place, $zone := .Values.zones | default (list "") }}
{{- $name := include "quillmark.set" (list $.Release.Name $zone) }}
{{- $sets = append $sets (dict "name" $name "zone" $zone "first" (add (mul $place 1000) 1) "count" $.Values.nodes
      "witness" false "resources" $.Values.resources "size" $.Values.storage.size) }}
{{- end }}
{{- with .Values.witness }}
{{- if and .enabled (has "witness" $.Values.zones) }}
{{- fail "beside a witness, no zone may be called witness" }}
{{- else if .enabled }}
{{- $sets = append $sets (dict "name" (printf "%s-witness" $.Release.Name) "zone" .zone "first" 100001 "count" 1
      "witness" true "resources" .resources "size" .size) }}
{{- end }}
{{- end }}
{{- toJson $sets }}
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
