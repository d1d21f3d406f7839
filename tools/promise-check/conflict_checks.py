"""Checks competing submissions of one id, and the requests that must change nothing."""

from records import group_by

# The definite status of each operation that must change nothing.
INEFFECTIVE_STATUSES = {"dry_run": 200, "forbidden": 403, "reused_key": 422}


def check_conflicts(checker):
    submissions = (call for call in checker.record.calls if call["op"] == "submit")
    for task, calls in group_by(submissions, lambda call: call["task"]).items():
        check_submissions(checker, task, calls)
    reserved_tasks = {line["task"] for lines in checker.record.ledgers.values() for line in lines if line.get("cause") != "drain"}
    for call in checker.record.calls:
        if call["op"] in INEFFECTIVE_STATUSES:
            checker.require(call["task"] not in reserved_tasks and not checker.events[call["task"]], "api.unexpected_effect", call)


def check_submissions(checker, task, calls):
    placements = checker.list_placed_submissions(task)
    checker.require(len(placements) <= 1, "api.id_placed_twice", *placements)
    for call in calls:
        if call["status"] != 409:
            continue
        checker.require(not any(other["key"] == call["key"] and other["status"] == 200 and other["answered_us"] < call["sent_us"]
                                for other in calls), "api.idempotency", call, calls)
        checker.require(any(other["key"] != call["key"] and other["sent_us"] < call["answered_us"] for other in placements),
                        "api.conflict_without_task", call, calls)
