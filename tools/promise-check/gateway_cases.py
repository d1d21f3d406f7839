"""Streams chats through a gateway while their tasks move and their nodes fail, and compares every reply with the expected text."""

import concurrent.futures
import contextlib
import http.client
import itertools
import json
import random
import subprocess
import sys
import threading
import time
import urllib.parse

from chat_server import format_token
from cluster import EDGEBID
from faults import FaultInjector
from records import compute_percentiles, read_clock_us, write_json_lines
from session import TOOL_DIRECTORY
from stateful_cases import StatefulChecker
from status_cases import ORIGIN

GATEWAY_CASES = ("moving_chats", "failing_chats")
CLIENT_COUNT = 12
DURATION_S = 60
REPLY_TIMEOUT_S = 90


class GatewayChecker(StatefulChecker):
    settings_by_model = {"assistant": {
        "adapter": "openai", "command": [sys.executable, "-I", "-S", str(TOOL_DIRECTORY / "chat_server.py"), "{port}"],
        "server": {"max_tasks": 4, "weights_mib": 256}}}

    def check_moving_chats(self):
        self.stream_chats("none")

    def check_failing_chats(self):
        self.stream_chats(self.options.faults)

    @contextlib.contextmanager
    def start_gateway(self, *options):
        """Yields its address."""
        options = options or (*self.site_options, "--listen", "127.0.0.1:0")
        with (open(self.cluster.directory.with_name("gateway.log"), "wb") as log,
              subprocess.Popen([EDGEBID, "gateway", *options], stdout=subprocess.PIPE, stderr=log, text=True) as gateway):
            try:
                yield urllib.parse.urlsplit(gateway.stdout.readline().split()[-1]).netloc
            finally:
                gateway.kill()

    def move_chat(self):
        node = self.random.choice(self.cluster.sites[ORIGIN])
        status, answer, _ = node.send_request("GET", "/v1/tasks", timeout_s=1)
        if tasks := [view["id"] for view in answer["tasks"] if view["state"] == "running"] if status == 200 else []:
            node.send_request("POST", f"/v1/tasks/{self.random.choice(tasks)}/{self.random.choice(('offload', 'recall'))}", timeout_s=1)

    def stream_chats(self, fault_profile):
        stopped, injector = threading.Event(), FaultInjector(self.cluster, random.Random(self.options.seed), fault_profile)
        injector.save_stale_disks()
        with (self.start_gateway() as address, self.repeat_in_background(self.move_chat, 0.3),
              concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT + 1) as pool):
            try:
                clients = [pool.submit(converse_until, stopped, address, index) for index in range(CLIENT_COUNT)]
                faults = pool.submit(injector.inject_until, stopped, lambda *_: None)
                time.sleep(DURATION_S)
            finally:
                stopped.set()
        faults.result()
        replies = [reply for client in clients for reply in client.result()]
        write_json_lines(self.cluster.directory.with_name("replies.jsonl"), replies)
        write_json_lines(self.cluster.directory.with_name("faults.jsonl"), injector.faults)
        for reply in replies:
            self.check_reply(reply)
        execution_count = sum(len(self.list_executions(view["id"])) - 1 for view in self.list_views())
        self.require(execution_count > CLIENT_COUNT, "case.not_provoked", f"{execution_count} moves and restarts")
        self.findings.figures[f"chats_{fault_profile}"] = {
            "reply_count": len(replies), "fault_count": sum("in_force_us" in fault for fault in injector.faults),
            "restart_count": execution_count, "longest_pause_ms": compute_percentiles(reply["longest_pause_us"] // 1000 for reply in replies)}

    def check_reply(self, reply):
        expected = "".join(format_token(reply["question"], index) for index in range(reply["max_tokens"]))
        summary = reply | {"text": reply["text"][-60:]}
        self.require(expected.startswith(reply["text"]), "gateway.wrong_text", summary)
        if self.require(reply["error"] is None, "gateway.reply_failed", summary):
            self.require(reply["text"] == expected, "gateway.incomplete_text", summary)
            self.require(reply["usage"].get("completion_tokens") == reply["max_tokens"], "gateway.usage", summary)


def converse_until(stopped, address, client_index):
    """Returns the replies of one conversation. Those of two clients begin alike, and some are long enough to be a checkpoint."""
    generator, replies = random.Random(client_index), []
    history = [{"role": "user", "content": f"topic-{client_index // 2}"}, {"role": "assistant", "content": "word " * generator.choice((1, 400, 4000))}]
    for turn in itertools.takewhile(lambda _: not stopped.is_set(), itertools.count()):
        question = f"c{client_index}t{turn}"
        replies.append(request_reply(address, [*history, {"role": "user", "content": question}], generator.choice((1, 30, 150, 400)), generator.random() < 0.8))
        if replies[-1]["error"]:
            time.sleep(1)
    return replies


def request_reply(address, messages, max_tokens, is_streamed):
    reply = {"question": messages[-1]["content"], "max_tokens": max_tokens, "is_streamed": is_streamed, "sent_us": read_clock_us(),
             "error": "the stream ended without [DONE]", "usage": {}, "longest_pause_us": 0, "text": ""}
    body = {"model": "assistant", "messages": messages, "max_tokens": max_tokens, "stream": is_streamed}
    with contextlib.closing(http.client.HTTPConnection(address, timeout=REPLY_TIMEOUT_S)) as connection:
        try:
            connection.request("POST", "/v1/chat/completions", json.dumps(body | {"stream_options": {"include_usage": True}} if is_streamed else body))
            response = connection.getresponse()
            if response.status != 200:
                reply["error"] = response.read().decode()
            elif is_streamed:
                read_stream(response, reply)
            else:
                answer = json.load(response)
                reply.update(error=None, usage=answer["usage"], text=answer["choices"][0]["message"]["content"])
        except (OSError, http.client.HTTPException) as error:
            reply["error"] = repr(error)
    return reply | {"answered_us": read_clock_us()}


def read_stream(response, reply):
    token_us = None
    for line in response:
        if line.strip() == b"data: [DONE]":
            reply["error"] = None
        elif line.startswith(b"data:"):
            event = json.loads(line[5:])
            reply.update(error=event.get("error", reply["error"]), usage=event.get("usage") or reply["usage"])
            for choice in event.get("choices", ()):
                reply["text"] += choice["delta"].get("content") or ""
                reply["longest_pause_us"] = max(reply["longest_pause_us"], read_clock_us() - (token_us or read_clock_us()))
                token_us = read_clock_us()
        elif read_clock_us() - (token_us or reply["sent_us"]) > REPLY_TIMEOUT_S * 10**6:
            raise TimeoutError(f"only comments for {REPLY_TIMEOUT_S} s")
