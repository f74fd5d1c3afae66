{{- $name := printf "%s-runner" (include "keelhaul.name" .) -}}
{{- $context := dict "root" . "role" .Values.runners -}}
{{- $autoscaling := .Values.runners.autoscaling -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- include "keelhaul.labels" . | nindent 4 }}
spec:
  {{- if not $autoscaling.enabled }}
  replicas: {{ .Values.runners.replicas }}
  {{- end }}
  selector:
    matchLabels: &labels {{- include "keelhaul.labels" . | nindent 6 }}
      app.kubernetes.io/component: runner
  template:
    metadata:
      labels: *labels
    spec: {{- include "keelhaul.pod" $context | nindent 6 }}
      containers:
        - args: [runner, --config, /etc/keelhaul/keelhaul.toml, --watch-config, --api, "0.0.0.0:7400", --peer, "$(POD_IP):7500"]
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          {{- include "keelhaul.container" $context | nindent 10 }}
{{- if $autoscaling.enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
  labels: {{- include "keelhaul.labels" . | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $name }}}
  minReplicas: {{ $autoscaling.minReplicas }}
  maxReplicas: {{ $autoscaling.maxReplicas }}
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: {{ $autoscaling.cpuPercent }}}
{{- end }}
