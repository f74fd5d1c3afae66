"""What is done to the cluster. Each fault is undone, and all are ready, before the next."""

import asyncio
import shutil
import signal
import time

ON_NODES = "wipe", "restore", "cut-link", "damage", "back-up"
ON_NODES += "power-loss", "slow-disk", "failing-disk", "full-disk"


class Faults:
    def __init__(self, cluster, record, random):
        self.cluster, self.record, self.random = cluster, record, random
        self.processes, self.backups = cluster.processes, []

    async def run(self, name):
        """A name may choose its target, as in `kill:n0`."""
        name, _, target = name.partition(":")
        on_servers, on_nodes = name.endswith("server"), name in ON_NODES
        cluster = self.cluster
        choices = cluster.servers if on_servers else cluster.nodes if on_nodes else cluster.machines
        target, began = target or self.random.choice(choices), time.time()
        print(f"{time.strftime('%X')} {name} {target}", flush=True)
        try:
            await getattr(self, name.replace("-", "_"))(target)
            await cluster.ready()
        finally:
            self.record("fault", name=name, target=target, began=began)

    async def a_while(self):
        await asyncio.sleep(self.random.uniform(1, 7))

    async def command(self, *argv):
        code, output = await self.cluster.command(*argv)
        self.record("command", argv=list(map(str, argv)), code=code, output=output)
        return code

    async def end(self, names, number):
        for name in names:
            if number == signal.SIGTERM:
                self.processes[name].popen.terminate()
            else:
                self.processes[name].signal_all(number)
        for name in names:
            code = await self.processes[name].ended()
            if number == signal.SIGTERM:
                self.record("command", argv=["SIGTERM", name], code=code, output="")

    async def kill(self, name):
        await self.end([name], signal.SIGKILL)
        await self.a_while()
        self.cluster.start(name)

    async def pause(self, name):
        self.processes[name].signal_all(signal.SIGSTOP)
        await self.a_while()
        self.processes[name].signal_all(signal.SIGCONT)

    kill_server, pause_server = kill, pause

    async def silence(self, server, number):
        """Reads the pool while the server has been silent for over 5 s."""
        self.processes[server].signal_all(number)
        await asyncio.sleep(5)
        url = f"http://127.0.0.1:{self.cluster.server_port(server)}/v1"
        for machine in self.cluster.machines:
            pool = await self.cluster.pool(machine)
            (load,) = (each for each in pool["servers"] if each["url"] == url)
            self.record("silent", machine=machine, **load)

    async def lose_server(self, server):
        await self.silence(server, signal.SIGKILL)
        self.cluster.start(server)

    async def hang_server(self, server):
        await self.silence(server, signal.SIGSTOP)
        self.processes[server].signal_all(signal.SIGCONT)

    async def refuse_all(self, _):
        """Every server refuses work, and one recovers well before the others."""
        first, *others = self.random.sample(self.cluster.servers, len(self.cluster.servers))
        for servers in [first, *others], [first], others:
            for server in servers:
                self.processes[server].signal_all(signal.SIGUSR1)
            await asyncio.sleep(8)

    async def stop(self, machine):
        await self.end([machine], signal.SIGTERM)
        self.cluster.start(machine)

    def a_worker(self, machine):
        """Workers are the processes that hold a machine's connections."""
        family = self.processes[machine].family()
        return self.random.choice([each for each in family if each.net_connections("tcp")])

    async def kill_worker(self, machine):
        self.a_worker(machine).kill()
        await self.a_while()
        if not self.processes[machine].is_running:
            self.cluster.start(machine)

    async def pause_worker(self, machine):
        (worker := self.a_worker(machine)).suspend()
        await self.a_while()
        if worker.is_running():
            worker.resume()

    async def hold(self, directions):
        self.cluster.cut(directions)
        await asyncio.sleep(self.random.uniform(3, 9))
        self.cluster.cut([])

    async def cut(self, machine):
        pairs = [[machine, other] for other in self.cluster.machines]
        await self.hold(pairs + [pair[::-1] for pair in pairs])

    async def mute(self, machine):
        await self.hold([[machine, other] for other in self.cluster.machines])

    async def deafen(self, machine):
        await self.hold([[other, machine] for other in self.cluster.machines])

    async def cut_link(self, node):
        other = self.random.choice([each for each in self.cluster.machines if each != node])
        await self.hold([[node, other], [other, node]])

    async def cut_first_partition(self, _):
        """The partition that holds the keys has no leader, while the others go on."""
        machines = self.cluster.machines
        self.cluster.cut([[one, other, 0] for one in machines for other in machines])
        await asyncio.sleep(self.random.uniform(8, 16))
        self.cluster.cut([])

    async def wipe(self, node):
        await self.end([node], signal.SIGKILL)
        shutil.rmtree(self.cluster.data(node))
        self.cluster.start(node)

    async def damage(self, node):
        """Overwrites a few bytes in each of the node's files of ended jobs."""
        for path in self.cluster.data(node).rglob("*.rows"):
            with path.open("r+b") as file:
                for _ in range(5):
                    file.seek(self.random.randrange(path.stat().st_size or 1))
                    file.write(b"?" * 8)
        await self.a_while()

    async def power_loss(self, *nodes):
        await self.end(nodes, signal.SIGKILL)
        for node in nodes:
            await asyncio.to_thread(self.cluster.disks[node].lose_power, self.random)
        for node in nodes:
            self.cluster.start(node)

    async def power_loss_all(self, _):
        await self.power_loss(*self.cluster.nodes)

    async def spoil(self, nodes, **how):
        for node in nodes:
            self.cluster.disks[node].spoil(**how)
        await asyncio.sleep(self.random.uniform(8, 25))
        for node in nodes:
            self.cluster.disks[node].mend()

    async def slow_disk(self, node):
        await self.spoil([node], sync_s=self.random.choice([0.3, 2]), read_s=0.05)

    async def slow_disks(self, _):
        await self.spoil(self.cluster.nodes, sync_s=0.2, read_s=0.02)

    async def failing_disk(self, node):
        await self.spoil([node], reads=0.1, writes=0.1, syncs=0.1)

    async def full_disk(self, node):
        await self.spoil([node])

    async def full_disks(self, _):
        await self.spoil(self.cluster.nodes)

    async def back_up(self, node):
        backup = self.cluster.folder / "backups" / f"{node}-{time.time_ns()}"
        backup.parent.mkdir(exist_ok=True)
        # A node that is still copying ended jobs gives no backup.
        for _ in range(20):
            argv = "backup", "--data", self.cluster.data(node), "--to", backup
            if (outcome := await self.cluster.command(*argv))[0] == 0:
                self.backups.append(backup)
                return backup
            self.record("refused backup", output=outcome[1])
            await asyncio.sleep(2)
        raise RuntimeError(f"{node} gave no backup: {outcome[1]}")

    async def restore(self, node):
        backup = await self.back_up(node)
        await self.a_while()
        await self.end([node], signal.SIGKILL)
        shutil.rmtree(self.cluster.data(node))
        await self.command("restore", "--from", backup, "--data", self.cluster.data(node))
        self.cluster.start(node)

    async def restart_all(self, number, program=None):
        await self.end(self.cluster.runners, number)
        await self.end(self.cluster.nodes, number)
        self.cluster.program = program or self.cluster.program
        for machine in self.cluster.machines:
            self.cluster.start(machine)

    async def kill_all(self, _):
        await self.restart_all(signal.SIGKILL)

    async def stop_all(self, _):
        await self.restart_all(signal.SIGTERM)

    async def upgrade(self, _):
        await self.restart_all(signal.SIGTERM, self.cluster.options.keelhaul)

    async def repartition(self, _):
        self.cluster.partitions *= 2
        await self.command("repartition", "--partitions", self.cluster.partitions)

    async def recover(self):
        """Loses every disk, and goes on with one node, from an old backup and a new one."""
        cluster = self.cluster
        node = cluster.nodes[0]
        first = next((each for each in self.backups if each.name.startswith(node)), None)
        first, second = first or await self.back_up(node), await self.back_up(cluster.nodes[1])
        await self.end(cluster.machines, signal.SIGKILL)
        for each in cluster.nodes:
            shutil.rmtree(cluster.data(each))
        await self.command("restore", "--from", first, "--data", cluster.data(node))
        # The relays answer on the old nodes' ports, so those seem to be up.
        await self.command("recover", "--force", "--data", cluster.data(node), "--from", second)
        cluster.nodes = cluster.machines = [node]
        cluster.start(node)
        await cluster.ready()
        if cluster.options.bucket:
            await self.command("adopt-bucket")
