"""Checks a session against docs/policy.md."""

import collections
import itertools
import math

from city import RESOURCES
from event_checks import get_cause, parse_time_us
from health_checks import has_penalty
from records import ANSWER_DEADLINE_US, SECOND_US, group_by

COOLDOWN_CAUSES = ("watermark", "make_room", "return")
WATERMARKS_BY_CAUSE = {"watermark": "high_watermark", "drain": "high_watermark", "return": "low_watermark"}
QUIET_PERIOD_US = 2 * SECOND_US
# Before the restart of a failed task. It doubles with each consecutive failure.
MIN_BACKOFF_US, MAX_BACKOFF_US = SECOND_US // 4, 32 * SECOND_US
# From a change at a host to its event at the origin.
EVENT_DELAY_US = SECOND_US // 4


def check_policies(checker, usage):
    for site in checker.record.ledgers:
        check_admissions(checker, site)
    for task_id, task in checker.tasks.items():
        check_constraints(checker, task_id, task)
        check_automatic_moves(checker, task_id, task)
        check_final_location(checker, task_id, task, usage)
    drain_calls = (call for call in checker.record.calls if call["op"] in ("drain", "get_drain", "undrain"))
    for calls in group_by(drain_calls, lambda call: (call["site"], call["machine"])).values():
        check_drains(checker, calls)


def strip_origin(task_id):
    return task_id.rpartition("/")[2]


def check_admissions(checker, site):
    """Replays the ledger against fractions of the declared capacity. The site's own test is stricter."""
    city, live, used, hosted = checker.record.city, {}, collections.Counter(), collections.Counter()
    policy = city.sites[site]
    for preceding, line in itertools.pairwise([{}, *checker.record.ledgers[site]]):
        task, previous = checker.tasks.get(line["task"]), live.pop(line["id"], None)
        # A move between machines of one site is no admission. It releases and commits in one step, after a hold if it drains.
        # That hold names the site itself as its origin.
        is_relocation = (preceding.get("event"), preceding.get("task"), line["event"]) == ("release", line["task"], "commit") \
            or line.get("cause") == "drain" and any(
                (strip_origin(other["task"]), other["event"]) == (strip_origin(line["task"]), "commit")
                and other["machine"] is not None for other in live.values())
        if line["event"] != "release":
            live[line["id"]] = line
        change = {resource: live.get(line["id"], {}).get(resource, 0) - (previous or {}).get(resource, 0)
                  for resource in RESOURCES}
        used.update(change)
        hosted.update(change if line["origin"] != site else {})
        if previous or is_relocation or line["machine"] is None or not line.get("cause"):
            continue
        limits = {"policy.reserve": (used, city.get_usable_fraction(site, task.get("priority", 5)))}
        if task["site"] != site:
            limits["policy.hosting_cap"] = hosted, policy.get("hosting_fraction", 1)
        if line["cause"] in WATERMARKS_BY_CAUSE:
            # A task that returns needs no forwarding once it has.
            returning = {other["task"] for other in live.values() if other["machine"] is not None
                         and line["cause"] == other.get("cause") == "return"}
            released = collections.Counter(uplink_mbps=sum(
                other["uplink_mbps"] for other in live.values() if other["machine"] is None and other["task"] in returning))
            limits["policy.watermark"] = used - released, policy.get(WATERMARKS_BY_CAUSE[line["cause"]], 1)
        for rule, (amounts, fraction) in limits.items():
            # A return adds no uplink if the task's forwarding took as much.
            is_neutral = (rule, line["cause"]) == ("policy.watermark", "return") and task.get("forwarding_mbps", 0) >= line["uplink_mbps"]
            if fraction < 1:
                checker.require(all(amounts[resource] <= fraction * city.get_limit(site, None, resource) + 1e-6
                                    for resource in (RESOURCES[:2] if is_neutral else RESOURCES) if line[resource]),
                                rule, site, line, dict(amounts), fraction)


def check_constraints(checker, task_id, task):
    for run in checker.executions[task_id] if "allowed_districts" in task else ():
        checker.require(checker.record.city.is_allowed(task, run.site), "policy.district", run, task)
    for decision in checker.decisions[task_id]:
        answer = decision["answer"]
        if answer["outcome"] == "placed" and decision["op"] == "recall":
            checker.require(answer["site"] == task["site"], "policy.recall", decision)
        elif answer["outcome"] == "placed" and decision["op"] == "submit" and task.keys() & {"host", "machine"}:
            # A delayed answer can name a restart on another machine, so the first placement is what counts.
            first = next((event for event in checker.events[task_id] if event["type"] == "placed"), answer)
            checker.require(answer["site"] == task.get("host", task["site"])
                            and first["machine"] == task.get("machine", first["machine"]), "policy.pin", decision, task)


def check_automatic_moves(checker, task_id, task):
    record = checker.record
    moves = [event for event in checker.events[task_id] if event["type"] == "placed" and get_cause(event) != "submission"]
    cooldown_us = record.city.sites[task["site"]].get("move_cooldown_s", 30) * SECOND_US
    earlier_moves = []
    for event in checker.events[task_id]:
        if event["type"] == "preparation_aborted":
            del earlier_moves[-1:]
        elif event in moves:
            if earlier_moves and get_cause(event) in COOLDOWN_CAUSES:
                checker.require(parse_time_us(event) - parse_time_us(earlier_moves[-1]) >= 0.99 * cooldown_us,
                                "policy.cooldown", earlier_moves[-1], event)
            earlier_moves.append(event)
    for event in moves:
        checker.require(not 0 <= record.summary["end_us"] - parse_time_us(event) <= QUIET_PERIOD_US
                        or is_due_restart(checker, task_id, event), "policy.not_settled", event)
    for earlier, later in itertools.pairwise(checker.executions[task_id]):
        if later.start_us < record.summary["end_us"] and earlier.stop_reason == "suspended":
            checker.require(later.start_us - earlier.end_us <= ANSWER_DEADLINE_US or record.describe_faults(
                earlier.end_us, earlier.end_us + ANSWER_DEADLINE_US,
                {task["site"], earlier.site, *(event["site"] for event in moves)}), "policy.task_dropped", earlier, later)


def is_due_restart(checker, task_id, move):
    """Returns whether move is the only one since the last failure of a task that fails everywhere, and waited for its backoff."""
    if get_cause(move) != "failure" or not checker.always_fails(task_id):
        return False
    events = checker.events[task_id]
    earlier = [event for event in events[:events.index(move)] if event["type"] in ("placed", "started", "failed")]
    if not earlier or earlier[-1]["type"] != "failed":
        return False
    failure = earlier[-1]
    backoff_us = min(MIN_BACKOFF_US * 2 ** (failure["failure_count"] - 1), MAX_BACKOFF_US)
    return any(run.fencing_token == failure["fencing_token"] and parse_time_us(move) - run.end_us >= 0.99 * backoff_us
               for run in checker.executions[task_id])


def check_final_location(checker, task_id, task, usage):
    """Requires that, once the city has settled, no task is left that could return or relieve a site over its watermark."""
    city, end_us = checker.record.city, checker.record.summary["end_us"]
    host = next((run.site for run in checker.executions[task_id] if run.start_us <= end_us <= run.end_us), None)
    if not host or "high_watermark" not in city.sites[host]:
        return
    origin = task["site"]
    if host != origin and not has_penalty(checker, task_id):
        checker.require(not usage.fits_site(task, origin, city.sites[origin]["low_watermark"]), "policy.not_returned", task, host)
    is_in_excess = any(task[resource] for resource in usage.list_excess_resources(host))
    # Half the limit leaves room for any measurement margin.
    targets = [site for site in city.sites if site != host and sum(city.delays[origin, site]) < task["latency_limit_ms"] / 2
               and usage.fits_site(task, site, city.sites[site]["high_watermark"])]
    checker.require(not (is_in_excess and targets), "policy.not_shed", task, host, targets)


def check_drains(checker, calls):
    """Checks the sequential calls to one drain route, from each answered drain until the next undrain was sent."""
    site, machine = calls[0]["site"], calls[0]["machine"]
    runs = [run for run in itertools.chain(*checker.executions.values()) if run.site == site and machine in (None, run.machine)]
    for index, drain in enumerate(calls):
        if drain["status"] != 200 or drain["op"] == "get_drain":
            continue
        checker.require(drain["answer"]["draining"] == (drain["op"] == "drain"), "policy.drain_lost", drain)
        if drain["op"] == "undrain":
            continue
        end_us = next((call["sent_us"] for call in calls[index:] if call["op"] == "undrain"), math.inf)
        admissions = {}
        ledger = checker.record.ledgers[site]
        for line_index, line in enumerate(ledger):
            # A move between two machines ends by releasing both its reservations, and committing the second again under a new id.
            earlier = next((other for other in ledger[max(0, line_index - 2):line_index] if (line["event"], other["event"]) == ("commit", "release")
                            and (strip_origin(other["task"]), other["machine"]) == (strip_origin(line["task"]), line["machine"])), None)
            admissions.setdefault((line["id"], line["machine"]), admissions[earlier["id"], earlier["machine"]] if earlier else line)
        admitted = [line for line in admissions.values() if line["machine"] is not None
                    and machine in (None, line["machine"]) and drain["answered_us"] < line["time_us"] < end_us]
        checker.require(not admitted, "policy.admission_while_draining", drain, admitted)
        for read in calls[index:]:
            if read["status"] == 200 and read["answered_us"] < end_us:
                checker.require(read["answer"]["draining"], "policy.drain_lost", drain, read)
                if read["answer"]["remaining_task_count"] == 0:
                    active = [run for run in runs if run.start_us < end_us and read["answered_us"] < run.end_us]
                    checker.require(not active, "policy.drained_but_running", read, active)
                    for run in runs:
                        if run.stop_reason == "suspended" and drain["answered_us"] < run.end_us <= read["answered_us"]:
                            check_drained_task(checker, run, read)


def check_drained_task(checker, run, read):
    """Requires a task that was ready until the drain stopped it to be ready again, or to have ended, when the drain is done."""
    events = checker.events[run.task]
    ready_tokens = [event["fencing_token"] for event in events if event["type"] == "ready"
                    and parse_time_us(event) <= read["answered_us"] + EVENT_DELAY_US]
    following = next((event for event in events if event["type"] in ("placed", "started") and parse_time_us(event) >= run.end_us - 1000), {})
    if run.fencing_token in ready_tokens and (get_cause(following) == "drain" or following.get("type") == "started"):
        has_ended = any(event["type"] in ("cancelling", "cancelled", "completed")
                        and parse_time_us(event) <= read["answered_us"] + EVENT_DELAY_US for event in events)
        origin = checker.tasks[run.task]["site"]
        # After a move within the draining site, only that site knows until its report reaches the origin.
        is_report_delayed = following["site"] == run.site != origin and checker.record.describe_faults(
            run.end_us, read["answered_us"], (origin, run.site))
        checker.require(max(ready_tokens) > run.fencing_token or has_ended or is_report_delayed, "policy.drained_but_not_ready", run, read)
