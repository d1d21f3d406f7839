#!/usr/bin/env python3
"""Usage: consumer.py PORT. Prints the detector's results, and rejects those of an execution that a later one has replaced."""

import json, socket, sys

receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
receiver.bind(("127.0.0.1", int(sys.argv[1])))
print(f"listening on UDP port {receiver.getsockname()[1]}", flush=True)
tokens_by_task = {}  # A real consumer stores the token durably, in the same transaction as the result.
while True:
    result = json.loads(receiver.recv(65535))
    task = result["origin"], result["task"]
    tokens_by_task[task] = max(tokens_by_task.get(task, 0), result["fencing_token"])
    print(json.dumps({"accepted": result["fencing_token"] == tokens_by_task[task], **result}), flush=True)
