#!/usr/bin/env python3
"""Receives the results of task.py, and rejects those from an execution that a later one has replaced."""

import argparse
import json
import socket
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Lock

# A real consumer stores the token durably, in the same transaction as the result.
highest_tokens = {}
lock = Lock()


def store_result(result):
    """Returns False if the result's fencing token is lower than one seen before for its task."""
    key, token = (result["origin"], result["task"]), result["fencing_token"]
    with lock:
        accepted = token >= highest_tokens.get(key, 0)
        if accepted:
            highest_tokens[key] = token
        print(json.dumps({"accepted": accepted, **result}), flush=True)
    return accepted


class ResultHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        try:
            result = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response(204 if store_result(result) else 409)
        except (KeyError, TypeError, ValueError):
            self.send_response(400)
        self.end_headers()

    def log_request(self, *_):
        pass


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--host", default="127.0.0.1")
parser.add_argument("--port", type=int, default=7499)
arguments = parser.parse_args()
url_host = arguments.host
if ":" in arguments.host:
    ThreadingHTTPServer.address_family = socket.AF_INET6
    url_host = f"[{arguments.host}]"
server = ThreadingHTTPServer((arguments.host, arguments.port), ResultHandler)
print(f"listening on http://{url_host}:{server.server_port}/", flush=True)
server.serve_forever()
