"""The chart in a real control plane, with the pods that it makes run as processes."""

import json
import re
import ssl
from pathlib import Path

import pytest
from support.certificates import self_signed
from support.kubernetes import PROGRAMS, ControlPlane, Kubelet, control_plane
from support.machines import Machines
from support.waiting import within

from keelhaul.client import Client, Denied
from keelhaul.local.fetch import fetch

CHART = Path(__file__).parents[2] / "deploy" / "chart"
NODES = ["kh-0", "kh-1", "kh-2", "kh-3"]

pytestmark = [
    pytest.mark.heavy,
    pytest.mark.skipif(PROGRAMS is None, reason="needs KEELHAUL_KUBERNETES"),
]


@pytest.mark.parametrize("missing", ["image", "secretName", "plaintext", "settings"])
def test_the_chart_names_the_value_that_it_lacks(tmp_path, missing):
    values = {"image": "i", "secretName": "s", "plaintext": "true", "settings": "x"}
    words = [f"--set={name}={value}" for name, value in values.items() if name != missing]
    ended = ControlPlane(tmp_path, 1).run("helm", "template", "kh", CHART, *words, check=False)
    assert ended.returncode and missing in ended.stderr


@pytest.mark.timeout(600)
def test_a_cluster_forms_restarts_grows_and_takes_new_settings(tmp_path):
    with (
        control_plane(tmp_path) as plane,
        Kubelet(plane, tmp_path) as kubelet,
        Machines(tmp_path) as m,
    ):
        hosts = ",".join(f"IP:{kubelet.address(name)}" for name in NODES)
        certificate, key = self_signed(tmp_path, "pods", hosts)
        tls = ssl.create_default_context(cafile=certificate)
        create = "kubectl", "create", "secret", "generic"
        secrets = f"cluster-secret={'s' * 16}", "operator-token=operator", "acme=acme"
        plane.run(*create, "keys", *(f"--from-literal={each}" for each in secrets))
        files = f"tls.crt={certificate}", f"tls.key={key}", f"ca.crt={certificate}"
        plane.run(*create, "tls", *(f"--from-file={each}" for each in files))
        values = {
            "image": "keelhaul:test",
            "secretName": "keys",
            "tlsSecretName": "tls",
            "settings": f'[[models]]\nname = "only"\nservers = ["{m.servers["only"].url}"]\n',
            "cluster": {"workers": 1, "retention_s": 2_592_000},
            "runners": {"autoscaling": {"enabled": True}},
            "modelServers": [{"model": "only", "deployment": "vllm", "maxReplicas": 9}],
        }

        def install():
            (tmp_path / "values.json").write_text(json.dumps(values))
            words = "upgrade", "--install", "kh", CHART, "-f", tmp_path / "values.json"
            return plane.run("helm", *words).stdout

        def url(name):
            return f"https://{kubelet.address(name)}:7400"

        def probe(name, kind="readinessProbe"):
            path = pods[name]["spec"]["containers"][0][kind]["httpGet"]["path"]
            try:
                return fetch(url(name) + path, tls=tls)[0]
            except OSError:
                return 0

        def endpoints(service):
            slices = plane.get("endpointslices", "-l", f"kubernetes.io/service-name={service}")
            found = [each for part in slices["items"] for each in part["endpoints"] or ()]
            return sorted(
                each["targetRef"]["name"] for each in found if each["conditions"]["ready"]
            )

        def disruptions_allowed():
            return plane.get("pdb", "kh")["status"]["disruptionsAllowed"]

        # All pods exist though none is ready, and the nodes can find each other before they are.
        notes, pods, founders = install(), kubelet.pods(4), NODES[:3]
        (runner,) = pods.keys() - founders
        scaler = plane.get("hpa", "kh-vllm")["spec"]
        assert (scaler["scaleTargetRef"]["name"], scaler["maxReplicas"]) == ("vllm", 9)
        assert scaler["metrics"][0]["external"]["metric"] == {
            "name": "keelhaul_model_servers_wanted",
            "selector": {"matchLabels": {"model": "only"}},
        }
        for pod in pods.values():
            kubelet.start(pod)
        assert within(60, lambda: all(probe(name, "livenessProbe") == 200 for name in founders))
        assert within(30, lambda: endpoints("kh-nodes") == founders)
        assert endpoints("kh") == [] and {probe(name) for name in founders} == {503}

        first, init = re.search(r"kubectl exec -n jobs (\S+) -- keelhaul (.*)", notes).groups()
        assert kubelet.execute(pods[first], init.split()).returncode == 0
        assert within(60, lambda: all(probe(name) == 200 for name in founders))
        for name in founders:
            kubelet.report(pods[name], is_ready=True)
        assert within(30, lambda: endpoints("kh") == founders and disruptions_allowed() == 1)
        assert kubelet.execute(pods[first], init.split()).returncode == 1

        with Client([url(name) for name in founders], key="operator", tls=tls) as client:
            job = client.run("Why?", [{}])
            assert within(30, lambda: len(client.status().runners) == 1)
            for name in founders:
                assert kubelet.stop(pods[name]) == 0
                kubelet.start(pods[name])
                assert within(30, lambda: disruptions_allowed() == 0)
                assert within(60, lambda name=name: probe(name) == 200)
                kubelet.report(pods[name], is_ready=True)

            # New settings and a new node restart no pod.
            acme = '[[keys]]\ntoken = "file:/run/secrets/keelhaul/acme"\ntenant = "acme"\n'
            values |= {"settings": values["settings"] + acme, "nodes": {"replicas": 4}}
            assert "keelhaul init" not in install()
            before, pods = pods, kubelet.pods(5)
            for name, pod in before.items():
                assert pods[name]["metadata"]["uid"] == pod["metadata"]["uid"]
                kubelet.mount(pod)
            kubelet.start(pods["kh-3"])
            assert within(60, lambda: probe("kh-3", "livenessProbe") == 200)
            trust = "--ca", "/run/secrets/tls/ca.crt"
            words = ["reconfigure", "--config", "/etc/keelhaul/keelhaul.toml", "--key", "operator"]
            grown = kubelet.execute(pods["kh-0"], [*words, "--url", url("kh-0"), *trust])
            assert grown.returncode == 0, grown.stderr

        def knows_acme():
            try:
                return client.run("Why?", [{}]).tenant == "acme"
            except Denied:
                return False

        with Client(url("kh-3"), key="acme", tls=tls) as client:
            assert within(30, knows_acme)
        with Client(url("kh-3"), key="operator", tls=tls) as client:
            assert client.get(job.id) == job
        assert kubelet.stop(pods[runner]) == 0
