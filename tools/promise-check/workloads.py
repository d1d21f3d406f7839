"""The workloads beyond plain requests: waves that the sites' policies must absorb, and floods that overload an origin."""

import asyncio
import concurrent.futures
import itertools
import json
import multiprocessing
import random as random_module
import time
import types

from faults import describe_fault
from load import CALL_TIMEOUT_S, LoadDriver, describe_call
from records import read_clock_us
from surge import SurgeDriver

DISTRICTS = [f"district-{index}" for index in range(3)]
MODELS = ("detector-s", "chat-8b", "detector-m", "chat-14b")
WAVE_PERIOD_S = 15
FLOOD_GAP_S = 2
FLOOD_REQUEST_COUNT = 2100
FLOOD_REQUESTS_PER_SECOND = 700
FLOOD_PROCESS_COUNT = 3


class PolicyDriver(LoadDriver):
    """Overloads one district after another, with constraints, recalls and drains."""

    operation_weights = {"submit": 40, "offload": 8, "recall": 8, "shed": 1, "cancel": 5, "get": 22, "site": 8, "holds": 8}
    has_policies = True
    # The longest finite task, then a cooldown and the returns.
    settle_s = 25

    def send_until(self, stopped, requests_per_second):
        with concurrent.futures.ThreadPoolExecutor(len(self.cluster.sites)) as pool:
            futures = [pool.submit(self._drain_until, stopped, site, random_module.Random(self.random.random()))
                       for site in self.cluster.sites]
            super().send_until(stopped, requests_per_second)
        for future in futures:
            future.result()

    def _drain_until(self, stopped, site, random):
        """Sends one site's drain requests in sequence, so that the expected state is always known."""
        nodes = self.cluster.sites[site]
        while not stopped.wait(random.uniform(2, 12)):
            machine = random.choice((None, *random.sample(range(4), 3)))
            request = {"site": site, "machine": machine, "phase": "load",
                       "path": "/v1/site/drain" if machine is None else f"/v1/machines/{machine}/drain"}
            self.call_until_definite(nodes, request | {"op": "drain", "method": "POST"})
            for _ in range(random.choice((0, 2, 10, 20))):
                if not stopped.wait(0.3):
                    self.call_node(random.choice(nodes), request | {"op": "get_drain", "method": "GET"})
            self.call_until_definite(nodes, request | {"op": "undrain", "method": "DELETE"})

    def _choose_site(self):
        sites = list(self.cluster.sites)
        wave_index = int((time.monotonic() - self.start_time) / WAVE_PERIOD_S)
        return self.random.choice(sites[wave_index % 3::3] if self.random.random() < 0.75 else sites)

    def _generate_task(self, site):
        choose = self.random.choice
        task = super()._generate_task(site) | {"duration_s": 3600 if self.random.random() < 0.07 else choose((1, 3, 6, 9, 12))}
        if self.random.random() < 0.3:
            task["allowed_districts"] = self.random.sample(DISTRICTS, choose((1, 2, 2)))
        elif self.random.random() < 0.05:
            task["host"] = choose(list(self.cluster.sites))
        if self.random.random() < 0.04:
            task["machine"] = choose(range(4))
        return task


class FleetDriver(LoadDriver):
    """Changes the models of tasks by PUT. Those tasks never end, since a PUT would then create another."""

    # A model's load follows the last repeated key.
    settle_s = 20

    def __init__(self, cluster, random, consumer_port):
        super().__init__(cluster, random, consumer_port)
        self.permanent_ids, self.placed_submissions = set(), []

    def call_node(self, node, request, delay_s=0):
        status, answer = super().call_node(node, request, delay_s)
        if (request["op"], status) == ("submit", 200) and answer["outcome"] == "placed" and request["task"] in self.permanent_ids:
            self.placed_submissions.append(request)
        return status, answer

    def _generate_request(self):
        if self.placed_submissions and self.random.random() < 0.3:
            return self._generate_change(self.random.choice(self.placed_submissions[-self.random.choice((3, 100)):]))
        request = super()._generate_request()
        if request["op"] == "submit" and request["body"]["duration_s"] == 3600 and self.random.random() < 0.4 \
                and not request["body"].get("parameters", "").endswith("complete"):
            self.permanent_ids.add(request["task"])
        return self._generate_request() if request["op"] == "cancel" and request["task"] in self.permanent_ids else request

    def _generate_change(self, submission):
        """Returns an update of the task, or a move or a read that races its updates."""
        operation, path = self.random.choice(("update", "update", "offload", "recall", "get", "get")), f"/v1/tasks/{submission['task']}"
        request = {"op": operation, "site": submission["site"], "task": submission["task"], "phase": "load", "method": "GET", "path": path}
        if operation == "get":
            return request
        request.update(method="POST", path=f"{path}/{operation}", key=self._generate_name("key", request["site"]))
        if operation == "update":
            request.update(method="PUT", path=path,
                           body=submission["body"] | {"model": self.random.choice(MODELS), "duration_s": 3600 + next(self.sequence)})
        self.keyed_requests.append(request)
        return request


class FailingDriver(LoadDriver):
    """Breaks one node's machines at the first site and a slot of one node's at the second, and adds tasks that fail everywhere."""

    long_behaviors = (*LoadDriver.long_behaviors, "crash")
    settle_s = 20

    def __init__(self, cluster, random, consumer_port):
        super().__init__(cluster, random, consumer_port)
        cluster.enable_broken_slots()
        self.broken_slots = []
        for nodes, slots in zip(cluster.sites.values(), (list(range(12)), [0])):
            cluster.set_broken_slots(nodes[0], slots)
            self.broken_slots += [(nodes[0].site, machine, slots) for machine in nodes[0].entry["machines"]]


class FloodDriver(LoadDriver):
    """Adds floods of small tasks at one origin. Each key goes to two nodes, and is retried until its answer is definite."""

    has_policies = True
    settle_s = 20

    def send_until(self, stopped, requests_per_second):
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            future = pool.submit(self._flood_until, stopped, random_module.Random(self.random.random()))
            super().send_until(stopped, requests_per_second)
        future.result()

    def _flood_until(self, stopped, random):
        site = next(iter(self.cluster.sites))
        # In this process the flood would wait seconds for the interpreter lock, and record that as the node's delay.
        with concurrent.futures.ProcessPoolExecutor(FLOOD_PROCESS_COUNT, multiprocessing.get_context("spawn")) as pool:
            while not stopped.wait(FLOOD_GAP_S):
                attempts = list(self._generate_flood(random, site))
                results = pool.map(send_flood, [attempts[index::FLOOD_PROCESS_COUNT] for index in range(FLOOD_PROCESS_COUNT)])
                if random.random() < 0.6:
                    self._partition_origin(site)
                self.calls += itertools.chain(*results)

    def _partition_origin(self, site):
        """Keeps the negotiations open, so that the origin reaches its admission limit however fast the host is."""
        time.sleep(1)
        others = [other for other in self.cluster.sites if other != site]
        fault = describe_fault(site, "partition", "site", None, []) | {"others": others}
        with self.cluster.apply_link_fault("partitions", {"sites": [site], "others": others, "one_way": False}):
            time.sleep(0.9)
        self.faults.append(fault | {"undone_us": read_clock_us(), "end_us": read_clock_us(), "recovered": True})

    def _generate_flood(self, random, site):
        """Yields the arguments of retry_request."""
        for index in range(FLOOD_REQUEST_COUNT):
            # Excluding the origin's district makes every submission a negotiation.
            task = {"id": f"flood-{next(self.sequence)}", "kind": "chat", "model": "chat-8b", "accelerator_slots": 0,
                    "memory_mib": 16, "uplink_mbps": 0, "latency_limit_ms": 150, "duration_s": 3,
                    "priority": random.randrange(10), "allowed_districts": DISTRICTS[1:]}
            request = {"op": "submit", "task": task["id"], "path": "/v1/tasks", "body": task}
            if index % 250 == 249:
                request = {"op": "shed", "path": "/v1/shed", "body": {"task_count": 500}}
            request |= {"site": site, "phase": "flood", "method": "POST", "key": f"key-{next(self.sequence)}"}
            self.keyed_requests.append(request)
            nodes = [types.SimpleNamespace(index=node.index, address=node.address, token=node.token)
                     for node in random.sample(self.cluster.sites[site], 3)]
            due_s = index / FLOOD_REQUESTS_PER_SECOND
            yield nodes, request, due_s
            yield nodes[::-1], request, due_s + random.choice((0, 0.05, 0.3, 0.6))


def send_flood(attempts):
    """Returns the calls."""
    async def send_all():
        return await asyncio.gather(*itertools.starmap(retry_request, attempts))

    return list(itertools.chain(*asyncio.run(send_all())))


async def retry_request(nodes, request, delay_s):
    await asyncio.sleep(delay_s)
    calls = []
    for node in nodes:
        sent_us = read_clock_us()
        try:
            status, answer = await asyncio.wait_for(post_request(node, request), CALL_TIMEOUT_S)
        except (OSError, EOFError, asyncio.TimeoutError) as error:
            status, answer = None, repr(error)
        calls.append(describe_call(node, request, sent_us, status, answer))
        if status not in (None, 503):
            break
    return calls


async def post_request(node, request):
    """Returns (status, body). A thread per request would be too slow to overload a node."""
    reader, writer = await asyncio.open_connection(*node.address.split(":"))
    try:
        body = json.dumps(request["body"])
        writer.write(f"POST {request['path']} HTTP/1.1\r\nHost: {node.address}\r\nAuthorization: Bearer {node.token}\r\n"
                     f"Idempotency-Key: {request['key']}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        words = (await reader.readuntil(b"\r\n\r\n")).lower().split()
        return int(words[1]), json.loads(await reader.readexactly(int(words[words.index(b"content-length:") + 1])))
    finally:
        writer.close()


WORKLOADS = {"requests": LoadDriver, "policy": PolicyDriver, "failing": FailingDriver, "flood": FloodDriver, "surge": SurgeDriver,
             "fleet": FleetDriver}
