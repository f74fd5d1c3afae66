apiVersion: v2
name: keelhaul
description: A distributed scheduler that routes multi-step AI jobs across unequal model servers
version: 0.8.0
appVersion: "0.8.0"
kubeVersion: ">=1.26.0-0"
