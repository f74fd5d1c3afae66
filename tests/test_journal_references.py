"""A comment that sends its reader to the journal names an entry that exists."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]


def test_every_journal_entry_that_the_source_names_exists():
    sources = (path.read_text() for path in (ROOT / "src").rglob("*.py"))
    named = {name for text in sources for name in re.findall(r"journal/[\w/-]+\.md", text)}
    assert named
    assert {name for name in named if not (ROOT / name).exists()} == set()
