"""The process of each task under `--executor process`. It reports every unit of work to consumer.py.

Its parameters are the consumer's port and a behavior: `plain`, `ignore_sigterm`, `slow_stop` (it works for 3 s after SIGTERM),
`exit_once` (the first execution fails), `complete` (it ends the task itself), `fork` (a descendant in another session does
the work), `fork_ignore_sigterm`, `crash` (every execution fails), `intermittent` (they fail for 2.5 s in every 66 s), `load`
(it is ready after 8 s), `hang` (never ready), `unreported` (it works without reporting readiness), `stop` or `close_port`
(after 2 s of work), or a key of STATE_SIZES. Those that end in `socket` report binary states on the control socket. It also
fails on the slots that BROKEN_SLOTS_FILE lists.
"""

import json
import math
import os
import select
import signal
import socket
import sys
import time

STEP_PERIOD_S = 0.02
FINAL_COUNT = 100
LOAD_DURATIONS_S = {"load": 8, "hang": 3600}
SLOW_STOP_S = 3
MAX_INLINE_BYTES, MAX_STATE_BYTES = 4096, 2**20
# A state of at least this size changes in part: each step changes one in STEPS_PER_BLOCK_CHANGE of its blocks.
DELTA_STATE_BYTES, BLOCK_BYTES, STEPS_PER_BLOCK_CHANGE = 3 * 2**20 + 1000, 6000, 256
# A small state of this size changes in part too, so a log has only some of its blocks.
SMALL_DELTA_STATE_BYTES, SMALL_BLOCK_BYTES = 4001, 100
# The size in bytes of a periodic checkpoint, and of the one at a stop.
STATE_SIZES = {"inline": (MAX_INLINE_BYTES, MAX_INLINE_BYTES), "large": (MAX_STATE_BYTES, MAX_STATE_BYTES),
               "large_slow_stop": (MAX_STATE_BYTES, MAX_STATE_BYTES), "large_at_stop": (0, MAX_STATE_BYTES),
               "socket": (MAX_INLINE_BYTES, MAX_INLINE_BYTES), "fork_socket": (MAX_STATE_BYTES, MAX_STATE_BYTES),
               "delta_socket": (DELTA_STATE_BYTES, DELTA_STATE_BYTES), "huge_socket": (8 * DELTA_STATE_BYTES, 8 * DELTA_STATE_BYTES),
               "inline_delta": (SMALL_DELTA_STATE_BYTES, SMALL_DELTA_STATE_BYTES),
               "oversized": (MAX_STATE_BYTES + 1, MAX_STATE_BYTES + 1)}
STEPS_PER_LARGE_CHECKPOINT = 25
# Turns ASCII into bytes that are not UTF-8, and back.
HIGH_BIT_FLIP = bytes(value ^ 0x80 for value in range(256))


def get_stop_duration_s(behavior):
    return math.inf if behavior.endswith("ignore_sigterm") else SLOW_STOP_S if behavior.endswith("slow_stop") else 0


def encode_state(task, count, time_us, size):
    """Returns a checkpoint whose padding depends on its header and on the task, so that any altered byte shows."""
    header = f"{count} {time_us} {size} "
    if not size:
        return header + "."
    import hashlib  # Most tasks never need it, and it slows their start.
    if size >= DELTA_STATE_BYTES or size == SMALL_DELTA_STATE_BYTES:
        block_bytes = BLOCK_BYTES if size >= DELTA_STATE_BYTES else SMALL_BLOCK_BYTES
        return (header.ljust(64) + "".join(
            hashlib.shake_128(f"{task} {index} {(count + 7 * index) // STEPS_PER_BLOCK_CHANGE}".encode()).hexdigest(block_bytes // 2)
            for index in range(size // block_bytes + 1)))[:size]
    return (header + hashlib.shake_128((task + header).encode()).hexdigest(size // 2))[:size]


def exit_during_outage(behavior):
    if behavior == "crash" or behavior == "intermittent" and time.time() % 66 < 2.5:
        sys.exit(3)


def exit_on_broken_slot(slots):
    if path := os.environ.get("BROKEN_SLOTS_FILE"):
        with open(path) as file:
            if {*json.load(file)} & {*slots}:
                sys.exit(3)


def print_report(text):
    try:
        print(f"edgebid:{text}", flush=True)
    except BrokenPipeError:
        pass  # Exiting here would hide a process that outlives its node.


class OutputChannel:
    """Reports on standard output. A stop arrives as SIGTERM."""

    def send_report(self, text):
        print_report(text)

    def save_state(self, state):
        print_report("checkpoint " + state)

    def is_stop_requested(self):
        return False


class SocketChannel:
    """Reports on the control socket, with states in the file that it names."""

    def __init__(self):
        self.connection = socket.socket(socket.AF_UNIX)
        self.connection.connect(os.environ["EDGEBID_SOCKET"])
        self.input = self.connection.makefile("rb", buffering=0)
        self.is_saving = self.is_stopping = False
        self.send_report("subscribe")
        self.state_path = json.loads(self.input.readline())["checkpoint_file"]

    def send_report(self, text):
        try:
            self.connection.sendall(f"edgebid:{text}\n".encode())
        except ConnectionError:
            pass  # As in print_report.

    def read_state(self):
        with open(self.state_path, "rb") as file:
            return file.read().translate(HIGH_BIT_FLIP).decode("latin-1")

    def save_state(self, state):
        while self.is_saving:
            self._read_instruction()
        with open(self.state_path, "wb") as file:
            file.write(state.encode().translate(HIGH_BIT_FLIP))
        self.is_saving = True
        self.send_report("checkpoint_file")

    def is_stop_requested(self):
        if select.select([self.connection], [], [], 0)[0]:
            self._read_instruction()
        return self.is_stopping

    def _read_instruction(self):
        try:
            line = self.input.readline()
        except ConnectionError:
            line = b""
        # The task works on after its node's death, as in print_report.
        operation = json.loads(line)["op"] if line else "saved"
        self.is_saving &= operation != "saved"
        self.is_stopping |= operation == "stop"


def get_name(assignment):
    return f"{assignment['origin']}/{assignment['task']}"


def restore_state(assignment):
    """Returns the checkpoint's (count, time_us), and replaces it in assignment with what the consumer records of it."""
    task, state = get_name(assignment), assignment.pop("checkpoint")
    count, time_us, size = map(int, state.split()[:3]) if state else (0, 0, 0)
    assignment.update(checkpoint_count=count, checkpoint_us=time_us,
                      is_checkpoint_intact=state in ("", encode_state(task, count, time_us, size)))
    return count, time_us


def connect_consumer(assignment):
    consumer = socket.create_connection(("127.0.0.1", int(assignment["parameters"].split()[0])))
    consumer.sendall(json.dumps(assignment).encode() + b"\n")
    return consumer


def run_task(assignment):
    task, behavior = get_name(assignment), assignment["parameters"].split()[1]
    channel = SocketChannel() if behavior.endswith("socket") else OutputChannel()
    if behavior.endswith("socket"):
        assignment["checkpoint"] = channel.read_state()
    count, time_us = restore_state(assignment)
    exit_on_broken_slot(assignment["slots"])
    exit_during_outage(behavior)
    time.sleep(LOAD_DURATIONS_S.get(behavior, 0))
    listener = socket.create_server(("127.0.0.1", assignment["port"])) if behavior == "close_port" else None
    stop_times = []
    signal.signal(signal.SIGTERM, lambda *_: stop_times.append(time.monotonic() + get_stop_duration_s(behavior)))
    if behavior.startswith("fork"):
        # CPython discards a signal that reaches the child before its first step.
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        child_pid = os.fork()
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
        if child_pid:
            # The child gets its SIGTERM only after this exit, so a sleep or the interpreter's shutdown would count as the node's delay.
            signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
            while not stop_times:
                time.sleep(STEP_PERIOD_S)
            os._exit(0)
        os.setsid()
    consumer = connect_consumer(assignment)
    if behavior != "unreported":
        channel.send_report("ready")
    periodic_size, final_size = STATE_SIZES.get(behavior, (0, 0))
    while not (stop_times and time.monotonic() >= stop_times[0] or channel.is_stop_requested()):
        exit_during_outage(behavior)
        count, time_us = count + 1, time.time_ns() // 1000
        consumer.sendall(b"%d %d\n" % (time_us, count))
        if periodic_size <= MAX_INLINE_BYTES or count % STEPS_PER_LARGE_CHECKPOINT == 0:
            channel.save_state(encode_state(task, count, time_us, periodic_size))
        if behavior == "complete" and count >= FINAL_COUNT:
            channel.send_report("completed")
        if behavior == "exit_once" and count == FINAL_COUNT and assignment["fencing_token"] <= 10001:
            sys.exit(1)
        if behavior == "stop" and count == FINAL_COUNT:
            os.kill(os.getpid(), signal.SIGSTOP)
        if listener and count == FINAL_COUNT:
            listener.close()
            time.sleep(3600)
        time.sleep(STEP_PERIOD_S)
    if final_size > MAX_INLINE_BYTES:
        channel.save_state(encode_state(task, count, time_us, final_size))
    channel.send_report("stopped")


if __name__ == "__main__":
    run_task(json.loads(sys.stdin.buffer.readline()))
