"""Checks that a session's statuses and counts are true: against the events, the executions and the faults."""

import bisect
import collections
import itertools
import math

from event_checks import ENDED_TYPES, get_cause, get_placement, parse_time_us
from records import SECOND_US

UNREACHABLE_DELAY_US = 3 * SECOND_US
# An origin notices a silent host, and a site a silent machine, after 2 s.
READY_DELAY_US = 2_500_000
# `not_ready` does not say whether the execution is gone.
STATES_BY_TYPE = {"started": {"running"}, "ready": {"running"}, "not_ready": {"running", "pending"},
                  **dict.fromkeys(("placed", "handed_over", "resumed", "pending", "failed"), {"pending"}),
                  **{state: {state} for state in ("cancelling", *ENDED_TYPES)}}
Status = collections.namedtuple("Status", "states is_ready unreachable_site")
NO_STATUS = Status(set(), False, None)


def apply_event(status, event):
    """Returns the status that a client who only follows the events would infer."""
    kind = event["type"]
    if kind in ("host_unreachable", "host_reachable"):
        return status._replace(is_ready=False, unreachable_site=event["site"] if kind == "host_unreachable" else None)
    if (kind, get_cause(event), event.get("reason")) == ("refused", "submission", "deadline_exceeded"):
        return NO_STATUS  # It can follow `placed`, if the winner's hold has expired.
    if kind not in STATES_BY_TYPE:
        return status
    if kind == "placed" and event.get("delay"):
        return status
    keeps_host = (event["site"] == status.unreachable_site if kind in ("resumed", "started")
                  else kind not in ("placed", "handed_over", "pending", *ENDED_TYPES))
    return Status(STATES_BY_TYPE[kind], kind == "ready", status.unreachable_site if keeps_host else None)


class Timeline:
    """The value after each event, for comparison with linearizable reads."""

    def __init__(self, events, values, received_us):
        self.values = values
        self.earliest_us = list(itertools.accumulate(map(parse_time_us, reversed(events)), min))[::-1]
        self.latest_us = list(itertools.accumulate((received_us.get(event["cursor"], math.inf) for event in events), max))

    def list_values(self, call):
        """Returns the values from the last event that a client had received at the call's start, to the call's end."""
        return self.values[bisect.bisect(self.latest_us, call["sent_us"]):bisect.bisect(self.earliest_us, call["answered_us"]) + 1]


def check_statuses(checker):
    reads = collections.defaultdict(list)
    for call in checker.successes["get"] + checker.successes["cancel"]:
        reads[call["task"]].append((call, call["answer"]))
    for call in checker.successes["tasks"]:
        for view in call["answer"]["tasks"]:
            reads[view["id"]].append((call, view))
    received_us = {stream["site"]: {line["cursor"]: time_us for line, time_us in zip(stream["lines"], stream["received_us"])}
                   for stream in checker.record.streams if stream["name"] == "steady"}
    for task_id, task in checker.tasks.items():
        events = checker.events[task_id]
        timeline = Timeline(events, list(itertools.accumulate(events, apply_event, initial=NO_STATUS)),
                            received_us[task["site"]])
        for call, view in reads[task_id]:
            check_view(checker, call, view, timeline)
            check_readiness(checker, call, view)
            check_reachability(checker, call, view)
    for site, times_us in received_us.items():
        check_counts(checker, site, times_us)


def check_view(checker, call, view, timeline):
    is_unreachable = bool(view["host_unreachable_since"])
    checker.require(any(view["state"] in status.states and view["ready"] == status.is_ready
                        and (is_unreachable == bool(status.unreachable_site) or view["state"] == "cancelling")
                        for status in timeline.list_values(call)),
                    "events.change_without_event", view, call["sent_us"], timeline.list_values(call))
    if view["state"] in ENDED_TYPES:
        rule = "P2.run_after_cancel" if view["state"] == "cancelled" else "P2.running_after_end"
        for run in checker.executions[view["id"]]:
            checker.require(run.end_us <= call["answered_us"], rule, f"excess_us={run.end_us - call['answered_us']}", run, view)


def check_readiness(checker, call, view):
    """Requires recent work behind `ready`. Only a fault, which takes time to notice, may have ended that work."""
    if view["ready"]:
        faults = checker.record.describe_faults(call["sent_us"], call["answered_us"], (call["site"], view["site"]))
        delay_us = READY_DELAY_US if faults else SECOND_US
        runs = [run for run in checker.executions[view["id"]] if get_placement(vars(run)) == get_placement(view)]
        age_ms = max(((call["sent_us"] - run.end_us) // 1000 for run in runs), default=0)
        checker.findings.figures["max_ready_age_ms"] = max(age_ms, checker.findings.figures.get("max_ready_age_ms", 0))
        checker.require(view["state"] == "running" and not view["host_unreachable_since"]
                        and any(run.start_us <= call["answered_us"] and call["sent_us"] - delay_us <= run.end_us for run in runs),
                        "status.ready_without_work", call["sent_us"], runs, faults, view)


def check_reachability(checker, call, view):
    origin, host, since = call["site"], view["site"], view["host_unreachable_since"]
    if since:
        since_us = parse_time_us({"time": since})
        checker.require(checker.record.describe_faults(since_us, since_us + UNREACHABLE_DELAY_US, (origin, host))
                        and since_us <= call["answered_us"], "status.needless_unreachable", call["sent_us"], view)
    if view["state"] == "running" and host != origin:
        for fault in checker.record.find_faults(call["sent_us"], call["answered_us"]):
            if fault["intermittent"] or "in_force_us" not in fault:
                continue  # It is intermittent, or shorter than a second.
            is_cut = (checker.record.separates_sites(fault, origin, host)
                      or (fault["site"], fault["target"]) == (host, "all") and fault["action"] != "terminate")
            start_us, end_us = fault["in_force_us"]
            # A new leader at the origin has to wait for the silence itself.
            start_us = max([start_us, *(other["end_us"] for other in checker.record.find_faults(start_us, call["sent_us"], origin)
                                        if other["nodes"] or other["action"] == "reload")])
            if is_cut and start_us + UNREACHABLE_DELAY_US <= call["sent_us"] and call["answered_us"] <= end_us:
                checker.require(since, "status.unreachable_not_shown", call["sent_us"], fault, view)


def check_counts(checker, site, received_us):
    """Compares the counts in GET /v1/site with the events, which check_view compares with the statuses."""
    events, statuses = checker.record.get_events(site), collections.defaultdict(lambda: NO_STATUS)
    counts = [collections.Counter()]
    for event in events:
        previous = statuses[event.get("task")]
        status = statuses[event.get("task")] = apply_event(previous, event)
        counts.append(counts[-1].copy())
        for sign, each in ((-1, previous), (1, status)):
            is_unreachable = bool(each.unreachable_site) and "cancelling" not in each.states
            counts[-1].update(min_pending=sign * (each.states == {"pending"}), max_pending=sign * ("pending" in each.states),
                              min_unreachable=sign * is_unreachable, max_unreachable=sign * is_unreachable)
    timeline = Timeline(events, counts, received_us)
    for call in checker.successes["site"]:
        view = call["answer"]
        if call["site"] == site:
            checker.require(any(count["min_pending"] <= view["pending_task_count"] <= count["max_pending"]
                                and count["min_unreachable"] <= view["unreachable_task_count"] <= count["max_unreachable"]
                                for count in timeline.list_values(call)),
                            "status.counts", site, call["sent_us"], view["pending_task_count"], view["unreachable_task_count"],
                            timeline.list_values(call)[-2:])
