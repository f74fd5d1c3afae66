{{/* A pod's name adds up to 11 characters to this, and its revision's label as many. */}}
{{- define "keelhaul.name" -}}
{{- if gt (len .Release.Name) 40 }}{{ fail "The release's name may have 40 characters at most." }}{{ end -}}
{{ .Release.Name }}
{{- end }}

{{/* How many pods of nodes there are. A pod goes only after its vote, which Helm cannot see. */}}
{{- define "keelhaul.pods" -}}
{{- $name := include "keelhaul.name" . -}}
{{- $replicas := int .Values.nodes.replicas -}}
{{- $installed := lookup "apps/v1" "StatefulSet" .Release.Namespace $name -}}
{{- $running := int (dig "spec" "replicas" 0 $installed) -}}
{{- $listed := int (dig "metadata" "annotations" "keelhaul/nodes" $running $installed) -}}
{{- $pods := int (.Values.nodes.pods | default (max $replicas $running)) -}}
{{- if lt $pods $replicas }}{{ fail "nodes.pods is below nodes.replicas. Take nodes.pods out." }}{{ end -}}
{{- if lt $pods $listed -}}
{{ fail "Lower nodes.replicas and run `keelhaul reconfigure` first. Set nodes.pods in a later upgrade." }}
{{- end -}}
{{ $pods }}
{{- end }}

{{- define "keelhaul.labels" -}}
app.kubernetes.io/name: keelhaul
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The parts of a pod that nodes and runners share. It takes the chart's context and the role's values. */}}
{{- define "keelhaul.pod" -}}
{{- $values := .root.Values -}}
automountServiceAccountToken: false
# Otherwise a Service named keelhaul would set variables that begin as the program's own do.
enableServiceLinks: false
# Each step of a workflow's chat begins the drain again. This allows 900 s for such chats.
terminationGracePeriodSeconds: {{ add $values.drainSeconds 910 }}
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
nodeSelector: {{ toJson .role.nodeSelector }}
tolerations: {{ toJson .role.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  # Otherwise every start would open the jobs' files to the group.
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
volumes:
  - name: tmp
    emptyDir: {}
  - name: config
    configMap:
      name: {{ include "keelhaul.name" .root }}
  - name: secrets
    secret:
      secretName: {{ required "Set secretName to a Secret with cluster-secret and operator-token." $values.secretName | quote }}
      defaultMode: 0440
  {{- with $values.tlsSecretName }}
  - name: tls
    secret:
      secretName: {{ quote . }}
      defaultMode: 0440
  {{- end }}
{{- end }}

{{/* It ends with the list of mounts, so that a node can add its disk. */}}
{{- define "keelhaul.container" -}}
{{- $values := .root.Values -}}
{{- $scheme := ternary "HTTP" "HTTPS" (empty $values.tlsSecretName) -}}
name: keelhaul
image: {{ required "Set image to one that was built from deploy/Dockerfile." $values.image | quote }}
resources: {{ toJson .role.resources }}
ports:
  - {name: api, containerPort: 7400}
# The volumes fill together, and clients then need the Service to delete jobs.
readinessProbe:
  httpGet: {path: "/readyz?ignore=room", port: api, scheme: {{ $scheme }}}
  periodSeconds: 1
  timeoutSeconds: 6
  failureThreshold: 2
# A node that waits for its peers is alive, and a restart would not help it.
livenessProbe:
  httpGet: {path: /healthz, port: api, scheme: {{ $scheme }}}
  timeoutSeconds: 10
  failureThreshold: 12
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: tmp, mountPath: /tmp}
  - {name: config, mountPath: /etc/keelhaul, readOnly: true}
  - {name: secrets, mountPath: /run/secrets/keelhaul, readOnly: true}
  {{- if $values.tlsSecretName }}
  - {name: tls, mountPath: /run/secrets/tls, readOnly: true}
  {{- end }}
{{- end }}
