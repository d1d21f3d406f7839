"""Checks docs/workloads.md against what the task processes themselves reported to the consumer."""

import itertools
import json

from event_checks import get_cause, parse_time_us
from records import SECOND_US, group_by

MAX_CRASH_LOSS_US = 10 * SECOND_US


def check_processes(checker, commits):
    reports = sorted(checker.record.reports, key=lambda report: report["start_us"])
    reports_by_task, reports_by_slot = group_by(reports, lambda report: report["task"]), {}
    for task_id, task_reports in list(reports_by_task.items()):
        check_succession(checker, task_reports)
        task = checker.tasks[task_id]
        for report in task_reports:
            run = find_execution(checker, report)
            if not checker.require(run, "process.unrecorded", report):
                continue
            checker.require(any((commit["site"], commit["machine"]) == (run.site, run.machine)
                                and commit["time_us"] <= report["start_us"] and report["end_us"] <= commit["release_us"]
                                for commit in commits[task_id]), "P1.process_without_commitment", report, commits[task_id])
            slot_count = checker.record.city.get_limit(run.site, run.machine, "accelerator_slots")
            checker.require((report["origin"], report["parameters"], len(set(report["slots"]) & set(range(slot_count))))
                            == (task["site"], task["parameters"], task["accelerator_slots"]), "process.assignment", report, task)
            for slot in report["slots"]:
                reports_by_slot.setdefault((run.site, run.machine, slot), []).append(report)
            completed_unobserved = run.stop_reason == "completed" and not any(
                event.get("fencing_token") == run.fencing_token and parse_time_us(event) < report["end_us"]
                for event in checker.events[task_id])
            for fields in checker.events[task_id] + [decision["answer"] for decision in checker.decisions[task_id]]:
                if fields.get("fencing_token") == report["fencing_token"] and (fields.get("started") or fields.get("endpoint")):
                    checker.require(fields.get("endpoint") == f"{report['host']}:{report['port']}", "process.endpoint", fields, report,
                                    excuse=not fields.get("endpoint") and completed_unobserved and "completed before the answer")
    for slot, slot_reports in reports_by_slot.items():
        for earlier, later in itertools.pairwise(sorted(slot_reports, key=lambda report: report["start_us"])):
            checker.require(earlier["end_us"] < later["start_us"], "P1.slot_shared", slot, earlier, later)
    for call in checker.successes["cancel"]:
        for report in reports_by_task[call["task"]] if call["answer"]["state"] != "cancelling" else ():
            checker.require(report["end_us"] <= call["answered_us"], "P2.process_after_cancel", report, call)
    for call in checker.successes["tasks"]:
        for view in call["answer"]["tasks"]:
            tokens = [report["fencing_token"] for report in reports_by_task[view["id"]]
                      if report["start_us"] <= call["answered_us"] and call["sent_us"] - SECOND_US // 4 <= report["end_us"]]
            is_working = view["state"] == "running" and not checker.always_fails(view["id"])
            checker.require(tokens == [view["fencing_token"]] * is_working, "P2.process_count", view, tokens)
            checker.require(checker.tasks[view["id"]]["parameters"] not in json.dumps(view), "process.parameters_returned", view)
    checker.findings.figures["task_process_count"] = len(reports)


def find_execution(checker, report):
    return next((run for run in checker.executions[report["task"]] if run.fencing_token == report["fencing_token"]), None)


def check_succession(checker, reports):
    """Checks one task's processes, given in start order. Single execution is judged from their reports alone."""
    for earlier, later in itertools.combinations(reports, 2):
        checker.require(earlier["end_us"] < later["start_us"], "P2.process_overlap", earlier, later)
        checker.require(earlier["fencing_token"] < later["fencing_token"], "P2.process_token", earlier, later)
    for index, (earlier, later) in enumerate(itertools.pairwise(reports)):
        checker.require(later["is_checkpoint_intact"], "process.checkpoint_altered", later)
        checker.require(later["checkpoint_count"] <= max(report["last_count"] for report in reports[:index + 1]),
                        "process.checkpoint_invented", earlier, later)
        run = find_execution(checker, earlier)
        if run and later["start_us"] < checker.record.summary["end_us"]:
            check_state_loss(checker, run, earlier, later)


def check_state_loss(checker, run, earlier, later):
    """Requires a planned stop to lose nothing, and a crash at most 10 s of work."""
    record, figures = checker.record, checker.findings.figures
    was_recovered = any(get_cause(event) == "recovery" and earlier["end_us"] <= parse_time_us(event) <= later["start_us"]
                        for event in checker.events[run.task])
    faults = record.describe_faults(earlier["end_us"], later["start_us"], (run.site, later["origin"]))
    if run.stop_reason in ("suspended", "shutdown") and not any(
            may_lose_report(record, fault, run, later["origin"]) for fault in record.find_faults(earlier["end_us"], later["start_us"])):
        # SIGKILL at the stop timeout can fall between a report and its checkpoint.
        expected_count = earlier["last_count"] - bool(checker.get_stop_duration_us(run.task) >= record.summary["stop_timeout_ms"] * 1000)
        checker.require(later["checkpoint_count"] >= expected_count, "process.checkpoint_lost", earlier, later, run, faults)
        figures["large_state_move_count"] = figures.get("large_state_move_count", 0) + checker.has_large_state(run.task)
    else:
        lost_us = earlier["end_us"] - max(later["checkpoint_us"], earlier["start_us"])
        figures["max_crash_loss_ms"] = max(lost_us // 1000, figures.get("max_crash_loss_ms", 0))
        # A recovery at another site has only the origin's copy, which a witness keeps current if it reaches both sites.
        start_us = earlier["end_us"] - lost_us
        overlapping = record.find_faults(start_us, earlier["end_us"])
        was_relayed = len(record.city.sites) > 2 and len(overlapping) == 1 and overlapping[0]["target"] == "pair"
        outage_us = sum(min(fault["end_us"], earlier["end_us"]) - max(fault["start_us"], start_us)
                        for fault in overlapping
                        if record.separates_sites(fault, later["origin"], run.site)
                        or fault["site"] == later["origin"] != run.site and record.ends_quorum(fault))
        checker.require(lost_us <= MAX_CRASH_LOSS_US, "process.crash_loss", f"lost_us={lost_us}", earlier, later, run, faults,
                        excuse=was_recovered and not was_relayed and lost_us - outage_us <= MAX_CRASH_LOSS_US
                        and "the lost host could not reach the origin")


def may_lose_report(record, fault, run, origin):
    """Returns whether the fault can keep the last checkpoint of run from its site's log or from its origin. SIGTERM to one node or its slow disk cannot."""
    if fault["action"] == "partition":
        return record.separates_sites(fault, origin, run.site)
    return fault["site"] == run.site and (record.ends_quorum(fault) or run.machine in fault["machines"] and fault["action"] not in ("terminate", "slow_disk"))
