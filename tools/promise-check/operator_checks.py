"""Tries what the documents promise an operator, one case at a time, with one process per machine and no load."""

import json
import random
import resource
import signal
import time

from city import generate_city
from cluster import edit_json, start_cluster, wait_until
from interface_checks import TASK, run_command

TIMEOUT_S = 30


class OperatorChecker:
    def __init__(self, findings, cluster):
        self.findings, self.require, self.cluster = findings, findings.require, cluster
        self.site_options = "--dir", cluster.directory, "--site", "site-0"

    def call_origin(self, method, path, body=None, headers=None):
        node = next(node for node in reversed(self.cluster.sites["site-0"]) if node.is_alive())
        status, answer, _ = node.send_request(method, path, body, headers)
        return answer if status else {}

    def offload_new_task(self, task):
        self.call_origin("POST", "/v1/tasks", TASK | {"id": task, "latency_limit_ms": 120}, {"Idempotency-Key": task})
        return self.call_origin("POST", f"/v1/tasks/{task}/offload", None, {"Idempotency-Key": f"offload-{task}"})

    def wait_for_start(self, task, answer):
        """Returns the site and token of the execution that `answer` announces. An answer before the start has no token."""
        if answer["started"]:
            return answer
        view = {}

        def has_started():
            view.update(self.call_origin("GET", f"/v1/tasks/{task}"))
            return (view.get("state"), view.get("site")) == ("running", answer["site"])

        self.require(wait_until(has_started, TIMEOUT_S), "operator.prepared_move", answer, view)
        return view

    def place_remotely(self, task):
        return self.wait_for_start(task, self.offload_new_task(task))

    def expect_restart(self, rule, task, previous, excluded_site=None):
        """Requires task to run with a higher token than in the answer `previous`, and records how long that took."""
        def has_restarted():
            view = self.call_origin("GET", f"/v1/tasks/{task}")
            return (view.get("state") == "running" and view["fencing_token"] > previous["fencing_token"]
                    and view["site"] != excluded_site)

        start = time.monotonic()
        self.require(wait_until(has_restarted, TIMEOUT_S), rule, previous, self.call_origin("GET", f"/v1/tasks/{task}"))
        self.findings.figures[f"{rule}_s"] = round(time.monotonic() - start, 1)

    def list_voters(self, site):
        return [node for node in self.cluster.sites[site] if node.get_health().get("voter")]

    def check_slow_link(self):
        placed = self.place_remotely("slow-link")
        with self.cluster.apply_link_fault(
                "changed_links", {"from": "site-0", "to": placed["site"], "rtt_ms": 160, "jitter_ms": 0}):
            self.expect_restart("operator.slow_link", "slow-link", placed, placed["site"])

    def check_failed_write(self):
        """Lets the log of site-1's leader reach a file size limit, which fails a write as a full disk does."""
        leader, other = sorted(self.list_voters("site-1"), key=lambda node: not node.get_health()["leader"])[:2]
        size = (leader.data_directory / "raft/log").stat().st_size
        resource.prlimit(leader.pid, resource.RLIMIT_FSIZE, (size, size))
        task = TASK | {"accelerator_slots": 0, "memory_mib": 1, "uplink_mbps": 0, "parameters": "x" * 1000}
        task_ids = [f"write-{index}" for index in range(size // 1000 + 1)]
        for task_id in task_ids:
            status, answer, _ = other.send_request("POST", "/v1/tasks", task | {"id": task_id, "duration_s": 0.1})
            self.require(status == 200 and answer["outcome"] == "placed", "operator.failed_write", answer)
        self.require(wait_until(lambda: not leader.is_alive(), TIMEOUT_S), "operator.failed_write", "the node still runs")
        leader.restart_process("intact")
        self.require(wait_until(lambda: self.cluster.is_site_ready("site-1"), TIMEOUT_S), "operator.rejoin")
        views = leader.send_request("GET", "/v1/tasks")[1]["tasks"]
        self.require({view["id"] for view in views} == {*task_ids}, "P3.task_lost", task_ids, views)

    def check_lowered_capacity(self):
        task = TASK | {"accelerator_slots": 4, "machine": 3}
        placed = self.call_origin("POST", "/v1/tasks", task | {"id": "kept"})
        with edit_json(self.cluster.directory / "directory.json") as document:
            document["sites"][0]["machines"][3]["accelerator_slots"] = 1
        time.sleep(2)
        answer = self.call_origin("POST", "/v1/tasks", task | {"id": "excess", "accelerator_slots": 1})
        view = self.call_origin("GET", "/v1/tasks/kept")
        self.require((answer["outcome"], view["state"], view["fencing_token"]) == ("refused", "running", placed["fencing_token"]),
                     "operator.lowered_capacity", placed, answer, view)

    def check_corrupt_log(self):
        # This site has more machines than voters.
        node = self.list_voters("site-2")[0]
        node.send_signal(signal.SIGKILL)
        self.require(wait_until(lambda: len(self.list_voters("site-2")) == 6 and not node.is_alive(), TIMEOUT_S),
                     "operator.voter_replacement")
        with open(node.data_directory / "raft/log", "r+b") as log:
            log.seek(30)
            log.write(b"corrupt")
        node.restart_process("intact")
        wait_until(lambda: not node.is_alive(), TIMEOUT_S)
        output = node.data_directory.with_name("restart.log").read_text()
        self.require(node.process.poll() == 1 and "corrupt" in output and "\tat " not in output,
                     "operator.corrupt_log", node.process.poll(), output)
        node.restart_process("empty")
        self.require(wait_until(lambda: self.cluster.is_site_ready("site-2"), TIMEOUT_S), "operator.rejoin")

    def check_forced_recovery(self):
        run_command(self.findings, 2, "quorum", "site", "recover", "--force", *self.site_options)
        voters = self.list_voters("site-0")[:3]
        placed = self.call_origin("POST", "/v1/tasks", TASK | {"id": "recovered", "machine": voters[0].index})
        # A forced recovery keeps only what reached the surviving voters.
        time.sleep(0.5)
        for node in voters:
            node.send_signal(signal.SIGKILL)
        run_command(self.findings, 2, "--force", "site", "recover", *self.site_options)
        run_command(self.findings, 0, "", "site", "recover", "--force", *self.site_options)
        self.expect_restart("operator.forced_recovery", "recovered", placed)

    def check_site_removal(self):
        """Loses the host and the only witness, which blocks the task until the operator removes both."""
        wait_until(lambda: all(node.get_health().get("ready") for node in self.list_voters("site-0")), TIMEOUT_S)
        placed = self.place_remotely("blocked")
        run_command(self.findings, 2, "", "site", "remove", placed["site"], "--force", *self.site_options)
        for node in self.cluster.sites["site-1"] + self.cluster.sites["site-2"]:
            node.send_signal(signal.SIGKILL)
        time.sleep(10)
        for site in ("site-1", "site-2"):
            run_command(self.findings, 0, "", "site", "remove", site, "--force", *self.site_options)
        self.expect_restart("operator.site_removal", "blocked", placed, placed["site"])


def check_operations(findings, directory):
    directory.mkdir(parents=True)
    (directory / "city.json").write_text(json.dumps(generate_city(random.Random(1), 3)))
    arguments = directory / "city.json", directory / "cluster", "all"
    with start_cluster(*arguments) as cluster:
        checker = OperatorChecker(findings, cluster)
        answer = checker.offload_new_task("durable")
        placed = checker.wait_for_start("durable", answer)
    with start_cluster(*arguments) as cluster:
        checker = OperatorChecker(findings, cluster)
        findings.require(checker.offload_new_task("durable") == answer, "api.idempotency", answer)
        checker.expect_restart("operator.city_restart", "durable", placed)
        checker.check_slow_link()
        checker.check_failed_write()
        checker.check_lowered_capacity()
        checker.check_corrupt_log()
        checker.check_forced_recovery()
        checker.check_site_removal()
