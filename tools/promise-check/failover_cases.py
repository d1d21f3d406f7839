"""Changes failover tasks through their origin and its witnesses while sites fail, and checks that no answer is undone."""

import contextlib
import dataclasses
import functools
import itertools
import math
import random
import signal
import threading
import time
import uuid

from cluster import wait_until
from faults import FaultInjector
from interface_checks import TASK
from process_checks import MAX_CRASH_LOSS_US
from records import SECOND_US, group_by, read_clock_us, write_json_lines
from stateful_cases import BEHAVIORS, SMALL, RepairChecker
from status_cases import HOST, ORIGIN, TIMEOUT_S

FAILOVER_CASES = ("dark_origin", "large_dark_origin", "cut_origin", "failing_witnesses", "returning_origin", "failing_successor")
WITNESSES = ("site-1", "site-2", "site-3")
TASKS_PER_CLIENT = 3
MAX_RESTART_US, MAX_API_OUTAGE_US, MAX_STOP_US = 12 * SECOND_US, 5 * SECOND_US, 9 * SECOND_US
OUTAGE_S = 20
# After an origin's failure: the witnesses elect, the successor waits for the old leases, and it restarts the tasks.
PHASE_DELAYS_S = 3.3, 6, 9.7
HANDBACK_DELAY_S = 10


@dataclasses.dataclass
class Promises:
    """What the answers about one task have promised. Its client has one request open at a time."""
    behavior: str
    sent_version: int = 0
    version: int | None = None
    refused_versions: set = dataclasses.field(default_factory=set)
    is_cancelled: bool = False
    stopped_us: float = math.inf


class FailoverChecker(RepairChecker):
    site_count = 4
    origin_policy = {"failover_witnesses": WITNESSES, "on_origin_unreachable": "failover"}
    client_count, task_size = 5, SMALL

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.promises, self.calls, self.faults = {}, [], []
        self.task_numbers = itertools.count()

    def call_acting_origin(self, method, path, body=None):
        """Repeats the request with one key at the origin and each witness, until one of them decides it."""
        headers, first_us = {"Idempotency-Key": str(uuid.uuid4())} if method != "GET" else {}, read_clock_us()
        for site in itertools.cycle((ORIGIN, *WITNESSES)):
            sent_us, node = read_clock_us(), self.random.choice(self.cluster.sites[site])
            status, answer, _ = node.send_request(method, path + f"?origin={ORIGIN}" * (site != ORIGIN), body, headers)
            self.calls.append({"method": method, "path": path, "body": body, "headers": headers, "site": site, "node": node.index, "first_us": first_us,
                               "sent_us": sent_us, "answered_us": read_clock_us(), "status": status, "answer": answer})
            if status not in (None, 503):
                self.require(status == 200, "failover.status", self.calls[-1])
                return answer
            if not self.require(read_clock_us() - first_us < 3 * TIMEOUT_S * SECOND_US, "failover.no_acting_origin", self.calls[-1]):
                return {}
            time.sleep(0.02)

    def find_view(self, task, site=ORIGIN):
        view, promises = self.call_acting_origin("GET", f"/v1/tasks/{task}"), self.promises[task]
        self.require(view.get("state") in (("cancelling", "cancelled") if promises.is_cancelled else ("running", "pending")),
                     "failover.cancel_lost" if promises.is_cancelled else "failover.task_lost", task, read_clock_us(), view)
        if view.get("state") == "cancelled":
            promises.stopped_us = min(promises.stopped_us, read_clock_us())
        return view

    def encode_version(self, promises):
        """Returns the task fields that identify promises.sent_version."""
        return {"parameters": f"{self.consumer_port} {promises.behavior} {promises.sent_version}"}

    def put_version(self, task, **fields):
        """Submits the task, or updates it once it exists."""
        promises = self.promises[task]
        promises.sent_version += 1
        body = TASK | self.task_size | {"id": task} | self.encode_version(promises) | fields
        answer = self.call_acting_origin(*(("PUT", f"/v1/tasks/{task}") if promises.version else ("POST", "/v1/tasks")), body)
        if answer.get("outcome") == "placed":
            promises.version = promises.sent_version
        elif answer.get("outcome") == "refused" and answer["reason"] != "task_busy":
            promises.refused_versions.add(promises.sent_version)

    def create_task(self, **fields):
        """Returns a list of the new task's id, which is empty after a refusal."""
        number = next(self.task_numbers)
        task = f"task-{number}"
        self.promises[task] = Promises(BEHAVIORS[number % len(BEHAVIORS)])
        self.put_version(task, **fields)
        return [task] if self.promises[task].version else []

    def send_random_request(self, tasks):
        if len(tasks) < TASKS_PER_CLIENT:
            tasks += self.create_task()
            return
        task, operation = self.random.choice(tasks), self.random.choices(("read", "update", "offload", "recall", "cancel"), (4, 2, 2, 1, 1))[0]
        if operation == "read":
            cancelled_tasks = [other for other, promises in list(self.promises.items()) if promises.is_cancelled]
            self.find_view(self.random.choice([task, *cancelled_tasks[-2:]]))
        elif operation == "update":
            self.put_version(task)
        elif operation == "cancel":
            tasks.remove(task)
            self.call_acting_origin("DELETE", f"/v1/tasks/{task}")
            self.promises[task].is_cancelled = True
            self.find_view(task)
        else:
            self.call_acting_origin("POST", f"/v1/tasks/{task}/{operation}")

    def create_steady_tasks(self):
        tasks = [task for index in range(12) for task in self.create_task(host=(ORIGIN, HOST, ORIGIN, *WITNESSES[1:])[index % 5])]
        self.require(len(tasks) == 12, "case.not_provoked", tasks)
        return tasks

    @contextlib.contextmanager
    def run_clients(self):
        """Yields tasks that no client changes. Afterwards every task must be as its answers promised, at the origin itself."""
        wait_until(lambda: self.cluster.sites[ORIGIN][0].send_request("GET", "/v1/tasks/absent")[0] == 404, TIMEOUT_S)
        steady_tasks = self.create_steady_tasks()
        try:
            with contextlib.ExitStack() as stack:
                for _ in range(self.client_count):
                    stack.enter_context(self.repeat_in_background(functools.partial(self.send_random_request, []), 0.3))
                time.sleep(MAX_CRASH_LOSS_US / SECOND_US)
                yield steady_tasks
            self.wait_for_handback()
            tasks = [task for task, promises in self.promises.items() if promises.version]
            self.expect_settled("failover.not_ready", [task for task in tasks if not self.promises[task].is_cancelled])
            for task in tasks:
                if self.promises[task].is_cancelled:
                    self.require(wait_until(lambda: self.find_view(task).get("state") == "cancelled", 5), "status.cancelled", task)
            expected_mib = self.task_size["memory_mib"] * sum(not self.promises[task].is_cancelled for task in tasks)
            self.require(wait_until(lambda: self.sum_committed_mib() == expected_mib, TIMEOUT_S),
                         "P5.capacity_leak", self.sum_committed_mib(), expected_mib)
        finally:
            write_json_lines(self.cluster.directory.with_name("calls.jsonl"), self.calls)
            write_json_lines(self.cluster.directory.with_name("faults.jsonl"), self.faults)
        self.findings.figures.setdefault("call_and_fault_counts", []).append([len({call["first_us"] for call in self.calls}), len(self.faults)])

    def repeat_moves(self):
        """Requires the first answer to each offload and recall again. No site but the origin may have failed."""
        for call in list(self.calls):
            if call["status"] == 200 and call["path"].endswith(("/offload", "/recall")):
                status, answer, _ = self.cluster.sites[ORIGIN][0].send_request("POST", call["path"], None, call["headers"])
                self.require(status == 200 and answer == call["answer"], "failover.answer_changed", call, answer)

    @contextlib.contextmanager
    def apply_site_fault(self, action, site):
        """Kills, pauses or cuts off the whole site during the block."""
        nodes, start_us = self.cluster.sites[site], read_clock_us()
        with contextlib.ExitStack() as stack:
            if action == "partition":
                others = [other for other in self.cluster.sites if other != site]
                stack.enter_context(self.cluster.apply_link_fault("partitions", {"sites": [site], "others": others, "one_way": False}))
            for node in nodes if action != "partition" else ():
                node.send_signal(signal.SIGKILL if action == "kill" else signal.SIGSTOP)
                stack.callback(*((node.restart_process, "intact") if action == "kill" else (node.send_signal, signal.SIGCONT)))
            yield
        self.faults.append({"action": action, "site": site, "start_us": start_us, "end_us": read_clock_us()})

    def check_returning_origin(self):
        """Ends a cut, a pause and a power cut of the origin in each phase of the takeover."""
        with self.run_clients() as tasks:
            for index, (action, delay_s) in enumerate(itertools.product(("partition", "site_pause", "kill"), PHASE_DELAYS_S)):
                with self.apply_site_fault(action, ORIGIN):
                    time.sleep(delay_s)
                self.recall_tasks(tasks[index % 2::2])
        self.repeat_moves()

    def check_failing_successor(self):
        """Pauses or cuts off the first witness in each phase of its takeover, and then the origin as it takes its tasks back."""
        with self.run_clients() as tasks:
            for action, delay_s in zip(itertools.cycle(("site_pause", "partition")), PHASE_DELAYS_S):
                self.fail_successor(action, delay_s)
                self.recall_tasks(tasks[::2])

    def fail_successor(self, action, delay_s):
        with self.apply_site_fault("partition", ORIGIN):
            time.sleep(delay_s)
            with self.apply_site_fault(action, WITNESSES[0]):
                time.sleep(8)
        time.sleep(HANDBACK_DELAY_S)
        with self.apply_site_fault(action, ORIGIN):
            time.sleep(4)

    def sum_committed_mib(self):
        return sum(self.call_site("GET", "/v1/site", site=site)["committed"]["memory_mib"] for site in self.cluster.sites)

    def wait_for_handback(self):
        node = self.cluster.sites[ORIGIN][0]
        self.require(wait_until(lambda: node.send_request("GET", "/v1/tasks/task-0")[0] == 200, 2 * TIMEOUT_S), "failover.handback", read_clock_us())

    @contextlib.contextmanager
    def expect_takeover(self, action, tasks):
        """The block takes the origin away. Tasks at other sites must work on, and the others start elsewhere."""
        views, start_us = self.expect_settled("failover.not_ready", tasks), read_clock_us()
        yield
        self.faults.append({"action": action, "start_us": start_us, "end_us": read_clock_us()})
        for task, view in views.items():
            runs = [run for run in self.list_executions(task) if run.fencing_token >= view["fencing_token"]]
            if view["site"] != ORIGIN:
                self.require(len(runs) == 1 and runs[0].stop_us is None, "failover.guest_stopped", start_us, runs)
            elif self.require(len(runs) > 1 and runs[1].start_us <= start_us + MAX_RESTART_US, "failover.restart_late", start_us, runs):
                self.require(runs[0].end_us <= start_us + MAX_STOP_US, "failover.stop_late", start_us, runs)
                self.record_maximum("max_restart_ms", (runs[1].start_us - start_us) // 1000)
        outage_us = min((call["answered_us"] for call in list(self.calls) if call["site"] != ORIGIN and call["status"] == 200
                         and call["sent_us"] > start_us), default=math.inf) - start_us
        self.require(action != "kill" or outage_us <= MAX_API_OUTAGE_US, "failover.api_late", outage_us)
        self.record_maximum(f"max_api_outage_after_{action}_ms", outage_us // 1000)

    def record_maximum(self, name, value):
        self.findings.figures[name] = max(value, self.findings.figures.get(name, 0))

    def recall_tasks(self, tasks):
        self.wait_for_handback()
        for task in tasks:
            self.call_acting_origin("POST", f"/v1/tasks/{task}/recall")
        time.sleep(5)

    def check_dark_origin(self):
        """Kills the origin twice. It first returns with its disks, and then without any."""
        nodes = self.cluster.sites[ORIGIN]
        with self.run_clients() as tasks:
            for disk in ("intact", "empty"):
                with self.expect_takeover("kill", tasks):
                    self.kill_nodes(nodes)
                    time.sleep(OUTAGE_S)
                for node in nodes:
                    node.restart_process(disk)
                self.recall_tasks(tasks[::2])
        self.repeat_moves()

    def check_large_dark_origin(self):
        """The same for an origin of six voters."""
        self.check_dark_origin()

    def check_cut_origin(self):
        """Cuts the origin off in both directions, and then in one."""
        with self.run_clients() as tasks:
            for one_way in (False, True):
                cut = {"sites": [ORIGIN], "others": WITNESSES, "one_way": one_way}
                with self.expect_takeover("partition", tasks), self.cluster.apply_link_fault("partitions", cut):
                    time.sleep(OUTAGE_S)
                self.recall_tasks(tasks[::2])
        self.repeat_moves()

    def check_failing_witnesses(self):
        """Applies the faults of `--faults` to two sites at a time for 70 s."""
        injector, stopped = FaultInjector(self.cluster, random.Random(self.options.seed), self.options.faults), threading.Event()
        self.faults = injector.faults
        with self.run_clients(), contextlib.ExitStack() as stack:
            injector.save_stale_disks()
            for _ in range(2):
                stack.enter_context(self.repeat_in_background(lambda: injector.inject_until(stopped, lambda *_: None), 0.1))
            stack.callback(stopped.set)
            time.sleep(70)
        for fault in self.faults:
            self.require(fault["recovered"], "node.recovery", fault)

    def check_reports(self, reports):
        super().check_reports(reports)
        reports_by_task = group_by(sorted(reports, key=lambda report: report["start_us"]), lambda report: report["task"])
        for task, promises in self.promises.items():
            versions = [int(report["parameters"].split()[2]) for report in reports_by_task[task]]
            self.require(promises.refused_versions.isdisjoint(versions), "failover.refused_version_ran", task, promises, versions)
            self.require(promises.version or not versions, "P4.refused_submission_ran", task, promises, versions)
            self.require(versions == sorted(versions), "failover.update_undone", task, promises, versions)
            if promises.version and not promises.is_cancelled:
                self.require(max(versions, default=0) >= promises.version, "failover.update_lost", task, promises, versions)
            for report in reports_by_task[task]:
                self.require(report["end_us"] <= promises.stopped_us, "P2.process_after_cancel", promises, report)

    def check_state_continuity(self, earlier, later):
        """No state leaves a site that is cut off or paused as a whole, so that time adds to the bound."""
        saved_us = max(later["checkpoint_us"], earlier["start_us"])
        faults = [fault for fault in self.faults if fault["start_us"] <= later["start_us"] and saved_us - MAX_CRASH_LOSS_US <= fault["end_us"]]
        cut_us = sum(max(0, min(fault["end_us"], earlier["end_us"]) - max(fault["start_us"], saved_us))
                     for fault in faults if fault["action"] in ("partition", "site_pause"))
        self.require(earlier["end_us"] - saved_us - cut_us <= MAX_CRASH_LOSS_US, "process.crash_loss", earlier, later)
        self.require(faults or later["checkpoint_count"] == earlier["last_count"], "process.checkpoint_lost", earlier, later)
        self.record_maximum("max_crash_loss_ms", (earlier["end_us"] - saved_us) // 1000)
