# The Helm chart

**Problem.** There was nothing for Kubernetes, and a plain StatefulSet deadlocks: its second pod waits until the first is ready, which needs the second.

| decision | other option | why not |
| --- | --- | --- |
| One `kubectl exec` of `keelhaul init` | A post-install hook, or an init container | A reinstall over lost or wrongly named volumes would form an empty cluster unasked, which is L11 again. |
| Pods watch their files | A checksum of the file in the pod's template | Every change of a key would restart every node, for up to ten minutes each. |
| The node's folder is one level inside its volume | The volume's top | That belongs to root, and a node makes its folder private. |
| `settings` is TOML text | Values in YAML for each setting | The chart would repeat the whole reference, and Helm turns integers into floats. |
| No CPU limit | A limit equal to the request | A throttled leader looks paused, and the default number of workers does not know of quotas. |

**The test** uses a real API server and controller manager, but no kubelet, since no container engine was at hand. Two guesses were wrong on the way. The endpoint controller
leaves out a pod that is bound to no machine, unless its Service publishes unready addresses, so the stand-in binds each pod. And the API server takes a
certificate, but not a PKCS #8 private key, as the public key of service accounts.

The Dockerfile's `uv sync` line was run in a plain folder with the files that it copies, and its command started. No image was built.
