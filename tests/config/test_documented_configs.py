"""Every TOML example in the docs loads, and every setting is documented."""

import re
from pathlib import Path

import msgspec
import pytest

from keelhaul.config import schema
from keelhaul.config.load import load_config
from keelhaul.jobs.sampling import STANDARD_OPTIONS

ROOT = Path(__file__).parents[2]
PAGES = [
    ROOT / "docs" / f"{name}.md"
    for name in ("configuration", "model-servers", "tutorial", "paid-models", "sizing-a-pool")
] + sorted(ROOT.glob("docs/runbooks/*.md"))
EXAMPLES = {
    f"{page.name}-{number}": block
    for page in PAGES
    for number, block in enumerate(re.findall(r"```toml\n(.*?)```", page.read_text(), re.DOTALL))
} | {path.parent.name: path.read_text() for path in ROOT.glob("examples/*/*.toml")}
# What an example leaves out because it is about something else.
REQUIRED = {
    "[[nodes]]": 'name = "a"\napi = "127.0.0.1:7400"\npeer = "127.0.0.1:7500"\n',
    "[[models]]": 'name = "small"\nservers = ["http://127.0.0.1:9000/v1"]\n',
}


@pytest.mark.parametrize("name", EXAMPLES)
def test_the_example_loads(name, tmp_path, monkeypatch):
    text = EXAMPLES[name]
    if "[[keys]]" in text and "[cluster]" not in text:
        text += '[cluster]\nsecret = "env:SECRET"\n'
    for variable in re.findall(r'"env:(\w+)"', text):
        monkeypatch.setenv(variable, f"a-long-value-for-{variable}")
    for secret in re.findall(r'"file:(.+)"', text):
        (tmp_path / secret).parent.mkdir(exist_ok=True)
        (tmp_path / secret).write_text(f"a-long-value-for-{secret}")
    text += "".join(f"\n{table}\n{keys}" for table, keys in REQUIRED.items() if table not in text)
    (tmp_path / "keelhaul.toml").write_text(text)
    assert load_config(tmp_path / "keelhaul.toml").models


def test_the_manual_lists_exactly_the_sampling_options():
    section = re.search(
        r"### Sampling\n.*?(\| kind.*?)\n\n", (ROOT / "docs/api.md").read_text(), re.S
    )
    assert set(re.findall(r"`(\w+)`", section[1])) == STANDARD_OPTIONS


@pytest.mark.parametrize("table", ["Cluster", "Key", "Node", "Model", "Workflow", "Tls"])
def test_the_reference_lists_exactly_the_settings_that_exist(table):
    section = re.search(rf"## `\[+{table.lower()}s?\]+`\n(.*?)\n## ", PAGES[0].read_text(), re.S)
    documented = set(re.findall(r"^\| `(\w+)` \|", section[1], re.MULTILINE))
    fields = {field.name for field in msgspec.structs.fields(getattr(schema, table))}
    assert documented == fields - set(schema.NOT_IN_FILES if table == "Model" else ())
