"""A real Kubernetes control plane on loopback, and a stand-in for the kubelet.

The stand-in runs each pod's arguments as a process. A pod has no network or file system of its own
here, so its names become loopback addresses and its mounts become folders.
"""

import json
import os
import re
import subprocess
import time
from base64 import b64decode
from contextlib import ExitStack, contextmanager
from pathlib import Path

from support.addresses import own_network
from support.certificates import self_signed
from support.waiting import within

from keelhaul.local.ports import free_ports
from keelhaul.local.processes import KEELHAUL

# The folder with etcd, kube-apiserver, kube-controller-manager, kubectl and helm.
PROGRAMS = os.environ.get("KEELHAUL_KUBERNETES")
NAMESPACE = "jobs"
_CONTROLLERS = (
    "statefulset,deployment,replicaset,disruption,endpointslice,serviceaccount,garbagecollector"
)


class ControlPlane:
    def __init__(self, folder, port):
        self._env = {"KUBECONFIG": str(folder / "kubeconfig"), "HOME": str(folder)}
        cluster = {"server": f"https://127.0.0.1:{port}", "certificate-authority": "plane.pem"}
        context = {"cluster": "test", "user": "test", "namespace": NAMESPACE}
        config = {
            "apiVersion": "v1",
            "kind": "Config",
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "test", "user": {"token": "admin"}}],
            "contexts": [{"name": "test", "context": context}],
            "current-context": "test",
        }
        (folder / "kubeconfig").write_text(json.dumps(config))

    def run(self, program, *words, check=True):
        command = [f"{PROGRAMS}/{program}", *map(str, words)]
        ended = subprocess.run(command, env=self._env, capture_output=True, text=True, timeout=60)
        assert not (check and ended.returncode), ended.stderr
        return ended

    def shell(self, script):
        env = self._env | {"PATH": f"{PROGRAMS}:{os.defpath}"}
        return subprocess.Popen(["sh", "-c", script], env=env)

    def create(self, kind, name, **fields):
        made = {"apiVersion": "v1", "kind": kind, "metadata": {"name": name}, **fields}
        (file := Path(self._env["HOME"]) / "object.json").write_text(json.dumps(made))
        self.run("kubectl", "create", "-f", file)

    def get(self, *words):
        return json.loads(self.run("kubectl", "get", *words, "-o", "json").stdout)


@contextmanager
def control_plane(folder):
    certificate, key = self_signed(folder, "plane")
    (folder / "tokens").write_text("admin,admin,1,system:masters\n")
    api, store, peer = free_ports(3)
    plane, store = ControlPlane(folder, api), f"http://127.0.0.1:{store}"
    with ExitStack() as stack:

        def start(program, options):
            log = stack.enter_context((folder / f"{program}.log").open("w"))
            words = [f"--{name}={value}" for name, value in options.items()]
            process = subprocess.Popen([f"{PROGRAMS}/{program}", *words], stdout=log, stderr=log)
            stack.callback(process.wait)
            stack.callback(process.kill)

        etcd = {
            "data-dir": folder / "etcd",
            "listen-client-urls": store,
            "advertise-client-urls": store,
            "listen-peer-urls": f"http://127.0.0.1:{peer}",
        }
        server = {
            "etcd-servers": store,
            "bind-address": "127.0.0.1",
            "advertise-address": "127.0.0.1",
            "endpoint-reconciler-type": "none",
            "secure-port": api,
            "tls-cert-file": certificate,
            "tls-private-key-file": key,
            "token-auth-file": folder / "tokens",
            "service-account-issuer": "test",
            "service-account-key-file": certificate,
            "service-account-signing-key-file": key,
        }
        manager = {
            "kubeconfig": folder / "kubeconfig",
            "controllers": _CONTROLLERS,
            "secure-port": 0,
            "leader-elect": "false",
        }
        start("etcd", etcd)
        start("kube-apiserver", server)
        ask = "kubectl", "get", "--raw", "/readyz"
        assert within(90, lambda: plane.run(*ask, check=False).returncode == 0)
        start("kube-controller-manager", manager)
        plane.run("kubectl", "create", "namespace", NAMESPACE)
        strictest = "pod-security.kubernetes.io/enforce=restricted"
        plane.run("kubectl", "label", "namespace", NAMESPACE, strictest)
        yield plane


class Kubelet:
    def __init__(self, plane, folder):
        self.plane, self.folder, self.processes = plane, folder, {}
        self._hosts, self._bound, self._stack = {}, set(), ExitStack()

    def __enter__(self):
        self.plane.create("Node", "machine")
        self._network = self._stack.enter_context(own_network())
        return self

    def __exit__(self, *_):
        codes = {name: process.poll() for name, process in self.processes.items()}
        for process in self.processes.values():
            process.kill()
            process.wait()
        for name, code in codes.items():
            # Shown by pytest if the test fails.
            print(f"--- {name} at {self.address(name)}, exit code {code}")
            print((self.folder / f"{name}.log").read_text()[-3000:])
        self._stack.close()

    def address(self, pod):
        return f"{self._network}.{self._hosts.setdefault(pod, len(self._hosts) + 1)}"

    def pods(self, count):
        def listed():
            return {pod["metadata"]["name"]: pod for pod in self.plane.get("pods")["items"]}

        assert within(60, lambda: len(listed()) == count)
        return listed()

    def start(self, pod):
        name, (container,) = pod["metadata"]["name"], pod["spec"]["containers"]
        if name not in self._bound:
            self._bound.add(name)
            self.plane.create("Binding", name, target={"kind": "Node", "name": "machine"})
        self.mount(pod)
        fields = {"metadata.name": name, "status.podIP": self.address(name)}
        env = {
            each["name"]: fields[each["valueFrom"]["fieldRef"]["fieldPath"]]
            for each in container["env"]
        }
        words = [re.sub(r"\$\((\w+)\)", lambda name: env[name[1]], w) for w in container["args"]]
        with (self.folder / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(self._command(pod, words), env=env, stderr=log)
        self.report(pod, is_ready=False)

    def stop(self, pod):
        process = self.processes.pop(pod["metadata"]["name"])
        process.terminate()
        return process.wait(pod["spec"]["terminationGracePeriodSeconds"])

    def execute(self, pod, words):
        return subprocess.run(self._command(pod, words), env={}, capture_output=True, text=True)

    def mount(self, pod):
        """As the kubelet does, this swaps one link to change all of a volume's files at once."""
        volumes = {volume["name"]: volume for volume in pod["spec"]["volumes"]}
        for mount in pod["spec"]["containers"][0]["volumeMounts"]:
            volume, place = volumes[mount["name"]], Path(self._within(pod, mount["mountPath"]))
            place.mkdir(parents=True, exist_ok=True)
            if "configMap" in volume:
                data = self.plane.get("configmap", volume["configMap"]["name"])["data"]
                files = {name: self._within(pod, text).encode() for name, text in data.items()}
            elif "secret" in volume:
                data = self.plane.get("secret", volume["secret"]["secretName"])["data"]
                files = {name: b64decode(value) for name, value in data.items()}
            else:
                continue
            (version := place / f"..{time.time_ns()}").mkdir()
            for name, content in files.items():
                (version / name).write_bytes(content)
                if not (place / name).is_symlink():
                    (place / name).symlink_to(f"..data/{name}")
            (place / "..next").symlink_to(version.name)
            (place / "..next").replace(place / "..data")

    def runs(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def report(self, pod, *, is_ready):
        # Kubernetes refuses a loopback address as an endpoint. Nothing is ever sent to this one.
        shown = f"192.0.2.{self.address(pod['metadata']['name']).rpartition('.')[2]}"
        ready = {"type": "Ready", "status": str(is_ready)}
        status = {"phase": "Running", "podIP": shown, "podIPs": [{"ip": shown}]}
        name, (container,) = pod["metadata"]["name"], pod["spec"]["containers"]
        state = {"name": container["name"], "ready": is_ready, "started": self.runs(name)}
        status |= {"conditions": [ready], "containerStatuses": [state]}
        patch = json.dumps({"status": status})
        self.plane.run("kubectl", "patch", "pod", name, "--subresource=status", "-p", patch)

    def _command(self, pod, words):
        return [*KEELHAUL, *(self._within(pod, word) for word in words)]

    def _within(self, pod, text):
        name = pod["metadata"]["name"]
        mounts = "|".join(m["mountPath"] for m in pod["spec"]["containers"][0]["volumeMounts"])
        text = re.sub(rf"(?<![\w/])(?={mounts})", str(self.folder / name), text)

        def node(match):
            return f'api = "{self.address(match[1])}:7400"\npeer = "{self.address(match[1])}:'

        service = rf"[\w-]+-nodes\.{NAMESPACE}\.svc\.cluster\.local"
        text = re.sub(rf'api = "0\.0\.0\.0:7400"\npeer = "([\w-]+)\.{service}:', node, text)
        return text.replace("0.0.0.0", self.address(name))
