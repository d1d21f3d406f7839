"""Provokes each case in which an answer or a status could be untrue, in a fresh city of three sites with one process per machine."""

import concurrent.futures
import contextlib
import itertools
import json
import random
import signal
import time

from cluster import start_cluster, wait_until
from event_checks import parse_time_us
from interface_checks import TASK, run_command
from records import SECOND_US, build_executions, group_by, read_clock_us, read_directory, read_json_lines
from session import start_consumer
from task import get_name

ORIGIN, HOST, WITNESS = "site-0", "site-1", "site-2"
SLOT_COUNT = 4
RACK_SIZE = 3
TIMEOUT_S = 30
SETTINGS_BY_MODEL = {"detector-s": {}, "unsupervised": {}, "supervised": {"startup_timeout_s": 12, "heartbeat_timeout_s": 3},
                     "ready-at-start": {"readiness": "start"}}
WATERMARKS = {"high_watermark": 0.7, "low_watermark": 0.5, "move_cooldown_s": 8}


class CaseChecker:
    settings_by_model = SETTINGS_BY_MODEL
    site_count = 3
    origin_policy = {}

    def __init__(self, findings, cluster, consumer_port, options):
        self.options = options
        self.findings, self.require, self.cluster, self.consumer_port = findings, findings.require, cluster, consumer_port
        self.site_options = "--dir", cluster.directory, "--site", ORIGIN

    def call_site(self, method, path, body=None, site=ORIGIN):
        status, answer, _ = self.cluster.sites[site][-1].send_request(method, path, body)
        self.require(status == 200, "api.status", method, path, status, answer)
        return answer

    def submit_task(self, task, behavior="plain", site=ORIGIN, **fields):
        body = TASK | {"id": task, "parameters": f"{self.consumer_port} {behavior}"} | fields
        return self.call_site("POST", "/v1/tasks", body, site)

    def get_view(self, task):
        return self.call_site("GET", f"/v1/tasks/{task}")

    def list_views(self):
        return self.call_site("GET", "/v1/tasks")["tasks"]

    def list_events(self, task, *types):
        return [event for event in self.call_site("GET", f"/v1/tasks/{task}/history")["events"] if event["type"] in types]

    def list_executions(self, task):
        return build_executions(read_directory(self.cluster.directory / "record/executions"))[task]

    def list_quarantined_machines(self):
        return [machine | {"site": site} for site in self.cluster.sites
                for machine in self.call_site("GET", "/v1/machines", site=site)["machines"] if machine.get("quarantine_reason")]

    def expect_view(self, rule, task, condition, timeout_s=TIMEOUT_S):
        """Requires the task's status to meet condition within timeout_s, and records how long that took."""
        start = time.monotonic()
        self.require(wait_until(lambda: condition(self.get_view(task)), timeout_s), rule, self.get_view(task))
        self.findings.figures.setdefault(f"{rule}_s", []).append(round(time.monotonic() - start, 1))
        return self.get_view(task)

    def wait_until_ready(self, task):
        return self.expect_view("status.ready", task, lambda view: view["ready"])

    def partition_origin(self, *others):
        return self.cluster.apply_link_fault("partitions", {"sites": [ORIGIN], "others": others, "one_way": False})

    def check_reports(self, reports):
        """Checks what the case's task processes reported, once its city has stopped."""
        for task_reports in group_by(sorted(reports, key=lambda report: report["start_us"]), get_name).values():
            for earlier, later in itertools.pairwise(task_reports):
                self.require(earlier["end_us"] < later["start_us"], "P2.process_overlap", earlier, later)
                self.require(earlier["fencing_token"] < later["fencing_token"], "P2.process_token", earlier, later)
                self.require(later["is_checkpoint_intact"], "process.checkpoint_altered", later)
                self.check_state_continuity(earlier, later)

    def check_state_continuity(self, earlier, later):
        """Subclasses know how much work may be lost between two reports of a task."""

    def check_delayed_moves(self):
        """Cuts the origin off for 30 s during 60 offloads."""
        def offload_task(index):
            time.sleep(index * 0.01)
            return self.call_site("POST", f"/v1/tasks/task-{index}/offload")

        for index in range(60):
            self.submit_task(f"task-{index}", accelerator_slots=0, memory_mib=16)
        with concurrent.futures.ThreadPoolExecutor(60) as pool:
            results = pool.map(offload_task, range(60))
            time.sleep(0.4)
            with self.partition_origin(HOST, WITNESS):
                placed = [answer for answer in results if answer["outcome"] == "placed"]
                delayed = [answer for answer in placed if not answer["started"]]
                self.require(delayed, "case.not_provoked", "no offload was delayed")
                time.sleep(28)
                for answer in delayed:
                    view = self.get_view(answer["id"])
                    self.require(answer.get("delay") == view.get("delay") == "fault" and not view["ready"]
                                 and not answer.keys() & {"fencing_token", "endpoint"}, "status.delay", answer, view)
                self.require(self.call_site("GET", "/v1/site").get("delayed_move_count") == len(delayed), "status.counts", delayed)
        self.findings.figures["delayed_move_count"] = len(delayed)
        for answer in delayed:
            self.expect_view("P3.move_dropped", answer["id"],
                             lambda view: view["state"] == "running" and view["site"] != ORIGIN and not view.get("delay"), 10)
        for answer in placed:
            self.require(self.list_executions(answer["id"])[-1].site != ORIGIN, "P3.move_dropped", answer)

    def check_unreachable_host(self):
        """Cuts the origin off from the host alone, then from every site for 40 s."""
        for task in ("relayed", "cancelled", "remote"):
            self.submit_task(task, host=HOST)
            self.wait_until_ready(task)
        with self.partition_origin(HOST):
            self.call_site("DELETE", "/v1/tasks/relayed")
            self.expect_stopped("relayed", "cancelled", 3)
        time.sleep(5)
        self.wait_until_ready("remote")
        with self.partition_origin(HOST, WITNESS):
            start_us = read_clock_us()
            run_command(self.findings, 0, "cancelling", "cancel", "cancelled", *self.site_options)
            view = self.expect_view("status.unreachable", "remote", lambda view: view.get("host_unreachable_since"), 4)
            run_command(self.findings, 0, "unreachable", "status", "remote", *self.site_options)
            run_command(self.findings, 3, "site_unreachable", "recall", "remote", "--json", *self.site_options)
            time.sleep(36)
            since = view.get("host_unreachable_since")
            self.require(since and abs(parse_time_us({"time": since}) - start_us) < 3 * SECOND_US
                         and not view["ready"] and self.get_view("remote") == view, "status.unreachable", start_us, view)
            self.require(self.get_view("cancelled")["state"] == "cancelling", "api.cancel_state", self.get_view("cancelled"))
        self.expect_stopped("cancelled", "cancelled", 10)
        self.expect_view("status.reachable", "remote", lambda view: view["ready"] and not view.get("host_unreachable_since"))

    def check_return_to_origin(self):
        """Cuts the origin off for 15 s while the host runs one task with each value of on_origin_unreachable."""
        for task in ("return", "continue"):
            self.submit_task(task, host=HOST, on_origin_unreachable=task)
            self.require(self.wait_until_ready(task).get("on_origin_unreachable") == task, "status.spec", self.get_view(task))
        with self.partition_origin(HOST, WITNESS):
            cut_us = read_clock_us()
            time.sleep(15)
        self.wait_until_ready("continue")
        runs = self.list_executions("return")
        self.require([run.site for run in runs] == [HOST, ORIGIN] and runs[-1].start_us - cut_us <= 6 * SECOND_US, "recovery.return", cut_us, runs)
        self.require(runs[0].end_us <= runs[-1].start_us, "P2.overlap", runs)
        self.require(len(self.list_executions("continue")) == 1, "recovery.continue", self.list_executions("continue"))
        self.findings.figures["return_s"] = round((runs[-1].start_us - cut_us) / SECOND_US, 2)

    def check_two_failures(self):
        """Kills two of the origin's five processes, both voters, for 15 s. One returns at once with an empty disk."""
        nodes = self.cluster.sites[ORIGIN]
        for node in nodes:
            self.submit_task(f"task-{node.index}", machine=node.index)
            self.wait_until_ready(f"task-{node.index}")
        voters = [node for node in nodes if node.get_health()["voter"]][:2]
        for node in voters:
            node.send_signal(signal.SIGKILL)
        time.sleep(1)
        voters[0].restart_process("empty")
        time.sleep(14)
        self.require(nodes[-1].send_request("GET", "/v1/site")[0] == 200, "recovery.two_failures", "the origin has no quorum")
        voters[1].restart_process("intact")
        self.require(wait_until(lambda: self.cluster.is_site_ready(ORIGIN), TIMEOUT_S), "operator.rejoin")
        time.sleep(4)
        for node in nodes:
            self.wait_until_ready(f"task-{node.index}")
            runs = self.list_executions(f"task-{node.index}")
            self.require(len(runs) == (2 if node in voters else 1), "recovery.two_failures", runs)
            self.require(all(earlier.end_us <= later.start_us for earlier, later in itertools.pairwise(runs)), "P2.overlap", runs)

    def check_late_completion(self):
        """A task completes at a host that is cut off, which returns while the task runs again at its origin."""
        self.submit_task("task", "ignore_sigterm", host=HOST, duration_s=2.2, allowed_districts=["district-0", "district-1"])
        with self.cluster.apply_link_fault("partitions", {"sites": [HOST], "others": [ORIGIN, WITNESS], "one_way": False}):
            self.expect_view("recovery.host_site_loss", "task", lambda view: view["ready"] and view["site"] == ORIGIN)
        self.expect_stopped("task", "completed", 10)
        self.require(self.list_executions("task")[0].stop_reason == "completed", "case.not_provoked", self.list_executions("task"))

    def expect_stopped(self, task, state, timeout_s):
        self.expect_view(f"status.{state}", task, lambda view: view["state"] == state, timeout_s)
        answered_us = read_clock_us()
        time.sleep(1)
        runs = self.list_executions(task)
        self.require(runs[-1].end_us <= answered_us, "P2.running_after_end", f"excess_us={runs[-1].end_us - answered_us}", runs)

    def check_unhealthy_processes(self):
        self.submit_task("healthy")
        self.submit_task("hanging", "hang", model="supervised", duration_s=10)
        self.submit_task("loading", "load", model="supervised", duration_s=3)
        cases = {"stopped": ("stop", "detector-s"), "closed": ("close_port", "detector-s"), "silent": ("close_port", "supervised")}
        for task, (behavior, model) in cases.items():
            self.submit_task(task, behavior, model=model)
        tokens = {task: self.wait_until_ready(task)["fencing_token"] for task in ("healthy", *cases)}
        for task in cases:
            self.expect_view("status.not_ready", task, lambda view: not view["ready"] and view.get("not_ready_reason"), 6)
        for task in ("silent", "stopped"):
            self.expect_view("health.restart", task, lambda view: (view["fencing_token"] or 0) > tokens[task], 15)
        self.expect_view("health.startup_timeout", "hanging", lambda view: view.get("failure_count") and view["state"] != "completed", 15)
        self.expect_view("status.completed", "loading", lambda view: view["state"] == "completed", 15)
        run = self.list_executions("loading")[-1]
        self.require(run.end_us - run.start_us >= 11 * SECOND_US, "P3.completed_early", run)
        for task, is_ready in (("healthy", True), ("closed", False)):
            view = self.get_view(task)
            self.require((view["fencing_token"], view["ready"]) == (tokens[task], is_ready), "health.needless_restart", view)

    def check_readiness(self):
        """Only the model's `readiness` makes a process that reports none ready, and running time starts there."""
        self.submit_task("unreported", "unreported", duration_s=1)
        self.submit_task("at-start", "unreported", model="ready-at-start", duration_s=3)
        self.submit_task("loading", "load", duration_s=2)
        self.wait_until_ready("at-start")
        for task, duration_s in (("at-start", 3), ("loading", 10)):
            self.expect_view("status.completed", task, lambda view: view["state"] == "completed", 15)
            run = self.list_executions(task)[-1]
            self.require(run.end_us - run.start_us >= 0.99 * duration_s * SECOND_US, "P3.completed_early", run)
        view = self.get_view("unreported")
        self.require((view["state"], view["ready"]) == ("running", False), "status.ready_without_report", view)

    def check_oversized_checkpoint(self):
        """A task whose state is one byte over the limit says so, and no planned move stops it."""
        self.submit_task("task", "oversized", machine=0)
        view = self.expect_view("status.checkpoint_error", "task", lambda view: view["checkpoint_error"], 10)
        answer = self.call_site("POST", "/v1/tasks/task/offload")
        self.require(answer.get("reason") == "checkpoint_too_large", "api.reason.checkpoint_too_large", answer)
        self.call_site("POST", "/v1/machines/0/drain")
        time.sleep(5)
        drain = self.call_site("GET", "/v1/machines/0/drain")
        self.require([task["reason"] for task in drain["blocked_tasks"]] == ["checkpoint_too_large"], "policy.drain_blocked", drain)
        self.require(self.get_view("task") == view, "process.oversized_task_moved", view, self.get_view("task"))

    def check_broken_machine(self):
        self.check_quarantine(range(SLOT_COUNT), {"quarantined": True})

    def check_broken_slot(self):
        self.check_quarantine([0], {"quarantined": False, "quarantined_slots": [0]})

    def check_quarantine(self, slots, expected):
        self.cluster.enable_broken_slots()
        node = self.cluster.sites[ORIGIN][0]
        self.cluster.set_broken_slots(node, slots)
        for task in ("first", "second"):
            self.require(not self.list_quarantined_machines(), "health.needless_quarantine", self.list_quarantined_machines())
            self.submit_task(task, machine=0)
            self.wait_until_ready(task)
            wait_until(self.list_quarantined_machines, 8)
        machines = self.list_quarantined_machines()
        self.require(len(machines) == 1 and (expected | {"site": ORIGIN, "index": 0}).items() <= machines[0].items(),
                     "health.quarantine", expected, machines)
        run_command(self.findings, 0, "quarantined", "status", *self.site_options)
        # More tasks than the origin has slots.
        for index in range(3 * SLOT_COUNT):
            self.submit_task(f"new-{index}", duration_s=5)
        for index in range(3 * SLOT_COUNT):
            self.expect_view("status.completed", f"new-{index}", lambda view: view["state"] == "completed", 8)
            self.require(not self.list_events(f"new-{index}", "failed"), "health.quarantine_ignored", self.get_view(f"new-{index}"))
        self.cluster.set_broken_slots(node, [])
        self.require(wait_until(lambda: not self.list_quarantined_machines(), 62), "health.quarantine_not_ended",
                     self.list_quarantined_machines())

    def check_broken_site(self):
        """Every execution fails at the origin, which takes its tasks back after 8 s if it can."""
        self.cluster.enable_broken_slots()
        for node in self.cluster.sites[ORIGIN]:
            self.cluster.set_broken_slots(node, range(SLOT_COUNT))
        self.submit_task("task")
        view = self.wait_until_ready("task")
        time.sleep(25)
        self.require(self.get_view("task")["fencing_token"] == view["fencing_token"], "health.sent_back",
                     self.list_events("task", "placed", "failed"))
        for node in self.cluster.sites[ORIGIN]:
            self.cluster.set_broken_slots(node, [])
        self.expect_view("health.penalty_not_ended", "task", lambda view: view["ready"] and view["site"] == ORIGIN, 45)

    def check_crash_loops(self):
        tasks = [f"crash-{index}" for index in range(6)]
        for task in tasks:
            self.submit_task(task, "crash")
        for index in range(20):
            self.submit_task(f"healthy-{index}", duration_s=6)
            time.sleep(2)
            before, site, after = self.list_views(), self.call_site("GET", "/v1/site"), self.list_views()
            self.require(before != after or site["pending_task_count"] == sum(view["state"] == "pending" for view in after),
                         "status.counts", site, after)
            self.require(site.get("failing_task_count") == len(tasks), "status.counts", site)
            self.require(not self.list_quarantined_machines(), "health.needless_quarantine", self.list_quarantined_machines())
        for task in tasks:
            failures = self.list_events(task, "failed")
            self.require(failures and all("status 3" in event["detail"] for event in failures), "events.failure_missing", task, failures)
        self.require(self.list_events("healthy-0", "ready"), "events.ready_missing")

    def check_shared_outage(self):
        """Every task fails everywhere for a few seconds, as when a service that they all need restarts."""
        self.cluster.enable_broken_slots()
        for node in self.cluster.nodes:
            self.cluster.set_broken_slots(node, range(SLOT_COUNT))
        for index, site in itertools.product(range(8), self.cluster.sites):
            self.submit_task(f"task-{index}", site=site)
        time.sleep(3)
        for node in self.cluster.nodes:
            self.cluster.set_broken_slots(node, [])
        for index in range(8):
            self.wait_until_ready(f"task-{index}")
        time.sleep(15)
        self.require(not self.list_quarantined_machines(), "health.needless_quarantine", self.list_quarantined_machines())
        for index, site in itertools.product(range(4), self.cluster.sites):
            self.expect_placed(f"new-{index}", site=site)

    def check_camera_outage(self):
        """Tasks that failed everywhere for 20 s can be recalled and drained as soon as they work again."""
        self.cluster.enable_broken_slots()
        for node in self.cluster.nodes:
            self.cluster.set_broken_slots(node, range(SLOT_COUNT))
        tasks = [f"task-{index}" for index in range(10)]
        for task in tasks:
            self.submit_task(task)
        time.sleep(20)
        for node in self.cluster.nodes:
            self.cluster.set_broken_slots(node, [])
        for task in tasks:
            self.wait_until_ready(task)
        for task in tasks:
            answer = self.call_site("POST", f"/v1/tasks/{task}/recall")
            self.require(answer.get("site") == ORIGIN, "health.recall_refused", answer)
        run_command(self.findings, 0, "", "drain", *self.site_options)

    def check_intermittent_task(self):
        """One task fails for 2.5 s every 66 s, as when its camera restarts, beside a healthy task on every machine."""
        self.submit_task("intermittent", "intermittent")
        for site, machine in itertools.product(self.cluster.sites, range(3)):
            self.submit_task(f"healthy-{machine}", site=site, machine=machine)
        time.sleep(215)
        self.require(not self.list_quarantined_machines(), "health.needless_quarantine", self.list_quarantined_machines())

    def check_drain(self):
        """Drains a machine whose tasks load for 8 s."""
        tasks = [f"task-{index}" for index in range(SLOT_COUNT)]
        for task in tasks:
            self.submit_task(task, "load", machine=0)
        for task in tasks:
            self.wait_until_ready(task)
        down_counts = []
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            drain = pool.submit(run_command, self.findings, 0, "", "drain", "--machine", 0, *self.site_options)
            while not drain.done():
                down_counts.append(sum(not view["ready"] for view in self.list_views()))
                time.sleep(0.1)
        drain.result()
        views = self.list_views()
        self.require(all(view["ready"] and (view["site"], view["machine"]) != (ORIGIN, 0) for view in views),
                     "policy.drained_but_not_ready", views)
        self.require(max(down_counts) <= len(tasks) / 2, "policy.drain_concurrency", max(down_counts))

    def check_site_drain(self):
        """Drains a site with tasks of its own and of another origin that load for 8 s, and one that never reports readiness."""
        self.submit_task("silent", "hang", model="unsupervised")
        for site in (ORIGIN, HOST):
            self.submit_task("loading", "load", site=site, host=ORIGIN)
        self.wait_until_ready("loading")
        time.sleep(1)
        run_command(self.findings, 3, "", "drain", "--timeout-s", 75, *self.site_options)
        status = self.call_site("GET", "/v1/site/drain")
        self.require((status["loading_task_count"], status["blocked_task_count"]) == (1, 0), "policy.drain_awaits_unready_task", status)
        self.call_site("DELETE", "/v1/tasks/silent")
        run_command(self.findings, 0, "", "drain", *self.site_options)
        views = [self.call_site("GET", "/v1/tasks/loading", site=site) for site in (ORIGIN, HOST)]
        self.require(all(view["ready"] and view["site"] != ORIGIN for view in views), "policy.drained_but_not_ready", views)

    def check_refusal_reasons(self):
        options = [f"--{name.replace('_', '-')}={value}" for name, value in (TASK | {"model": "detectr-s"}).items() if name != "id"]
        for extra in ((), ("--dry-run",), ("--json",), ("--json", "--dry-run"), ("--host", HOST)):
            run_command(self.findings, 3, "detectr-s", "submit", "misspelled", *options, *extra, *self.site_options)
        for district, index in itertools.product(("district-0", "district-1"), range(4)):
            answer = self.submit_task(f"{district}-{index}", accelerator_slots=SLOT_COUNT, allowed_districts=[district])
            self.require(answer.get("reason") == (None if index < 3 else "no_capacity"), "api.reason.no_capacity", answer)

    def check_cooldown(self):
        self.submit_task("task", host=HOST)
        self.expect_view("policy.not_returned", "task", lambda view: (view["state"], view["site"]) == ("running", ORIGIN))
        first, second = map(parse_time_us, self.list_events("task", "placed"))
        self.require(second - first >= 0.99 * WATERMARKS["move_cooldown_s"] * SECOND_US, "policy.cooldown", second - first)

    def check_shedding(self):
        """Keeps the host over its watermark with tasks that cannot leave it."""
        for index in range(3 * SLOT_COUNT - 2):
            self.submit_task(f"fixed-{index}", site=HOST, allowed_districts=["district-1"])
        for index in range(5):
            self.submit_task(f"task-{index}", accelerator_slots=0, allowed_districts=["district-0", "district-1"])
            time.sleep(1)
            view, answer = self.call_site("GET", "/v1/site", site=HOST), self.call_site("POST", f"/v1/tasks/task-{index}/offload")
            reasons = [candidate["reason"] for candidate in answer.get("candidates", ()) if candidate["site"] == HOST]
            self.require(view["shedding"] and reasons == ["shedding"], "policy.shedding", view, answer)

    def check_priority(self):
        self.check_claim(ORIGIN, "district-0")

    def check_remote_priority(self):
        self.check_claim(WITNESS, "district-2")

    def check_claim(self, site, district):
        """A large task loses its host while small ones of a lower priority keep its only other site full."""
        generator, pending_times = random.Random(1), []
        self.submit_task("large", host=HOST, accelerator_slots=SLOT_COUNT, priority=9, allowed_districts=[district, "district-1"])
        for index in range(900):
            self.submit_task(f"small-{index}", site=site, priority=0, duration_s=generator.uniform(2, 5), allowed_districts=[district])
            for node in self.cluster.sites[HOST] if index == 50 else ():
                node.send_signal(signal.SIGKILL)
            view = self.get_view("large")
            pending_times += [time.monotonic()] * (view["state"] == "pending")
            if (view["state"], view["site"]) == ("running", site):
                break
            time.sleep(0.05)
        if self.require(pending_times, "case.not_provoked", "the large task was never pending"):
            # The longest small task, and a retry.
            self.require(view["site"] == site and pending_times[-1] - pending_times[0] < 7, "policy.priority", view, len(pending_times))

    def submit_small_tasks(self, task_count, tasks_per_second, **fields):
        def submit_small_task(index):
            time.sleep(max(0, start + index / tasks_per_second - time.monotonic()))
            return self.submit_task(f"small-{index}", **{"accelerator_slots": 0, "memory_mib": 1, "uplink_mbps": 0} | fields)

        start = time.monotonic()
        with concurrent.futures.ThreadPoolExecutor(32) as pool:
            refusals = [answer for answer in pool.map(submit_small_task, range(task_count)) if answer["outcome"] != "placed"]
        self.require(not refusals, "limits.blocked", len(refusals), *refusals[:1])

    def check_stored_refusals(self):
        """Repeats a shed of 3,000 tasks that fit nowhere else every 2 s for 90 s."""
        self.submit_small_tasks(3000, 500)
        for site, index in itertools.product((HOST, WITNESS), range(3)):
            self.submit_task(f"large-{index}", site=site, memory_mib=16384)
        for index in range(45):
            start = time.monotonic()
            status, answer, _ = self.cluster.sites[ORIGIN][0].send_request(
                "POST", "/v1/shed", {"task_count": 3000}, {"Idempotency-Key": f"shed-{index}"})
            self.require(status == 200 and {result["outcome"] for result in answer["results"]} == {"refused"}, "limits.blocked", index, answer)
            time.sleep(max(0, start + 2 - time.monotonic()))
        self.expect_placed("camera")
        for arguments in (("cancel", "small-0"), ("drain", "--machine", 2, "--detach")):
            run_command(self.findings, 0, "", *arguments, *self.site_options)
        run_command(self.findings, 3, "no_capacity", "offload", "small-1", "--json", *self.site_options)

    def check_ended_tasks(self):
        self.submit_small_tasks(24000, 300, duration_s=0.2, parameters="x" * 1024)
        self.expect_placed("camera", priority=9)

    def expect_placed(self, task, **fields):
        answer = self.submit_task(task, **fields)
        self.require(answer["outcome"] == "placed", "limits.blocked", answer)


CASES = ("delayed_moves", "unreachable_host", "late_completion", "unhealthy_processes", "readiness", "oversized_checkpoint",
         "broken_machine", "broken_slot", "broken_site", "crash_loops", "shared_outage", "camera_outage", "intermittent_task",
         "drain", "site_drain", "refusal_reasons", "cooldown", "shedding", "priority", "remote_priority", "stored_refusals",
         "ended_tasks", "return_to_origin", "two_failures")
WATERMARK_CASES = ("broken_site", "cooldown", "shedding")
MACHINE_GROUPS = {
    ("two_failures", ORIGIN): [{"count": 5}], ("large_dark_origin", ORIGIN): [{"count": 6}],
    ("failing_racks", ORIGIN): [{"count": RACK_SIZE, "rack": f"rack-{index}"} for index in range(3)],
    **{(name, ORIGIN): [{"count": 8}] for name in ("lost_voters", "former_voter", "power_cut", "large_site_backup", "large_states")}}
STOP_TIMEOUTS_MS = {"late_completion": 500, "unhealthy_processes": 500}
LARGE_TABLE_CASES = ("large_table_cut", "large_table_pause", "large_table_kill", "large_table_successor")
# They would start thousands of processes.
SIMULATED_CASES = ("stored_refusals", "ended_tasks", *LARGE_TABLE_CASES)


def check_cases(findings, options, classes_by_case):
    for name, checker_class in classes_by_case.items():
        case_directory = options.directory / name
        case_directory.mkdir(parents=True)
        site_ids = [f"site-{index}" for index in range(checker_class.site_count)]
        sites = [{"id": site, "district": f"district-{index}", "uplink_mbps": 1000, **(WATERMARKS if name in WATERMARK_CASES else {}),
                  "machines": [group | {"accelerator_slots": SLOT_COUNT, "memory_mib": 16384} for group in MACHINE_GROUPS.get((name, site), [{"count": 3}])]}
                 for index, site in enumerate(site_ids)]
        sites[0].update(checker_class.origin_policy)
        links = [{"from": first["id"], "to": second["id"], "rtt_ms": 40} for first, second in itertools.combinations(sites, 2)]
        (case_directory / "city.json").write_text(json.dumps({"name": name, "sites": sites, "links": links}))
        with contextlib.ExitStack() as stack:
            consumer_port, arguments = ((None, ()) if name in SIMULATED_CASES
                                        else stack.enter_context(start_consumer(case_directory, checker_class.settings_by_model, STOP_TIMEOUTS_MS.get(name))))
            arguments += tuple(f"--jvm-option={option}" for option in options.jvm_option)
            cluster = stack.enter_context(start_cluster(case_directory / "city.json", case_directory / "cluster", "all", arguments))
            checker = checker_class(findings, cluster, consumer_port, options)
            getattr(checker, f"check_{name}")()
        if consumer_port:
            checker.check_reports(read_json_lines(case_directory / "reports.jsonl"))
        elif name in LARGE_TABLE_CASES:
            checker.check_executions(build_executions(read_directory(cluster.directory / "record/executions")))
