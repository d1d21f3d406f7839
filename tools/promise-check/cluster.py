"""A city started by `edgebid cluster up`, controlled only through cluster.json, signals and HTTP."""

import contextlib
import http.client
import json
import os
import pathlib
import shutil
import signal
import subprocess
import threading
import time
import urllib.parse

from records import count_voters, group_by

EDGEBID = str(pathlib.Path(__file__).resolve().parents[2] / "bin" / "edgebid")
DEFAULT_STOP_TIMEOUT_MS = 10_000
EXIT_TIMEOUT_S = 10 + DEFAULT_STOP_TIMEOUT_MS / 1000
# The default of a node's shutdown_timeout_s, which includes the evacuation of its tasks.
SHUTDOWN_TIMEOUT_S = 150


def wait_until(condition, timeout_s):
    """Returns whether condition() became true within timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


@contextlib.contextmanager
def edit_json(path):
    """Yields the document in path, then replaces the file atomically."""
    document, temporary_path = json.loads(path.read_text()), path.with_suffix(".new")
    yield document
    temporary_path.touch(0o600)
    temporary_path.write_text(json.dumps(document))
    temporary_path.replace(path)


class Node:
    def __init__(self, entry, token):
        self.entry, self.token = entry, token
        self.site, self.index, self.pid = entry["site"], min(entry["machines"]), entry["pid"]
        self.address = urllib.parse.urlsplit(entry["api_url"]).netloc
        self.data_directory = pathlib.Path(entry["data_directory"])
        self.stale_directory = self.data_directory.with_name(self.data_directory.name + ".stale")
        self.process = None

    def send_request(self, method, path, body=None, headers=None, timeout_s=4):
        """Returns (status, body, headers); after a transport error, status is None and body is the error."""
        connection = http.client.HTTPConnection(self.address, timeout=timeout_s)
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        try:
            connection.request(method, path, payload, {
                "Authorization": f"Bearer {self.token}", "Content-Type": "application/json", **(headers or {})})
            response = connection.getresponse()
            content_type = response.headers.get("Content-Type", "")
            text = "" if "ndjson" in content_type else response.read().decode()
            return response.status, json.loads(text) if text and "json" in content_type else text, response.headers
        except (OSError, http.client.HTTPException) as error:
            return None, repr(error), {}
        finally:
            connection.close()

    def get_config_path(self):
        command = self.entry["command"]
        return pathlib.Path(command[command.index("--config") + 1] if "--config" in command else command[-1])

    def get_health(self):
        status, body, _ = self.send_request("GET", "/readyz", timeout_s=1)
        return body if status else {}

    def send_signal(self, signal_number):
        os.kill(self.pid, signal_number)

    def is_alive(self):
        if self.process:
            return self.process.poll() is None
        try:
            status = pathlib.Path(f"/proc/{self.pid}/status").read_text()
        except OSError:
            return False
        return "State:\tZ" not in status or "Threads:\t1\n" not in status

    def save_stale_disk(self):
        self.send_signal(signal.SIGSTOP)
        try:
            shutil.copytree(self.data_directory, self.stale_directory, symlinks=True)
        finally:
            self.send_signal(signal.SIGCONT)

    def install_current_build(self):
        """Makes the next restart run this build, on the same configuration."""
        self.entry["command"] = [EDGEBID, "node", "--config", str(self.get_config_path())]

    def restart_process(self, disk, exit_timeout_s=EXIT_TIMEOUT_S):
        if not wait_until(lambda: not self.is_alive(), exit_timeout_s):
            raise TimeoutError(f"process {self.pid} is still alive {exit_timeout_s} s after its signal")
        if disk != "intact":
            shutil.rmtree(self.data_directory)
        if disk == "stale":
            shutil.copytree(self.stale_directory, self.data_directory, symlinks=True)
        with open(self.data_directory.with_name("restart.log"), "ab") as log:
            # Linux shares processor time by session, and `cluster up` also gives each node its own.
            self.process = subprocess.Popen(
                self.entry["command"], stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        self.pid = self.process.pid


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        document = json.loads((directory / "cluster.json").read_text())
        self.nodes = [Node(entry, document["token"]) for entry in document["nodes"]]
        self.sites = dict(group_by(self.nodes, lambda node: node.site))
        self.link_faults = {"partitions": [], "isolated_nodes": [], "changed_links": []}
        # Those of release 0.5.0, whose site has three voters until the last is upgraded.
        self.old_nodes = set()
        self.link_lock, self.file_lock = threading.Lock(), threading.Lock()

    def is_site_ready(self, site):
        states = [node.get_health() for node in self.sites[site]]
        voter_count = count_voters(len(states)) if self.old_nodes.isdisjoint(self.sites[site]) else 3
        return all(state.get("ready") for state in states) and sum(state["voter"] for state in states) == voter_count

    def set_broken_slots(self, node, slots):
        """Makes task.py fail on these slots of the node's machines. It needs enable_broken_slots."""
        path = self._get_broken_slots_path(node)
        path.with_suffix(".new").write_text(json.dumps(list(slots)))
        path.with_suffix(".new").replace(path)

    def enable_broken_slots(self):
        """Restarts every node with a BROKEN_SLOTS_FILE of its own, since `cluster up` gives all nodes one environment."""
        for node in self.nodes:
            node.send_signal(signal.SIGKILL)
            self._get_broken_slots_path(node).parent.mkdir(exist_ok=True)
            self.set_broken_slots(node, [])
            with edit_json(node.get_config_path()) as config:
                for model in config["process_executor"]["models"].values():
                    model["environment"] = {"BROKEN_SLOTS_FILE": str(self._get_broken_slots_path(node))}
        for node in self.nodes:
            node.restart_process("intact")
        if not wait_until(lambda: all(map(self.is_site_ready, self.sites)), 60):
            raise TimeoutError("the sites are not ready 60 s after their restart")

    def _get_broken_slots_path(self, node):
        # Tasks cannot read the cluster's directory.
        return self.directory.with_name("broken-slots") / f"{node.site}.{node.index}.json"

    @contextlib.contextmanager
    def apply_link_fault(self, kind, *faults):
        # Release 0.5.0 rejects the key "slowdowns".
        self.link_faults.setdefault(kind, [])
        self._update_link_faults(self.link_faults[kind].append, faults)
        try:
            yield
        finally:
            self._update_link_faults(self.link_faults[kind].remove, faults)

    def change_files(self, site):
        """Makes every node reload: changes a setting of site that no rule depends on, and replaces an unused token."""
        with self.file_lock:
            with edit_json(self.directory / "directory.json") as document:
                policy = next(entry for entry in document["sites"] if entry["id"] == site).setdefault("policy", {})
                policy["returns_per_second"] = 11 if policy.get("returns_per_second", 10) == 10 else 10
            with edit_json(self.directory / "tokens.json") as document:
                document["tokens"][2:] = [{"role": "operator", "sha256": os.urandom(32).hex()}]

    def _update_link_faults(self, update, faults):
        with self.link_lock:
            for fault in faults:
                update(fault)
            # A paused node would apply the request after it resumes, so only responsive nodes get it.
            if not any(node.send_request("GET", "/livez", timeout_s=0.2)[0]
                       and node.send_request("POST", "/v1/emulation", self.link_faults)[0] in (200, 204)
                       for node in self.nodes):
                raise ConnectionError(f"no node accepted POST /v1/emulation with {self.link_faults}")


@contextlib.contextmanager
def start_cluster(city_path, directory, processes_per_site, extra_arguments=(), release_directory=None):
    cluster, launcher = None, release_directory / "bin/edgebid" if release_directory else EDGEBID
    try:
        subprocess.run([launcher, "cluster", "up", "--city", city_path, "--dir", directory,
                        "--processes-per-site", str(processes_per_site), *extra_arguments], check=True)
        cluster = Cluster(directory)
        cluster.old_nodes.update(cluster.nodes if release_directory else ())
        yield cluster
    finally:
        subprocess.run([EDGEBID, "cluster", "down", "--dir", directory], check=False)
        survivors = [node for node in cluster.nodes if not wait_until(lambda: not node.is_alive(), 1)] if cluster else []
        for node in survivors:
            node.send_signal(signal.SIGKILL)
        if survivors:
            raise RuntimeError(f"cluster down left pids {[node.pid for node in survivors]} running")
