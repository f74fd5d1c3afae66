# docs/kubernetes.md shows how to install this chart.

# Required. Built from deploy/Dockerfile.
image: ""
imagePullSecrets: []

# Required. A Secret with `cluster-secret` and `operator-token`. Each of its entries is a file in
# /run/secrets/keelhaul, so `settings` may name more of them, as in token = "file:/run/secrets/keelhaul/acme".
secretName: ""

# One of these two is required. The first names a Secret with tls.crt, tls.key and ca.crt. Set the
# second only if something else, such as a service mesh, encrypts the API.
tlsSecretName: ""
plaintext: false

# Required. The TOML for [[models]], and any workflows, tenants, trials and further keys.
settings: ""

# Further entries of the file's [cluster], such as retention_s.
cluster: {}
# How long a pod that is told to stop lets its steps and chats finish. It exits as soon as they have.
drainSeconds: 900
clusterDomain: cluster.local

nodes:
  # After the first install, a change also needs `keelhaul reconfigure`.
  replicas: 3
  # Pods stay when `replicas` is lowered. Set this to `replicas` once `reconfigure` has removed their nodes.
  pods: null
  storage: 100Gi
  storageClassName: ""
  # There is no CPU limit, since a throttled node looks paused to its peers.
  resources:
    requests: {cpu: "2", memory: 4Gi}
  nodeSelector: {}
  tolerations: []

runners:
  replicas: 0
  resources:
    requests: {cpu: "1", memory: 1Gi}
  nodeSelector: {}
  tolerations: []
  # It is off because nodes run the jobs themselves until they are short of CPU. It needs a metrics
  # server, and replaces `replicas`.
  autoscaling:
    enabled: false
    minReplicas: 2
    maxReplicas: 20
    # A leader adds an executor once those in use average 80% of a core, so a runner must be ready by then.
    cpuPercent: 60

# Your own Deployments of model servers, to be scaled by keelhaul_model_servers_wanted. It is empty
# because that needs an adapter for external metrics: see docs/kubernetes.md.
modelServers: []
#  - {model: small, deployment: vllm-small, minReplicas: 6, maxReplicas: 360}
#  - {model: large, deployment: vllm-large, minReplicas: 1, maxReplicas: 60}
