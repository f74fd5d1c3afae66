{{- range .Values.modelServers }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ include "keelhaul.name" $ }}-{{ required "Each of modelServers needs a deployment." .deployment }}
  labels: {{- include "keelhaul.labels" $ | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ quote .deployment }}}
  minReplicas: {{ .minReplicas | default 1 }}
  maxReplicas: {{ required "Each of modelServers needs maxReplicas." .maxReplicas }}
  metrics:
    - type: External
      external:
        metric:
          name: keelhaul_model_servers_wanted
          selector:
            matchLabels: {model: {{ required "Each of modelServers needs a model." .model | quote }}}
        # One replica for each server that is wanted.
        target: {type: AverageValue, averageValue: "1"}
{{- end }}
