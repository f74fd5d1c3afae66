"""Changes of nodes on `Machines`, and what the nodes then answer."""


def reconfigure(m, file, *asked):
    """The finished command."""
    return m.run("reconfigure", "--config", file, "--url", ",".join(map(m.url, asked)))


def change_to(m, nodes, *asked, title="new"):
    """Starts the new machines, and changes to them. Returns the file. `nodes` is as for `file`."""
    file = m.file(nodes, title)
    placed = nodes if isinstance(nodes, dict) else {machine: machine for machine in nodes}
    for name, machine in placed.items():
        if not m.alive(machine):
            m.start(machine, name=name, file=file)
    done = reconfigure(m, file, *asked)
    assert done.returncode == 0, done.stderr
    return file


def voters(m, machine):
    nodes = m.call(machine, "/v1/cluster")[1]["nodes"]
    return sorted(node["name"] for node in nodes if node["votes"])


def statuses(m, machine, jobs):
    """Those of reading each of the jobs that `Machines.completed` returned."""
    return {m.call(machine, f"/v1/jobs/{job['id']}")[0] for job in jobs.values()}


def why_unready(m, machine):
    return m.call(machine, "/readyz")[1].get("detail", "")
