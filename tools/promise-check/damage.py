"""Shows that the checks can fail: each function damages a copy of a record, and its rule must report it."""

import itertools
import multiprocessing

from bench_checks import BenchRecord
from feature_damages import (EVENT_DAMAGES, HEALTH_DAMAGES, POLICY_DAMAGES, PROCESS_DAMAGES, RECOVERY_DAMAGES, SLOW_LINK_DAMAGES,
                             STATUS_DAMAGES, SURGE_DAMAGES, UPDATE_DAMAGES, quarantine_after_one_failure, select_events)
from records import SECOND_US, Findings, group_by

PARALLEL_CHECK_COUNT = 4


def find_line(files, **fields):
    return next(line for line in itertools.chain(*files) if fields.items() <= line.items())


def duplicate_execution_file(record):
    record.execution_files["copy"] = max(record.execution_files.values(), key=len)


def reset_fencing_tokens(record):
    for line in itertools.chain(*record.execution_files.values()):
        line["fencing_token"] = 1


def shrink_machines(record):
    for machine in itertools.chain(*record.city.machines.values()):
        machine["accelerator_slots"] = 2


def inflate_commit(record):
    find_line(record.ledgers.values(), event="commit")["uplink_mbps"] = 10**6


def inflate_weights(record):
    for line in itertools.chain(*record.ledgers.values()):
        if line["machine"] is not None:
            line["server"] = {"model": "damaged", "weights_mib": 10**7}


def omit_weights(record):
    record.weights_mib += 1


def delay_commit(record):
    find_line(record.ledgers.values(), event="commit")["time_us"] += SECOND_US


def backdate_hold(record):
    find_line(record.ledgers.values(), event="hold")["time_us"] -= 4 * SECOND_US


def slow_links(record):
    record.city.delays = dict.fromkeys(record.city.delays, (1000, 0))


def delete_execution_file(record):
    max(record.execution_files.values(), key=len).clear()


def delay_history_answer(record):
    next(line for line in record.history if "at_ms" in line and line.get("answered_us"))["answered_us"] += 2 * SECOND_US


def delete_history_line(record):
    record.history.remove(find_line([record.history], op="offload"))


def mark_offloads_as_preparing(record):
    for line in record.history:
        if line["op"] == "offload" and line["started"]:
            line.update(started=False, delay="preparing")


def prepare_single_commands(record):
    """Claims that every offload of a one-task command was prepared, which only a queue of launches at its winner allows."""
    record.faults.clear()
    for call in record.calls:
        if call["op"] == "offload" and call["status"] == 200 and call["answer"].get("started"):
            call["answer"].update(started=False, delay="preparing")


def answer_preparing_before_commit(record):
    line = find_line([record.history], op="offload", outcome="placed")
    line.update(started=False, delay="preparing", answered_us=line["scheduled_us"] - record.report["clock_error_us"])


def understate_wait(record):
    record.report["wait_ms"]["p99"] -= 1


def delay_call(record):
    # A later answer could overlap a fault of its node, which exempts the call.
    find_line([record.calls], op="submit")["sent_us"] -= 10 * SECOND_US


def lose_answer(record):
    find_line([record.calls], op="submit")["status"] = 503


def change_repeated_answers(record):
    for call in record.calls:
        if call["phase"] == "repeat" and call["status"] == 200:
            call["answer"]["round_count"] = 99


def clear_task_view(record):
    find_line([record.calls], op="tasks")["answer"]["tasks"].clear()


def leak_capacity(record):
    find_line([record.calls], op="site", phase="final")["answer"]["committed"]["uplink_mbps"] += 50


def regress_reads(record):
    for call in record.calls:
        if call["op"] == "get" and call["status"] == 200:
            call["answer"]["fencing_token"] = 0


def backdate_cancels(record):
    for call in record.calls:
        if call["op"] == "cancel":
            call["answered_us"] = call["sent_us"]


def hide_starts_before_cancels(record):
    """Leaves each cancelled task the events of one whose start the cancel overtook, however long it had run."""
    for stream in record.streams:
        for events in group_by(stream["lines"], lambda line: line.get("task")).values():
            types = [event["type"] for event in events]
            if types[-5:] == ["placed", "started", "ready", "cancelling", "cancelled"]:
                stream["lines"] = [line for line in stream["lines"] if line not in events[-4:-2]]


def log_exception(record):
    record.logs["damaged"] = '{"stack_trace": ""}'


def log_token(record):
    record.logs["damaged"] = record.token


NODE_DAMAGES = {duplicate_execution_file: "P2.overlap", reset_fencing_tokens: "P2.fencing_token",
                shrink_machines: "P1.executions", inflate_commit: "P1.ledger", inflate_weights: "P1.ledger",
                delay_commit: "P1.execution_without_commitment", backdate_hold: "P5.hold_age",
                slow_links: "P4.latency", delete_execution_file: "P3.placed_without_start"}
BENCH_DAMAGES = {delay_history_answer: "P4.deadline", delete_history_line: "format.history_event",
                 understate_wait: "report.figure", delete_execution_file: "P3.task_lost",
                 mark_offloads_as_preparing: "P3.not_started_without_fault",
                 answer_preparing_before_commit: "P3.placed_without_reservation"}
SESSION_DAMAGES = {delay_call: "P4.deadline", lose_answer: "P4.definite_answer",
                   change_repeated_answers: "api.idempotency", clear_task_view: "P3.task_lost",
                   leak_capacity: "P5.capacity_leak", regress_reads: "api.stale_read",
                   backdate_cancels: "P2.run_after_cancel", log_exception: "node.logged_error", log_token: "node.logged_token",
                   omit_weights: "P1.weights", hide_starts_before_cancels: "events.execution_without_start"}


def list_damages(record):
    """Returns the (rule, damage) pairs that apply to the record."""
    is_bench = isinstance(record, BenchRecord)
    damages = [(rule, damage) for damage, rule in (NODE_DAMAGES | (BENCH_DAMAGES if is_bench else SESSION_DAMAGES)).items()]
    if not is_bench:
        damages += [*EVENT_DAMAGES.items(), *STATUS_DAMAGES.items()]
        features = {call["op"] for call in record.calls} | {fault["action"] for fault in record.faults}
        for feature, group in (("drain", POLICY_DAMAGES), ("dry_run", SURGE_DAMAGES), ("slow_link", SLOW_LINK_DAMAGES),
                               ("kill", RECOVERY_DAMAGES), ("update", UPDATE_DAMAGES)):
            damages += group.items() if feature in features else ()
        damages += PROCESS_DAMAGES.items() if record.has_processes else ()
        damages += [("P3.not_started_without_fault", prepare_single_commands)] if record.summary["executor"] == "process" else ()
        damages += [("health.needless_quarantine", quarantine_after_one_failure)] if select_events(record, type="failed") else ()
        damages += HEALTH_DAMAGES.items() if record.summary["broken_slots"] else ()
    return damages


def count_violations(record, rule, damage, count):
    """Runs in a forked process, so that the damage changes only a copy of the record."""
    result = Findings()
    damage(record)
    record.run_checks(result)
    count.value = len(result.violations[rule])


def check_damages(findings, record):
    baseline, damages, context = Findings(), list_damages(record), multiprocessing.get_context("fork")
    record.run_checks(baseline)
    for start in range(0, len(damages), PARALLEL_CHECK_COUNT):
        batch = [(rule, damage, context.Value("i", 0)) for rule, damage in damages[start:start + PARALLEL_CHECK_COUNT]]
        processes = [context.Process(target=count_violations, args=(record, *arguments)) for arguments in batch]
        for process in processes:
            process.start()
        for process, (rule, _, count) in zip(processes, batch):
            process.join()
            added_count = count.value - len(baseline.violations[rule])
            findings.figures.setdefault(rule, []).append(added_count)
            findings.require(added_count > 0, "damage.undetected", rule)
