"""Ends an origin's outage in each phase of a takeover, with 1,000 simulated failover tasks, and checks the nodes' record of them."""

import concurrent.futures
import contextlib
import itertools
import time

from failover_cases import PHASE_DELAYS_S, FailoverChecker
from interface_checks import TASK
from status_cases import ORIGIN

TASK_COUNT, BURST_COUNT, THREAD_COUNT = 1000, 100, 16
# Also before the authority lease ends, and after the successor has restarted the tasks.
OUTAGE_DURATIONS_S = 2, *PHASE_DELAYS_S, 13


class LargeTableChecker(FailoverChecker):
    client_count, task_size = 20, {"accelerator_slots": 0, "memory_mib": 16, "uplink_mbps": 0}

    def encode_version(self, promises):
        """A simulated task reports no parameters, but its status has the latency limit."""
        return {"latency_limit_ms": TASK["latency_limit_ms"] + promises.sent_version}

    def create_steady_tasks(self):
        with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as pool:
            tasks = list(itertools.chain.from_iterable(pool.map(lambda _: self.create_task(), range(TASK_COUNT))))
        self.require(len(tasks) == TASK_COUNT, "case.not_provoked", len(tasks))
        return tasks

    def find_views(self, tasks, site):
        """One listing, since each read waits for the witnesses while clients write."""
        status, answer, _ = self.cluster.sites[site][-1].send_request("GET", "/v1/tasks")
        views = {view["id"]: view for view in answer["tasks"]} if status == 200 else {}
        return {task: views.get(task, {}) for task in tasks}

    @contextlib.contextmanager
    def send_moves(self, operation, tasks):
        """Sends the requests during the block, and then waits for their answers."""
        with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as pool:
            results = pool.map(lambda task: self.call_acting_origin("POST", f"/v1/tasks/{task}/{operation}"), tasks)
            yield
            list(results)

    @contextlib.contextmanager
    def interrupt_burst(self, tasks):
        """The block begins during a burst of offloads. Afterwards all but BURST_COUNT tasks are recalled to the origin."""
        with self.send_moves("offload", self.random.sample(tasks, BURST_COUNT)):
            time.sleep(0.3)
            yield
        self.wait_for_handback()
        views = self.expect_settled("failover.not_ready", tasks)
        with self.send_moves("recall", [task for task in tasks if views[task].get("site") != ORIGIN][BURST_COUNT:]):
            pass

    def check_outages(self, action):
        with self.run_clients() as tasks:
            for duration_s in OUTAGE_DURATIONS_S:
                with self.interrupt_burst(tasks), self.apply_site_fault(action, ORIGIN):
                    time.sleep(duration_s)
        self.repeat_moves()
        self.check_versions()

    def check_large_table_cut(self):
        self.check_outages("partition")

    def check_large_table_pause(self):
        self.check_outages("site_pause")

    def check_large_table_kill(self):
        self.check_outages("kill")

    def check_large_table_successor(self):
        """Pauses or cuts off the first witness in each phase of its takeover, and then the origin as it takes its tasks back."""
        with self.run_clients() as tasks:
            for action, delay_s in zip(itertools.cycle(("site_pause", "partition")), PHASE_DELAYS_S):
                with self.interrupt_burst(tasks):
                    self.fail_successor(action, delay_s)
        self.check_versions()

    def check_versions(self):
        for task, promises in self.promises.items():
            if promises.version and not promises.is_cancelled:
                version = self.find_view(task).get("latency_limit_ms", 0) - TASK["latency_limit_ms"]
                self.require(version >= promises.version, "failover.update_lost", task, promises, version)
                self.require(version not in promises.refused_versions, "failover.refused_version_ran", task, promises, version)

    def check_executions(self, executions_by_task):
        failed_sites = {fault["site"] for fault in self.faults}
        for task, promises in self.promises.items():
            runs = executions_by_task[task]
            self.require(all(run.site in failed_sites for run in runs if run.stop_reason == "lease_expired"), "failover.guest_stopped", runs)
            self.require(promises.version or not runs, "P4.refused_submission_ran", task, runs)
            self.require(all(run.end_us <= promises.stopped_us for run in runs), "P2.run_after_cancel", promises, runs)
            for earlier, later in itertools.pairwise(runs):
                self.require(earlier.end_us <= later.start_us, "P2.overlap", earlier, later)
                self.require(earlier.fencing_token < later.fencing_token, "P2.token_order", earlier, later)
        started = [call["answer"] for call in self.calls if call["status"] == 200 and call["answer"].get("started")]
        for answer in started:
            self.require(any((run.site, run.fencing_token) == (answer["site"], answer["fencing_token"]) for run in executions_by_task[answer["id"]]),
                         "failover.answer_without_execution", answer, executions_by_task[answer["id"]])
        self.findings.figures.setdefault("execution_count", []).append(sum(map(len, executions_by_task.values())))
