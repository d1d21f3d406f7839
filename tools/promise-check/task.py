"""The process of each task under `--executor process`. It reports every unit of work to consumer.py.

Its parameters are the consumer's port and a behavior: `plain`, `ignore_sigterm`, `exit_once` (the first execution fails),
`complete` (it ends the task itself), `fork` (a descendant in another session does the work), `fork_ignore_sigterm`,
`crash` (every execution fails), `intermittent` (they fail for 2.5 s in every 66 s), `load` (it is ready after 8 s), `hang`
(never ready), or `stop` or `close_port` (after 2 s of work). It also fails on the slots that BROKEN_SLOTS_FILE lists.
"""

import json
import os
import pathlib
import signal
import socket
import sys
import time

STEP_PERIOD_S = 0.02
FINAL_COUNT = 100
LOAD_DURATIONS_S = {"load": 8, "hang": 3600}


def exit_during_outage():
    if behavior == "crash" or behavior == "intermittent" and time.time() % 66 < 2.5:
        sys.exit(3)


assignment = json.loads(sys.stdin.buffer.readline())
consumer_port, behavior = assignment["parameters"].split()
count = int(assignment["checkpoint"] or 0)
broken_slots_file = os.environ.get("BROKEN_SLOTS_FILE")
broken_slots = json.loads(pathlib.Path(broken_slots_file).read_text()) if broken_slots_file else []
if {*broken_slots} & {*assignment["slots"]}:
    sys.exit(3)
exit_during_outage()
time.sleep(LOAD_DURATIONS_S.get(behavior, 0))
listener = socket.create_server(("127.0.0.1", assignment["port"])) if behavior == "close_port" else None
signals = []
signal.signal(signal.SIGTERM, lambda number, _: signals.append(number))
if behavior.startswith("fork"):
    if os.fork():
        while not signals:
            time.sleep(STEP_PERIOD_S)
        sys.exit()
    os.setsid()
consumer = socket.create_connection(("127.0.0.1", int(consumer_port)))
consumer.sendall(json.dumps(assignment).encode() + b"\n")
print("edgebid:ready", flush=True)
while not signals or behavior.endswith("ignore_sigterm"):
    exit_during_outage()
    count += 1
    consumer.sendall(b"%d %d\n" % (time.time_ns() // 1000, count))
    try:
        os.write(1, b"edgebid:checkpoint %d\n" % count)
        if behavior == "complete" and count >= FINAL_COUNT:
            os.write(1, b"edgebid:completed\n")
    except BrokenPipeError:
        pass  # Exiting here would hide a process that outlives its node.
    if behavior == "exit_once" and count == FINAL_COUNT and assignment["fencing_token"] <= 10001:
        sys.exit(1)
    if behavior == "stop" and count == FINAL_COUNT:
        os.kill(os.getpid(), signal.SIGSTOP)
    if listener and count == FINAL_COUNT:
        listener.close()
        time.sleep(3600)
    time.sleep(STEP_PERIOD_S)
