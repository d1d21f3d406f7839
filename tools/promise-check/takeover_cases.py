"""Uses the commands, the dashboard and a gateway while a witness acts for a dead origin."""

import concurrent.futures
import contextlib
import json
import signal
import subprocess
import threading
import time
import urllib.request

from cluster import EDGEBID, edit_json, wait_until
from failover_cases import WITNESSES, FailoverChecker
from gateway_cases import CLIENT_COUNT, GatewayChecker, converse_until
from interface_checks import run_command
from process_checks import MAX_CRASH_LOSS_US
from records import read_clock_us
from stateful_cases import RolloutChecker
from status_cases import ORIGIN, TIMEOUT_S


class TakeoverMixin:
    site_count = FailoverChecker.site_count
    origin_policy = FailoverChecker.origin_policy

    def wait_until_acting(self):
        wait_until(lambda: self.cluster.sites[ORIGIN][0].send_request("GET", "/v1/tasks/absent")[0] == 404, TIMEOUT_S)

    def kill_origin(self):
        for node in self.cluster.sites[ORIGIN]:
            node.send_signal(signal.SIGKILL)


class TakeoverToolChecker(TakeoverMixin, RolloutChecker):
    home = ORIGIN

    def find_view(self, task, site=ORIGIN):
        return super().find_view(task, self.home)

    @contextlib.contextmanager
    def start_command(self, *arguments):
        """Yields a function that returns the lines of its output so far."""
        path = self.cluster.directory.with_name(f"{arguments[0]}.log")
        with open(path, "wb") as output, subprocess.Popen([EDGEBID, *map(str, arguments)], stdout=output, stderr=subprocess.DEVNULL) as process:
            try:
                yield lambda: path.read_text().split("\n")[:-1]
            finally:
                process.kill()

    def check_lost_origin(self):
        """Kills the origin for good, updates its tasks with `apply`, and gives them to another site."""
        self.wait_until_acting()
        with (self.start_command("events", *self.site_options, "--json") as read_events,
              self.start_command("dashboard", "--dir", self.cluster.directory, "--port", 0) as read_url):
            run_command(self.findings, 0, "24 created", *self.write_fleet("v1"))
            self.expect_version("v1")
            self.kill_origin()

            def list_restarted_tasks():
                events = [json.loads(line) for line in read_events()]
                gap_index = next((index for index, event in enumerate(events) if event.get("reason") == "takeover"), len(events))
                return {event["task"] for event in events[gap_index:] if event["type"] == "ready" and event["site"] != ORIGIN}

            self.require(wait_until(lambda: list_restarted_tasks() == set(self.behaviors), TIMEOUT_S), "failover.events", list_restarted_tasks())
            with urllib.request.urlopen(read_url()[0] + "api/task?id=task-0", timeout=10) as response:
                search = json.load(response)
            self.require([task["status"]["ready"] for task in search["tasks"]] == [True], "failover.dashboard", search)
        run_command(self.findings, 0, "task-23", "status", "--tasks", *self.site_options)
        run_command(self.findings, 0, "24 updated", *self.write_fleet("v2"))
        run_command(self.findings, 0, f"inherited_origins: {{{ORIGIN}: ", "site", "remove", ORIGIN, "--force", "--dir", self.cluster.directory)
        self.home, start_us = WITNESSES[-1], read_clock_us()
        with edit_json(self.cluster.directory / "directory.json") as document:
            document["sites"] = [site for site in document["sites"] if site["id"] != ORIGIN]
            document["sites"][-1].setdefault("policy", {})["inherited_origins"] = {ORIGIN: WITNESSES}
        self.require(wait_until(lambda: self.find_view("task-0").get("ready"), 2 * TIMEOUT_S), "failover.inheritance", self.find_view("task-0"))
        for task, view in self.expect_settled("failover.not_ready", self.behaviors).items():
            self.expected_versions[task, view.get("fencing_token")] = "v2"
            self.require(self.list_executions(task)[-1].start_us < start_us, "failover.inherited_task_stopped", self.list_executions(task))
        run_command(self.findings, 0, "cancel", "cancel", "task-0", "--dir", self.cluster.directory, "--site", self.home)

    def check_state_continuity(self, earlier, later):
        self.require(earlier["end_us"] - max(later["checkpoint_us"], earlier["start_us"]) <= MAX_CRASH_LOSS_US, "process.crash_loss", earlier, later)


class TakeoverChatChecker(TakeoverMixin, GatewayChecker):
    def check_takeover_chats(self):
        """Kills the origin under 12 conversations, of which some have moved. Each must go on without it."""
        stopped, config_path = threading.Event(), self.cluster.directory.with_name("gateway.json")
        config_path.write_text(json.dumps({"version": 1, "client_file": str(self.cluster.directory), "site": ORIGIN, "listen": "127.0.0.1:0",
                                           "models": {"assistant": {"failover": True}}}))
        self.wait_until_acting()
        with self.start_gateway("--config", config_path) as address, concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as pool:
            try:
                clients = [pool.submit(converse_until, stopped, address, index) for index in range(CLIENT_COUNT)]
                with self.repeat_in_background(self.move_chat, 0.3):
                    time.sleep(20)
                self.kill_origin()
                kill_us = read_clock_us()
                time.sleep(30)
            finally:
                stopped.set()
        for client in clients:
            for reply in client.result():
                self.check_reply(reply)
            self.require(client.result()[-1]["sent_us"] > kill_us, "failover.chat_stalled", client.result()[-1])
        self.findings.figures["takeover_chats"] = {
            "reply_count": sum(len(client.result()) for client in clients),
            "longest_pause_ms": max(reply["longest_pause_us"] for client in clients for reply in client.result()) // 1000}
