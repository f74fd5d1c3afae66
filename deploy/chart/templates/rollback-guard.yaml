{{- /*
`helm rollback` renders nothing again, so no template can refuse it. But it first makes the hook of
the revision that it goes back to. That fails if there are more pods now, since its name is taken.
*/ -}}
{{- $pods := int (include "keelhaul.pods" .) -}}
{{- range untilStep 1 (add1 $pods | int) 1 }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "keelhaul.name" $ }}-remove-nodes-before-going-back-to-{{ . }}
  labels: {{- include "keelhaul.labels" $ | nindent 4 }}
  {{- if eq . $pods }}
  annotations:
    helm.sh/hook: pre-rollback
    helm.sh/hook-delete-policy: hook-succeeded
  {{- end }}
immutable: true
data:
  refused: {{ ne . $pods | quote }}
{{- end }}
