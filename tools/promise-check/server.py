"""The model server of `--executor server`. Its tasks report to consumer.py as those of task.py do."""

import json
import pathlib
import sys
import threading
import time

# Isolated mode leaves the script's directory out.
sys.path.insert(0, str(pathlib.Path(__file__).parent))
import task

BEHAVIORS = ("plain", "complete", "inline", "inline_delta", "large")
LOAD_TIME_S = 2
output_lock = threading.Lock()


def print_report(*words):
    with output_lock:
        task.print_report(" ".join(words))


class Execution(threading.Thread):
    def __init__(self, assignment):
        super().__init__(daemon=True)
        self.assignment, self.id, self.behavior = assignment, assignment["id"], assignment["parameters"].split()[1]
        self.progress = task.restore_state(assignment)
        self.stopped = threading.Event()
        self.checkpoint_lock = threading.Lock()

    def print_checkpoint(self):
        size = task.STATE_SIZES.get(self.behavior, [0])[0]
        with self.checkpoint_lock:
            print_report("checkpoint", self.id, task.encode_state(task.get_name(self.assignment), *self.progress, size))

    def run(self):
        with task.connect_consumer(self.assignment) as consumer:
            print_report("ready", self.id)
            while not self.stopped.is_set():
                count, time_us = self.progress[0] + 1, time.time_ns() // 1000
                consumer.sendall(b"%d %d\n" % (time_us, count))
                self.progress = count, time_us
                if count % task.STEPS_PER_LARGE_CHECKPOINT == 0:
                    self.print_checkpoint()
                if self.behavior == "complete" and count >= task.FINAL_COUNT:
                    print_report("completed", self.id)
                self.stopped.wait(task.STEP_PERIOD_S)
        self.print_checkpoint()
        print_report("stopped", self.id)


def run_server():
    time.sleep(LOAD_TIME_S)
    print_report("loaded")
    executions = {}
    for instruction in map(json.loads, sys.stdin.buffer):
        operation, execution_id = instruction["op"], instruction["id"]
        if operation == "prepare":
            print_report("prepared", execution_id)
        elif operation == "start":
            executions[execution_id] = Execution(instruction)
            executions[execution_id].start()
        elif operation == "checkpoint":
            executions[execution_id].print_checkpoint()
        elif execution_id in executions:
            executions.pop(execution_id).stopped.set()
        else:
            print_report("stopped", execution_id)


if __name__ == "__main__":
    run_server()
