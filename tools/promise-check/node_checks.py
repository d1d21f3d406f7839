"""Checks of what the nodes recorded: execution logs and ledgers. Live sessions and bench records share them."""

import collections
import itertools
import math

from city import RESOURCES
from records import HOLD_LIMIT_US, STEP_PERIOD_US, compute_percentiles

EXECUTION_KEYS = {"start": {"task", "site", "machine", "fencing_token"}, "step": set(), "stop": {"task", "reason"},
                  "ready": {"task"}, "completed": {"task"},
                  **dict.fromkeys(("model_loading", "model_loaded", "model_unloaded"), {"site", "machine", "model", "memory_mib"})}
STOP_REASONS = {"suspended", "completed", "cancelled", "shutdown", "lease_expired"}
LEDGER_KEYS = {"time_us", "log_index", "event", "id", "task", "machine", *RESOURCES}


class Usage:
    """Resource use: slots and memory per machine, uplink per site. Memory includes the weights of model servers."""

    def __init__(self, city, weights_mib=0):
        self.city, self.weights_mib = city, weights_mib
        self.amounts, self.hosted = collections.Counter(), collections.Counter()
        self.server_task_counts = collections.Counter()

    def _account_weights(self, site, machine, demand, sign):
        """Returns the memory of the weights that the change takes or frees: those of a server's first or last task."""
        server = demand.get("server")
        if not server:
            return 0
        key = site, machine, tuple(demand.get("devices", ())), server["model"], server["weights_mib"]
        self.server_task_counts[key] += sign
        return server["weights_mib"] if self.server_task_counts[key] == max(0, sign) else 0

    def apply_change(self, site, machine, demand, sign):
        """Adds sign * demand, and returns whether the result is within the declared capacity."""
        demand = demand | {"memory_mib": demand["memory_mib"] + self._account_weights(site, machine, demand, sign)}
        is_within_capacity = True
        for resource in RESOURCES:
            key = (site, None if resource == "uplink_mbps" else machine, resource)
            self.amounts[key] += sign * demand[resource]
            is_within_capacity &= self.amounts[key] <= self.city.get_limit(*key)
        return is_within_capacity

    def get_total(self, site, resource):
        return sum(amount for key, amount in self.amounts.items() if (key[0], key[2]) == (site, resource))

    def list_excess_resources(self, site):
        """Returns the resources in which the site is over its high watermark."""
        watermark = self.city.sites[site].get("high_watermark", 1)
        return [resource for resource in RESOURCES if self.get_total(site, resource) > watermark * self.city.get_limit(site, None, resource)]

    def has_room(self, task):
        """Returns whether a machine within the task's latency limit fits it."""
        return any(self.city.get_mean_rtt_ms(task["site"], site) <= task["latency_limit_ms"] and self.fits_site(task, site)
                   for site in self.city.sites)

    def fits_site(self, task, site, watermark=1):
        """Returns whether the site's policy and one of its machines admit the task, within the fraction `watermark`."""
        def get_free(*key):
            return self.city.get_limit(*key) - self.amounts[key]

        def is_within(get_amount, fraction):
            return all(get_amount(resource) + task[resource] <= fraction * self.city.get_limit(site, None, resource)
                       for resource in RESOURCES)

        # The task may need a server of its own.
        task = task | {"memory_mib": task["memory_mib"] + self.weights_mib}
        origin, fraction = task["site"], min(watermark, self.city.get_usable_fraction(site, task.get("priority", 5)))
        return (self.city.is_allowed(task, site) and is_within(lambda resource: self.get_total(site, resource), fraction)
                and (site == origin or get_free(origin, None, "uplink_mbps") >= task.get("forwarding_mbps", 0) and is_within(
                    lambda resource: self.hosted[site, resource], self.city.sites[site].get("hosting_fraction", 1)))
                and any(all(get_free(site, machine, resource) >= task[resource] for resource in RESOURCES[:2])
                        for machine in range(len(self.city.machines[site]))))


def compute_usage(city, commits, time_us, weights_mib):
    """Returns the Usage of the commitments that are live at time_us. Each model server has weights_mib."""
    usage = Usage(city, weights_mib)
    for commit in itertools.chain(*commits.values()):
        if commit["time_us"] <= time_us < commit["release_us"]:
            usage.apply_change(commit["site"], commit["machine"], commit, 1)
            if commit["origin"] != commit["site"]:
                usage.hosted.update({(commit["site"], resource): commit[resource] for resource in RESOURCES})
    return usage


def check_execution_files(findings, execution_files, was_paused):
    """was_paused(site, start_us, end_us) excuses a gap between steps."""
    gaps_ms = []
    for name, lines in execution_files.items():
        started, site, previous_us = set(), None, 0
        for line in lines:
            findings.require(EXECUTION_KEYS[line["event"]] <= line.keys(), "format.execution", name, line)
            if line["event"] == "start":
                findings.require(line["task"] not in started and 0 <= line["fencing_token"] < 2**53,
                                 "format.execution", name, line)
                site, previous_us = line["site"], previous_us if started else line["time_us"]
                started.add(line["task"])
            elif line["event"] == "stop":
                findings.require(line["task"] in started and line["reason"] in STOP_REASONS,
                                 "format.execution", name, line)
                started.discard(line["task"])
            elif line["event"] == "step":
                if started and not was_paused(site, previous_us, line["time_us"]):
                    gap_us = line["time_us"] - previous_us
                    gaps_ms.append(gap_us / 1000)
                    findings.require(gap_us <= STEP_PERIOD_US, "format.step_period", name, line, f"gap_us={gap_us}",
                                     excuse="depends on host load")
                previous_us = line["time_us"]
    findings.figures["step_gap_ms"] = compute_percentiles(gaps_ms)


def check_executions(findings, city, tasks, executions, describe_faults, clock_error_us=0):
    """describe_faults(start_us, end_us, sites) lists the faults that excuse the rerun of a completed task."""
    changes = []
    for task, runs in executions.items():
        for earlier, later in itertools.combinations(runs, 2):
            findings.require(earlier.end_us <= later.start_us + clock_error_us, "P2.overlap", earlier, later)
            findings.require(earlier.fencing_token < later.fencing_token, "P2.fencing_token", earlier, later)
        for earlier, later in itertools.pairwise(runs):
            faults = describe_faults(earlier.end_us, later.start_us, (earlier.site, tasks[task]["site"]))
            findings.require(not earlier.has_completed, "P2.run_after_completion", earlier, later, faults,
                             excuse=faults and "fault in force")
        for run in runs:
            if findings.require(task in tasks, "P2.unknown_task", run) and run.end_us > run.start_us:
                changes += [(run.start_us, 1, run), (run.end_us, -1, run)]
    usage = Usage(city)
    for _, sign, run in sorted(changes, key=lambda change: change[:2]):
        findings.require(usage.apply_change(run.site, run.machine, tasks[run.task], sign), "P1.executions", run)


def check_ledgers(findings, city, ledgers, end_us, lacked_quorum, was_in_flight=lambda site, line: False):
    """Returns the final Usage and each task's commit lines, with `site` and `release_us` added.

    lacked_quorum(site, start_us, end_us) excuses an overdue hold, but never an admission before its release.
    was_in_flight(site, line) excuses that: a line has the time of its commit, not of its admission.
    """
    usage, commits, hold_ages_ms = Usage(city), collections.defaultdict(list), []

    def check_hold_age(site, hold, time_us):
        age_us = time_us - hold["time_us"]
        hold_ages_ms.append(age_us / 1000)
        findings.require(age_us <= HOLD_LIMIT_US, "P5.hold_age", site, hold, f"age_us={age_us}",
                         excuse=lacked_quorum(site, hold["time_us"], time_us) and "no quorum")

    for site, lines in ledgers.items():
        for earlier, later in itertools.pairwise(lines):
            findings.require(earlier["log_index"] < later["log_index"] and earlier["time_us"] <= later["time_us"],
                             "format.ledger_order", site, earlier, later)
        live = {}
        for line in lines:
            findings.require(LEDGER_KEYS <= line.keys(), "format.ledger", site, line)
            previous = live.pop(line["id"], None)
            transition = (previous and previous["event"], line["event"])
            findings.require(transition in {(None, "hold"), (None, "commit"), ("hold", "commit"), ("hold", "release"),
                                            ("commit", "release")}, "P1.ledger_transition", site, previous, line)
            if previous:
                usage.apply_change(site, previous["machine"], previous, -1)
                previous["release_us"] = line["time_us"]
                if previous["event"] == "hold":
                    check_hold_age(site, previous, line["time_us"])
            if line["event"] == "release":
                continue
            overdue = [hold for hold in (*live.values(), previous)
                       if hold and hold["event"] == "hold" and line["time_us"] - hold["time_us"] > HOLD_LIMIT_US]
            findings.require(not overdue, "P5.admission_before_expiry", site, line, overdue[:1],
                             excuse=overdue and was_in_flight(site, line) and "in flight when the quorum was lost")
            findings.require(usage.apply_change(site, line["machine"], line, 1), "P1.ledger", site, line)
            live[line["id"]] = line | {"site": site, "release_us": math.inf}
            if line["event"] == "commit":
                commits[line["task"]].append(live[line["id"]])
        for hold in live.values():
            if hold["event"] == "hold":
                check_hold_age(site, hold, end_us)
    findings.figures["hold_age_ms"] = compute_percentiles(hold_ages_ms)
    return usage, commits


def check_weights(findings, ledgers, weights_mib):
    """Requires each reservation on a machine to name the weights that the session gave its servers, or P1.ledger would miss them."""
    for site, lines in ledgers.items():
        for line in lines:
            if line["machine"] is not None and line["event"] != "release":
                findings.require(line.get("server", {}).get("weights_mib", 0) == weights_mib, "P1.weights", site, line)


def check_commitments(findings, tasks, executions, commits, clock_error_us=0):
    """Requires a commitment of the task's size, and forwarding uplink at its origin, throughout each execution."""
    for task_id, task in tasks.items():
        for run in executions[task_id]:
            covering = [commit for commit in commits[task_id]
                        if commit["time_us"] <= run.start_us + clock_error_us and run.end_us <= commit["release_us"] + clock_error_us]
            findings.require(any((commit["site"], commit["machine"]) == (run.site, run.machine)
                                 and all(commit[resource] == task[resource] for resource in RESOURCES)
                                 for commit in covering), "P1.execution_without_commitment", run, commits[task_id])
            if run.site != task["site"] and task.get("forwarding_mbps"):
                findings.require(any((commit["site"], commit["machine"], commit["uplink_mbps"])
                                     == (task["site"], None, task["forwarding_mbps"]) for commit in covering),
                                 "P1.forwarding_uplink", run, commits[task_id])
