"""Checks the event streams of a session against each other, the answers, the executions and the final views."""

import collections
import datetime
import itertools

from records import SECOND_US, group_by

ENDED_TYPES = ("completed", "cancelled")
# An origin hears of a start within this time.
START_REPORT_US = SECOND_US
REQUEST_CAUSES = {"submit": "submission", "offload": "offload", "shed": "offload", "recall": "recall", "update": "update"}


def parse_time_us(event):
    return round(datetime.datetime.fromisoformat(event["time"].replace("Z", "+00:00")).timestamp() * SECOND_US)


def get_cause(event):
    return event.get("move", {}).get("cause")


def get_placement(fields):
    return fields["site"], fields["machine"], fields["fencing_token"]


def check_events(checker):
    for stream in checker.record.streams:
        check_stream(checker, stream)
    for task in checker.tasks:
        check_answers(checker, task)
        check_task_events(checker, task)
    check_final_views(checker)


def check_stream(checker, stream):
    """Requires a client to receive what the site's steady client did, in order, except after a `gap` line."""
    name = stream["site"], stream["name"]
    checker.require(stream["complete"], "events.unavailable", name)
    expected = [event for event in checker.record.get_events(stream["site"])
                if not stream["types"] or event["type"] in stream["types"]]
    indexes = {event["cursor"]: index for index, event in enumerate(expected)}
    next_index = 0
    for line in stream["lines"]:
        if line["type"] == "gap":
            # No session forces a recovery, and at least 5,000 events are retained.
            checker.require(line["reason"] == "expired" and len(checker.record.get_events(stream["site"])) > 5000,
                            "events.needless_gap", name, line)
            next_index = None
        elif parse_time_us(line) < checker.record.summary["end_us"]:
            index = indexes.get(line["cursor"])
            if checker.require(index is not None and expected[index] == line, "events.divergence", name, line):
                checker.require(next_index in (None, index), "events.unsignalled_gap", name, next_index, index, line)
                next_index = index + 1
    checker.require(next_index is None or all(parse_time_us(event) >= checker.record.summary["end_us"]
                                              for event in expected[next_index:]), "events.unsignalled_gap", name, "at the end")


def check_answers(checker, task):
    """Requires an event for each answer, and no more effects than keys: a retry must not be executed again."""
    events, decisions = checker.events[task], checker.decisions[task]
    for decision in decisions:
        answer, cause = decision["answer"], REQUEST_CAUSES[decision["op"]]
        matching = [event for event in events if get_cause(event) == cause and event["type"] == answer["outcome"]
                    and decision["sent_us"] - 1000 <= parse_time_us(event) <= decision["answered_us"]]
        if answer["outcome"] == "refused":
            checker.require(any(event["reason"] == answer["reason"] for event in matching),
                            "events.refusal_missing", decision, events)
            continue
        # A recall of a task that is already at its origin moves nothing.
        checker.require(cause == "recall" or any(event["site"] == answer["site"] for event in matching),
                        "events.placement_missing", decision, events)
        if answer["started"]:
            checker.require(any(event["type"] == "started" and get_placement(event) == get_placement(answer)
                                and event.get("endpoint") == answer.get("endpoint") for event in events),
                            "events.start_missing", decision, events)
    placed_counts = collections.Counter(
        REQUEST_CAUSES[decision["op"]] for decision in decisions if decision["answer"]["outcome"] == "placed")
    changes = [event for event in events if event["type"] in ("placed", "preparation_aborted", "started", "resumed", "pending")]
    started_counts = collections.Counter(
        get_cause(event) for event, following in itertools.pairwise(changes)
        if (event["type"], following["type"]) == ("placed", "started") and event["site"] == following["site"])
    for cause in set(REQUEST_CAUSES.values()):
        checker.require(started_counts[cause] <= placed_counts[cause], "api.executed_twice", task, cause, decisions, events)


def was_overtaken_by_cancel(run, events):
    """Returns whether run is the start of a move whose task was cancelled before the origin could hear of that start."""
    last_events = [event for event in events if event["type"] != "refused"][-3:]
    # A prepared winner starts only after handed_over.
    if [event["type"] for event in last_events] not in (["placed", "cancelling", "cancelled"], ["handed_over", "cancelling", "cancelled"]):
        return False
    placed, cancelling, _ = last_events
    return placed["site"] == run.site and parse_time_us(cancelling) <= run.start_us + START_REPORT_US


def was_hidden_by_fault(record, run, origin):
    """Returns whether a fault between the machine of run and its origin delayed the report of its start until it had ended."""
    due_us = run.start_us + START_REPORT_US
    postponed_us = record.postpone_deadline(due_us, origin, run.site)
    return postponed_us > due_us and run.end_us <= postponed_us


def check_task_events(checker, task):
    events, runs, origin = checker.events[task], checker.executions[task], checker.tasks[task]["site"]
    starts = [event for event in events if event["type"] == "started"]
    for earlier, later in itertools.pairwise(starts):
        checker.require(earlier["fencing_token"] < later["fencing_token"], "events.token_order", earlier, later)
    for event in starts:
        checker.require(any(get_placement(vars(run)) == get_placement(event) for run in runs),
                        "events.start_without_execution", event, runs)
    for run in runs[:-1] if runs and was_overtaken_by_cancel(runs[-1], events) else runs:
        if run.start_us < checker.record.summary["end_us"]:
            faults = checker.record.describe_faults(run.start_us, run.start_us + 2 * SECOND_US, (origin, run.site))
            checker.require(any(event["fencing_token"] == run.fencing_token for event in starts),
                            "events.execution_without_start", run, faults, events,
                            excuse=was_hidden_by_fault(checker.record, run, origin) and "it ended before a fault let its origin hear of it")
    for earlier, later in itertools.pairwise(event for event in events if event["type"] != "refused"):
        checker.require(earlier["type"] not in ENDED_TYPES, "events.after_end", earlier, later)


def check_final_views(checker):
    """Requires a client that only followed the stream to know what the final reads say."""
    for call in checker.successes["tasks"]:
        for view in call["answer"]["tasks"]:
            starts = [event for event in checker.events[view["id"]]
                      if event["type"] in ("started", "ready") and parse_time_us(event) <= call["answered_us"]]
            if view["state"] == "running" and not (starts and parse_time_us(starts[-1]) >= checker.record.summary["end_us"]):
                checker.require(starts and get_placement(starts[-1]) == get_placement(view)
                                and starts[-1].get("endpoint") == view.get("endpoint"), "events.final_state", view, starts[-1:])
    expired_sites = {stream["site"] for stream in checker.record.streams for line in stream["lines"] if line["type"] == "gap"}
    checker.findings.figures["sites_with_signalled_gaps"] = sorted(expired_sites)
    for call in checker.successes["history"]:
        received, events = call["answer"]["events"], checker.events[call["task"]]
        earlier = [event for event in events if parse_time_us(event) < checker.record.summary["end_us"]]
        if call["site"] in expired_sites:
            # Of its expired events, a task's history keeps no refusals.
            earlier = [event for event in earlier if event["type"] != "refused" or event in received]
        checker.require(all(event in events for event in received) if call["answer"]["truncated"]
                        else received[:len(earlier)] == earlier, "events.history", call["task"], received, events)
    for site, calls in group_by(checker.successes["refusals"], lambda call: call["site"]).items():
        received, expected = ([event["cursor"] for event in events if event["type"] == "refused"
                               and parse_time_us(event) < checker.record.summary["end_us"]] for events in (
            itertools.chain(*(call["answer"]["refusals"] for call in calls)), checker.record.get_events(site)))
        checker.require(received == (expected[len(expected) - len(received):] if calls[0]["answer"].get("retained_since")
                                     else expected), "events.refusal_list", site, len(received), len(expected))
