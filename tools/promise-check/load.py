"""Sends open-loop API traffic and records every HTTP call with its answer."""

import concurrent.futures
import itertools
import time

from cluster import wait_until
from records import read_clock_us

KEYED_OPERATIONS = ("submit", "offload", "recall", "shed")
RECENT_TASK_COUNT = 80
HISTORY_COUNT = 300
RETRY_TIMEOUT_S = 60
CALL_TIMEOUT_S = 4
HEADERS = {"key": "Idempotency-Key", "age_ms": "Edgebid-Request-Age-Ms"}


def describe_call(node, request, sent_us, status, answer):
    return {"status": status, "node": node.index, "sent_us": sent_us, "answered_us": read_clock_us(), **request,
            "answer": answer}


class LoadDriver:
    operation_weights = {"submit": 24, "offload": 26, "shed": 1, "cancel": 7, "get": 22, "site": 8, "holds": 12}
    long_behaviors = ("plain", "ignore_sigterm", "exit_once", "complete", "fork", "fork_ignore_sigterm", "slow_stop", "inline",
                      "inline_delta", "large", "large_slow_stop", "large_at_stop", "socket", "fork_socket", "delta_socket")
    has_policies = False
    settle_s = 10
    # (site, machine, slots) for each machine on which task.py fails.
    broken_slots = ()

    def __init__(self, cluster, random, consumer_port=None):
        self.cluster, self.random, self.consumer_port = cluster, random, consumer_port
        self.start_time = time.monotonic()
        self.calls, self.keyed_requests, self.submissions, self.faults = [], [], [], []
        self.sequence = itertools.count()

    def send_until(self, stopped, requests_per_second):
        with concurrent.futures.ThreadPoolExecutor(512) as pool:
            futures, due = [], time.monotonic()
            while not stopped.wait(max(0, due - time.monotonic())):
                due += self.random.expovariate(requests_per_second * self._get_rate_factor())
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

    def read_final_events(self):
        read = {"method": "GET", "phase": "final"}
        for submission in self.random.sample(self.submissions, min(HISTORY_COUNT, len(self.submissions))):
            site, task = submission["site"], submission["task"]
            self.call_node(self.random.choice(self.cluster.sites[site]),
                           read | {"op": "history", "site": site, "task": task, "path": f"/v1/tasks/{task}/history"})
        for site, nodes in self.cluster.sites.items():
            path = "/v1/refusals?limit=200"
            while path:
                status, page = self.call_node(self.random.choice(nodes), read | {"op": "refusals", "site": site, "path": path})
                path = status == 200 and page.get("next_after") and f"/v1/refusals?limit=200&after={page['next_after']}"

    def call_until_definite(self, nodes, request):
        targets = itertools.cycle(nodes)
        if not wait_until(lambda: self.call_node(next(targets), request)[0] not in (None, 503), RETRY_TIMEOUT_S):
            raise TimeoutError(f"no definite answer to {request} in {RETRY_TIMEOUT_S} s")

    def call_node(self, node, request, delay_s=0):
        time.sleep(delay_s)
        headers = {name: str(request[field]) for field, name in HEADERS.items() if field in request} | request.get("headers", {})
        sent_us = read_clock_us()
        status, answer, _ = node.send_request(request["method"], request["path"], request.get("body"), headers,
                                              request.get("disconnect_after_s", CALL_TIMEOUT_S))
        self.calls.append(describe_call(node, request, sent_us, status, answer))
        return status, answer

    def wait_for_peak(self, stopped, random):
        """Waits for the next peak of the load and returns its origin. A steady load returns None at once."""
        return None

    def _get_rate_factor(self):
        return 1

    def _generate_name(self, prefix, site):
        return f"{prefix}-{next(self.sequence)}"

    def _choose_site(self):
        sites = list(self.cluster.sites)
        # Half of the traffic goes to two sites, so that they fill and have to negotiate.
        return self.random.choice(self.random.choice((sites, sites[:2])))

    def _generate_request(self):
        operation = self.random.choices(list(self.operation_weights), self.operation_weights.values())[0]
        operation = operation if self.submissions else "submit"
        site = self._choose_site()
        request = {"op": operation, "site": site, "phase": "load", "method": "GET", "path": f"/v1/{operation}"}
        if operation == "submit":
            task = self._generate_task(site)
            if self.consumer_port:
                # The other behaviors change a task's running time, which is checked for those that reach duration_s.
                behaviors = self.long_behaviors if task["duration_s"] == 3600 else ("plain", "fork")
                task["parameters"] = f"{self.consumer_port} {self.random.choice(behaviors)}"
            request.update(task=task["id"], path="/v1/tasks", body=task)
            self.submissions.append(request)
        elif operation == "shed":
            request["body"] = {"task_count": self.random.randint(1, 12)}
        elif operation in ("offload", "recall", "cancel", "get"):
            # The short window makes operations on one task race each other.
            window = self.random.choice((3, RECENT_TASK_COUNT, RECENT_TASK_COUNT, len(self.submissions)))
            submission = self.random.choice(self.submissions[-window:])
            request.update(site=submission["site"], task=submission["task"],
                           method="DELETE" if operation == "cancel" else "GET",
                           path=f"/v1/tasks/{submission['task']}" + (f"/{operation}" if operation in KEYED_OPERATIONS else ""))
        if operation in KEYED_OPERATIONS:
            request.update(method="POST", key=self._generate_name("key", request["site"]))
            self.keyed_requests.append(request)
        return request

    def _generate_task(self, site):
        choose = self.random.choice
        kind, model = choose((("camera", "detector-s"), ("chat", "chat-8b")))
        return {"id": self._generate_name("task", site), "kind": kind, "model": model,
                "accelerator_slots": choose((1, 1, 1, 2)), "memory_mib": choose((1024, 4096, 8192)),
                "uplink_mbps": choose((1, 4, 8)), "latency_limit_ms": choose((20, 40, 60, 150, 150)),
                "duration_s": choose((0.2, 1, 2, 4, 3600, 3600)), "priority": choose(range(10)),
                "forwarding_mbps": choose((0, 0, 0, 1))}
