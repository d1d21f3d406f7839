"""A task that takes 3 s to stop, and only then reports its checkpoint of 1 MiB.

Its endpoint names the execution whose checkpoint it got, if every byte is as that one wrote it.
"""

import hashlib
import json
import signal
import sys
import time

STATE_BYTES = 1 << 20
STOP_SECONDS = 3


def create_state(task, fencing_token):
    digits = hashlib.shake_128(f"{task} {fencing_token}".encode()).hexdigest(STATE_BYTES // 2)
    return f"{fencing_token}:{digits}"[:STATE_BYTES]


signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
assignment = json.loads(sys.stdin.readline())
writer_token = assignment["checkpoint"].partition(":")[0]
is_intact = assignment["checkpoint"] == create_state(assignment["task"], writer_token)
print("edgebid:ready", f"restored-{writer_token}" if is_intact else "not-restored", flush=True)
signal.sigwait([signal.SIGTERM])
time.sleep(STOP_SECONDS)
print("edgebid:checkpoint", create_state(assignment["task"], assignment["fencing_token"]), flush=True)
