{{- range $set := include "quillmark.sets" . | fromJsonArray }}
{{- with $ }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $set.name }}
  labels: {{- include "quillmark.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ int $set.count }}
  ordinals:
    start: {{ int $set.first }}
  podManagementPolicy: Parallel
  # Kubernetes would stop a node though another is down, or has yet to catch up.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels:
      {{- include "quillmark.labels" . | nindent 6 }}
      app.kubernetes.io/component: {{ $set.name }}
  template:
    metadata:
      labels:
        {{- include "quillmark.labels" . | nindent 8 }}
        app.kubernetes.io/component: {{ $set.name }}
    spec:
      # SIGTERM hands the leaderships over first.
      terminationGracePeriodSeconds: 120
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      tolerations: {{ toJson .Values.tolerations }}
      nodeSelector: {{ merge (empty $set.zone | ternary (dict) (dict "topology.kubernetes.io/zone" $set.zone)) .Values.nodeSelector | toJson }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "quillmark.labels" . | nindent 18 }}
      securityContext: {{- include "quillmark.podSecurity" . | nindent 8 }}
      initContainers:
        - name: certificates
          image: {{ quote .Values.image }}
          restartPolicy: Always
          command: [sh, -c, {{ .Files.Get "copy-certificates.sh" | toJson }}, sh, /secret, /own]
          env: {{- include "quillmark.nodeId" . | nindent 12 }}
          startupProbe:
            exec: { command: [sh, -c, "test -e /own/node-$NODE_ID.key"] }
            periodSeconds: 1
            failureThreshold: 60
          resources:
            limits: { cpu: 100m, memory: 32Mi }
          securityContext: {{- include "quillmark.containerSecurity" . | nindent 12 }}
          volumeMounts:
            - { name: secret, mountPath: /secret }
            - { name: certs, mountPath: /own }
      containers:
        - name: node
          image: {{ required "set image to one made from deploy/Containerfile" .Values.image | quote }}
          args:
            - node
            - --id=$(NODE_ID)
            - --cluster=$(QUILLMARK_CLUSTER)
            - --tls=$(QUILLMARK_TLS)
            - --data=/var/lib/quillmark/data
            - --listen-client=0.0.0.0:7100
            - --listen-peer=0.0.0.0:7200
            - --listen-probes=0.0.0.0:7300
            - --log-json
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            {{- include "quillmark.nodeId" . | nindent 12 }}
            - { name: QUILLMARK_CLUSTER, value: /etc/quillmark/cluster/cluster.toml }
            - { name: QUILLMARK_TLS, value: /etc/quillmark/certs }
          ports:
            - { name: client, containerPort: 7100 }
            - { name: peer, containerPort: 7200 }
            - { name: probes, containerPort: 7300 }
          # A node is silent while it opens its store, which it may have to migrate.
          startupProbe:
            httpGet: { path: /livez, port: probes }
            periodSeconds: 2
            failureThreshold: 1800
          livenessProbe:
            httpGet: { path: /livez, port: probes }
            timeoutSeconds: 5
            failureThreshold: 6
          # Unlike /healthz and /readyz, this speaks of one node only.
          readinessProbe:
            grpc: { port: 7300 }
            timeoutSeconds: 5
          resources: {{- toYaml $set.resources | nindent 12 }}
          securityContext: {{- include "quillmark.containerSecurity" . | nindent 12 }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/quillmark }
            - { name: cluster, mountPath: /etc/quillmark/cluster }
            - { name: certs, mountPath: /etc/quillmark/certs, readOnly: true }
      volumes:
        - name: cluster
          configMap:
            name: {{ .Release.Name }}
        - name: certs
          emptyDir: { medium: Memory }
        - name: secret
          secret:
            secretName: {{ required "set tlsSecret to a Secret with the certificates" .Values.tlsSecret | quote }}
            defaultMode: 0440
            # There may be no list of revoked certificates.
            optional: true
            items:
              - { key: authority.crt, path: authority.crt }
              - { key: revoked, path: revoked }
              {{- range $index := until (int $set.count) }}
              {{- $name := printf "node-%d" (add $set.first $index) }}
              - { key: {{ $name }}.crt, path: {{ $name }}.crt }
              - { key: {{ $name }}.key, path: {{ $name }}.key }
              {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ $set.size }}
{{- end }}
{{- end }}
