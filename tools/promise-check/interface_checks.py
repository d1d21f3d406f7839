"""Tries routes, exit codes and bad input as a user would, on a three-site cluster of its own."""

import concurrent.futures
import json
import random
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import time

from city import RESOURCES, generate_city
from cluster import EDGEBID, start_cluster, wait_until

TASK = {"id": "task", "kind": "camera", "model": "detector-s", "accelerator_slots": 1, "memory_mib": 1024,
        "uplink_mbps": 1, "latency_limit_ms": 500, "duration_s": 3600}
REQUIRED_FIELDS = [name for name in TASK if name != "duration_s"]
INVALID_FIELDS = [
    *({resource: value} for resource in (*RESOURCES, "forwarding_mbps") for value in (-1, 2**31, 2**64, 1.5, "1", True)),
    *({name: value} for name in ("latency_limit_ms", "duration_s") for value in (-1, 0, 1e300, "NaN")),
    *({name: None} for name in REQUIRED_FIELDS), {"id": ""}, {"id": 7}, {"id": "x" * 300}, {"kind": "video"}, {"priority": 10},
    {"priority": -1}, {"machine": -1}, {"machine": 999}, {"on_origin_unreachable": "stop"}, {"colour": "red"}]


def run_command(findings, expected_code, expected_text, *arguments):
    result = subprocess.run([EDGEBID, *map(str, arguments)], capture_output=True, text=True, timeout=100)
    output = result.stdout + result.stderr
    findings.require(result.returncode == expected_code and expected_text in output and "\tat " not in output,
                     "cli.exit_code", arguments, f"expected {expected_code} and {expected_text!r}", result.returncode, output)
    print(f"{arguments[:2]} -> {result.returncode}: {output.strip()[-260:]}")


def check_invalid_files(findings, directory, city):
    site = city["sites"][0]
    submit = {"op": "submit", "task": "task", "site": "site-0"} | {key: TASK[key] for key in TASK if key != "id"}
    cities = [("uplink_mbps", city | {"sites": [site | {"uplink_mbps": value}, *city["sites"][1:]]})
              for value in (-1, 2**64, None)]
    cities += [("site-0", city | {"sites": [site, *city["sites"]]}), ("colour", city | {"colour": 1}),
               ("nowhere", city | {"links": [{"from": "site-0", "to": "nowhere", "rtt_ms": 1}]}),
               ("rtt_ms", city | {"links": [{"from": "site-0", "to": "site-1", "rtt_ms": -1}]})]
    workloads = [("nowhere", [submit | {"site": "nowhere"}]), ("line 2", [submit, submit]),
                 ("memory_mib", [submit | {"memory_mib": -1}]), ("fit", [submit | {"accelerator_slots": 99}]),
                 ("at_ms", [submit | {"at_ms": -1}]), ("explode", [{"op": "explode", "at_ms": 1}]),
                 ("99", [{"op": "kill", "at_ms": 1, "site": "site-0", "machine": 99}])]
    commands = [(2, "", "nonsense"), (2, "", "bench"), (2, "missing", "check", directory / "missing"),
                (2, "missing", "node", "--config", directory / "missing"),
                (2, "3", "cluster", "up", "--city", directory / "city.json", "--dir", directory / "output",
                 "--processes-per-site", 2)]
    for index, (text, document, events) in enumerate(
            [(text, document, [submit]) for text, document in cities] + [(text, city, events) for text, events in workloads]):
        scenario = directory / f"scenario-{index}"
        scenario.mkdir()
        (scenario / "city.json").write_text(json.dumps(document))
        (scenario / "workload.jsonl").write_text("\n".join(map(json.dumps, events)))
        commands += [(2, text, name, scenario, "--output", directory / "output") for name in ("bench", "simulate")]
        if document is not city:
            commands.append((2, text, "cluster", "up", "--city", scenario / "city.json", "--dir", directory / "output"))
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda command: run_command(findings, *command), commands))
    findings.require(not (directory / "output").exists(), "input.changed_state", "invalid input created its output")


class ClusterChecker:
    def __init__(self, findings, cluster):
        self.findings, self.require, self.cluster = findings, findings.require, cluster
        self.nodes = cluster.sites["site-0"]

    def expect_status(self, expected, method, path, body=None, headers=None, node_index=0):
        status, answer, response_headers = self.nodes[node_index].send_request(method, path, body, headers)
        self.require(status == expected, "api.status", method, path, str(body)[:250], f"expected {expected}", status, answer)
        if status and status >= 400:
            self.require(response_headers["Content-Type"] == "application/problem+json" and answer["status"] == status
                         and {"type", "title", "detail"} <= answer.keys(), "format.problem", path, answer)
        return answer

    def check_routes(self):
        for node in self.nodes:
            self.require(node.entry["machines"] == [node.index, node.index + 3], "format.cluster_json", node.entry)
        key = {"Idempotency-Key": "first"}
        placed = self.expect_status(200, "POST", "/v1/tasks", TASK | {"machine": 2}, key)
        self.require({"outcome": "placed", "started": True, "site": "site-0", "machine": 2}.items() <= placed.items()
                     and {"fencing_token", "rtt_ms", "round_count"} <= placed.keys(), "format.answer", placed)
        self.require(self.expect_status(200, "POST", "/v1/tasks", {"machine": 2.0} | TASK, key, 1) == placed,
                     "api.idempotency", placed)
        self.expect_status(422, "POST", "/v1/tasks", TASK | {"id": "other"}, key, 2)
        self.expect_status(422, "POST", "/v1/tasks/task/offload", None, key, 2)
        for slots, outcome in ((99, "refused"), (1, "placed")):
            answer = self.expect_status(200, "POST", "/v1/tasks", TASK | {"id": "a+b é", "accelerator_slots": slots})
            self.require(answer.get("outcome") == outcome, "api.id_reuse_after_refusal", answer)
        path = "/v1/tasks/a%2Bb%20%C3%A9"
        self.require(wait_until(lambda: self.expect_status(200, "GET", path).get("ready"), 10), "api.ready", path)
        self.require(wait_until(lambda: self.expect_status(200, "GET", "/v1/tasks/task").get("ready"), 10), "api.ready", TASK)
        moved = self.expect_status(200, "POST", path + "/offload")
        self.require(moved.get("site") in ("site-1", "site-2"), "api.offload", moved)
        for method in ("DELETE", "DELETE", "GET"):
            view = self.expect_status(200, method, path)
            self.require(view.get("state") == "cancelled" and {"id", "site", "machine", "fencing_token"} <= view.keys(),
                         "format.task", view)
        ended = self.expect_status(200, "POST", path + "/offload", {})
        self.require(ended.get("outcome") == "refused" and {"reason", "candidates"} <= ended.keys(), "api.offload", ended)
        self.expect_status(409, "POST", "/v1/tasks", TASK | {"id": "a+b é"})
        leader = self.expect_status(200, "GET", "/v1/site")["leader"]
        self.require([node.index for node in self.nodes if node.get_health()["leader"]] == [leader], "api.leader", leader)
        for route in ("/v1/tasks", "/v1/holds", "/readyz"):
            self.expect_status(200, "GET", route)
        for route in ("/v1/events", "/metrics"):
            status = self.nodes[0].send_request("GET", route)[0]
            self.require(status == 200, "api.route", route, status)

    def check_invalid_requests(self):
        for fields in INVALID_FIELDS:
            answer = self.expect_status(400, "POST", "/v1/tasks", TASK | {"id": "invalid"} | fields)
            self.require(next(iter(fields)) in answer.get("detail", ""), "input.message", fields, answer)
        for name in REQUIRED_FIELDS:
            self.expect_status(400, "POST", "/v1/tasks", {key: TASK[key] for key in TASK if key != name})
        for body in (b"", b"{", b"null", b"[]", b"\xff\xfe", b"[" * 5000, json.dumps(TASK).encode() + b"{}"):
            self.expect_status(400, "POST", "/v1/tasks", body)
        for body in ({}, {"task_count": -1}, {"task_count": 0}, {"task_count": 2**40}, {"task_count": 1.5}):
            self.expect_status(400, "POST", "/v1/shed", body)
        for size in (70_000, 2_000_000, 30_000_000):
            self.expect_status(413, "POST", "/v1/tasks", b" " * size)
        self.expect_status(409, "POST", "/v1/tasks", TASK)
        for method, path in (("GET", "/v1/tasks/absent"), ("DELETE", "/v1/tasks/absent"),
                             ("POST", "/v1/tasks/absent/offload"), ("GET", "/v1/absent")):
            self.expect_status(404, method, path)
        self.expect_status(400, "GET", "/v1/tasks/%zz")
        self.expect_status(405, "PUT", "/v1/tasks")
        for authorization in ("", "Bearer incorrect"):
            self.expect_status(401, "DELETE", "/v1/tasks/task", None, {"Authorization": authorization})
            self.expect_status(401, "POST", "/v1/emulation", self.cluster.link_faults, {"Authorization": authorization})

    def check_malformed_frames(self):
        """Sends invalid bytes to the first node's peer port, without TLS and with this cluster's own certificates."""
        peer_config_path = self.cluster.sites["site-2"][2].get_config_path()
        config = json.loads(peer_config_path.read_text())
        directory = json.loads((peer_config_path.parent / config["directory_file"]).read_text())
        host, port = directory["sites"][0]["nodes"][0]["peer_address"].rsplit(":", 1)
        files = {name: peer_config_path.parent / path for name, path in config["tls"].items()}
        context = ssl.create_default_context(cafile=files["authority_file"])
        context.check_hostname = False  # A node's identity is a URI, not a host name.
        context.load_cert_chain(files["certificate_file"], files["private_key_file"])
        context.set_alpn_protocols(["edgebid/2"])
        for use_tls, payload in ((False, b"GET / HTTP/1.1\r\n\r\n"), (True, struct.pack(">IQ", 8, 0) + b"\xff" * 8),
                                 (True, struct.pack(">IQ", 2**31 - 1, 0)), (True, struct.pack(">iQ", -5, 0))):
            connection = socket.create_connection((host, int(port)), timeout=3)
            with context.wrap_socket(connection) if use_tls else connection as stream:
                stream.sendall(payload)
                self.require(wait_until(lambda: is_closed(stream), 3), "input.frame_not_rejected", payload)

    def check_node_errors(self):
        running, stopped = self.nodes[0], self.nodes[2]
        stopped.send_signal(signal.SIGKILL)
        wait_until(lambda: not stopped.is_alive(), 10)
        running.save_stale_disk()
        config = json.loads(stopped.get_config_path().read_text())
        path = stopped.get_config_path().with_name("invalid.json")
        path.write_text(json.dumps(config | {"data_directory": str(path.with_name("unused"))}))
        run_command(self.findings, 2, "data_directory has changed", "node", "--config", path)
        shutil.rmtree(stopped.data_directory)
        for text, fields in (("in use", {"api_listen_address": running.entry["api_url"].removeprefix("http://")}),
                             ("lock", {"data_directory": str(running.data_directory)}),
                             ("belongs", {"data_directory": str(running.stale_directory)}),
                             ("nowhere", {"site": "nowhere"}), ("-1", {"node": -1}), ("colour", {"colour": 1})):
            unused_directory = path.with_name("unused")
            path.write_text(json.dumps(config | {"data_directory": str(unused_directory)} | fields))
            run_command(self.findings, 2, text, "node", "--config", path)
            self.require(not unused_directory.exists(), "input.changed_state", fields, *unused_directory.rglob("*"))
            shutil.rmtree(unused_directory, ignore_errors=True)

    def check_client_exit_codes(self):
        site = "--dir", self.cluster.directory, "--site", "site-0"
        options = [f"--{name.replace('_', '-')}={TASK[name]}" for name in TASK if name not in ("id", "accelerator_slots")]
        for code, text, task, slots in ((0, "", "cli", 1), (2, "cli", "cli", 1), (3, "", "large", 99), (2, "-1", "bad", -1)):
            run_command(self.findings, code, text, "submit", task, *site, *options, f"--accelerator-slots={slots}")
        run_command(self.findings, 0, "", "offload", "cli", *site)
        run_command(self.findings, 2, "absent", "offload", "absent", *site)
        run_command(self.findings, 3, "", "shed", 50, *site)
        run_command(self.findings, 2, "nowhere", "status", *site[:3], "nowhere")
        run_command(self.findings, 2, "", "cluster", "up", "--city", self.cluster.directory.with_name("city.json"), *site[:2])

    def check_without_quorum(self):
        self.nodes[1].send_signal(signal.SIGKILL)
        start = time.monotonic()
        answer = self.expect_status(503, "POST", "/v1/tasks", TASK | {"id": "unknown"})
        self.require(answer.get("outcome") == "unknown" and time.monotonic() - start <= 2, "api.unknown", answer)
        run_command(self.findings, 4, "key", "offload", "task", "--dir", self.cluster.directory, "--site", "site-0")

    def read_state(self):
        return self.expect_status(200, "GET", "/v1/site")["committed"], self.expect_status(200, "GET", "/v1/tasks")


def is_closed(stream):
    try:
        return stream.recv(65536) == b""
    except TimeoutError:
        return False
    except OSError:
        return True


def check_interface(findings, directory):
    directory.mkdir(parents=True)
    city = generate_city(random.Random(1), 3)
    (directory / "city.json").write_text(json.dumps(city))
    check_invalid_files(findings, directory, city)
    with start_cluster(directory / "city.json", directory / "cluster", 3) as cluster:
        checker = ClusterChecker(findings, cluster)
        checker.check_routes()
        state = checker.read_state()
        checker.check_invalid_requests()
        checker.check_malformed_frames()
        findings.require(checker.read_state() == state and all(node.is_alive() for node in cluster.nodes),
                         "input.changed_state", state, checker.read_state())
        checker.check_client_exit_codes()
        # Each of the last two checks kills one node of site-0.
        checker.check_node_errors()
        checker.check_without_quorum()
