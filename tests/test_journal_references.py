"""A comment that sends its reader to the journal names an entry that exists."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]


def test_every_journal_entry_that_the_source_names_exists():
    sources = (path.read_text() for path in (ROOT / "src").rglob("*.py"))
    named = {name for text in sources for name in re.findall(r"journal/[\w/-]+\.md", text)}
    assert named
    assert {name for name in named if not (ROOT / name).exists()} == set()


def test_every_entry_is_in_its_folders_index():
    for folder in ROOT / "journal", ROOT / "journal/bugs":
        linked = re.findall(r"\]\(([^)]+)\)", (folder / "README.md").read_text())
        assert {path.name for path in folder.glob("*.md")} - {*linked} == {"README.md"}
