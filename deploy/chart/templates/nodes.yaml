{{- $name := include "keelhaul.name" . -}}
{{- $context := dict "root" . "role" .Values.nodes -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "keelhaul.labels" . | nindent 4 }}
  annotations:
    keelhaul/nodes: {{ quote .Values.nodes.replicas }}
spec:
  replicas: {{ include "keelhaul.pods" . }}
  serviceName: {{ $name }}-nodes
  # By default the second pod would wait until the first is ready, which needs the second.
  podManagementPolicy: Parallel
  # A rolling update would stop a pod while another is down. Evictions keep to the budget below.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  selector:
    matchLabels: &labels {{- include "keelhaul.labels" . | nindent 6 }}
      app.kubernetes.io/component: node
  template:
    metadata:
      labels: *labels
    spec: {{- include "keelhaul.pod" $context | nindent 6 }}
      topologySpreadConstraints:
        {{- range list "kubernetes.io/hostname" "topology.kubernetes.io/zone" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: *labels}
        {{- end }}
      containers:
        # The node's folder is one level down, since the volume's top belongs to root.
        - args: [node, --config, /etc/keelhaul/pods.toml, --watch-config, --name, $(POD_NAME), --data, /var/lib/keelhaul/data]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          {{- include "keelhaul.container" $context | nindent 10 }}
            - {name: data, mountPath: /var/lib/keelhaul}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.nodes.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ .Values.nodes.storage }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- include "keelhaul.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "keelhaul.labels" . | nindent 6 }}
      app.kubernetes.io/component: node
