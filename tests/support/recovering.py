"""Backups, restores and recoveries on `Machines`, as the manual has them."""

import re
import shutil

from msgspec.structs import replace

from keelhaul.local.processes import KEELHAUL


def back_up(m, *machines, command=KEELHAUL):
    """Returns what the last one printed."""
    for machine in machines:
        words = "backup", "--data", m.folder(machine), "--to", m.root / f"backup-{machine}"
        done = m.run(*words, command=command)
        assert done.returncode == 0, done.stderr
    return done.stdout


def restore(m, machine, source=None, command=KEELHAUL):
    shutil.rmtree(m.folder(machine), ignore_errors=True)
    backup = m.root / f"backup-{source or machine}"
    done = m.run("restore", "--from", backup, "--data", m.folder(machine), command=command)
    assert done.returncode == 0, done.stderr
    return done.stdout


def try_to_recover(m, machine, *sources, force=False):
    """The finished command. Each source is a machine or a folder."""
    folders = [m.folder(each) if isinstance(each, str) else each for each in sources]
    words = [word for folder in folders for word in ("--from", folder)]
    return m.run("recover", "--data", m.folder(machine), *words, *["--force"] * force)


def recover(m, machine, *sources, name=None, force=False, **settings):
    """Recovers the machine's folder, and starts it alone. Returns what the command printed."""
    done = try_to_recover(m, machine, *sources, force=force)
    assert done.returncode == 0, done.stderr
    alone = m.file({name or machine: machine}, f"alone-{machine}", **settings)
    m.start(machine, name=name or machine, file=alone)
    m.wait_ready(machine)
    return done.stdout


def with_its_id(cluster, printed):
    return replace(cluster, id=re.search(r'cluster\.id = "([0-9a-f]{32})"', printed)[1])
