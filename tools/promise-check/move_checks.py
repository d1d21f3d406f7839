"""Checks what outlasts its request: a move that was answered with `started: false`, and the stop of a cancelled task."""

from event_checks import ENDED_TYPES, REQUEST_CAUSES, get_cause, parse_time_us
from policy_checks import EVENT_DELAY_US
from records import ANSWER_DEADLINE_US, SECOND_US, compute_percentiles

# From a committed cancel to the end of a task that stops at once.
CANCEL_DELAY_US = SECOND_US // 2
# The default max_preparation_s of an offload. No model of a session loads for longer, so it bounds a recall too.
MAX_PREPARATION_US = 9 * SECOND_US

# A node of `cluster up` has two processors.
LAUNCH_CONCURRENCY = 2


def has_adopted_winner(checker, decision):
    """Returns whether the named machine had committed the capacity for an earlier move, and the task had yet to start on it."""
    answer, task_id = decision["answer"], decision["task"]
    last_lines = {line["id"]: line for line in checker.record.ledgers[answer["site"]]
                  if (line["task"], line["machine"]) == (task_id, answer["machine"]) and line["time_us"] < decision["sent_us"]}
    return any(line["event"] == "commit" and not any(run.site == answer["site"] and line["time_us"] <= run.start_us < decision["sent_us"]
                                                     for run in checker.executions[task_id]) for line in last_lines.values())


def check_delayed_answer(checker, decision):
    """Checks an answer with `started: false`."""
    answer, task_id, record = decision["answer"], decision["task"], checker.record
    checker.require(answer.get("delay") in ("preparing", "fault") and not answer.keys() & {"fencing_token", "endpoint"},
                    "format.delayed_answer", decision)
    is_preparing = answer.get("delay") == "preparing"
    reservations = [line for line in record.ledgers[answer["site"]] if line["task"] == task_id and line["machine"] is not None
                    and decision["sent_us"] <= line["time_us"] <= decision["answered_us"]]
    checker.require(any(line["event"] == "commit" or line["event"] == "hold" and not is_preparing for line in reservations)
                    or has_adopted_winner(checker, decision),
                    "P3.placed_without_reservation", decision, reservations)
    sites = {decision["site"], answer["site"], *([find_source(checker, decision)] if is_preparing else [])}
    keeps_running = is_preparing and (checker.can_prepare(task_id) or count_waiting_launches(checker, decision) >= LAUNCH_CONCURRENCY) and any(
        run.ready_us <= decision["answered_us"] and decision["sent_us"] - EVENT_DELAY_US <= run.end_us for run in checker.executions[task_id])
    is_slow = is_preparing and (keeps_running or checker.get_stop_duration_us(task_id) or checker.has_large_state(task_id))
    checker.require(is_slow or record.describe_faults(decision["sent_us"], decision["answered_us"], sites),
                    "P3.not_started_without_fault", decision, checker.tasks[task_id])
    due_us = decision["answered_us"] + keeps_running * MAX_PREPARATION_US + checker.get_stop_duration_us(task_id) + ANSWER_DEADLINE_US
    has_ended = any(event["type"] in ("cancelling", *ENDED_TYPES) and parse_time_us(event) <= due_us for event in checker.events[task_id])
    may_be_replaced = keeps_running and any(
        other is not decision and other["op"] != "submit" and other["answer"]["outcome"] == "placed"
        and decision["sent_us"] <= other["answered_us"] and other["sent_us"] <= due_us for other in checker.decisions[task_id])
    if not (has_ended or may_be_replaced) and not record.describe_faults(decision["sent_us"], due_us, sites):
        checker.require(any(run.site == answer["site"] and decision["sent_us"] <= run.start_us <= due_us
                            for run in checker.executions[task_id]), "P3.prepared_move_late", decision, checker.executions[task_id])


def count_waiting_launches(checker, decision):
    """Returns how many other tasks had room on the winner's machine during the request, and were not known to be ready there throughout it."""
    answer, sent_us, answered_us = decision["answer"], decision["sent_us"], decision["answered_us"]
    lines = [line for line in checker.record.ledgers[answer["site"]] if line["machine"] == answer["machine"] and line["task"] != decision["task"]]
    released_ids = {line["id"] for line in lines if line["event"] == "release" and line["time_us"] < sent_us}
    task_ids = {line["task"] for line in lines if line["id"] not in released_ids and line["time_us"] <= answered_us}
    return sum(not any((run.site, run.machine) == (answer["site"], answer["machine"]) and run.ready_us + EVENT_DELAY_US <= sent_us
                       and answered_us <= run.end_us for run in checker.executions[task_id]) for task_id in task_ids)


def find_source(checker, decision):
    """Returns the site at which the origin had placed the task before the request, or None."""
    expected = "placed", REQUEST_CAUSES[decision["op"]], decision["answer"]["site"]
    return next((event["move"].get("from_site") for event in checker.events[decision["task"]]
                 if (event["type"], get_cause(event), event.get("site")) == expected and decision["sent_us"] - 1000 <= parse_time_us(event)), None)


def check_move_completion(checker, task, view, usage):
    """Requires the last move that was acknowledged to have started, or to be shown as delayed while no site has room."""
    moves = [decision for decision in checker.decisions[task["id"]]
             if decision["op"] != "submit" and decision["answer"]["outcome"] == "placed"]
    move = max(moves, key=lambda decision: decision["answered_us"], default=None)
    if not move or move["answer"]["started"]:
        return
    city, runs, is_recall = checker.record.city, checker.executions[task["id"]], move["op"] == "recall"
    destinations = [task["site"]] if is_recall else [site for site in city.sites if site != find_source(checker, move) or move["op"] == "update"]
    is_complete = any(run.site in destinations and run.start_us >= move["sent_us"] for run in runs)
    # Half the limit leaves room for any measurement margin. In a settled city, only a site over its high watermark sheds.
    has_room = any(sum(city.delays[task["site"], site]) < task["latency_limit_ms"] / 2 and usage.fits_site(task, site)
                   and (is_recall or not usage.list_excess_resources(site)) for site in destinations)
    checker.require(is_complete or view["delay"] == "fault" and not has_room, "P3.move_dropped", move, view, runs)


def check_cancels(checker):
    excess_ms = []
    for call in checker.successes["cancel"]:
        view, stop_duration_us = call["answer"], checker.get_stop_duration_us(call["task"])
        if view["state"] != "cancelling":
            checker.require(view["state"] in ENDED_TYPES, "api.cancel_state", call)
            continue
        faults = checker.record.describe_faults(call["sent_us"], call["answered_us"], (call["site"], view["site"]))
        checker.require(faults or stop_duration_us, "api.cancel_state", call, checker.tasks[call["task"]])
        for run in checker.executions[call["task"]]:
            if run.end_us > call["answered_us"]:
                due_us = checker.record.postpone_deadline(call["answered_us"] + CANCEL_DELAY_US, call["site"], run.site) + stop_duration_us
                excess_ms.append((run.end_us - stop_duration_us - call["answered_us"]) / 1000)
                checker.require(run.end_us <= due_us, "P2.run_after_cancelling", f"excess_us={run.end_us - due_us}", run, faults, call)
    checker.findings.figures["work_after_cancelling_ms"] = compute_percentiles(excess_ms)
