import pytest

from keelhaul.config.addresses import api_url
from keelhaul.config.load import ConfigError, load_config
from keelhaul.config.rules import check_runner

NODE = '[[nodes]]\nname = "a"\napi = "127.0.0.1:7400"\npeer = "127.0.0.1:7500"\n'
SECOND_NODE = '[[nodes]]\nname = "b"\napi = "127.0.0.1:7401"\npeer = "127.0.0.1:7501"\n'
MODEL = '[[models]]\nname = "small"\nservers = ["http://127.0.0.1:9000/v1/"]\n'
MINIMAL = NODE + MODEL
PUBLIC = MINIMAL.replace("127.0.0.1:7400", "0.0.0.0:7400")
SECRET = '[cluster]\nsecret = "sixteen-or-more-characters"\n'
FOR_EACH = '[[workflows]]\nname = "w"\nsteps = [{for_each = {items = ["a", %s]}}]\n'
ADAPTER = '[[models]]\nname = "tuned"\nbase = "small"\n'
TENANT = '[[tenants]]\nname = "acme"\nweight = 3\n'
TRIAL = '[[trials]]\nname = "old"\nshare = 0.6\nsplit = { small = 3 }\n'
WORKFLOW = '[[workflows]]\nname = "w"\n[[workflows.steps]]\n'


@pytest.fixture
def load(tmp_path):
    def load(content):
        path = tmp_path / "keelhaul.toml"
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        return load_config(path)

    return load


def test_defaults_fill_a_minimal_file_and_urls_stay_as_written(load):
    config = load(MINIMAL)
    assert config.cluster.retention_s == 86_400
    assert config.models[0].slots == 16
    assert config.models[0].servers == ("http://127.0.0.1:9000/v1/",)


def test_a_file_saved_on_windows_gives_the_same_config(load):
    assert load("\ufeff" + MINIMAL.replace("\n", "\r\n")) == load(MINIMAL)


def test_every_secret_can_come_from_the_environment(load, monkeypatch):
    monkeypatch.setenv("S", "sixteen-or-more-characters\r")
    monkeypatch.setenv("T", "token")
    monkeypatch.setenv("K", "key")
    config = load(
        PUBLIC + 'api_key = "env:K"\n[cluster]\nsecret = "env:S"\n[[keys]]\ntoken = "env:T"'
    )
    assert config.cluster.secret == "sixteen-or-more-characters"
    assert (config.keys[0].token, config.models[0].api_key) == ("token", "key")


def test_a_secret_can_come_from_a_file_beside_the_config(load, tmp_path):
    (tmp_path / "small.key").write_text("\ufeffkey\r\n")
    assert load(MINIMAL + 'api_key = "file:small.key"').models[0].api_key == "key"


def test_paths_are_relative_to_the_file(load, tmp_path):
    tls = load(MINIMAL + '[tls]\ncertificate = "tls/c.pem"\nprivate_key = "/etc/k.pem"').tls
    assert (tls.certificate, tls.private_key) == (str(tmp_path / "tls/c.pem"), "/etc/k.pem")


@pytest.mark.parametrize(
    "content",
    [
        MINIMAL + SECOND_NODE,
        MINIMAL.replace("127.0.0.1", "[::1]"),
        MINIMAL.replace("127.0.0.1", "localhost"),
        # Two machines, each listening on all of its own interfaces.
        (PUBLIC + SECOND_NODE.replace("127.0.0.1:7401", "0.0.0.0:7400")).replace(
            "127.0.0.1:7501", "b.example:7500"
        )
        + SECRET
        + '[[keys]]\ntoken = "t"',
    ],
)
def test_accepted_addresses(load, content):
    assert load(content).nodes[0].name == "a"


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (MINIMAL + "slot = 4", 'models[0].slot: unknown key; the nearest known one is "slots"'),
        ("[clustr]\n" + MINIMAL, 'clustr: unknown key; the nearest known one is "cluster"'),
        (MINIMAL + "retention_s = 4", '"retention_s" belongs under [cluster]'),
        (MINIMAL + WORKFLOW + "max_token = 1", 'the nearest known one is "max_tokens"'),
        (MINIMAL + "[tls]\ncertificat = 1", 'the nearest known one is "certificate"'),
        (MINIMAL.replace("[[nodes]]", "[nodes]"), "write [[nodes]] with two brackets"),
        (MINIMAL + 'slots = "4"', "models[0].slots: expected a whole number, got a quoted string"),
        (MINIMAL.replace("127.0.0.1:7500", "a..example:7500"), 'peer: "a..example" has an empty'),
        (MINIMAL + "slots = 0", "models[0].slots: must be 1 or more"),
        (MINIMAL + "slots =\xa04", "it has a no-break space there"),
        (MINIMAL + "model = \u201cid\u201d", "it has a left double quotation mark there"),
        (MINIMAL + 'quality = "LOGPROBS"', 'quality: must be one of "field", "judge", "logprobs"'),
        (MINIMAL + "slots = ", "is not valid TOML"),
        (MINIMAL.encode("utf-16"), "save the file as UTF-8"),
        (NODE, "missing `models`"),
        ("models = []\n" + NODE, "models: needs at least one model"),
        (MINIMAL + NODE, 'nodes[1].name: "a" is already used by nodes[0].name'),
        (MINIMAL + MODEL, 'models[1].name: "small" is already used'),
        (
            MINIMAL + MODEL.replace("small", "large").replace("v1/", "v1"),
            "already used by models[0].servers[0]",
        ),
        (MINIMAL.replace("7500", "7400"), "already used by nodes[0].api"),
        (MINIMAL + SECOND_NODE + "[cluster]\npartitions = 2", "it takes 2 ports"),
        (MINIMAL + "[cluster]\nworkers = 49", "cluster.workers: must be from 1 to 48"),
        (MINIMAL + "[cluster]\nretention_s = nan", "cluster.retention_s: must be above 0"),
        (MINIMAL + FOR_EACH % "2027-01-08", "for_each.items[1]: JSON has no dates"),
        (MINIMAL + FOR_EACH % "{at = 07:30:00}", "for_each.items[1].at: JSON has no dates"),
        (MINIMAL + FOR_EACH % "nan", "for_each.items[1]: JSON has no nan"),
        (MINIMAL + FOR_EACH % "[-inf]", "for_each.items[1][0]: JSON has no -inf"),
        (MINIMAL + ADAPTER + "listed_only = false", "models[1].listed_only: is always true"),
        (MINIMAL.replace(":7400", ""), "nodes[0].api: "),
        (MINIMAL.replace("7400", "74000"), "the port must be from 1 to 65535"),
        (MINIMAL.replace('"a"', '"../a"'), "nodes[0].name: "),
        (MINIMAL + '[cluster]\nsecret = "short"', "must be 16 characters or more"),
        (MINIMAL + 'api_key = "env:NOT_SET_HERE"', "variable NOT_SET_HERE is not set"),
        (MINIMAL + 'api_key = "a\\r\\nX: b"', "models[0].api_key: must be printable"),
        (MINIMAL + 'api_key = "file:absent.key"', "absent.key cannot be read: No such file"),
        (PUBLIC, "cluster.secret: is required, because 0.0.0.0:7400"),
        (MINIMAL + '[[keys]]\ntoken = "t"', "cluster.secret: is required with keys"),
        (MINIMAL + '[[keys]]\ntoken = "t"', "every node's file, and restart all nodes together"),
        (MINIMAL + '[cluster]\nid = "blue"', "cluster.id: must be the 32 hex digits"),
        (MINIMAL + f"slots = {10**12}", "models[0].slots: must be at most"),
        (MINIMAL + f"context_tokens = {10**20}", "models[0].context_tokens: is too large"),
        pytest.param(MINIMAL + f"slots = {'9' * 5000}", "is not valid TOML", id="5,000 digits"),
        (MINIMAL + 'servers_file = "a\\u0000"', "holds a NUL character"),
        (MINIMAL + 'api_key = "file:a\\u0000"', "holds a NUL character"),
        (MINIMAL + WORKFLOW + 'tool_choice = "any"', "tool_choice: must be one of"),
        (PUBLIC + SECRET, "keys: at least one is required"),
        (MINIMAL.replace("http://", ""), "must be an http:// or https:// URL"),
        (MINIMAL.replace("v1/", "v1/chat/completions"), 'must stop before "/chat/completions"'),
        (MINIMAL + 'draining = ["http://127.0.0.1:1"]', "models[0].draining[0]"),
        (MINIMAL + 'quality_model = "m"', 'models[0].quality_model: needs quality = "judge"'),
        (MINIMAL + 'quality = "judge"\nquality_model = "x"', "models[0].quality_model: must name"),
        (MINIMAL + 'quality = "url"', "models[0].quality_url: is required"),
        (MINIMAL + WORKFLOW + "sampling = { lora = 1 }", "steps[0].sampling.lora: is not a"),
        (MINIMAL + 'extra_sampling = ["model"]', "is set by keelhaul itself"),
        (MINIMAL + 'inputs = ["image"]', "models[0].inputs"),
        (MINIMAL + 'inputs = ["text", "audio"]', "models[0].inputs"),
        (MINIMAL + WORKFLOW + 'min_model = "big"', "is 'big', but the models are: small"),
        (MINIMAL + TRIAL.replace("small", "big"), "trials[0].split.big: is not a model"),
        (MINIMAL + TRIAL.replace("3", "0"), "trials[0].split: needs a model with a weight"),
        (MINIMAL + TRIAL.replace("3", "-1"), "trials[0].split.small: must be 0 or more"),
        (MINIMAL + TRIAL.replace("0.6", "nan"), "trials[0].share: must be from 0 to 1"),
        (MINIMAL + TRIAL.replace("share", "shares"), 'the nearest known one is "share"'),
        (MINIMAL + TENANT.replace("3", "0"), "tenants[0].weight: must be from 0.000001 to 1000000"),
        (MINIMAL + TENANT.replace("3", "nan"), "tenants[0].weight: must be from"),
        (MINIMAL + TENANT.replace("acme", " "), "tenants[0].name: must be 1 to"),
        (MINIMAL + TENANT * 2, 'tenants[1].name: "acme" is already used'),
        (MINIMAL + TRIAL * 2, 'trials[1].name: "old" is already used'),
        (MINIMAL + TRIAL + TRIAL.replace("old", "new"), "trials: the shares total 1.2"),
    ],
)
def test_an_error_names_the_file_the_key_and_the_cause(load, tmp_path, content, expected):
    with pytest.raises(ConfigError) as raised:
        load(content)
    assert str(raised.value).startswith(str(tmp_path / "keelhaul.toml"))
    assert expected in str(raised.value)


@pytest.mark.parametrize(
    "content",
    [
        MINIMAL + '[[keys]]\ntoken = "hunter2"\n' * 2,
        MINIMAL + '[cluster]\nsecret = "hunter2"',
        MINIMAL.replace("http://", "http://me:hunter2@"),
    ],
)
def test_an_error_never_shows_a_secret(load, content):
    with pytest.raises(ConfigError) as raised:
        load(content)
    assert "hunter2" not in str(raised.value)


def test_a_workflows_step_may_name_its_tool(load):
    tool = '{ type = "function", function = { name = "run_tests" } }'
    step = (
        load(MINIMAL + WORKFLOW + f"tools = [{tool}]\ntool_choice = {tool}").workflows[0].steps[0]
    )
    assert step.tool_choice == {"type": "function", "function": {"name": "run_tests"}}


def test_a_wildcard_api_is_reached_at_the_peers_host(load):
    config = load(
        PUBLIC.replace("127.0.0.1:7500", "a.example:7500") + SECRET + '[[keys]]\ntoken = "t"'
    )
    assert api_url(config, config.nodes[0]) == "http://a.example:7400"


def test_a_missing_file_is_a_config_error(tmp_path):
    with pytest.raises(ConfigError, match="cannot be read: No such file"):
        load_config(tmp_path / "absent.toml")


@pytest.mark.parametrize("host", ["0.0.0.0", "[::]", "a.example"])
def test_an_api_beyond_loopback_is_plain_only_on_request(load, monkeypatch, host):
    monkeypatch.delenv("KEELHAUL_THROWAWAY")
    keys = '[[keys]]\ntoken = "t"\n'
    public = MINIMAL.replace("127.0.0.1:7400", f"{host}:7400") + keys + SECRET
    with pytest.raises(ConfigError, match=r"cluster\.plaintext: .*:7400 of node a is not loopback"):
        load(public)
    assert load(public + "plaintext = true").cluster.plaintext
    assert load(public + '[tls]\ncertificate = "c.pem"\nprivate_key = "k.pem"').tls

    private = load(MINIMAL.replace("127.0.0.1:7500", "a.example:7500") + keys + SECRET)
    with pytest.raises(ConfigError, match=r"cluster\.plaintext: .* of this runner"):
        check_runner(private, f"{host}:7400", "r.example:7500")
    monkeypatch.setenv("KEELHAUL_THROWAWAY", "1")
    assert not load(public).cluster.plaintext
