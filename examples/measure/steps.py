"""The moves and faults that measure.py applies to a task in a local city.

Each step starts and ends with the task at its origin. It yields the name of each of its phases when that is over.
"""

import asyncio
import contextlib
import json
import os
import signal
import subprocess
import time
import urllib.error
import urllib.request
import uuid
from collections import namedtuple
from pathlib import Path

ORIGIN = "harbor"
WAIT_TIMEOUT_S = 120
POLL_INTERVAL_S = 0.1
OUTAGE_S = 60
# Several lease durations, so that a task that stops because an outage has ended counts too.
RECOVERY_S = 10
COMMON_TASK_FIELDS = {"accelerator_slots": 1, "memory_mib": 256, "latency_limit_ms": 1000, "duration_s": 3600}
# A node answers a request within 2 s.
REQUEST_TIMEOUT_S = 3

Execution = namedtuple("Execution", ["fencing_token", "site"])


async def wait_until(description, condition):
    """condition may be a coroutine function."""
    deadline_s = time.monotonic() + WAIT_TIMEOUT_S
    while not (await result if asyncio.iscoroutine(result := condition()) else result):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"waited {WAIT_TIMEOUT_S} s until {description}")
        await asyncio.sleep(POLL_INTERVAL_S)


def has_exited(pid):
    """A zombie counts. os.pidfd_open would be simpler, but conda-forge's Python lacks it."""
    try:
        return "State:\tZ" in Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return True


class LocalCity:
    """The steps move the first of task_ids. The others are only observed."""

    def __init__(self, directory, task_ids, task_fields):
        self.directory = directory
        self.task_ids = task_ids
        self.task_fields = COMMON_TASK_FIELDS | task_fields
        self.manifest = json.loads((directory / "cluster.json").read_bytes())
        self.nodes = [node for node in self.manifest["nodes"] if node["site"] == ORIGIN]
        self.executions = []

    @property
    def task_id(self):
        return self.task_ids[0]

    async def call_node(self, node, method, path, body=None, headers=None):
        headers = {"Authorization": "Bearer " + self.manifest["token"], **(headers or {})}
        request = urllib.request.Request(node["api_url"] + path, body and json.dumps(body).encode(), headers, method=method)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return await asyncio.to_thread(lambda: json.load(opener.open(request, timeout=REQUEST_TIMEOUT_S)))

    async def call_origin(self, method, path, body=None):
        """Tries each node of the origin, with one idempotency key, until one answers."""
        headers = {"Idempotency-Key": uuid.uuid4().hex}
        answers = []

        async def try_nodes():
            for node in self.nodes:
                try:
                    answers.append(await self.call_node(node, method, path, body, headers))
                    return True
                except OSError as error:
                    if isinstance(error, urllib.error.HTTPError) and error.code < 500:
                        raise

        await wait_until(f"{ORIGIN} answers {method} {path}", try_nodes)
        return answers[0]

    async def request_placement(self, method, path, body=None):
        """A city that has just started refuses until its nodes have reported their machines and measured their links."""

        async def is_placed():
            return (await self.call_origin(method, path, body))["outcome"] == "placed"

        await wait_until(f"{method} {path} places the task", is_placed)

    async def submit_task(self, task_id, **fields):
        await self.request_placement("POST", "/v1/tasks", {"id": task_id, "host": ORIGIN, **self.task_fields, **fields})

    async def record_executions(self, on_execution):
        while True:
            task = await self.call_origin("GET", f"/v1/tasks/{self.task_id}")
            if task["ready"] and (execution := Execution(task["fencing_token"], task["site"])) not in self.executions:
                self.executions.append(execution)
                on_execution()
            await asyncio.sleep(POLL_INTERVAL_S)

    @contextlib.asynccontextmanager
    async def expect_move(self, *, to_origin):
        known_count = len(self.executions)
        yield
        await wait_until(
            f"{self.task_id} has moved {'to' if to_origin else 'from'} {ORIGIN}",
            lambda: any((execution.site == ORIGIN) == to_origin for execution in self.executions[known_count:]),
        )

    async def request_offload(self):
        async with self.expect_move(to_origin=False):
            await self.request_placement("POST", f"/v1/tasks/{self.task_id}/offload")

    async def wait_for_return(self):
        await wait_until(f"{self.task_id} is at {ORIGIN}", lambda: self.executions[-1].site == ORIGIN)

    async def get_machine(self, task_id):
        return (await self.call_origin("GET", f"/v1/tasks/{task_id}"))["machine"]

    async def stop_node(self, node, signal_number):
        pid = (await self.call_node(node, "GET", "/v1/node"))["pid"]
        os.kill(pid, signal_number)
        await wait_until(f"process {pid} has exited", lambda: has_exited(pid))

    async def start_node(self, node):
        with open(self.directory / "nodes" / f"{node['site']}.{node['machines'][0]}" / "node.log", "ab") as log:
            subprocess.Popen(node["command"], stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)

        async def is_ready():
            with contextlib.suppress(OSError):
                return (await self.call_node(node, "GET", "/v1/node"))["ready"]

        await wait_until(f"{node['api_url']} is ready", is_ready)

    async def publish_partitions(self, partitions):
        await self.call_origin("POST", "/v1/emulation", {"partitions": partitions, "isolated_nodes": [], "changed_links": []})


async def offload_task(city):
    await city.request_offload()
    yield "offload"
    await city.wait_for_return()
    yield "return"


async def overload_origin(city):
    """Fills the origin to its high watermark with tasks that cannot move."""
    site = await city.call_origin("GET", "/v1/site")
    slot_count = site["capacity"]["accelerator_slots"] * site["policy"]["high_watermark"] / site["machine_count"]
    filler_ids = [f"{city.task_id}-filler-{machine}" for machine in range(site["machine_count"])]
    async with city.expect_move(to_origin=False):
        for machine, filler_id in enumerate(filler_ids):
            await city.submit_task(filler_id, machine=machine, accelerator_slots=slot_count, latency_limit_ms=1, priority=9)
    yield "shed"
    for filler_id in filler_ids:
        await city.call_origin("DELETE", f"/v1/tasks/{filler_id}")
    await city.wait_for_return()
    yield "return"


async def drain_machine(city):
    path = f"/v1/machines/{await city.get_machine(city.task_id)}/drain"
    async with city.expect_move(to_origin=True):
        await city.call_origin("POST", path)
    await city.call_origin("DELETE", path)
    yield "machine drain"


async def drain_origin(city):
    async with city.expect_move(to_origin=False):
        await city.call_origin("POST", "/v1/site/drain")
    yield "site drain"
    await city.call_origin("DELETE", "/v1/site/drain")
    await city.wait_for_return()
    yield "return"


async def restart_nodes(city):
    for node in city.nodes:
        await city.stop_node(node, signal.SIGTERM)
        await city.start_node(node)
    await city.wait_for_return()
    yield "rolling restart"


async def change_task(city):
    fields = city.task_fields | {"memory_mib": 2 * city.task_fields["memory_mib"]}
    async with city.expect_move(to_origin=True):
        await city.request_placement("PUT", f"/v1/tasks/{city.task_id}", fields)
    yield "change"


async def cut_off_origin(city):
    if city.executions[-1].site == ORIGIN:
        await city.request_offload()
        yield "offload"
    await city.publish_partitions([{"sites": [ORIGIN], "one_way": False}])
    await asyncio.sleep(OUTAGE_S)
    await city.publish_partitions([])
    await asyncio.sleep(RECOVERY_S)
    await city.wait_for_return()
    yield "WAN cut"


async def kill_host(city):
    await city.request_offload()
    # Otherwise the task could return before it has restarted at its host.
    await city.call_origin("POST", "/v1/site/drain")
    yield "offload"
    task = await city.call_origin("GET", f"/v1/tasks/{city.task_id}")
    node = next(node for node in city.manifest["nodes"] if node["site"] == task["site"] and task["machine"] in node["machines"])
    known_count = len(city.executions)
    await city.stop_node(node, signal.SIGKILL)
    await wait_until(f"{city.task_id} has restarted", lambda: len(city.executions) > known_count)
    yield "host kill"
    await city.call_origin("DELETE", "/v1/site/drain")
    await city.start_node(node)
    await city.wait_for_return()
    yield "return"


async def kill_voters(city):
    """Kills two voters that run none of the tasks."""
    machines = {await city.get_machine(task_id) for task_id in city.task_ids}
    voters = (await city.call_origin("GET", "/v1/site"))["voters"]
    nodes = [node for node in city.nodes if node["machines"][0] in voters and machines.isdisjoint(node["machines"])][:2]
    if len(nodes) < 2:
        raise SystemExit(f"--machines must omit two of the voters {voters}, but the tasks run on {sorted(machines)}")
    await asyncio.gather(*(city.stop_node(node, signal.SIGKILL) for node in nodes))
    await asyncio.sleep(OUTAGE_S)
    await asyncio.gather(*map(city.start_node, nodes))
    await asyncio.sleep(RECOVERY_S)
    yield "loss of two voters"


MOVES = {
    "offload": offload_task,
    "shed": overload_origin,
    "machine-drain": drain_machine,
    "site-drain": drain_origin,
    "restart": restart_nodes,
    "change": change_task,
}
FAULTS = {"host-kill": kill_host, "wan-cut": cut_off_origin, "voter-loss": kill_voters}
