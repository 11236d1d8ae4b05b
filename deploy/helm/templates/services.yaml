# Gives each pod its name. Nodes must find each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "quillmark.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "quillmark.labels" . | nindent 4 }}
  ports:
    - { name: client, port: 7100 }
    - { name: peer, port: 7200 }
---
# Where a client starts.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-client
  labels: {{- include "quillmark.labels" . | nindent 4 }}
spec:
  selector: {{- include "quillmark.labels" . | nindent 4 }}
  ports:
    - { name: client, port: 7100 }
