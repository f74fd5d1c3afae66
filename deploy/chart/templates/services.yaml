# For clients. Any node or runner answers any request.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "keelhaul.name" . }}
  labels: {{- include "keelhaul.labels" . | nindent 4 }}
spec:
  selector: {{- include "keelhaul.labels" . | nindent 4 }}
  ports:
    - {name: api, port: 7400, targetPort: api}
---
# Gives each node its name. No node is ready until it has reached the others.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "keelhaul.name" . }}-nodes
  labels: {{- include "keelhaul.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "keelhaul.labels" . | nindent 4 }}
    app.kubernetes.io/component: node
  ports:
    - {name: peer, port: 7500}
