"""Checks the record of a `bench` run literally against the public record format and the scenario."""

import collections
import gzip
import itertools
import json
import math

import node_checks
from city import RESOURCES, City
from policy_checks import check_admissions
from records import (ANSWER_DEADLINE_US, SECOND_US, STEP_PERIOD_US, build_executions, compute_percentiles,
                     count_tolerated_failures, count_voters, group_by, read_directory, read_json_lines)

PROCESS_FAULTS = ("kill", "pause", "resume", "restart", "isolate")
SLOW_FAULTS = ("slow_disk", "slow_processor")
LINK_FAULTS = ("partition", "heal", "set_link")
UNDONE_BY = {"kill": "restart", "pause": "resume", "isolate": "heal", "partition": "heal"}
BACKGROUND_CAUSES = ("watermark", "return", "drain")
# A larger error would hide an overlap as long as a handover.
MAX_CLOCK_ERROR_US = 20_000
MAX_BATCH_US = 1_000
# A restarted voter counts as down until its site commits again, for at most this time.
MAX_STARTUP_US = 5 * SECOND_US
# A leader learns within this time that a worker has loaded a model.
MODEL_REPORT_US = SECOND_US // 2
REQUEST_KEYS = {"scheduled_us", "answered_us", "outcome", "host", "started", "reason"}
FAULT_KEYS = {"scheduled_us", "applied_us", "machines", "was_voter"}
REPORT_NUMBERS = ("request_count", "placed_count", "refused_count", "unknown_count", "messages_per_request",
                  "background_messages_per_site_per_second", "holds_per_placement", "process_count", "clock_error_us")


def read_workload(scenario):
    path = scenario / "workload.jsonl"
    data = path.read_bytes() if path.exists() else gzip.decompress((scenario / "workload.jsonl.gz").read_bytes())
    return [json.loads(line) for line in data.decode("utf-8-sig").splitlines() if line.strip()]


class BenchRecord:
    def __init__(self, directory, scenario):
        self.city, self.workload = City(scenario / "city.json"), read_workload(scenario)
        self.history = read_json_lines(directory / "history.jsonl")
        self.execution_files = read_directory(directory / "executions")
        self.ledgers = read_directory(directory / "ledger")
        self.replica_directory = directory / "replicas"
        self.report = json.loads((directory / "report.json").read_text())
        self.has_simulated_tasks = json.loads((directory / "run.json").read_text()).get("simulated_tasks")
        self.has_several_hosts = (directory / "driver-history.jsonl").exists()

    def run_checks(self, findings):
        BenchChecker(self, findings).check_all()


class BenchChecker:
    def __init__(self, record, findings):
        self.record, self.findings, self.require = record, findings, findings.require
        history, self.clock_error_us = record.history, record.report["clock_error_us"]
        self.executions = build_executions(record.execution_files)
        self.tasks = {line["task"]: line for line in history if line["op"] == "submit"}
        self.requests = [line for line in history if line["op"] in ("submit", "offload")]
        self.timed_requests = [line for line in self.requests if line["op"] == "offload" or "at_ms" in line]
        self.end_us = max(line["scheduled_us"] for line in history) + 10 * SECOND_US
        self.repairs = [line for line in history if line["op"] in UNDONE_BY.values()]
        self.faults = [line | {"end_us": max(self._find_repair_us(line, machine) for machine in line["machines"] or [None])}
                       for line in history if line["op"] in UNDONE_BY]
        self.quorum_outages = {site: list(self._list_quorum_outages(site)) for site in record.city.machines}
        self.model_lines = group_by(
            sorted((line for line in itertools.chain(*record.execution_files.values()) if line["event"].startswith("model_")),
                   key=lambda line: line["time_us"]), lambda line: (line["site"], line["machine"], line["model"]))

    def check_all(self):
        record, findings = self.record, self.findings
        self._check_history_format()
        self.require(record.ledgers.keys() == record.city.machines.keys(), "format.ledger_files", *record.ledgers)
        node_checks.check_execution_files(findings, record.execution_files, lambda site, *interval: any(
            (fault["op"], fault.get("site")) == ("pause", site) for fault in self._find_faults(*interval)))
        node_checks.check_executions(findings, record.city, self.tasks, self.executions, self._describe_faults, self.clock_error_us)
        # After the run, stopping the hosts one by one takes quorums away with no declared fault.
        usage, commits = node_checks.check_ledgers(
            findings, record.city, record.ledgers, self.end_us,
            lambda site, start_us, end_us: start_us > self.end_us or self._lacked_quorum(site, start_us, end_us),
            lambda site, line: line["time_us"] > self.end_us or self._was_replayed(site, line))
        node_checks.check_commitments(findings, self.tasks, self.executions, commits, self.clock_error_us)
        for site in record.ledgers:
            check_admissions(self, site)
        self._check_preload()
        for line in self.requests:
            self._check_outcome(line, commits)
        for line in self.timed_requests:
            deadline_us = line["scheduled_us"] + ANSWER_DEADLINE_US
            self.require(line["outcome"] in ("placed", "refused") and line["answered_us"] <= deadline_us, "P4.deadline",
                         line, excuse=self._lacked_quorum(line["site"], line["scheduled_us"], deadline_us) and "no quorum")
        self._check_final_state(usage)
        self._check_report()

    def _find_faults(self, start_us, end_us):
        return [fault for fault in self.faults if fault["scheduled_us"] <= end_us and start_us <= fault["end_us"]]

    def _describe_faults(self, start_us, end_us, sites):
        return [fault for fault in self._find_faults(start_us, end_us) if {*sites} & {*fault.get("sites", [fault.get("site")])}]

    def _was_replayed(self, site, line):
        """Returns whether every replica applied the line in one batch with an entry from before the outage.

        A new leader applies the old entries before it admits anything, so a new entry follows them by a whole commit.
        """
        old_index = max(other["log_index"] for other in self.record.ledgers[site]
                        if line["time_us"] - other["time_us"] > SECOND_US)
        replicas = [{entry["log_index"]: entry["time_us"] for entry in entries}
                    for entries in read_directory(self.record.replica_directory / site).values()]
        return max((times_us[line["log_index"]] - times_us.get(old_index, 0) for times_us in replicas
                    if line["log_index"] in times_us), default=math.inf) <= MAX_BATCH_US

    def _find_repair_us(self, fault, machine):
        return min((line["applied_us"] for line in self.repairs
                    if line["op"] == UNDONE_BY[fault["op"]] and line["applied_us"] >= fault["applied_us"]
                    and (line["op"] == "heal" or line["site"] == fault["site"] and machine in line["machines"])), default=math.inf)

    def _count_processes(self, site):
        """A run has one limit on the processes of a site, which its report shows only in their total."""
        machines, total_count = self.record.city.machines, self.record.report["process_count"]
        return next((min(limit, len(machines[site])) for limit in range(3, len(machines[site]))
                     if sum(min(limit, len(other)) for other in machines.values()) >= total_count), len(machines[site]))

    def _list_quorum_outages(self, site):
        """Yields the intervals in which too many voters were missing. A killed voter rejoins only through a quorum, or with others."""
        changes, process_count = [], self._count_processes(site)
        for fault in self.faults:
            if fault.get("site") != site or not fault["was_voter"]:
                continue
            # A process is named by its lowest machine, and the first ones are the initial voters.
            machines = sorted(fault["machines"])[:count_voters(process_count) if fault.get("machine") == "all" else 1]
            for voter in fault["voters"] if "rack" in fault else machines:
                end_us = self._find_repair_us(fault, voter)
                if fault["op"] == "kill":
                    end_us = min([end_us + MAX_STARTUP_US,
                                  *(line["time_us"] for line in self.record.ledgers.get(site, ()) if line["time_us"] > end_us)])
                changes += [(fault["scheduled_us"], voter, 1, fault["op"] == "kill"), (end_us, voter, -1, False)]
        fault_counts, killed_voters = collections.Counter(), set()
        for (start_us, voter, increment, is_kill), (end_us, *_) in itertools.pairwise(sorted(changes)):
            fault_counts[voter] += increment
            killed_voters |= {voter} if is_kill else set()
            down_voters = {*+fault_counts}
            if down_voters and len(down_voters | killed_voters) > count_tolerated_failures(process_count):
                yield start_us, end_us
            else:
                killed_voters &= down_voters

    def _lacked_quorum(self, site, start_us, end_us):
        return any(outage_start_us <= end_us and start_us <= outage_end_us for outage_start_us, outage_end_us in self.quorum_outages[site])

    def _check_history_format(self):
        remaining = iter(self.record.history)
        for event in self.record.workload:
            # Sites are preloaded concurrently, so only timed events keep their order.
            lines = remaining if "at_ms" in event else [self.tasks.get(event["task"], {})]
            if not self.require(any(event.items() <= line.items() for line in lines), "format.history_event", event):
                break
        for line in self.record.history:
            expected = FAULT_KEYS if line["op"] in PROCESS_FAULTS + SLOW_FAULTS + LINK_FAULTS else REQUEST_KEYS
            self.require(expected <= line.keys(), "format.history_keys", f"missing {expected - line.keys()}", line)
        origins_us = [line["scheduled_us"] - line["at_ms"] * 1000 for line in self.record.history if "at_ms" in line]
        self.require(max(origins_us) - min(origins_us) <= 1, "format.scheduled_us", min(origins_us), max(origins_us))

    def _check_preload(self):
        used = collections.Counter()
        for line in self.tasks.values():
            if "at_ms" not in line:
                site = line["site"]
                machine = next((index for index, size in enumerate(self.record.city.machines[site]) if all(
                    used[site, index, resource] + line[resource] <= size[resource] for resource in RESOURCES[:2])), None)
                used.update({(site, machine, resource): line[resource] for resource in RESOURCES})
                runs = self.executions[line["task"]][:1]
                self.require([(run.site, run.machine) for run in runs] == [(site, machine)], "bench.preload", line, runs)

    def _check_outcome(self, line, commits):
        task, runs = self.tasks[line["task"]], self.executions[line["task"]]
        if line["outcome"] == "refused" and line["op"] == "submit":
            self.require(not runs, "P4.refused_submission_ran", line, runs)
        if line["outcome"] != "placed":
            return
        pair, interval = {line["site"], line["host"]}, (line["scheduled_us"], line["answered_us"])
        rtt_ms = self.record.city.get_mean_rtt_ms(line["site"], line["host"])
        for change in self.record.history:
            if change["op"] == "set_link" and {change["from"], change["to"]} == pair and change["scheduled_us"] < interval[1]:
                rtt_ms = change["rtt_ms"] + change.get("jitter_ms", 0) / 2 if change["applied_us"] < interval[0] else 0
        self.require(rtt_ms <= task["latency_limit_ms"], "P4.latency", line, rtt_ms)
        earliest_us, latest_us = interval[0] - self.clock_error_us, interval[1] + self.clock_error_us
        if line["started"]:
            self.require(any(run.site == line["host"] and earliest_us <= run.start_us <= latest_us for run in runs),
                         "P3.placed_without_start", line, runs)
        else:
            is_preparing = line.get("delay") == "preparing"
            self.require(not is_preparing or any(
                commit["site"] == line["host"] and commit["machine"] is not None and earliest_us <= commit["time_us"] <= latest_us
                for commit in commits[line["task"]]), "P3.placed_without_reservation", line)
            sources = [run for run in runs if line["op"] == "offload" and run.site != line["host"] and run.start_us <= latest_us][-1:]
            keeps_running = any(run.ready_us <= latest_us and earliest_us <= run.end_us + STEP_PERIOD_US for run in sources)
            self.require(is_preparing and keeps_running and not self._can_serve_at_once(line) or self._describe_faults(*interval, pair),
                         "P3.not_started_without_fault", line)

    def _can_serve_at_once(self, line):
        """Returns whether the task is a simulated camera without a state, and its winner had loaded its model.

        The record shows neither a model's device nor the unload by a crash.
        """
        task, host, machine = self.tasks[line["task"]], line["host"], line["host_machine"]
        events = [event for event in self.model_lines[host, machine, task["model"]] if event["time_us"] <= line["answered_us"]]
        return (self.record.has_simulated_tasks and task["kind"] == "camera" and not task.get("state_bytes")
                and not self.record.city.machines[host][machine].get("devices")
                and events and events[-1]["event"] == "model_loaded" and events[-1]["time_us"] <= line["scheduled_us"] - MODEL_REPORT_US
                and not any(fault["op"] == "kill" and machine in fault["machines"]
                            for fault in self._describe_faults(events[-1]["time_us"], line["answered_us"], [host])))

    def _check_final_state(self, usage):
        cancelled = {line["task"] for line in self.record.history if line["op"] == "cancel"}
        for task in {line["task"] for line in self.requests if line["outcome"] == "placed"} - cancelled:
            runs = self.executions[task]
            self.require(any(run.has_completed or run.end_us >= self.end_us - STEP_PERIOD_US for run in runs),
                         "P3.task_lost", task, runs,
                         excuse=self._find_faults(self.end_us, self.end_us) and "fault in force"
                         or not usage.has_room(self.tasks[task]) and "no capacity")

    def _check_report(self):
        report, requests = self.record.report, self.timed_requests + list(self._expand_shed_shortfalls())
        for name in REPORT_NUMBERS:
            self.require(type(report.get(name)) in (int, float), "format.report", name, report.get(name))
        self.require(report.get("violations") == [], "report.violations", report.get("violations"))
        self.require(self.clock_error_us <= MAX_CLOCK_ERROR_US * self.record.has_several_hosts, "report.clock_error", self.clock_error_us)
        outcomes = collections.Counter(line["outcome"] for line in requests)
        request_count = sum(event.get("task_count", 1) for event in self.record.workload
                            if "at_ms" in event and event["op"] in ("submit", "offload", "shed"))
        hold_count = sum(line["event"] == "hold" and line.get("cause") not in BACKGROUND_CAUSES and line["time_us"] <= self.end_us
                         for lines in self.record.ledgers.values() for line in lines)
        expected = {"request_count": request_count, "placed_count": outcomes["placed"],
                    "refused_count": outcomes["refused"],
                    "unknown_count": len(requests) - outcomes["placed"] - outcomes["refused"],
                    "holds_per_placement": hold_count / outcomes["placed"] if outcomes["placed"] else 0}
        for name, value in expected.items():
            self.require(math.isclose(report[name], value, abs_tol=0.01), "report.figure", name, report[name], value)
        distributions = {"wait_ms": [(line["answered_us"] - line["scheduled_us"]) / 1000
                                     for line in requests if line["answered_us"]],
                         "interruption_ms": list(self._measure_interruptions_ms())}
        for name, values in distributions.items():
            expected[name] = compute_percentiles(values)
            for rank, value in expected[name].items():
                self.require(math.isclose(report[name][rank], value, abs_tol=0.1), "report.figure", name, rank,
                             report[name][rank], value)
        self.findings.figures.update(expected)

    def _expand_shed_shortfalls(self):
        """Yields one request for each task that a shed asked for and that has no offload line."""
        history = self.record.history
        given = {(event["task"], event["at_ms"]) for event in self.record.workload if event["op"] == "offload"}
        for index, shed in enumerate(history):
            if shed["op"] == "shed":
                chosen = list(itertools.takewhile(
                    lambda line: line["op"] == "offload" and (line["task"], line.get("at_ms")) not in given,
                    history[index + 1:]))
                outcome = "unknown" if shed["outcome"] in ("unknown", None) else "refused"
                yield from [shed | {"outcome": outcome}] * (shed["task_count"] - len(chosen))

    def _measure_interruptions_ms(self):
        for line in self.timed_requests:
            if line["op"] == "offload" and line["outcome"] == "placed":
                runs = self.executions[line["task"]]
                # A prepared move starts at its winner after the answer.
                for earlier, later in zip(runs, runs[1:]):
                    if later.site == line["host"] and later.start_us >= line["scheduled_us"] - self.clock_error_us:
                        if earlier.stop_reason == "suspended":
                            yield (later.start_us - earlier.stop_us) / 1000
                        break
