"""A model server that takes 1.5 s to load. Each task posts a rising count to the URL in its parameters."""

import json
import sys
import threading
import time
import urllib.request

output_lock = threading.Lock()
stop_requests = {}


def print_report(*words):
    with output_lock:
        print("edgebid:" + " ".join(map(str, words)), flush=True)


def run_task(instruction, stop_request):
    result = {key: instruction[key] for key in ("origin", "task", "fencing_token", "slots")}
    result["count"] = int(instruction["checkpoint"] or 0)
    print_report("ready", instruction["id"])
    while not stop_request.wait(0.02):
        result["count"] += 1
        urllib.request.urlopen(instruction["parameters"], json.dumps(result).encode()).close()
        print_report("checkpoint", instruction["id"], result["count"])
    print_report("stopped", instruction["id"])


time.sleep(1.5)
print_report("loaded")
for line in sys.stdin.buffer:
    instruction = json.loads(line)
    op, id = instruction["op"], instruction["id"]
    if op == "prepare":
        print_report("prepared", id)
    elif op == "start":
        stop_requests[id] = threading.Event()
        threading.Thread(target=run_task, args=(instruction, stop_requests[id])).start()
    elif op == "checkpoint":
        print_report("checkpoint", id)
    elif id in stop_requests:
        stop_requests.pop(id).set()
    else:
        print_report("stopped", id)
