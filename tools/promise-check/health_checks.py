"""Checks what a session's sites did about failing tasks, and about broken machines and slots."""

from event_checks import get_cause, parse_time_us
from records import group_by

# Two tries at a machine, and two more on its other slots.
MAX_FAILURE_COUNT = 4


def check_health(checker):
    broken_slots = {(site, machine): slots for site, machine, slots in checker.record.summary["broken_slots"]}
    for event in checker.events[None]:
        if event["type"] == "quarantined":
            # A task with several slots cannot tell which of them is broken.
            slots = broken_slots.get((event["site"], event["machine"]))
            checker.require(slots and {*(event.get("slots") or slots)} & {*slots}, "health.needless_quarantine", event)
    quarantines = {(event["site"], event["machine"]) for event in checker.events[None] if event["type"] == "quarantined"}
    for task_id, task in checker.tasks.items():
        failures = [event for event in checker.events[task_id] if event["type"] == "failed"]
        if failures and not task.get("parameters", "").endswith("crash"):
            check_failures(checker, task_id, failures)
    # A task that failed twice on a broken machine, and then worked for good, is proof enough.
    for view in (view for call in checker.successes["tasks"] for view in call["answer"]["tasks"] if view["ready"]):
        failures = [(event["site"], event["machine"]) for event in checker.events[view["id"]] if event["type"] == "failed"]
        if len(failures) > 1 and len({*failures}) == 1 and failures[0] in broken_slots and failures[0] != (view["site"], view["machine"]):
            checker.require(failures[0] in quarantines, "health.quarantine", view, failures)


def check_failures(checker, task_id, failures):
    """Checks a task that works wherever the machine does."""
    events = checker.events[task_id]
    for (site, machine), local_failures in group_by(failures, lambda event: (event["site"], event["machine"])).items():
        had_no_alternative = any(event["type"] == "refused" and get_cause(event) == "failure" for event in events)
        checker.require(len(local_failures) <= MAX_FAILURE_COUNT or had_no_alternative, "health.not_moved", task_id, local_failures)
        if len(local_failures) > 1:
            later_moves = [event for event in events if event["type"] == "placed" and (event["site"], event["machine"]) == (site, machine)
                           and parse_time_us(event) > parse_time_us(local_failures[1])]
            checker.require(not later_moves, "health.sent_back", later_moves, local_failures)
