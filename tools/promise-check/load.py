"""Sends open-loop API traffic and records every HTTP call with its answer."""

import concurrent.futures
import itertools
import time

from records import read_clock_us

OPERATION_WEIGHTS = {"submit": 24, "offload": 26, "shed": 1, "cancel": 7, "get": 22, "site": 8, "holds": 12}
KEYED_OPERATIONS = ("submit", "offload", "shed")
RECENT_TASK_COUNT = 80


class LoadDriver:
    def __init__(self, cluster, random):
        self.cluster, self.random = cluster, random
        self.calls, self.keyed_requests, self.submissions = [], [], []
        self.sequence = itertools.count()

    def send_until(self, stopped, requests_per_second):
        with concurrent.futures.ThreadPoolExecutor(512) as pool:
            futures, due = [], time.monotonic()
            while not stopped.wait(max(0, due - time.monotonic())):
                due += self.random.expovariate(requests_per_second)
                request = self._generate_request()
                first, second = self.random.sample(self.cluster.sites[request["site"]], 2)
                futures.append(pool.submit(self.call_node, first, request))
                if "key" in request and self.random.random() < 0.4:
                    futures.append(pool.submit(self.call_node, second, request, self.random.choice((0, 0.03, 0.3, 2))))
        for future in futures:
            future.result()

    def repeat_keyed_requests(self):
        """Repeats every key, which resolves unknown outcomes and tests that stored answers survived the faults."""
        with concurrent.futures.ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda request: self.call_node(
                self.random.choice(self.cluster.sites[request["site"]]), request | {"phase": "repeat"}),
                self.keyed_requests))

    def read_final_views(self):
        for node, view in itertools.product(self.cluster.nodes, ("tasks", "site", "holds")):
            self.call_node(node, {"op": view, "site": node.site, "method": "GET", "path": f"/v1/{view}",
                                  "phase": "final"})

    def call_node(self, node, request, delay_s=0):
        time.sleep(delay_s)
        headers = {"Idempotency-Key": request["key"]} if "key" in request else {}
        sent_us = read_clock_us()
        status, answer, _ = node.send_request(request["method"], request["path"], request.get("body"), headers)
        self.calls.append({"status": status, "node": node.index, "sent_us": sent_us, "answered_us": read_clock_us(),
                           **request, "answer": answer})

    def _generate_request(self):
        operation = self.random.choices(list(OPERATION_WEIGHTS), OPERATION_WEIGHTS.values())[0]
        operation = operation if self.submissions else "submit"
        sites = list(self.cluster.sites)
        # Half of the traffic goes to two sites, so that they fill and have to negotiate.
        site = self.random.choice(self.random.choice((sites, sites[:2])))
        request = {"op": operation, "site": site, "phase": "load", "method": "GET", "path": f"/v1/{operation}"}
        if operation == "submit":
            task = self._generate_task()
            request.update(task=task["id"], path="/v1/tasks", body=task)
            self.submissions.append(request)
        elif operation == "shed":
            request["body"] = {"task_count": self.random.randint(1, 12)}
        elif operation in ("offload", "cancel", "get"):
            # The short window makes operations on one task race each other.
            window = self.random.choice((3, RECENT_TASK_COUNT, RECENT_TASK_COUNT, len(self.submissions)))
            submission = self.random.choice(self.submissions[-window:])
            request.update(site=submission["site"], task=submission["task"],
                           method="DELETE" if operation == "cancel" else "GET",
                           path=f"/v1/tasks/{submission['task']}" + ("/offload" if operation == "offload" else ""))
        if operation in KEYED_OPERATIONS:
            request.update(method="POST", key=f"key-{next(self.sequence)}")
            self.keyed_requests.append(request)
        return request

    def _generate_task(self):
        choose = self.random.choice
        kind, model = choose((("camera", "detector-s"), ("chat", "chat-8b")))
        return {"id": f"task-{next(self.sequence)}", "kind": kind, "model": model,
                "accelerator_slots": choose((1, 1, 1, 2)), "memory_mib": choose((1024, 4096, 8192)),
                "uplink_mbps": choose((1, 4, 8)), "latency_limit_ms": choose((20, 40, 60, 150, 150)),
                "duration_s": choose((0.2, 1, 2, 4, 3600, 3600)), "priority": choose(range(10)),
                "forwarding_mbps": choose((0, 0, 0, 1))}
