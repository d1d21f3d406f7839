#!/usr/bin/env python3
"""Runs at the origin of chat sessions. POST /TASK?max_tokens=N takes a message, and streams the reply as text.

The client's connection stays open while the session moves: the gateway asks each new execution to continue the reply.
"""

import argparse
import asyncio
import contextlib
import socket
import struct
import sys
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, unquote_to_bytes, urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "common"))

from json_streams import HttpError, read_message, write_message
from site_api import SiteApi, add_site_options
from task_follower import TaskEndedError, TaskKindError, follow_task

MAX_MESSAGE_BYTES = 512 << 10
DEFAULT_MAX_TOKENS = 100
TURN_TIMEOUT_S = 600
RESET_POLL_INTERVAL_S = 0.05
# A message that crashes the model server would crash each machine to which its session moves.
MAX_ATTEMPT_COUNT = 3

busy_task_ids = set()
busy_lock = threading.Lock()


class TurnError(Exception):
    """Its arguments are an HTTP status and the cause."""


@contextlib.contextmanager
def lock_session(task_id):
    with busy_lock:
        if task_id in busy_task_ids:
            raise TurnError(409, f"session {task_id} is still replying to another message")
        busy_task_ids.add(task_id)
    try:
        yield
    finally:
        busy_task_ids.remove(task_id)


@contextlib.contextmanager
def translate_client_errors():
    """As an OSError, a client's disconnection would make follow_task connect to the task again."""
    try:
        yield
    except OSError as error:
        raise TurnError(499, "the client has disconnected") from error


async def read_answer(reader):
    answer = await read_message(reader)
    if "error" in answer:
        raise TurnError(answer["status"], answer["error"])
    return answer


class TurnHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    timeout = 10  # Seconds for which a client may stall.

    def do_POST(self):
        self.headers_sent = False
        self.attempt_count = 0
        self.is_chunked = self.request_version != "HTTP/1.0"
        try:
            task_id, self.turn = self.read_turn()
            with lock_session(task_id):
                asyncio.run(self.follow_session(task_id))
            self.send_text("\n")
            if self.is_chunked:
                self.wfile.write(b"0\r\n\r\n")
            else:
                self.set_reset_on_close(False)
        except TurnError as error:
            # Once the reply has begun, the missing last chunk tells the client that it is incomplete.
            self.close_connection = True
            if not self.headers_sent:
                self.send_error(error.args[0], explain=error.args[1])
            elif not self.is_chunked:
                self.connection.close()  # Before the server's shutdown() sends FIN.

    def set_reset_on_close(self, enabled):
        """Without chunks, only a reset marks a reply as incomplete. The kernel also sends it if the gateway dies."""
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", enabled, 0))

    def read_turn(self):
        url = urlsplit(self.path)
        try:
            length = int(self.headers.get("Content-Length", 0))
            if not 0 < length <= MAX_MESSAGE_BYTES:
                raise ValueError(f"Content-Length must be from 1 to {MAX_MESSAGE_BYTES}, got {length}")
            body = self.rfile.read(length)
            if len(body) < length:
                raise ValueError(f"Content-Length is {length}, but the body ended after {len(body)} bytes")
            message = body.decode()
            task_id = unquote_to_bytes(url.path[1:].encode("latin-1")).decode()
            query = parse_qs(url.query, keep_blank_values=True)
            (max_tokens,) = map(int, query.pop("max_tokens", [DEFAULT_MAX_TOKENS]))
            if query:
                raise ValueError(f"the only query parameter is max_tokens, got {', '.join(query)}")
            if max_tokens < 1:
                raise ValueError(f"max_tokens must be at least 1, got {max_tokens}")
        except ValueError as error:
            raise TurnError(400, str(error)) from error
        # With the id, a task that gets this turn again does not add its message twice.
        return task_id, {"id": uuid.uuid4().hex, "message": message, "max_tokens": max_tokens, "reply": []}

    async def follow_session(self, task_id):
        asyncio.get_running_loop().add_reader(self.connection, self.cancel_if_disconnected, asyncio.current_task())
        try:
            await asyncio.wait_for(follow_task(site, task_id, self.relay_reply, "chat"), TURN_TIMEOUT_S)
        except asyncio.CancelledError:
            self.headers_sent = True  # Nobody would read them.
            raise TurnError(499, "the client has disconnected") from None
        except TaskKindError as error:
            raise TurnError(400, str(error)) from error
        except asyncio.TimeoutError:
            raise TurnError(504, f"the reply took more than {TURN_TIMEOUT_S} s") from None
        except TaskEndedError as error:
            raise TurnError(410, str(error)) from error
        except HttpError as error:
            raise TurnError(404 if error.status == 404 else 502, str(error)) from error

    def cancel_if_disconnected(self, turn_task):
        """A turn that waits for its session writes nothing, and so would not notice."""
        asyncio.get_running_loop().remove_reader(self.connection)
        try:
            if self.connection.recv(1, socket.MSG_PEEK):
                return  # The client's next request.
            # The client may have closed only its sending direction. If it has gone, a write resets the connection.
            # An HTTP/1.0 client would take the interim response for the final one.
            if not self.headers_sent and self.request_version != "HTTP/1.0":
                self.handle_expect_100()
            self.cancel_after_reset(turn_task)
        except OSError:
            turn_task.cancel()

    def cancel_after_reset(self, turn_task):
        if self.connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            turn_task.cancel()
        else:
            asyncio.get_running_loop().call_later(RESET_POLL_INTERVAL_S, self.cancel_after_reset, turn_task)

    async def relay_reply(self, reader, writer):
        await write_message(writer, self.turn)
        answer = await read_answer(reader)
        if not self.headers_sent:
            self.send_reply_headers(answer["prompt_token_count"])
        self.attempt_count += 1
        if self.attempt_count > MAX_ATTEMPT_COUNT:
            raise TurnError(502, f"the reply broke off {MAX_ATTEMPT_COUNT} times without a new token")
        while "tokens" in (chunk := await read_answer(reader)):
            self.attempt_count = 0
            self.turn["reply"] += chunk["tokens"]
            self.send_text(chunk["text"])

    def send_reply_headers(self, prompt_token_count):
        self.headers_sent = True
        with translate_client_errors():
            self.send_response(200)
            self.send_header("Content-Type", "text/plain; charset=utf-8")
            if self.is_chunked:
                self.send_header("Transfer-Encoding", "chunked")
            else:
                self.send_header("Connection", "close")
                self.set_reset_on_close(True)
            self.send_header("Prompt-Token-Count", prompt_token_count)
            self.end_headers()

    def send_text(self, text):
        if content := text.encode():
            with translate_client_errors():
                self.wfile.write(b"%x\r\n%b\r\n" % (len(content), content) if self.is_chunked else content)


parser = argparse.ArgumentParser(description=__doc__)
add_site_options(parser)
parser.add_argument("--host", default="127.0.0.1")
parser.add_argument("--port", type=int, default=7498)
arguments = parser.parse_args()
site = SiteApi(arguments.dir, arguments.site)
server = ThreadingHTTPServer((arguments.host, arguments.port), TurnHandler)
print(f"listening on port {server.server_port}", flush=True)
server.serve_forever()
