"""Damages for the rules on events, statuses, policies and task processes. See damage.py."""

import itertools

from event_checks import get_cause
from records import SECOND_US


def select_rows(rows, **fields):
    return [row for row in rows if fields.items() <= row.items()]


def select_events(record, **fields):
    return select_rows(itertools.chain(*(stream["lines"] for stream in record.streams)), **fields)


def select_answers(record, operation):
    return [call["answer"] for call in select_rows(record.calls, op=operation, status=200)]


def select_tasks(record):
    return [call["body"] for call in select_rows(record.calls, op="submit")]


def get_lines(record):
    return select_rows(record.streams, name="hopping")[0]["lines"]


def update_rows(rows, **fields):
    for row in rows:
        row.update(fields)


def delete_events(record, event_type):
    for stream in record.streams:
        stream["lines"] = [line for line in stream["lines"] if line["type"] != event_type]


def repeat_events(record):
    for stream in record.streams:
        stream["lines"] *= 2


def prolong_processes(record, duration_s):
    for report in record.reports:
        report["end_us"] += duration_s * SECOND_US


def quarantine_after_one_failure(record):
    """Quarantines the machine of the session's first failure at the end, and hides every other task's failures."""
    failure = min(select_events(record, type="failed"), key=lambda event: event["time"])
    update_rows((event for event in select_events(record, type="failed") if event["task"] != failure["task"]), fencing_token=0)
    lines = select_rows(record.streams, name="steady", site=failure["site"])[0]["lines"]
    lines.append({"type": "quarantined", "cursor": "damaged", "time": lines[-1]["time"], "site": failure["site"], "machine": failure["machine"]})


def delay_restarts(record):
    record.faults.clear()
    for line in select_rows(itertools.chain(*record.execution_files.values()), event="start"):
        line["time_us"] += 3 * SECOND_US * (line["fencing_token"] // 10000 - 1)


def prolong_slow_links(record):
    end_us = record.summary["end_us"]
    update_rows(select_rows(record.faults, action="slow_link"), start_us=0, end_us=end_us, in_force_us=(0, end_us))


def backdate_faults(record):
    """Leaves one fault that stopped a task, and makes it begin before the load, when every site has room."""
    record.calls[:] = [call for call in record.calls if "drain" not in call["op"]]
    record.faults[:] = [fault | {"start_us": 0, "end_us": record.summary["end_us"], "nodes": [0]}
                        for fault in select_rows(record.faults, action="kill")[-1:]]


def place_after_failures(record):
    update_rows(select_events(record, type="failed"), time="2020-01-01T00:00:00Z")
    update_rows(select_events(record, type="placed"), time="2020-01-01T00:00:01Z")


def drop_moves(record):
    """Claims that offloads that were refused had been acknowledged."""
    for answer in select_rows(select_answers(record, "offload"), outcome="refused"):
        answer.update(outcome="placed", started=False, site="site-0")
    for call in select_rows(record.calls, op="offload"):
        call["sent_us"] = call["answered_us"] = record.summary["end_us"]


def invent_partition(record):
    interval = 0, record.summary["end_us"]
    record.faults[:] = [{"action": "partition", "target": "site", "site": "site-0", "others": list(record.city.sites), "nodes": [],
                         "disk": None, "recovered": True, "upgrade": False, "intermittent": False, "machines": [], "in_force_us": interval, "start_us": 0, "undone_us": interval[1], "end_us": interval[1]}]


def crash_old_processes(record):
    update_rows(select_rows(itertools.chain(*record.execution_files.values()), event="stop"), reason="lease_expired")
    for report in record.reports:
        report.update(checkpoint_us=0, start_us=report["start_us"] - 11 * SECOND_US)


def invent_preparations(record):
    """Claims that every offload was prepared, at a site that has no commitment for most of them."""
    record.faults.clear()
    update_rows(select_rows(select_answers(record, "offload"), outcome="placed"), started=False, delay="preparing", site="site-0")


def cancel_running_tasks(record):
    """Claims that each read of a running task was a cancel that was answered with `cancelling`."""
    for call in select_rows(record.calls, op="get", status=200):
        if call["answer"]["state"] == "running":
            call.update(op="cancel", answer=call["answer"] | {"state": "cancelling"})


def refuse_only_request(record):
    call = select_rows(record.calls, op="submit", status=200)[0]
    call.update(sent_us=0, answered_us=0)
    call["answer"].update(outcome="refused", reason="overloaded")


def starve_urgent_submission(record):
    """Damages every site, since only an announced submission overtakes another, and a site with room announces none."""
    record.faults.clear()
    for site in record.city.sites:
        event = [event for event in record.get_events(site) if get_cause(event) == "submission"][-1]
        event.update(reason="overloaded", move=event["move"] | {"priority": 9, "round_count": 0, "decision_ms": 600_000})


def delay_failovers(record):
    record.faults[:] = [{"action": "kill", "target": "leader", "site": call["site"], "nodes": [], "machines": [], "disk": None,
                         "recovered": True, "upgrade": False, "intermittent": False, "in_force_us": (call["sent_us"],) * 2,
                         **dict.fromkeys(("start_us", "undone_us", "end_us"), call["sent_us"])}
                        for call in select_rows(record.calls, op="site", status=200)[:1]]
    select_rows(record.calls, op="site", status=200)[0]["answered_us"] += 2 * SECOND_US


def revert_updates(record):
    tasks = {task["id"]: task for task in select_tasks(record)}
    for view in select_answers(record, "get"):
        view.update({field: tasks[view["id"]][field] for field in ("duration_s", "model")})


def delete_undrains(record):
    record.calls[:] = [call for call in record.calls if call["op"] != "undrain"]


def end_during_load(record):
    record.summary["end_us"] = record.calls[0]["sent_us"] + 25 * SECOND_US


def end_with_room_at_origins(record):
    end_during_load(record)
    update_rows(record.city.sites.values(), low_watermark=1)


# Each rule, and a function that damages a record so that the rule must report it.
RECOVERY_DAMAGES = {"recovery.machine_loss": backdate_faults}
EVENT_DAMAGES = {
    "P5.admission_before_expiry": lambda record: update_rows(
        select_rows(itertools.chain(*record.ledgers.values()), event="hold")[::2], time_us=0),
    "events.unavailable": lambda record: update_rows(record.streams, complete=False),
    "events.unsignalled_gap": lambda record: get_lines(record).pop(5),
    "events.needless_gap": lambda record: get_lines(record).insert(5, {"type": "gap", "reason": "unknown_cursor"}),
    "events.divergence": lambda record: get_lines(record)[5].update(machine=99),
    "events.refusal_missing": lambda record: delete_events(record, "refused"),
    "events.placement_missing": lambda record: delete_events(record, "placed"),
    "events.start_missing": lambda record: update_rows(select_events(record, type="started"), endpoint="other"),
    "events.execution_without_start": lambda record: delete_events(record, "started"),
    "events.start_without_execution": lambda record: update_rows(select_events(record, type="started"), machine=99),
    "events.token_order": lambda record: update_rows(select_events(record, type="started"), fencing_token=1),
    "events.after_end": repeat_events,
    "api.executed_twice": repeat_events,
    "events.final_state": lambda record: update_rows(select_events(record), endpoint="other"),
    "events.change_without_event": lambda record: delete_events(record, "completed"),
    "events.history": lambda record: update_rows(select_answers(record, "history"), events=[], truncated=False),
    "events.refusal_list": lambda record: update_rows(select_answers(record, "refusals"), refusals=[], retained_since=None),
    "api.reason.unmeasured_candidate": lambda record: update_rows(
        select_answers(record, "offload"), reason="no_capacity", candidates=[{"site": "site-0", "reason": "held"}]),
    "api.reason.site_unreachable": lambda record: (
        record.faults.clear(), update_rows(select_answers(record, "offload"), reason="site_unreachable")),
    "api.unknown_with_200": lambda record: select_answers(record, "offload")[0].update(outcome="unknown"),
    "P4.definite_answer": lambda record: update_rows(
        itertools.chain(*(answer["results"] for answer in select_answers(record, "shed"))), outcome="unknown"),
    "P4.offload_to_same_site": repeat_events,
    "P3.completed_early": lambda record: update_rows(select_tasks(record), duration_s=3600),
}
STATUS_DAMAGES = {
    "format.delayed_answer": lambda record: update_rows(select_rows(select_answers(record, "offload"), outcome="placed"), started=False),
    "P3.move_dropped": drop_moves,
    "P4.unacknowledged_update": lambda record: update_rows(select_answers(record, "get"), duration_s=-1),
    **dict.fromkeys(("P3.placed_without_reservation", "P3.not_started_without_fault", "P3.prepared_move_late"), invent_preparations),
    "P2.run_after_cancelling": cancel_running_tasks,
    "api.reason.overloaded": refuse_only_request,
    "api.reason.checkpoint_too_large": lambda record: update_rows(select_answers(record, "offload"), reason="checkpoint_too_large"),
    "policy.admission_priority": starve_urgent_submission,
    "recovery.failover": delay_failovers,
    "health.submission_refused": lambda record: update_rows(
        select_rows(select_answers(record, "submit"), outcome="refused"), reason="no_capacity",
        candidates=[{"site": "site-0", "reason": "quarantined"}]),
    "api.cancel_state": lambda record: update_rows(select_answers(record, "cancel"), state="cancelling"),
    "P2.running_after_end": lambda record: update_rows(select_rows(select_answers(record, "get"), state="running"), state="completed"),
    "events.change_without_event": lambda record: update_rows(select_answers(record, "get"), ready=True),
    "status.ready_without_work": lambda record: update_rows(select_rows(select_answers(record, "get"), state="running"),
                                                            ready=True, fencing_token=1),
    "status.needless_unreachable": lambda record: update_rows(select_answers(record, "get"), host_unreachable_since="2020-01-01T00:00:00Z"),
    "status.unreachable_not_shown": invent_partition,
    "status.counts": lambda record: update_rows(select_answers(record, "site"), pending_task_count=-1),
}
HEALTH_DAMAGES = {
    "health.needless_quarantine": lambda record: record.summary.update(broken_slots=[]),
    "health.quarantine": lambda record: delete_events(record, "quarantined"),
    "health.not_moved": repeat_events,
    "health.sent_back": place_after_failures,
}
POLICY_DAMAGES = {
    "policy.reserve": lambda record: update_rows(record.city.sites.values(), reserved_fraction=0.7, reserved_priority=7),
    "policy.hosting_cap": lambda record: update_rows(record.city.sites.values(), hosting_fraction=0.1),
    "policy.watermark": lambda record: update_rows(record.city.sites.values(), high_watermark=0.4),
    "policy.cooldown": lambda record: update_rows(record.city.sites.values(), move_cooldown_s=5),
    "policy.district": lambda record: update_rows(select_tasks(record), allowed_districts=["district-0"]),
    "policy.pin": lambda record: update_rows(select_tasks(record), machine=0),
    "policy.recall": lambda record: update_rows(select_answers(record, "recall"), site="site-0"),
    "policy.task_dropped": delay_restarts,
    "policy.not_settled": end_during_load,
    "policy.not_returned": end_with_room_at_origins,
    "policy.not_shed": lambda record: record.city.sites["site-0"].update(high_watermark=0.01),
    "policy.drain_lost": lambda record: update_rows(select_answers(record, "get_drain"), draining=False),
    "policy.admission_while_draining": delete_undrains,
    "policy.drained_but_running": lambda record: update_rows(select_answers(record, "drain"), remaining_task_count=0),
    "policy.drained_but_not_ready": lambda record: update_rows(select_events(record, type="ready"), fencing_token=10001),
    "P4.unacknowledged_move": lambda record: (record.faults.clear(), update_rows(
        (event["move"] for event in select_events(record) if get_cause(event) == "watermark"), cause="offload")),
}
SURGE_DAMAGES = {
    "api.id_placed_twice": lambda record: update_rows(select_rows(record.calls, op="submit", phase="repeat", status=200)[:1], key="other"),
    "api.conflict_without_task": lambda record: update_rows(select_rows(record.calls, op="submit", phase="repeat"), status=409),
    "api.status": lambda record: update_rows(select_rows(record.calls, op="reused_key"), status=200),
    "api.unexpected_effect": lambda record: select_events(record, type="refused")[0].update(
        task=select_rows(record.calls, op="dry_run")[0]["task"]),
}
UPDATE_DAMAGES = {"P3.update_lost": revert_updates}
SLOW_LINK_DAMAGES = {"P4.latency_on_slow_link": prolong_slow_links}
PROCESS_DAMAGES = {
    "P2.process_overlap": lambda record: prolong_processes(record, 0.2),
    "P1.slot_shared": lambda record: prolong_processes(record, 0.2),
    "P1.process_without_commitment": lambda record: prolong_processes(record, 0.2),
    "P2.process_after_cancel": lambda record: prolong_processes(record, 0.2),
    "P2.process_count": lambda record: prolong_processes(record, 1000),
    "P2.process_token": lambda record: update_rows(record.reports, fencing_token=10001),
    "process.unrecorded": lambda record: record.reports[0].update(fencing_token=1),
    "process.assignment": lambda record: record.reports[0].update(slots=[99]),
    "process.outdated_model": lambda record: update_rows(record.reports, model="other"),
    "process.endpoint": lambda record: update_rows(record.reports, port=1),
    "process.checkpoint_lost": lambda record: update_rows(record.reports, checkpoint_count=0),
    "process.checkpoint_altered": lambda record: update_rows(record.reports, is_checkpoint_intact=False),
    "process.crash_loss": crash_old_processes,
    "process.checkpoint_invented": lambda record: update_rows(record.reports, checkpoint_count=1000000),
    "process.parameters_returned": lambda record: update_rows(
        select_answers(record, "tasks")[0]["tasks"], parameters=select_tasks(record)[0]["parameters"]),
}
