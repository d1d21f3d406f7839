"""Checks how soon a task runs again after a fault has stopped it."""

import collections
import itertools

from node_checks import compute_usage
from records import SECOND_US, compute_percentiles

# After SIGTERM tasks restart "at once", which must be sooner than the end of the worker lease.
LIMITS_S = {"machine_loss": 4, "host_site_loss": 6, "shutdown": 2.5}
# Above this utilization, tasks compete for the last room, which the promise excludes.
UNCONTENDED_FRACTION = 0.8
# Below the leader timeout of 300 ms, which a closed connection does not wait for.
FAILOVER_LIMIT_US = SECOND_US // 4


def check_recoveries(checker, commits):
    recoveries_ms = collections.defaultdict(list)
    for task_id, task in checker.tasks.items():
        for earlier, later in itertools.pairwise(checker.executions[task_id]):
            for fault in checker.record.find_faults(earlier.end_us, earlier.end_us + SECOND_US // 4, earlier.site):
                if name := classify_loss(checker.record, task, earlier, fault):
                    elapsed_us, limit_us = later.start_us - fault["start_us"], LIMITS_S[name] * SECOND_US
                    limit_us += checker.get_stop_duration_us(task_id) if name == "shutdown" else 0
                    recoveries_ms[name].append(elapsed_us / 1000)
                    excuse = elapsed_us > limit_us and find_excuse(checker, commits, task, fault, fault["start_us"] + limit_us)
                    checker.require(elapsed_us <= limit_us, f"recovery.{name}", elapsed_us, earlier, later, fault, excuse=excuse)
    checker.findings.figures["recovery_ms"] = {name: compute_percentiles(values) for name, values in recoveries_ms.items()}


def check_failovers(checker):
    """Requires the other nodes of a site to answer reads, which need a leader, soon after SIGKILL to its leader."""
    record, waits_ms = checker.record, []
    for fault in record.faults:
        if (fault["action"], fault["target"]) == ("kill", "leader"):
            killed_us = fault["in_force_us"][0]
            for call in checker.successes["get"] + checker.successes["site"] + checker.successes["holds"]:
                if call["site"] == fault["site"] and 0 <= call["sent_us"] - killed_us <= FAILOVER_LIMIT_US:
                    wait_us = call["answered_us"] - call["sent_us"]
                    waits_ms.append(wait_us / 1000)
                    checker.require(wait_us <= FAILOVER_LIMIT_US, "recovery.failover", f"wait_us={wait_us}", fault, call,
                                    excuse=wait_us - record.get_stall_us(killed_us, call["answered_us"]) <= FAILOVER_LIMIT_US
                                    and "within a measured host stall")
    checker.findings.figures["failover_read_ms"] = compute_percentiles(waits_ms)


def classify_loss(record, task, run, fault):
    """Returns the key in LIMITS_S for a run that fault stopped, or None if no time is promised."""
    if not fault["nodes"] or record.ends_quorum(fault):
        return "host_site_loss" if run.stop_reason is None and run.site != task["site"] else None
    if (run.stop_reason, fault["action"]) == ("shutdown", "terminate") and run.machine in fault["machines"]:
        return "shutdown" if run.start_us < fault["start_us"] else None
    return "machine_loss" if run.stop_reason is None else None


def find_excuse(checker, commits, task, fault, deadline_us):
    record, city = checker.record, checker.record.city
    if len(record.find_faults(fault["start_us"], deadline_us)) > 1:
        return "overlapping faults"
    if checker.successes["drain"]:
        return "the session has drains"
    usage = compute_usage(city, commits, deadline_us, checker.record.weights_mib)
    # Half the limit leaves room for any measurement margin.
    has_room = any(site != fault["site"] and sum(city.delays[task["site"], site]) < task["latency_limit_ms"] / 2
                   and usage.fits_site(task, site, UNCONTENDED_FRACTION) for site in city.sites)
    return None if has_room else "no room"
