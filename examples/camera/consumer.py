#!/usr/bin/env python3
"""Receives the detector's results, and rejects those of an execution that a later one has replaced.

It prints each result as a line of JSON, and what each move has cost on standard error.
"""

import argparse
import json
import socket
import sys
import time

MAX_DATAGRAM_BYTES = 65535

# By origin and task. A real consumer stores the token durably, in the same transaction as the result.
last_results = {}


def store_result(result):
    """Returns False if the result's fencing token is lower than one seen before for its task."""
    key = (result["origin"], result["task"])
    last = last_results.get(key, result)
    if result["fencing_token"] < last["fencing_token"]:
        return False
    if result["fencing_token"] > last["fencing_token"]:
        lost_count = result["frame_index"] - last["frame_index"] - 1
        pause_ms = (result["arrival_s"] - last["arrival_s"]) * 1000
        print(f"{result['task']} has moved. Lost frames: {lost_count}. Pause: {pause_ms:.0f} ms", file=sys.stderr)
    last_results[key] = result
    return True


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--host", default="127.0.0.1")
parser.add_argument("--port", type=int, default=7499)
arguments = parser.parse_args()
receiver = socket.socket(socket.AF_INET6 if ":" in arguments.host else socket.AF_INET, socket.SOCK_DGRAM)
receiver.bind((arguments.host, arguments.port))
print(f"listening on UDP port {receiver.getsockname()[1]}", flush=True)
while True:
    datagram = receiver.recv(MAX_DATAGRAM_BYTES)
    try:
        result = {**json.loads(datagram), "arrival_s": round(time.monotonic(), 4)}
        print(json.dumps({"accepted": store_result(result), **result}), flush=True)
    except (KeyError, TypeError, ValueError) as error:
        print(f"ignored a datagram that is not a result: {error!r}", file=sys.stderr)
