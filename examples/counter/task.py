#!/usr/bin/env python3
"""A task that counts ten frames a second, in place of a model.

It serves its latest result at its endpoint. If its parameters are a URL, it also posts each result there.
"""

import json
import signal
import socket
import sys
import threading
import time
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

FRAME_INTERVAL_S = 0.1
POST_TIMEOUT_S = 0.2

assignment = json.loads(sys.stdin.buffer.readline())
result = {key: assignment[key] for key in ("origin", "task", "fencing_token", "slots")}
result["count"] = int(assignment["checkpoint"] or 0)
stopping = False


class ResultHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(result).encode() + b"\n")

    def log_request(self, *_):
        pass


class ResultServer(ThreadingHTTPServer):
    address_family = socket.AF_INET6 if ":" in assignment["host"] else socket.AF_INET


def request_stop(_signal_number, _frame):
    global stopping
    stopping = True


def post_result(url):
    try:
        urllib.request.urlopen(url, json.dumps(result).encode(), POST_TIMEOUT_S).close()
    except OSError as error:
        print(f"result {result['count']} was not accepted: {error}", file=sys.stderr)


signal.signal(signal.SIGTERM, request_stop)
server = ResultServer((assignment["host"], assignment["port"]), ResultHandler)
threading.Thread(target=server.serve_forever, daemon=True).start()
print("edgebid:ready", flush=True)

while not stopping:
    result["count"] += 1
    if assignment["parameters"].startswith("http://"):
        post_result(assignment["parameters"])
    print("edgebid:checkpoint", result["count"], flush=True)
    time.sleep(FRAME_INTERVAL_S)
