"""Repairs sites and rolls out updates while stateful tasks work and move, and compares each outcome with what the command said."""

import concurrent.futures
import contextlib
import functools
import itertools
import json
import math
import random
import shutil
import signal
import subprocess
import threading
import time

from cluster import EDGEBID, edit_json, wait_until
from faults import apply_process_fault
from interface_checks import TASK, run_command
from process_checks import MAX_CRASH_LOSS_US
from records import ANSWER_DEADLINE_US, SECOND_US, STEP_PERIOD_US, read_clock_us
from session_checks import RELOAD_DELAY_US
from status_cases import HOST, ORIGIN, RACK_SIZE, TIMEOUT_S, WITNESS, CaseChecker

BEHAVIORS = ("plain", "inline", "large", "socket", "fork_socket", "delta_socket")
SMALL = {"accelerator_slots": 0, "memory_mib": 64}
REPAIR_CASES = ("live_backup", "backup_beside_newer_logs", "lost_voters", "former_voter", "power_cut", "large_site_backup", "long_lease",
                "task_leases", "large_states", "failing_racks")
ROLLOUT_CASES = ("good_rollout", "bad_rollout", "interrupted_rollout")


class StatefulChecker(CaseChecker):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.random = random.Random(self.options.seed)

    def find_view(self, task, site=ORIGIN):
        """Returns the status, the problem of a missing task, or {} while the site does not answer."""
        node = next(node for node in reversed(self.cluster.sites[site]) if node.is_alive())
        status, answer, _ = node.send_request("GET", f"/v1/tasks/{task}")
        return answer if status in (200, 404) else {}

    def find_views(self, tasks, site):
        return {task: self.find_view(task, site) for task in tasks}

    def expect_settled(self, rule, tasks, site=ORIGIN):
        """Requires every task to be ready with no move under way, and returns their statuses."""
        views = {}

        def list_unsettled():
            views.update(self.find_views(tasks, site))
            return [(task, view) for task, view in views.items() if not view.get("ready") or view.get("delay")]

        self.require(wait_until(lambda: not list_unsettled(), 2 * TIMEOUT_S), rule, *list_unsettled())
        return views

    @contextlib.contextmanager
    def repeat_in_background(self, action, period_s):
        stopped = threading.Event()

        def repeat_action():
            while not stopped.wait(period_s):
                action()

        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            future = pool.submit(repeat_action)
            try:
                yield
            finally:
                stopped.set()
        future.result()

    def move_tasks(self, tasks, period_s=0.2):
        def move_task():
            path = f"/v1/tasks/{self.random.choice(tasks)}/{self.random.choice(('offload', 'recall'))}"
            self.random.choice(self.cluster.sites[ORIGIN]).send_request("POST", path)

        return self.repeat_in_background(move_task, period_s)


class RepairChecker(StatefulChecker):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        # For each restore, the times at which its backup began and at which its site stopped.
        self.rollbacks = []
        # From then on, no state of the host reaches another site.
        self.host_cut_us = math.inf

    def start_tasks(self, prefix, count, origin=ORIGIN):
        """Starts tasks with each kind of state, at the origin and at another site."""
        tasks = [f"{prefix}-{index}" for index in range(count)]
        for task, behavior, host in zip(tasks, itertools.cycle(BEHAVIORS), itertools.cycle((ORIGIN, HOST, HOST, ORIGIN, HOST))):
            answer = self.submit_task(task, behavior, origin, host=host, **SMALL)
            self.require(answer["outcome"] == "placed", "case.not_provoked", answer)
        self.expect_settled("status.ready", tasks, origin)
        return tasks

    def cancel_tasks(self, tasks):
        for task in tasks:
            self.call_site("DELETE", f"/v1/tasks/{task}")
            self.expect_view("status.cancelled", task, lambda view: view["state"] == "cancelled")

    def list_voters(self):
        return [node for node in self.cluster.sites[ORIGIN] if node.get_health().get("voter")]

    def kill_nodes(self, nodes):
        for node in nodes:
            node.send_signal(signal.SIGKILL)
        wait_until(lambda: not any(node.is_alive() for node in nodes), TIMEOUT_S)

    def back_up_site(self, node):
        archive = self.cluster.directory.with_name(f"backup-{read_clock_us()}.zip")
        run_command(self.findings, 0, "as of", "site", "backup", archive, "--config", node.get_config_path())
        return archive

    def restore_site(self, archive, node):
        """Restores the stopped site on node, and starts that first."""
        run_command(self.findings, 0, "", "site", "restore", archive, "--accept-loss", "rollback", "--config", node.get_config_path())
        node.restart_process("intact")
        wait_until(node.get_health, TIMEOUT_S)
        for other in self.cluster.sites[ORIGIN]:
            if other is not node:
                other.restart_process("intact")

    def expect_stopped_processes(self, tasks):
        start_us = read_clock_us()
        time.sleep(1)
        for task in tasks:
            self.require(self.list_executions(task)[-1].end_us < start_us, "P2.running_after_end", self.list_executions(task))

    def check_live_backup(self):
        """Backs up each running voter while tasks move, then loses every disk and restores the backup on the next machine."""
        self.back_up_and_restore(self.cluster.sites[ORIGIN])

    def check_large_site_backup(self):
        """The same once, in a site where most machines have no copy of a given state."""
        self.back_up_and_restore(self.list_voters()[:1])

    def back_up_and_restore(self, voters):
        nodes, tasks, guests = self.cluster.sites[ORIGIN], self.start_tasks("task", 12), self.start_tasks("guest", 4, HOST)
        for index, node in enumerate(voters):
            with self.move_tasks(tasks):
                time.sleep(MAX_CRASH_LOSS_US / SECOND_US)
                backup_us = read_clock_us()
                archive = self.back_up_site(node)
                later_tasks = self.start_tasks(f"later-{index}", 2)
                self.kill_nodes(nodes)
            self.rollbacks.append((backup_us, read_clock_us()))
            for other in nodes:
                shutil.rmtree(other.data_directory)
            self.restore_site(archive, nodes[(nodes.index(node) + 1) % len(nodes)])
            self.expect_settled("operator.restore", tasks)
            self.expect_settled("operator.restore_guests", guests, HOST)
            for task in later_tasks:
                self.require(self.find_view(task).get("status") == 404, "operator.restore_kept_task", self.find_view(task))
            self.expect_stopped_processes(later_tasks)

    def check_backup_beside_newer_logs(self):
        """Restores a backup while the other voters keep their disks, which must lose nothing."""
        nodes, tasks, cancelled = self.cluster.sites[ORIGIN], self.start_tasks("task", 10), self.start_tasks("cancelled", 4)
        with self.move_tasks(tasks):
            archive = self.back_up_site(nodes[0])
            later_tasks = self.start_tasks("later", 4)
            self.cancel_tasks(cancelled)
            time.sleep(MAX_CRASH_LOSS_US / SECOND_US)
            self.kill_nodes(nodes)
        self.restore_site(archive, nodes[0])
        if not wait_until(lambda: self.cluster.is_site_ready(ORIGIN), TIMEOUT_S / 2):
            run_command(self.findings, 0, "", "site", "recover", "--force", *self.site_options)
        self.expect_nothing_lost(tasks + later_tasks, cancelled)

    def check_lost_voters(self):
        """Kills all voters but one while tasks move, and forces a recovery."""
        tasks, cancelled, guests = self.start_tasks("task", 20), self.start_tasks("cancelled", 4), self.start_tasks("guest", 4, HOST)
        self.cancel_tasks(cancelled)
        with self.move_tasks(tasks):
            time.sleep(MAX_CRASH_LOSS_US / SECOND_US)
            self.kill_nodes(sorted(self.list_voters(), key=lambda node: node.get_health()["leader"])[1:])
        run_command(self.findings, 0, "", "site", "recover", "--force", *self.site_options)
        self.expect_nothing_lost(tasks, cancelled)
        self.expect_settled("operator.restore_guests", guests, HOST)

    def check_former_voter(self):
        """Loses every voter while a replaced one still has its old log. A recovery must wait for a current log."""
        tasks, cancelled, voters = self.start_tasks("task", 10), self.start_tasks("cancelled", 4), self.list_voters()
        self.kill_nodes(voters[:1])
        self.require(wait_until(lambda: len(self.list_voters()) == len(voters), TIMEOUT_S), "operator.voter_replacement")
        time.sleep(5)
        self.cancel_tasks(cancelled)
        tasks += self.start_tasks("later", 4)
        current_voters = self.list_voters()
        self.kill_nodes(current_voters)
        voters[0].restart_process("intact")
        wait_until(voters[0].get_health, TIMEOUT_S)
        run_command(self.findings, 2, "--accept-loss rollback", "site", "recover", "--force", *self.site_options)
        for node in current_voters:
            node.restart_process("intact")
        self.expect_nothing_lost(tasks, cancelled)

    def check_power_cut(self):
        """Kills the whole site while tasks move. Its leader and one other voter never return, and no operator acts."""
        tasks, cancelled, guests = self.start_tasks("task", 20), self.start_tasks("cancelled", 4), self.start_tasks("guest", 4, HOST)
        nodes, dead_voters = self.cluster.sites[ORIGIN], sorted(self.list_voters(), key=lambda node: not node.get_health()["leader"])[:2]
        with self.move_tasks(tasks):
            time.sleep(MAX_CRASH_LOSS_US / SECOND_US)
            self.cancel_tasks(cancelled)
            self.kill_nodes(nodes)
        for node in nodes:
            if node not in dead_voters:
                node.restart_process("intact")
        self.expect_nothing_lost(tasks, cancelled)
        self.expect_settled("operator.restore_guests", guests, HOST)

    def check_long_lease(self):
        """Cuts a host off for less than disconnect_timeout_s. During a longer cut, the origin lowers that setting and restarts as a whole."""
        self.set_disconnect_timeout(20)
        tasks, nodes = self.start_tasks("task", 6) + ["return"], self.cluster.sites[ORIGIN]
        self.submit_task("return", host=HOST, on_origin_unreachable="return", **SMALL)
        time.sleep(5)
        cut = "partitions", {"sites": [HOST], "others": [ORIGIN, WITNESS], "one_way": False}
        with self.cluster.apply_link_fault(*cut):
            time.sleep(8)
        self.expect_settled("status.reachable", tasks)
        for task in tasks:
            self.require(len(self.list_executions(task)) == 1, "recovery.short_cut", self.list_executions(task))
        time.sleep(5)
        with self.cluster.apply_link_fault(*cut):
            self.host_cut_us = read_clock_us()
            self.set_disconnect_timeout(2)
            self.kill_nodes(nodes)
            for node in nodes:
                node.restart_process("intact")
            self.expect_settled("recovery.host_site_loss", tasks)

    def check_task_leases(self):
        """Cuts a host off for 14 s, and its origin's leader dies meanwhile. Only the tasks with a shorter timeout of their own may restart."""
        self.set_disconnect_timeout(30, "max_disconnect_timeout_s")
        timeouts_s = {f"{policy}-{timeout_s}": timeout_s for policy in ("continue", "return") for timeout_s in (2, 6, 20)}
        for (task, timeout_s), behavior in zip(timeouts_s.items(), BEHAVIORS):
            self.submit_task(task, behavior, host=HOST, on_origin_unreachable=task.partition("-")[0], disconnect_timeout_s=timeout_s, **SMALL)
        self.expect_settled("status.ready", timeouts_s)
        time.sleep(5)
        with self.cluster.apply_link_fault("partitions", {"sites": [HOST], "others": [ORIGIN, WITNESS], "one_way": False}):
            self.host_cut_us = read_clock_us()
            time.sleep(11)
            leader = next(node for node in self.list_voters() if node.get_health()["leader"])
            self.kill_nodes([leader])
            time.sleep(3)
        time.sleep(20)
        self.expect_settled("status.reachable", timeouts_s)
        for task, timeout_s in timeouts_s.items():
            first, *later = self.list_executions(task)
            restart_count = (timeout_s < 14) + sum((run.site, run.machine) == (ORIGIN, leader.index) for run in later)
            self.require(first.end_us >= self.host_cut_us + timeout_s * SECOND_US - STEP_PERIOD_US and len(later) == restart_count,
                         "recovery.short_cut", self.host_cut_us, first, later)
            for run in later[:1]:
                self.require(run.start_us <= self.host_cut_us + (timeout_s + 4) * SECOND_US, "recovery.host_site_loss", self.host_cut_us, run)

    def check_large_states(self):
        """Moves tasks with 24 MiB of state in a site of eight, where two voters die at once and return with an empty and an intact disk."""
        tasks = [f"task-{index}" for index in range(4)]
        for task in tasks:
            self.submit_task(task, "huge_socket", accelerator_slots=1, memory_mib=512)
        self.expect_settled("status.ready", tasks)
        time.sleep(MAX_CRASH_LOSS_US / SECOND_US)
        for _ in range(3):
            with self.move_tasks(tasks, 1):
                time.sleep(MAX_CRASH_LOSS_US / SECOND_US)
                voters = sorted(self.list_voters(), key=lambda node: not node.get_health().get("leader"))[:2]
                self.kill_nodes(voters)
                time.sleep(3)
            for node, disk in zip(voters, ("empty", "intact")):
                node.restart_process(disk)
            self.require(wait_until(lambda: self.cluster.is_site_ready(ORIGIN), TIMEOUT_S), "node.recovery")
            self.expect_settled("P3.task_lost", tasks)

    def check_failing_racks(self):
        """Kills, pauses and cuts off the leader's rack in a site of nine, while tasks move. It may cost no answer and no other machine's task."""
        tasks, nodes = self.start_tasks("task", 18), self.cluster.sites[ORIGIN]
        for action, duration_s in (("kill", 8), ("pause", 4), ("isolate", 8), ("kill", 1)):
            self.require(wait_until(lambda: all(sum(node.index // RACK_SIZE == rack for node in self.list_voters()) == 2 for rack in range(3)), 2 * TIMEOUT_S),
                         "racks.voters_not_spread", [node.index for node in self.list_voters()])
            time.sleep(MAX_CRASH_LOSS_US / SECOND_US)
            rack = next(node.index // RACK_SIZE for node in nodes if node.get_health().get("leader"))
            failed_nodes, start_us = nodes[rack * RACK_SIZE:][:RACK_SIZE], read_clock_us()
            with self.repeat_in_background(functools.partial(self.require_answer, tasks, [node for node in nodes if node not in failed_nodes]), 0.1):
                time.sleep(1)
                with (self.cluster.apply_link_fault("isolated_nodes", *({"site": ORIGIN, "index": node.index} for node in failed_nodes))
                      if action == "isolate" else apply_process_fault(action, "rack", "empty", failed_nodes)):
                    time.sleep(duration_s)
            self.require(wait_until(lambda: self.cluster.is_site_ready(ORIGIN), 2 * TIMEOUT_S), "node.recovery", action)
            self.expect_settled("P3.task_lost", tasks)
            for run in itertools.chain(*map(self.list_executions, tasks)):
                self.require(run.stop_reason != "lease_expired" or run.stop_us < start_us or (run.site, run.machine // RACK_SIZE) == (ORIGIN, rack),
                             "recovery.lease_expired_at_healthy_host", action, run)

    def require_answer(self, tasks, nodes):
        sent_us, path = read_clock_us(), f"/v1/tasks/{self.random.choice(tasks)}/{self.random.choice(('offload', 'recall'))}"
        status, answer, _ = self.random.choice(nodes).send_request("POST", path)
        self.require(status == 200, "P4.definite_answer", sent_us, path, status, answer)
        self.require(read_clock_us() - sent_us <= ANSWER_DEADLINE_US, "P4.deadline", sent_us, path, answer)

    def set_disconnect_timeout(self, timeout_s, key="disconnect_timeout_s"):
        with edit_json(self.cluster.directory / "directory.json") as document:
            next(site for site in document["sites"] if site["id"] == ORIGIN).setdefault("policy", {})[key] = timeout_s
        time.sleep(RELOAD_DELAY_US / SECOND_US)

    def expect_nothing_lost(self, tasks, cancelled):
        self.expect_settled("P3.task_lost", tasks)
        for task in cancelled:
            self.require(self.find_view(task).get("state") == "cancelled", "api.ended_state_changed", self.find_view(task))
        self.expect_stopped_processes(cancelled)

    def check_state_continuity(self, earlier, later):
        backup_times_us = [backup_us for backup_us, stopped_us in self.rollbacks
                           if later["origin"] == ORIGIN and earlier["start_us"] < stopped_us + SECOND_US < later["start_us"]]
        lost_us = (backup_times_us[0] - later["checkpoint_us"] if backup_times_us
                   else min(earlier["end_us"], self.host_cut_us) - max(later["checkpoint_us"], earlier["start_us"]))
        self.require(lost_us <= MAX_CRASH_LOSS_US, "process.crash_loss", f"lost_us={lost_us}", earlier, later)


class RolloutChecker(StatefulChecker):
    """Applies a second version of 24 tasks while they move, and while their origin's leader is paused again and again."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.behaviors = dict(zip((f"task-{index}" for index in range(24)), itertools.cycle(BEHAVIORS)))
        self.expected_versions = {}

    def write_fleet(self, version, failing_tasks=()):
        defaults = {field: value for field, value in (TASK | SMALL).items() if field != "id"}
        tasks = [{"id": task, "site": ORIGIN, "parameters": f"{self.consumer_port} {'crash' if task in failing_tasks else behavior} {version}"}
                 for task, behavior in self.behaviors.items()]
        path = self.cluster.directory.with_name(f"fleet-{version}.json")
        path.write_text(json.dumps({"version": 1, "defaults": defaults, "tasks": tasks}))
        return ["apply", path, "--dir", self.cluster.directory, "--min-ready-s", 2, "--ready-timeout-s", 20]

    def pause_leader(self):
        """Causes a failover that ends no lease."""
        for node in self.cluster.sites[ORIGIN]:
            if node.get_health().get("leader"):
                node.send_signal(signal.SIGSTOP)
                time.sleep(0.6)
                node.send_signal(signal.SIGCONT)
                return

    @contextlib.contextmanager
    def disturb_first_version(self):
        run_command(self.findings, 0, "24 created", *self.write_fleet("v1"))
        self.expect_version("v1")
        with self.move_tasks(list(self.behaviors), 0.4), self.repeat_in_background(self.pause_leader, 3):
            yield

    def expect_version(self, version):
        for task, view in self.expect_settled("fleet.not_ready", self.behaviors).items():
            self.expected_versions[task, view.get("fencing_token")] = version
        run_command(self.findings, 0, "24 unchanged", *self.write_fleet(version), "--dry-run")

    def check_good_rollout(self):
        with self.disturb_first_version():
            run_command(self.findings, 0, "24 updated", *self.write_fleet("v2"))
        self.expect_version("v2")

    def check_bad_rollout(self):
        """The second version fails for one task only, so that earlier batches pass."""
        with self.disturb_first_version():
            run_command(self.findings, 1, "the rollout stopped", *self.write_fleet("v2", ["task-12"]))
        self.expect_version("v1")

    def check_interrupted_rollout(self):
        """Kills the bad rollout twice. Its third run must also revert what the first two updated."""
        with self.disturb_first_version():
            arguments = self.write_fleet("v2", ["task-12"])
            for last_line in ("batch 2", "reverting"):
                with subprocess.Popen([EDGEBID, *map(str, arguments)], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as command:
                    self.require(any(last_line in line for line in command.stderr), "case.not_provoked", last_line)
                    time.sleep(0.2)
                    command.kill()
            run_command(self.findings, 1, "the rollout stopped", *arguments)
        self.expect_version("v1")

    def check_reports(self, reports):
        super().check_reports(reports)
        versions = {(report["task"], report["fencing_token"]): report["parameters"].split()[2] for report in reports}
        for execution, version in self.expected_versions.items():
            self.require(versions.get(execution) == version, "fleet.wrong_version", execution, version, versions.get(execution))

    def check_state_continuity(self, earlier, later):
        self.require(later["checkpoint_count"] == earlier["last_count"], "process.checkpoint_lost", earlier, later)
