"""The chart on a real control plane, with a stand-in for the kubelet that runs by itself."""

import json
import time
from contextlib import contextmanager
from pathlib import Path

from support.kubernetes import Kubelet, control_plane
from support.machines import Machines
from support.mock_cluster import ask

from keelhaul.local.fetch import fetch

CHART = Path(__file__).parents[2] / "deploy" / "chart"


class Release:
    def __init__(self, folder, plane, kubelet, server_url, replicas):
        self.folder, self.plane, self.kubelet = folder, plane, kubelet
        # Pods that the kubelet cannot start yet, as while an image is pulled or a machine is down.
        self.held = set()
        self.running, self._ready, self._runs, self._stopping = {}, {}, {}, set()
        self.values = {
            "image": "keelhaul:1",
            "secretName": "keys",
            "plaintext": True,
            "settings": f'[[models]]\nname = "only"\nservers = ["{server_url}"]\n',
            "cluster": {"workers": 1},
            "nodes": {"replicas": replicas},
        }

    def upgrade(self, **values):
        self.values |= values
        (file := self.folder / "values.json").write_text(json.dumps(self.values))
        return self.plane.run("helm", "upgrade", "--install", "kh", CHART, "-f", file, check=False)

    def url(self, name):
        return f"http://{self.kubelet.address(name)}:7400"

    def ask(self, name, path, body=None, token="operator"):
        try:
            code, text = ask(self.url(name) + path, body, token=token)
        except OSError as error:
            return 0, repr(error)
        return code, json.loads(text)

    def is_ready(self, name):
        path = self.running[name]["spec"]["containers"][0]["readinessProbe"]["httpGet"]["path"]
        try:
            return fetch(self.url(name) + path, timeout_s=3)[0] == 200
        except OSError:
            return False

    def sync(self):
        """One round of the kubelet: stop deleted pods, start new ones, and report readiness."""
        for pod in self.plane.get("pods")["items"]:
            name, process = pod["metadata"]["name"], None
            if name in self.running:
                process = self.kubelet.processes[name]
            if "deletionTimestamp" in pod["metadata"]:
                if process is not None and name not in self._stopping:
                    self._stopping.add(name)
                    process.terminate()
                if process is None or process.poll() is not None:
                    self.plane.run("kubectl", "delete", "pod", name, "--force", "--grace-period=0")
                    self.running.pop(name, None)
                    self._stopping.discard(name)
                    self.kubelet._bound.discard(name)
            elif process is None:
                if name not in self.held:
                    self.kubelet.start(pod)
                    self.running[name], self._ready[name], self._runs[name] = pod, False, True
            else:
                ready, runs = self.is_ready(name), self.kubelet.runs(name)
                if (ready, runs) != (self._ready[name], self._runs[name]):
                    self.kubelet.report(pod, is_ready=ready)
                    self._ready[name], self._runs[name] = ready, runs

    def until(self, seconds, check):
        deadline = time.monotonic() + seconds
        while not (found := check()) and time.monotonic() < deadline:
            self.sync()
            time.sleep(0.2)
        return found

    def ready_pods(self):
        return sorted(n for n in self.running if self._ready[n] and n not in self._stopping)

    def update_files(self):
        """A real kubelet does this about a minute after a ConfigMap or Secret has changed."""
        for pod in self.running.values():
            self.kubelet.mount(pod)

    def execute(self, name, *words):
        return self.kubelet.execute(self.running[name], list(words))

    def reconfigure(self):
        words = "--config", "/etc/keelhaul/keelhaul.toml", "--key", "operator"
        return self.execute("kh-0", "reconfigure", *words, "--url", self.url("kh-0"))

    def evict(self, name):
        """As `kubectl drain` does. Whether the disruption budget allowed it."""
        body = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
        (file := self.folder / "eviction.json").write_text(json.dumps(body))
        path = f"/api/v1/namespaces/jobs/pods/{name}/eviction"
        ended = self.plane.run("kubectl", "create", "--raw", path, "-f", file, check=False)
        assert not ended.returncode or "disruption budget" in ended.stderr, ended.stderr
        return not ended.returncode

    def endpoints(self):
        """The pods to which the clients' Service sends requests."""
        slices = self.plane.get("endpointslices", "-l", "kubernetes.io/service-name=kh")
        found = [each for part in slices["items"] for each in part["endpoints"] or ()]
        return sorted(each["targetRef"]["name"] for each in found if each["conditions"]["ready"])

    def submit(self, name):
        return self.ask(name, "/v1/jobs", {"input": "Why?", "steps": [{}]})


@contextmanager
def installed(folder, replicas=3, prefixes=None):
    """`prefixes` has, by pod, the words to put before each of its commands."""
    with control_plane(folder) as plane, Kubelet(plane, folder) as kubelet, Machines(folder) as m:
        if prefixes:
            plain = kubelet._command
            kubelet._command = lambda pod, w: [*prefixes[pod["metadata"]["name"]], *plain(pod, w)]
        secrets = f"cluster-secret={'s' * 16}", "operator-token=operator"
        words = [f"--from-literal={each}" for each in secrets]
        plane.run("kubectl", "create", "secret", "generic", "keys", *words)
        release = Release(folder, plane, kubelet, m.servers["only"].url, replicas)
        assert not (ended := release.upgrade()).returncode, ended.stderr
        assert release.until(60, lambda: len(release.running) == replicas)
        assert release.execute("kh-0", "init", "--data", "/var/lib/keelhaul/data").returncode == 0
        assert release.until(90, lambda: len(release.ready_pods()) == replicas)
        yield release
