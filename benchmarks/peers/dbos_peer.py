"""Jobs as DBOS workflows on one PostgreSQL server with no replica.

This is the cheapest use of DBOS that is durable: workflows start directly, with no queue; a step
saves only its output; a workflow saves no result; and nobody polls the database.
"""

import asyncio
import os
import pwd
import shutil
import signal
import subprocess
import time
from pathlib import Path

import psycopg
import uvloop
from dbos import DBOS, SetWorkflowID
from job_api import Models, Node, run_steps, serve

SETTINGS = {
    "fsync": "on",
    "synchronous_commit": "on",
    "listen_addresses": "''",
    "max_connections": 400,
    "shared_buffers": "2GB",
    "wal_level": "minimal",
    "max_wal_senders": 0,
    "wal_buffers": "64MB",
    "max_wal_size": "16GB",
    "checkpoint_timeout": "30min",
    "default_toast_compression": "lz4",
    "jit": "off",
}
CONNECTIONS = 2

models = None
results = {}


@DBOS.step()
async def complete(prompt):
    return await models.complete(prompt)


@DBOS.workflow()
async def job(body):
    results.pop(DBOS.workflow_id).set_result(await run_steps(body, complete))


async def start(job_id, body):
    result = results[job_id] = asyncio.get_running_loop().create_future()
    with SetWorkflowID(job_id):
        await DBOS.start_workflow_async(job, body)
    return result


def start_postgres(node, socket_folder):
    found = shutil.which("initdb") or max(Path("/usr/lib/postgresql").glob("*/bin/initdb"))
    binaries = Path(found).resolve()
    node.data.mkdir(mode=0o700)
    account = {}
    if os.geteuid() == 0:
        # PostgreSQL refuses to run as root, and needs a way down to its folder.
        nobody = pwd.getpwnam("nobody")
        account = {"user": nobody.pw_uid, "group": nobody.pw_gid, "extra_groups": []}
        os.chown(node.data, nobody.pw_uid, nobody.pw_gid)
        for folder in node.data.parents[:2]:
            folder.chmod(folder.stat().st_mode | 0o001)
    initdb = [binaries, "--no-sync", "--auth=trust", "--username=peer", node.data]
    subprocess.run(initdb, cwd="/", check=True, **account)
    settings = SETTINGS | {"unix_socket_directories": f"'{socket_folder}'"}
    with (node.data / "postgresql.conf").open("a") as file:
        file.writelines(f"{name} = {value}\n" for name, value in settings.items())
    server = subprocess.Popen([binaries.with_name("postgres"), "-D", node.data], cwd="/", **account)

    def stop(*_):
        # A killed server would leave its shared memory behind.
        server.send_signal(signal.SIGQUIT)
        server.wait()
        os._exit(0)

    signal.signal(signal.SIGTERM, stop)


def await_postgres(url):
    for _ in range(600):
        try:
            return psycopg.connect(url).close()
        except psycopg.OperationalError:
            time.sleep(0.1)
    raise TimeoutError("PostgreSQL did not start.")


async def main():
    global models
    node = Node()
    # Its socket lies in its own private folder, so only we can reach it.
    socket_folder = node.data.with_name("n1")
    if node.is_first:
        start_postgres(node, socket_folder)
    url = f"postgresql://peer@/postgres?host={socket_folder}"
    await_postgres(url)
    DBOS(
        config={
            "name": "peer",
            "system_database_url": url,
            "executor_id": node.name,
            "log_level": "WARNING",
            "sys_db_pool_size": CONNECTIONS + 2,
            "max_executor_threads": CONNECTIONS,
            "db_engine_kwargs": {"pool_pre_ping": False},
        }
    )
    DBOS.launch()
    models = Models({model["name"]: model["servers"] for model in node.models})
    await serve(node, start)


if __name__ == "__main__":
    uvloop.run(main())
