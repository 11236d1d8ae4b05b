# The only pod with the admin's key. It listens on nothing, and runs operators' commands.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-admin
spec:
  selector:
    matchLabels: {{- include "quillmark.adminLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "quillmark.adminLabels" . | nindent 8 }}
    spec:
      terminationGracePeriodSeconds: 1
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      tolerations: {{ toJson .Values.tolerations }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      securityContext: {{- include "quillmark.podSecurity" . | nindent 8 }}
      containers:
        - name: admin
          image: {{ quote .Values.image }}
          command: [sleep, infinity]
          env:
            - { name: QUILLMARK_CLUSTER, value: /etc/quillmark/cluster/cluster.toml }
            - { name: QUILLMARK_TLS, value: /etc/quillmark/certs }
          securityContext: {{- include "quillmark.containerSecurity" . | nindent 12 }}
          volumeMounts:
            - { name: cluster, mountPath: /etc/quillmark/cluster }
            - { name: certs, mountPath: /etc/quillmark/certs }
      volumes:
        - name: cluster
          configMap:
            name: {{ .Release.Name }}
        - name: certs
          secret:
            secretName: {{ quote .Values.tlsSecret }}
            defaultMode: 0440
            # There may be no list of revoked certificates.
            optional: true
            items:
              {{- range list "authority.crt" "admin.crt" "admin.key" "revoked" }}
              - { key: {{ . }}, path: {{ . }} }
              {{- end }}
