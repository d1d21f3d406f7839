"""Readers for the run record, and the collection of findings."""

import collections
import dataclasses
import json
import math
import time

SECOND_US = 1_000_000
STEP_PERIOD_US = 200_000
ANSWER_DEADLINE_US = 2 * SECOND_US
HOLD_LIMIT_US = 3 * SECOND_US


def read_clock_us():
    return time.time_ns() // 1000


def read_json_lines(path):
    """Returns the complete lines of path; a torn last line is ignored."""
    return [json.loads(line) for line in path.read_bytes().split(b"\n")[:-1]]


def write_json_lines(path, rows):
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))


def read_directory(directory):
    return {path.stem: read_json_lines(path) for path in sorted(directory.glob("*.jsonl"))}


def count_voters(process_count):
    return 3 if process_count < 5 else min(process_count, 6)


def count_tolerated_failures(process_count):
    return 1 if process_count < 5 else 2


def group_by(rows, get_key):
    groups = collections.defaultdict(list)
    for row in rows:
        groups[get_key(row)].append(row)
    return groups


def compute_percentiles(values):
    """Returns the nearest-rank p50, p99 and max, or an empty dict for no values."""
    ordered = sorted(values)
    return {name: ordered[math.ceil(percent * len(ordered) / 100) - 1]
            for name, percent in (("p50", 50), ("p99", 99), ("max", 100)) if ordered}


@dataclasses.dataclass
class Execution:
    task: str
    site: str
    machine: int
    fencing_token: int
    start_us: int
    end_us: int
    stop_us: int | None = None
    stop_reason: str | None = None
    ready_us: float = math.inf
    # Also true if a fault cut its exit short.
    has_completed: bool = False


def build_executions(execution_files):
    """Returns each task's executions in start order."""
    executions = []
    for lines in execution_files.values():
        started = {}
        for line in lines:
            time_us = line["time_us"]
            if line["event"] == "start":
                started[line["task"]] = Execution(
                    line["task"], line["site"], line["machine"], line["fencing_token"], time_us, time_us)
                executions.append(started[line["task"]])
            elif line["event"] == "step":
                for execution in started.values():
                    execution.end_us = max(execution.end_us, time_us)
            elif line["event"] == "ready" and (execution := started.get(line["task"])):
                execution.ready_us = min(execution.ready_us, time_us)
            elif line["event"] == "completed" and (execution := started.get(line["task"])):
                execution.has_completed = True
            elif line["event"] == "stop" and (execution := started.pop(line["task"], None)):
                execution.stop_us, execution.stop_reason = time_us, line["reason"]
                execution.has_completed |= line["reason"] == "completed"
                if line["reason"] != "lease_expired" and time_us - execution.end_us <= STEP_PERIOD_US:
                    execution.end_us = time_us
    return group_by(sorted(executions, key=lambda execution: execution.start_us), lambda execution: execution.task)


class Findings:
    """Violations fail the check. Notes are documented exceptions and effects of host load."""

    def __init__(self):
        self.check_counts = collections.Counter()
        self.violations = collections.defaultdict(list)
        self.notes = collections.defaultdict(list)
        self.figures = {}

    def require(self, condition, rule, *evidence, excuse=None):
        self.check_counts[rule] += 1
        if not condition:
            (self.notes[f"{rule} ({excuse})"] if excuse else self.violations[rule]).append(evidence)
        return bool(condition)

    def print_report(self, example_count):
        print("checked:", json.dumps(self.check_counts, sort_keys=True))
        for name, value in self.figures.items():
            print(f"{name}: {json.dumps(value)}")
        for label, groups in (("NOTE", self.notes), ("VIOLATION", self.violations)):
            for rule, cases in sorted(groups.items()):
                print(f"{label} {rule}: {len(cases)}")
                for evidence in cases[:example_count]:
                    print("   ", *(str(part)[:600] for part in evidence))
        print("FAILED" if self.violations else "PASSED")
