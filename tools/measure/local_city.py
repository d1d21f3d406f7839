"""A city of `cluster up` with a process executor, for the measurements beside this file."""

import contextlib
import http.client
import json
import math
import re
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

EDGEBID = Path(__file__).resolve().parents[2] / "bin/edgebid"
TIMEOUT_S = 120
QUICK_MODEL = {"command": ["sh", "-c", "echo edgebid:ready; exec sleep 3600"]}


class City:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.manifest = json.loads((directory / "cluster.json").read_text())
        self.offsets: dict[Path, int] = {}
        self.events: list[dict] = []

    def send_request(self, site: str, method: str, path: str, body: dict | None = None) -> dict:
        return self.send_node_request(next(node for node in self.manifest["nodes"] if node["site"] == site), method, path, body)

    def send_node_request(self, node: dict, method: str, path: str, body: dict | None = None) -> dict:
        connection = http.client.HTTPConnection(node["api_url"].removeprefix("http://"), timeout=TIMEOUT_S)
        connection.request(method, path, body and json.dumps(body), {"Authorization": "Bearer " + self.manifest["token"]})
        return json.load(connection.getresponse())

    @staticmethod
    def create_task(id: str) -> dict:
        return {"id": id, "kind": "camera", "model": "quick", "accelerator_slots": 1, "memory_mib": 64, "uplink_mbps": 1, "latency_limit_ms": 100}

    def is_leader(self, node: dict) -> bool:
        connection = http.client.HTTPConnection(node["api_url"].removeprefix("http://"), timeout=TIMEOUT_S)
        connection.request("GET", "/v1/node", headers={"Authorization": "Bearer " + self.manifest["token"]})
        return bool(json.load(connection.getresponse()).get("leader"))

    def submit_tasks(self, site: str, ids: list[str], **fields: object) -> None:
        with ThreadPoolExecutor(8) as pool:
            for answer in pool.map(lambda id: self.send_request(site, "POST", "/v1/tasks", {**self.create_task(id), **fields}), ids):
                assert answer.get("outcome") == "placed", answer

    def read_times(self, event: str, ids: list[str], start_s: float) -> dict[str, float]:
        """Returns when each of the tasks first had `event` in the run record after `start_s`."""
        for path in (self.directory / "record/executions").iterdir():
            with path.open("rb") as file:
                file.seek(self.offsets.get(path, 0))
                lines = [line for line in file if line.endswith(b"\n")]
            self.offsets[path] = self.offsets.get(path, 0) + sum(map(len, lines))
            self.events += [json.loads(line) for line in lines if b'"task"' in line]
        id_set = set(ids)
        return {line["task"]: line["time_us"] / 1e6 for line in reversed(self.events)
                if line["event"] == event and line["task"] in id_set and line["time_us"] > start_s * 1e6}

    def wait_for_events(self, event: str, ids: list[str], start_s: float) -> dict[str, float]:
        while len(times := self.read_times(event, ids, start_s)) < len(ids):
            assert time.time() < start_s + TIMEOUT_S, f"only {len(times)} of {len(ids)} tasks had {event} within {TIMEOUT_S} s"
            time.sleep(0.1)
        return times


@contextlib.contextmanager
def start_city(directory: Path, description: dict, executor: dict, options: list[str]) -> Iterator[City]:
    (directory / "city.json").write_text(json.dumps(description))
    (directory / "executor.json").write_text(json.dumps(executor))
    subprocess.run([EDGEBID, "cluster", "up", "--city", directory / "city.json", "--dir", directory / "city",
                    "--process-executor", directory / "executor.json", *options], check=True, stdout=subprocess.DEVNULL)
    try:
        yield City(directory / "city")
    finally:
        subprocess.run([EDGEBID, "cluster", "down", "--dir", directory / "city"], check=True, stdout=subprocess.DEVNULL)


def read_thread_cpu_s(pid: int) -> Counter:
    """Returns processor seconds by thread name, without the name's trailing numbers and without the compilers."""
    seconds = Counter()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        try:
            name = re.sub(r"[-#\d\s]+$", "", (thread / "comm").read_text())
            if "Compiler" not in name:
                seconds[name] += int((thread / "schedstat").read_text().split()[0]) / 1e9
        except (FileNotFoundError, ProcessLookupError):
            pass  # The thread has ended.
    return seconds


def format_distribution(values_s: list[float]) -> str:
    ordered = sorted(values_s)
    return "p50 {:.0f}, p99 {:.0f}, max {:.0f} ms".format(*(1000 * ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.99, 1)))
