"""Checks a live session: the clients' calls against the promises, the API's views and the nodes' records."""

import collections
import itertools
import json
import math

import node_checks
from admission_checks import check_admission
from city import RESOURCES, City
from conflict_checks import INEFFECTIVE_STATUSES, check_conflicts
from event_checks import REQUEST_CAUSES, check_events, get_cause, parse_time_us
from health_checks import check_health
from move_checks import check_cancels, check_delayed_answer, check_move_completion
from policy_checks import check_policies
from process_checks import check_processes
from records import (ANSWER_DEADLINE_US, HOLD_LIMIT_US, SECOND_US, build_executions, compute_percentiles,
                     count_tolerated_failures, group_by, read_directory, read_json_lines)
from recovery_checks import check_failovers, check_recoveries
from status_checks import check_statuses
from task import FINAL_COUNT, MAX_INLINE_BYTES, STATE_SIZES, get_stop_duration_s
from update_checks import check_updates

ANSWER_KEYS = {"placed": {"started", "site", "machine", "rtt_ms", "round_count"},
               "refused": {"reason", "candidates"}, "unknown": set()}
REFUSAL_REASONS = {"no_capacity", "no_site_within_limit", "deadline_exceeded", "no_forwarding_uplink", "task_ended",
                   "task_busy", "overloaded", "site_unreachable", "checkpoint_too_large", "preparation_too_slow"}
ENDED_STATES = ("completed", "cancelled")
# A fault can cause a move for this long after it ends: leases run out, and pending tasks wait for capacity.
FAULT_EFFECT_US = 8 * SECOND_US
# A worker that misses a message loses its lease after 3 s, and a site repeats it within 3 s of reaching the other again.
FAULTY_MESSAGE_DELAY_US = 3 * SECOND_US
# Nodes load changed files within this time.
RELOAD_DELAY_US = 2 * SECOND_US
# A leader that has lost its followers steps down after this time.
LEADER_TIMEOUT_US = 300_000


def list_answers(call):
    return call["answer"].get("results", [call["answer"]])


def is_definite(call):
    return call["status"] not in (503, None) and all(answer.get("outcome") != "unknown" for answer in list_answers(call))


def qualify_names(value, origin=None):
    """Prefixes each task id and idempotency key in value with its origin, since they are unique only there."""
    if isinstance(value, dict):
        origin = value.get("origin", origin)
        for field in ("task", "id", "key"):
            if str(value.get(field)).startswith(("task-", "key-")):
                value[field] = f"{origin}/{value[field]}"
    for child in value.values() if isinstance(value, dict) else value:
        if isinstance(child, (dict, list)):
            qualify_names(child, origin)


def list_definite_statuses(call):
    if call["op"] in INEFFECTIVE_STATUSES:
        return [INEFFECTIVE_STATUSES[call["op"]]]
    return [200, 409] if call["op"] == "submit" else [200, 404] if "task" in call else [200]


class SessionRecord:
    def __init__(self, directory):
        self.city = City(directory / "city.json")
        self.summary = json.loads((directory / "session.json").read_text())
        self.calls, self.faults, self.stalls, self.streams = (
            read_json_lines(directory / f"{name}.jsonl") for name in ("calls", "faults", "stalls", "streams"))
        self.weights_mib = self.summary["weights_mib"]
        self.has_processes = self.summary["executor"] != "simulated"
        self.reports = read_json_lines(directory / "reports.jsonl") if self.has_processes else []
        self.execution_files = read_directory(directory / "cluster/record/executions")
        self.replica_files = {site: read_directory(directory / "cluster/record/replicas" / site) for site in self.city.machines}
        self.replicas = {site: group_by(itertools.chain(*files.values()), lambda line: line["log_index"])
                         for site, files in self.replica_files.items()}
        for row in self.calls + self.streams:
            qualify_names(row, row["site"])
        qualify_names([self.reports, self.execution_files, self.replicas])
        self.logs = {path: path.read_text(errors="replace") for path in directory.glob("cluster/nodes/*/*.log")}
        self.process_counts = collections.Counter(node["site"] for node in json.loads((directory / "cluster/cluster.json").read_text())["nodes"])
        self.token = (directory / "cluster/api-token").read_text().strip()
        self.ledgers = {site: [min(copies[index], key=lambda line: line["time_us"]) for index in sorted(copies)]
                        for site, copies in self.replicas.items()}

    def get_events(self, site):
        steady = next(stream for stream in self.streams if (stream["site"], stream["name"]) == (site, "steady"))
        return [line for line in steady["lines"] if line["type"] != "gap"]

    def find_first_applier(self, site, line):
        """Returns the index of the node that applied a line of self.ledgers first, which is the leader that committed it."""
        return next((int(name.split(".")[0]) for name, lines in self.replica_files[site].items() if line in lines), None)

    def find_faults(self, start_us, end_us, site=None):
        return [fault for fault in self.faults
                if fault["start_us"] <= end_us and start_us <= fault["end_us"] and site in (None, fault["site"])]

    def find_slow_links(self, start_us, end_us, *pair):
        return [fault for first, second in (pair, pair[::-1]) for fault in self.find_faults(start_us, end_us, first)
                if fault["action"] == "slow_link" and second in fault["others"]]

    @staticmethod
    def separates_sites(fault, *pair):
        return fault["action"] == "partition" and any({fault["site"], other} == {*pair} for other in fault["others"])

    def is_upgraded(self, site, time_us):
        """Returns whether every node of the site ran this build at time_us."""
        upgrades = [fault for fault in self.faults if fault["upgrade"]]
        # An upgrade ends early if a site does not recover, and the remaining nodes then keep the old release.
        upgraded_machines = [machine for fault in upgrades if fault["site"] == site and fault["end_us"] <= time_us
                             for machine in fault["machines"]]
        return not upgrades or len(upgraded_machines) == len(self.city.machines[site])

    def ends_quorum(self, fault):
        # A site has three voters until its last node is upgraded.
        process_count = self.process_counts[fault["site"]] if self.is_upgraded(fault["site"], fault["start_us"]) else 3
        return len(fault["nodes"]) > count_tolerated_failures(process_count)

    def lacked_quorum(self, site, start_us, end_us):
        return any(map(self.ends_quorum, self.find_faults(start_us, end_us, site)))

    def was_paused(self, site, start_us, end_us):
        return any(fault["action"] == "pause" for fault in self.find_faults(start_us, end_us, site))

    def describe_faults(self, start_us, end_us, sites):
        """Returns the recent faults at or between sites, with times in seconds relative to start_us."""
        return [f"{fault['action']} {fault['target']} {fault['site']}{fault['nodes']} {fault['disk'] or ''} "
                + "/".join(f"{(fault[key] - start_us) / SECOND_US:+.2f}" for key in ("start_us", "undone_us", "end_us"))
                for fault in self.find_faults(start_us - FAULT_EFFECT_US, end_us)
                if fault["site"] in sites or fault["action"] == "partition"
                or fault["action"] == "reload" and start_us <= fault["start_us"] + RELOAD_DELAY_US]

    def postpone_deadline(self, due_us, origin, host):
        """Returns when a message between origin and a worker of host, due at due_us, must have arrived. Each fault that is in force by then postpones it."""
        for fault in sorted(self.faults, key=lambda fault: fault["start_us"]):
            if fault["start_us"] > due_us:
                break
            if fault["action"] == "partition":
                is_lasting = is_relevant = self.separates_sites(fault, origin, host)
            else:
                is_relevant = fault["site"] in (origin, host) and (fault["nodes"] or fault["action"] == "reload")
                is_lasting = fault["intermittent"] or self.ends_quorum(fault)
            if is_relevant:
                # Applying a link fault takes 0.2 s for each paused node that is tried first.
                applied_us = fault.get("in_force_us", [fault["start_us"]])[0]
                due_us = max(due_us, (fault["undone_us"] if is_lasting else applied_us) + FAULTY_MESSAGE_DELAY_US,
                             fault["end_us"] if is_lasting else 0)
        return due_us

    def get_stall_us(self, start_us, end_us):
        return max((sample["stall_ms"] * 1000 for sample in self.stalls
                    if start_us - sample["stall_ms"] * 1000 <= sample["time_us"] <= end_us), default=0)

    def run_checks(self, findings):
        SessionChecker(self, findings).check_all()


class SessionChecker:
    def __init__(self, record, findings):
        self.record, self.findings, self.require = record, findings, findings.require
        self.executions = build_executions(record.execution_files)
        self.reports_by_execution = group_by(record.reports, lambda report: (report["task"], report["fencing_token"]))
        self.tasks = {call["task"]: call["body"] | {"site": call["site"]}
                      for call in record.calls if call["op"] in ("submit", *INEFFECTIVE_STATUSES)}
        self.calls_by_key = group_by((call for call in record.calls if "key" in call), lambda call: call["key"])
        self.successes = group_by((call for call in record.calls if call["status"] == 200), lambda call: call["op"])
        self.decisions = group_by(self._collect_decisions(), lambda decision: decision["task"])
        self.events = group_by(itertools.chain(*map(record.get_events, record.city.sites)), lambda event: event.get("task"))

    def check_all(self):
        record, findings = self.record, self.findings
        node_checks.check_execution_files(findings, record.execution_files, record.was_paused)
        node_checks.check_executions(findings, record.city, self.tasks, self.executions, record.describe_faults)
        _, commits = node_checks.check_ledgers(
            findings, record.city, record.ledgers, record.summary["end_us"], record.lacked_quorum, self._was_in_flight)
        node_checks.check_commitments(findings, self.tasks, self.executions, commits)
        node_checks.check_weights(findings, record.ledgers, record.weights_mib)
        usage = node_checks.compute_usage(record.city, commits, record.summary["end_us"], record.weights_mib)
        check_events(self)
        check_policies(self, usage)
        check_conflicts(self)
        check_statuses(self)
        check_health(self)
        check_admission(self)
        check_cancels(self)
        check_updates(self)
        check_failovers(self)
        if record.has_processes:
            check_processes(self, commits)
        self._check_nodes()
        self._check_deadlines()
        for decision in itertools.chain(*self.decisions.values()):
            self._check_decision(decision)
        self._check_moves()
        check_recoveries(self, commits)
        self._check_slow_links()
        self._check_reads()
        self._check_capacity_views()
        for call in self.successes["tasks"]:
            self._check_final_view(call, usage)
        findings.figures.update(
            call_count=len(record.calls), fault_count=len(record.faults),
            outcomes=collections.Counter(decision["answer"].get("reason") or decision["answer"].get("delay") or "started"
                                         for decision in itertools.chain(*self.decisions.values())),
            moves=collections.Counter(get_cause(event) for event in itertools.chain(*self.events.values())
                                      if event["type"] == "placed"),
            host_stall_ms=compute_percentiles(sample["stall_ms"] for sample in record.stalls),
            max_load_average=round(max(sample["load_average"] for sample in record.stalls)))

    def list_placed_submissions(self, task):
        return [decision for decision in self.decisions[task]
                if (decision["op"], decision["answer"]["outcome"]) == ("submit", "placed")]

    def get_behavior(self, task_id):
        """Returns the task's behavior in task.py, or "" for a simulated task."""
        return self.tasks[task_id].get("parameters", "").rpartition(" ")[2]

    def can_prepare(self, task_id):
        """Returns whether a winner can prepare the task while it runs elsewhere, which a one-task command allows only behind other launches."""
        return self.record.summary["executor"] != "process"

    def always_fails(self, task_id):
        return self.get_behavior(task_id) == "crash"

    def has_large_state(self, task_id):
        return max(STATE_SIZES.get(self.get_behavior(task_id), [0])) > MAX_INLINE_BYTES

    def get_stop_duration_us(self, task_id):
        """Returns for how long the task works after SIGTERM."""
        return min(get_stop_duration_s(self.get_behavior(task_id)) * SECOND_US, self.record.summary["stop_timeout_ms"] * 1000)

    def _was_in_flight(self, site, line):
        """Returns whether the ledger line follows a lost quorum, at whose start its task was being placed."""
        intervals = [(call["sent_us"], call["answered_us"]) for call in self.record.calls
                     if "key" in call and call.get("task") == line["task"]]
        # The winner's commit follows the origin's decision.
        intervals += [(parse_time_us(event) - event["move"]["decision_ms"] * 1000, parse_time_us(event) + SECOND_US // 4)
                      for event in self.events[line["task"]] if "move" in event]
        for fault in self.record.find_faults(line["time_us"], line["time_us"], site):
            if self.record.ends_quorum(fault):
                lost_us = fault["in_force_us"][0]
                # A leader that the fault spares keeps appending until it times out, and later commits those entries itself.
                is_leader_spared = self.record.find_first_applier(site, line) not in (None, *fault["nodes"])
                last_append_us = lost_us + (LEADER_TIMEOUT_US if is_leader_spared else 0)
                if any(start_us <= last_append_us and lost_us <= end_us for start_us, end_us in intervals):
                    return True
        return False

    def _collect_decisions(self):
        """Yields the first definite answer for each key and task, and requires every duplicate to equal it."""
        for calls in self.calls_by_key.values():
            answered = sorted((call for call in calls if call["status"] == 200), key=lambda call: call["answered_us"])
            first_answers = {}
            for call in answered:
                answers = list_answers(call)
                self.require([answer["id"] for answer in answers] == [answer["id"] for answer in list_answers(answered[0])],
                             "api.idempotency", call["key"], answered[0]["answer"], call["answer"])
                for answer in answers:
                    if answer["outcome"] == "unknown":
                        # A shed has an outcome per task. P4.definite_answer treats an unknown one like a 503.
                        self.require(call["op"] == "shed", "api.unknown_with_200", call)
                    elif first := first_answers.get(answer["id"]):
                        self.require(answer == first, "api.idempotency", call["key"], first, answer)
                    else:
                        first_answers[answer["id"]] = answer
                        yield {"task": answer["id"], "op": call["op"], "key": call["key"], "site": call["site"],
                               "sent_us": calls[0]["sent_us"], "answered_us": call["answered_us"], "answer": answer}

    def _check_nodes(self):
        self.require(not self.record.summary["exited_nodes"], "node.exited", self.record.summary["exited_nodes"])
        for fault in self.record.faults:
            self.require(fault["recovered"], "node.recovery", fault)
        if self.record.summary.get("is_upgrade"):
            self.require(any(fault["upgrade"] for fault in self.record.faults)
                         and all(self.record.is_upgraded(site, math.inf) for site in self.record.city.sites), "node.upgrade_incomplete")
        self.findings.figures["shutdown_ms"] = compute_percentiles(
            (fault["undone_us"] - fault["start_us"]) / 1000 for fault in self.record.faults if fault["action"] == "terminate")
        for path, text in self.record.logs.items():
            errors = [line for line in text.splitlines() if '"stack_trace"' in line or '"level":"ERROR"' in line]
            self.require(not errors, "node.logged_error", path, *errors[:1])
            self.require(self.record.token not in text, "node.logged_token", path)
        for site, changes in self.record.replicas.items():
            for copies in changes.values():
                self.require(all(copy | {"time_us": 0} == copies[0] | {"time_us": 0} for copy in copies),
                             "P3.replica_divergence", site, *copies)

    def _check_deadlines(self):
        record, waits_ms = self.record, []
        for call in record.calls:
            interval = call["sent_us"], call["answered_us"]
            self.require(call["status"] in (503, None, *list_definite_statuses(call)), "api.status", call)
            if "disconnect_after_s" in call and call["status"] is None:
                continue
            hits = {fault["action"] for fault in record.find_faults(*interval, call["site"])
                    if call["node"] in fault["nodes"]}
            stall_us, wait_us = record.get_stall_us(*interval), interval[1] - interval[0] + call.get("age_ms", 0) * 1000
            evidence = f"wait_us={wait_us} stall_us={stall_us:.0f}", record.describe_faults(*interval, [call["site"]]), call
            if not hits and not record.lacked_quorum(call["site"], *interval):
                self.require(is_definite(call), "P4.definite_answer", *evidence,
                             excuse="age_ms" in call and evidence[1] and "a failover late in the request")
            if "key" in call and hits <= {"isolate"}:
                waits_ms.append(wait_us / 1000)
                self.require(wait_us <= ANSWER_DEADLINE_US, "P4.deadline", *evidence,
                             excuse=wait_us - stall_us <= ANSWER_DEADLINE_US and "within a measured host stall")
        self.findings.figures["wait_ms"] = compute_percentiles(waits_ms)

    def _check_decision(self, decision):
        answer, task, runs = decision["answer"], self.tasks[decision["task"]], self.executions[decision["task"]]
        self.require(ANSWER_KEYS[answer["outcome"]] <= answer.keys(), "format.answer", decision)
        if answer["outcome"] == "refused":
            self.require(answer["reason"] in REFUSAL_REASONS, "format.answer", decision)
            if decision["op"] == "submit":
                self.require(not runs or any(other["sent_us"] <= runs[0].start_us for other in self.list_placed_submissions(task["id"])),
                             "P4.refused_submission_ran", decision, runs)
            self._check_refusal_reason(decision, task)
            return
        rtt_ms = self.record.city.get_mean_rtt_ms(task["site"], answer["site"])
        self.require(rtt_ms <= task["latency_limit_ms"], "P4.latency", decision, rtt_ms, task)
        if not answer["started"]:
            check_delayed_answer(self, decision)
            return
        faults = self.record.describe_faults(decision["sent_us"], decision["answered_us"], (task["site"], answer["site"]))
        placement = answer["site"], answer["machine"], answer["fencing_token"]
        # A recall of a task that is already at its origin names the running execution.
        earliest_us = 0 if decision["op"] == "recall" else decision["sent_us"]
        index = next((index for index, run in enumerate(runs) if (run.site, run.machine, run.fencing_token) == placement
                      and earliest_us <= run.start_us <= decision["answered_us"]), None)
        self.require(index is not None, "P3.placed_without_start", decision, runs, faults)
        # A delayed answer can name a restart of the execution that this request moved.
        while (index and runs[index - 1].site == answer["site"] and runs[index - 1].start_us >= decision["sent_us"]
               and runs[index - 1].stop_reason in (None, "lease_expired", "shutdown")):
            index -= 1
        if index and decision["op"] in ("offload", "shed"):
            # The task may have been placed at another site, and never started there.
            placements = [event["site"] for event in self.events[decision["task"]] if event["type"] in ("placed", "resumed")
                          and runs[index - 1].start_us < parse_time_us(event) <= runs[index].start_us]
            source = [runs[index - 1].site, *placements[:-1]][-1]
            self.require(source != answer["site"], "P4.offload_to_same_site", decision, runs, faults)

    def _check_refusal_reason(self, decision, task):
        answer, city = decision["answer"], self.record.city
        faults = self.record.describe_faults(decision["sent_us"], decision["answered_us"], [task["site"]])
        # Half the limit leaves room for any measurement margin.
        near_sites = [site for site in city.machines if site != task["site"] and city.is_allowed(task, site)
                      and sum(city.delays[task["site"], site]) < task["latency_limit_ms"] / 2]
        if decision["op"] == "submit" and task.keys() & {"host", "machine"}:
            near_sites = [site for site in near_sites if site == task.get("host")]
        near_sites = [site for site in near_sites
                      if not self.record.find_slow_links(decision["sent_us"] - FAULT_EFFECT_US, decision["answered_us"], task["site"], site)]
        if answer["reason"] == "no_site_within_limit":
            # One near site may be the task's current host.
            self.require(len(near_sites) < 2, "api.reason.no_site_within_limit", near_sites, faults, answer)
        elif answer["reason"] == "site_unreachable":
            self.require(self.record.describe_faults(decision["sent_us"], decision["answered_us"], city.sites),
                         "api.reason.site_unreachable", decision)
        elif answer["reason"] == "checkpoint_too_large":
            # No session exceeds 1 MiB.
            self.require(False, "api.reason.checkpoint_too_large", decision)
        elif answer["reason"] == "no_capacity":
            self.require(not any(candidate["site"] in near_sites and candidate["reason"] in ("no_reply", "not_asked")
                                 for candidate in answer["candidates"]), "api.reason.no_capacity", near_sites, faults, answer)
            self.require(all(candidate.get("rtt_ms") is not None or candidate["site"] == task["site"]
                             or not city.is_allowed(task, candidate["site"]) for candidate in answer["candidates"]),
                         "api.reason.unmeasured_candidate", faults, answer)

    def _check_moves(self):
        for task_id, task in self.tasks.items():
            runs = self.executions[task_id]
            tokens = {decision["answer"].get("fencing_token") for decision in self.decisions[task_id]}
            for run in runs:
                self.require(self.record.city.get_mean_rtt_ms(task["site"], run.site) <= task["latency_limit_ms"],
                             "P4.latency", run, task)
                if run.stop_reason == "lease_expired" and run.stop_us < self.record.summary["end_us"]:
                    others = [site for site in self.record.city.machines if site != task["site"]]
                    # Losing the origin and one witness stops nothing, so it takes a fault at the host or at two others.
                    self.require(self.record.describe_faults(run.stop_us, run.stop_us, [run.site])
                                 or len(self.record.describe_faults(run.stop_us, run.stop_us, others)) > 1,
                                 "recovery.lease_expired_at_healthy_host", run, task["site"])
            for earlier, later in itertools.pairwise(runs):
                if later.fencing_token in tokens or later.start_us > self.record.summary["end_us"]:
                    continue
                faults = self.record.describe_faults(earlier.end_us, later.start_us, self.record.city.machines)
                causes = {get_cause(event) for event in self.events[task_id] if event["type"] == "placed" and event["site"] == later.site
                          and earlier.start_us <= parse_time_us(event) <= later.start_us} - {*REQUEST_CAUSES.values()}
                is_automatic = "make_room" in causes or causes and ("high_watermark" in self.record.city.sites[earlier.site]
                                                                    or any(event["type"] == "failed" for event in self.events[task_id]))
                is_prepared = any((decision["answer"].get("delay"), decision["answer"].get("site")) == ("preparing", later.site)
                                  and earlier.start_us <= decision["answered_us"] and decision["sent_us"] <= later.start_us
                                  for decision in self.decisions[task_id])
                self.require(earlier.site == later.site or faults or is_automatic or is_prepared or self._completes_delayed_move(later),
                             "P4.unacknowledged_move", earlier, later,
                             excuse=self._was_renegotiated(earlier, later) and "a refused request had dropped the acknowledged winner")

    def _completes_delayed_move(self, run):
        """Returns whether run is the task's first execution at the site that an answer with `delay: fault` named."""
        return any((decision["answer"].get("delay"), decision["answer"].get("site")) == ("fault", run.site)
                   and run is next((other for other in self.executions[run.task]
                                    if other.site == run.site and other.start_us >= decision["sent_us"]), None)
                   for decision in self.decisions[run.task])

    def _was_renegotiated(self, earlier, later):
        events = [event for event in self.events[later.task] if earlier.start_us <= parse_time_us(event) <= later.start_us]
        aborts = [index for index, event in enumerate(events) if event["type"] == "preparation_aborted" and "later request" in event["detail"]]
        return aborts and any(event["type"] == "refused" for event in events[aborts[-1]:]) and any(
            decision["answer"].get("delay") and earlier.start_us <= decision["answered_us"] and decision["sent_us"] <= later.start_us
            for decision in self.decisions[later.task])

    def _check_slow_links(self):
        """Requires that a move which began and ended while its link was slow has a limit that allows it."""
        for event in itertools.chain(*self.events.values()):
            if event["type"] == "placed":
                task, end_us = self.tasks[event["task"]], parse_time_us(event)
                start_us = end_us - event["move"]["decision_ms"] * 1000
                faults = self.record.find_slow_links(start_us, end_us, task["site"], event["site"])
                if any(fault["in_force_us"][0] < start_us and end_us < fault["in_force_us"][1] for fault in faults):
                    self.require(min(fault["rtt_ms"] for fault in faults) <= task["latency_limit_ms"],
                                 "P4.latency_on_slow_link", event, faults)

    def _check_reads(self):
        """Requires each read and cancel to reflect every answer that arrived before it was sent."""
        reads = group_by((call for call in self.record.calls
                          if call["op"] in ("get", "cancel") and call["status"] in (200, 404)), lambda call: call["task"])
        for task, calls in reads.items():
            observations = [call for call in calls if call["status"] == 200] + [
                decision for decision in self.decisions[task] if decision["answer"]["outcome"] == "placed"]
            for earlier, call in itertools.product(observations, calls):
                if earlier["answered_us"] >= call["sent_us"]:
                    continue
                before, after = earlier["answer"], call["answer"]
                if not self.require(call["status"] == 200, "P3.read_lost_task", earlier, call):
                    continue
                if before.get("state") in ENDED_STATES:
                    self.require(after["state"] == before["state"], "api.ended_state_changed", earlier, call)
                elif before.get("state") == "cancelling":
                    self.require(after["state"] in ("cancelling", *ENDED_STATES), "api.ended_state_changed", earlier, call)
                elif after["state"] == "running":
                    self.require(after["fencing_token"] >= (before.get("fencing_token") or 0), "api.stale_read", earlier, call)

    def _check_capacity_views(self):
        for call in self.successes["site"]:
            view = call["answer"]
            for resource in RESOURCES:
                self.require(0 <= view["committed"][resource] + view["held"][resource] <= view["capacity"][resource]
                             == self.record.city.get_limit(call["site"], None, resource), "P1.site_view", call)
        first_seen_us = {}
        for call in self.successes["holds"]:
            for hold in call["answer"]["holds"]:
                age_us = call["sent_us"] - first_seen_us.setdefault((call["site"], hold["id"]), call["answered_us"])
                self.require(max(age_us, hold["expires_in_ms"] * 1000) <= HOLD_LIMIT_US, "P5.holds_view", call["site"], hold)

    def _check_final_view(self, call, usage):
        """Compares one node's GET /v1/tasks, read after the city has settled, with the answers and the executions."""
        views = {view["id"]: view for view in call["answer"]["tasks"]}
        cancelled = {other["task"] for other in self.record.calls if other["op"] == "cancel"}
        for task_id, task in self.tasks.items():
            if task["site"] != call["site"]:
                continue
            view, runs = views.get(task_id, {"state": None}), self.executions[task_id]
            is_placed = bool(self.list_placed_submissions(task_id))
            self.require(is_placed == (task_id in views), "P3.task_lost" if is_placed else "api.refusal_left_task",
                         self.decisions[task_id], view)
            active = [(run.site, run.machine, run.fencing_token) for run in runs
                      if run.start_us <= call["answered_us"] and call["sent_us"] - SECOND_US // 4 <= run.end_us]
            if view["state"] == "running":
                self.require((view["site"], view["machine"], view["fencing_token"]) in active, "P2.not_running", view, runs)
            else:
                self.require(all(run.end_us <= call["answered_us"] or view["state"] == "pending" for run in runs),
                             "P2.running_after_end", view, runs)
            self.require(view["state"] != "pending" or self.always_fails(task_id) or not usage.has_room(task),
                         "P3.pending_despite_room", view, runs)
            self.require(view["state"] != "cancelling", "api.cancel_state", view, runs)
            if view["state"] in ("running", "pending"):
                check_move_completion(self, task, view, usage)
            self.require(view["state"] != "cancelled" or task_id in cancelled, "P3.spurious_cancel", view)
            if view["state"] == "completed":
                run_time_s = sum(map(self._measure_running_us, runs)) / SECOND_US
                reported_completion = self.get_behavior(task_id) == "complete" and any(
                    report["task"] == task_id and report["last_count"] >= FINAL_COUNT for report in self.record.reports)
                self.require(reported_completion or any(run.has_completed for run in runs)
                             and run_time_s >= task["duration_s"] - 0.01, "P3.completed_early", f"{run_time_s=}", view, runs)
                if runs and not self.record.describe_faults(runs[0].start_us, runs[-1].end_us,
                                                            {task["site"], *(run.site for run in runs)}):
                    # Loading and exiting are not running time, so a process's own reports count.
                    if self.record.has_processes:
                        run_time_s = sum(report["end_us"] - report["start_us"] for report in self.record.reports
                                         if report["task"] == task_id) / SECOND_US
                    else:
                        run_time_s = sum(max(0, run.end_us - run.ready_us) for run in runs) / SECOND_US
                    self.require(run_time_s <= task["duration_s"] + 0.2 * len(runs), "api.duration_not_carried", view, runs)
        self._check_final_capacity(call["site"], call["node"])

    def _measure_running_us(self, run):
        """Returns the time from readiness to the end. A node records both late or not at all, so the process's reports count too."""
        reports = self.reports_by_execution[run.task, run.fencing_token]
        end_us = run.stop_us or max([run.end_us, *(report["end_us"] for report in reports)])
        ready_us = min([run.ready_us, *(report["start_us"] for report in reports)])
        return max(0, end_us - max(run.start_us, ready_us))

    def _find_model(self, run):
        """An update changes a task's model, which only its process reports."""
        return next((report["model"] for report in self.record.reports
                     if (report["task"], report["fencing_token"]) == (run.task, run.fencing_token)), self.tasks[run.task]["model"])

    def _check_final_capacity(self, site, node):
        for call in self.successes["site"]:
            if (call["phase"], call["site"], call["node"]) != ("final", site, node):
                continue
            # An upper bound: it includes executions that ended in the last second, whose release may be in flight.
            expected, servers = collections.Counter(), set()
            for task_id, task in self.tasks.items():
                runs = self.executions[task_id]
                # A failing task keeps its capacity between its executions.
                is_failing = self.always_fails(task_id) and not any(
                    event["type"] == "cancelled" for event in self.events[task_id])
                for run, following in itertools.zip_longest(runs, runs[1:]):
                    end_us = (following.start_us if following else math.inf) if is_failing else run.end_us
                    if run.start_us <= call["answered_us"] + SECOND_US and call["sent_us"] - SECOND_US <= end_us:
                        if run.site == site:
                            expected.update({resource: task[resource] for resource in RESOURCES})
                            servers.add((run.machine, self._find_model(run)))
                        elif task["site"] == site:
                            expected["uplink_mbps"] += task["forwarding_mbps"]
            expected["memory_mib"] += len(servers) * self.record.weights_mib
            self.require(all(call["answer"]["committed"][resource] <= expected[resource] for resource in RESOURCES),
                         "P5.capacity_leak", site, call["answer"], dict(expected))
