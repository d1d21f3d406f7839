"""A model server whose tasks behave as their parameters say. It reports each start to the UDP port in them."""

import json
import socket
import sys

observer = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
print("edgebid:loaded", flush=True)
for line in sys.stdin:
    instruction = json.loads(line)
    op, id = instruction["op"], instruction["id"]
    if op in ("prepare", "start"):
        port, version = instruction["parameters"].split()
        if version == "unpreparable":
            print("edgebid:failed", id, "no such weights")
        elif op == "prepare":
            print("edgebid:prepared", id)
        else:
            observer.sendto(f"{instruction['task']} {version}".encode(), ("127.0.0.1", int(port)))
            print("edgebid:ready", id)
            if version == "crashing":
                print("edgebid:failed", id, "cannot decode the first frame")
    elif op == "checkpoint":
        print("edgebid:checkpoint", id)
    elif op == "stop":
        print("edgebid:stopped", id)
    sys.stdout.flush()
