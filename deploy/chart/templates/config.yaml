{{- $name := include "keelhaul.name" . -}}
{{- if not (or .Values.tlsSecretName .Values.plaintext) }}
{{- fail "Set tlsSecretName, or plaintext=true if something else encrypts keys and jobs' text." }}
{{- end -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  labels: {{- include "keelhaul.labels" . | nindent 4 }}
data:
  {{- /* A pod must find itself in its file for as long as it may vote, so the nodes run on pods.toml. */}}
  {{- range $file, $count := dict "keelhaul.toml" (int .Values.nodes.replicas) "pods.toml" (int (include "keelhaul.pods" .)) }}
  {{ $file }}: |
    [cluster]
    secret = {{ dig "secret" "file:/run/secrets/keelhaul/cluster-secret" $.Values.cluster | toJson }}
    plaintext = {{ $.Values.plaintext }}
    drain_s = {{ int $.Values.drainSeconds }}
    {{- range $key, $value := omit $.Values.cluster "secret" }}
    {{ $key }} = {{ toJson $value }}
    {{- end }}
    {{- if $.Values.tlsSecretName }}

    [tls]
    certificate = "/run/secrets/tls/tls.crt"
    private_key = "/run/secrets/tls/tls.key"
    authority = "/run/secrets/tls/ca.crt"
    {{- end }}

    [[keys]]
    token = "file:/run/secrets/keelhaul/operator-token"
    {{- range until $count }}

    [[nodes]]
    name = "{{ $name }}-{{ . }}"
    api = "0.0.0.0:7400"
    peer = "{{ $name }}-{{ . }}.{{ $name }}-nodes.{{ $.Release.Namespace }}.svc.{{ $.Values.clusterDomain }}:7500"
    {{- end }}
{{ required "Set settings to the TOML of your [[models]]." $.Values.settings | nindent 4 }}
  {{- end }}
