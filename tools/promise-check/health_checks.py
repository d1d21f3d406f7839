"""Checks what a session's sites did about failing tasks, and about broken machines and slots."""

import collections
import itertools
import math

from event_checks import get_cause, parse_time_us
from records import STEP_PERIOD_US, group_by

# During one penalty: two tries at a machine, and one after a recall.
MAX_FAILURE_COUNT = 3
# Tasks that may fail repeatedly on a machine that is never quarantined.
MAX_VICTIM_COUNT = 5
# A minute on the fastest clock.
PENALTY_US = 59_000_000
# The same on the slowest clock, with time to load and to return.
MAX_PENALTY_US = 65_000_000
# An execution works once it has been ready for 5 s, and its host then has to report that.
MIN_WORKING_DURATION_US, REPORT_DELAY_US = 5_000_000, 2_000_000
WORKING_DURATION_US = MIN_WORKING_DURATION_US + REPORT_DELAY_US


def check_health(checker):
    broken_slots = {(site, machine): slots for site, machine, slots in checker.record.summary["broken_slots"]}
    for event in checker.events[None]:
        if event["type"] == "quarantined":
            # A task with several slots cannot tell which of them is broken.
            slots = broken_slots.get(get_machine(event))
            checker.require(slots and {*(event.get("slots") or slots)} & {*slots}, "health.needless_quarantine", event,
                            excuse=has_coincident_failures(checker, event) and "two tasks failed there in turn by chance")
    for decision in itertools.chain(*checker.decisions.values()):
        if (decision["op"], decision["answer"].get("reason")) == ("submit", "no_capacity"):
            checker.require(all(candidate["reason"] not in ("quarantined", "failed") for candidate in decision["answer"]["candidates"]),
                            "health.submission_refused", decision)
    victim_counts = collections.Counter()
    for task_id in checker.tasks:
        failures = group_by((event for event in checker.events[task_id] if event["type"] == "failed"), get_machine)
        if not checker.always_fails(task_id):
            check_failures(checker, task_id, failures)
            victim_counts.update(machine for machine, events in failures.items() if len(events) > 1)
    quarantines = {get_machine(event) for event in checker.events[None] if event["type"] == "quarantined"}
    for machine, count in victim_counts.items():
        checker.require(machine in quarantines or count <= MAX_VICTIM_COUNT, "health.quarantine", machine, count)


def get_machine(event):
    return event["site"], event["machine"]


def has_coincident_failures(checker, quarantine):
    """Returns whether the executions justify the quarantine of something that is not broken, which no site can know.

    Two tasks must have failed there in turn and then worked elsewhere, and nothing may have worked there once the first had.
    """
    time_us = parse_time_us(quarantine)

    def is_there(run):
        return get_machine(vars(run)) == get_machine(quarantine) and any(
            not quarantine.get("slots") or {*report["slots"]} & {*quarantine["slots"]}
            for report in checker.reports_by_execution[run.task, run.fencing_token])

    def find_proof_us(failed):
        """Returns when the task first worked elsewhere after that execution."""
        return min((min(run.ready_us + MIN_WORKING_DURATION_US, run.end_us) for run in checker.executions[failed.task]
                    if run.fencing_token > failed.fencing_token and not is_there(run)
                    and (run.has_completed or run.end_us - run.ready_us >= MIN_WORKING_DURATION_US)), default=math.inf)

    runs = sorted(filter(is_there, itertools.chain(*checker.executions.values())), key=lambda run: run.start_us)
    # A node times readiness in steps.
    failures = [run for run in runs if find_proof_us(run) <= time_us + STEP_PERIOD_US and any(
        (event["type"], event.get("fencing_token")) == ("failed", run.fencing_token) for event in checker.events[run.task])]
    return any(first.task != second.task and first.end_us < second.start_us and not any(
        find_proof_us(first) + REPORT_DELAY_US < run.start_us
        and min(run.end_us - checker.get_stop_duration_us(run.task), time_us) - run.ready_us > WORKING_DURATION_US for run in runs)
        for first, second in itertools.combinations(failures, 2))


def has_penalty(checker, task_id):
    """Returns whether the task's last failure may still keep it from returning at the end of the session."""
    failure = next((event for event in reversed(checker.events[task_id]) if event["type"] == "failed"), None)
    if not failure:
        return False
    runs = [(run, min(run.end_us, checker.record.summary["end_us"]) - run.start_us)
            for run in checker.executions[task_id] if run.fencing_token > failure["fencing_token"]]
    slots = {report["fencing_token"]: {*report["slots"]} for report in checker.record.reports if report["task"] == task_id}
    has_worked_there = any(
        get_machine(vars(run)) == get_machine(failure) and slots.get(run.fencing_token, {None}) <= slots.get(failure["fencing_token"], set())
        and duration_us - checker.get_stop_duration_us(task_id) > WORKING_DURATION_US for run, duration_us in runs)
    return sum(duration_us for _, duration_us in runs) < MAX_PENALTY_US and not has_worked_there


def check_failures(checker, task_id, failures):
    """Checks a task that works wherever the machine does."""
    events = checker.events[task_id]
    had_no_alternative = any(event["type"] == "refused" and get_cause(event) == "failure" for event in events)
    for machine, local_failures in failures.items():
        times_us = [*map(parse_time_us, local_failures)]
        has_moved = all(last - first >= PENALTY_US for first, last in zip(times_us, times_us[MAX_FAILURE_COUNT:]))
        checker.require(has_moved or had_no_alternative, "health.not_moved", task_id, local_failures)
        # A task that has failed on more machines keeps no penalty, and a recall has no other site to choose.
        if len(local_failures) > 1 and len(failures) <= 2:
            later_moves = [event for event in events if event["type"] == "placed" and get_machine(event) == machine
                           and get_cause(event) != "recall"
                           and 0 < parse_time_us(event) - times_us[1] < PENALTY_US]
            checker.require(not later_moves, "health.sent_back", later_moves, local_failures)
