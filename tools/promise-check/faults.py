"""Applies random faults, at most one per site at a time, and records their intervals."""

import concurrent.futures
import contextlib
import itertools
import signal
import threading
import time

from cluster import EXIT_TIMEOUT_S, SHUTDOWN_TIMEOUT_S, wait_until
from records import read_clock_us

# (action, target, disk of the first node hit). Other nodes keep their disks: one lost disk per site is tolerated.
MACHINE_FAULTS = [
    *(("kill", target, disk) for target in ("leader", "follower") for disk in ("intact", "empty", "stale")),
    *((action, target, None) for action in ("pause", "isolate") for target in ("leader", "leader", "any")),
    ("terminate", "leader", "intact"), ("kill", "any", "intact")]
SITE_FAULTS = [
    *(("kill", target, disk) for target in ("two_voters", "all") for disk in ("intact", "empty", "stale")),
    ("pause", "two_voters", None), ("pause", "all", None), ("pause", "all", None),
    ("partition", "site", None), ("partition", "one_way", None), ("partition", "pair", None)]
SHUTDOWN_FAULTS = [
    *(("terminate", target, disk) for target in ("leader", "any") for disk in ("intact", "empty", "stale")),
    ("terminate", "two_voters", "intact"), ("terminate", "all", "intact")]
# A fourth element makes the fault intermittent.
UNSTABLE_FAULTS = [
    *((action, "leader", None, True) for action in ("pause", "isolate")),
    *(("partition", target, None, True) for target in ("site", "one_way", "pair")),
    ("slow_link", "site", None), ("slow_link", "pair", None), ("reload", "site", None), ("reload", "site", None)]
DISK_FAULTS = [("slow_disk", "leader", None), ("slow_disk", "follower", None)]
STARVATION_FAULTS = [("starve", target, None) for target in ("leader", "leader", "leader", "follower", "two_voters", "all")]
PROFILES = {"none": [], "machine": MACHINE_FAULTS, "site": SITE_FAULTS, "all": MACHINE_FAULTS + SITE_FAULTS,
            "shutdown": SHUTDOWN_FAULTS, "unstable": UNSTABLE_FAULTS, "disk": DISK_FAULTS, "starved": STARVATION_FAULTS}
PROFILES["mixed"] = PROFILES["all"] + UNSTABLE_FAULTS + DISK_FAULTS + STARVATION_FAULTS
DURATIONS_S = (0.2, 1, 2.5, 3.5, 5, 8)
# An intermittent fault alternates at intervals around the leader timeout of 300 ms.
INTERVAL_RANGE_S = (0.05, 0.6)
SLOW_RTTS_MS = (75, 160)
SLOW_SYNCS_MS = (40, 300, 2500)
# For how long a starved process is stopped, and then runs. The last two need lease extensions.
STARVATION_CYCLES_S = (0.04, 0.01), (0.095, 0.005), (0.25, 0.02), (0.8, 0.05), (2.2, 0.1)
SIGNALS = {"kill": signal.SIGKILL, "terminate": signal.SIGTERM, "pause": signal.SIGSTOP}
RECOVERY_TIMEOUT_S = 25
LATE_RECOVERY_TIMEOUT_S = 90


def describe_fault(site, action, target, disk, nodes):
    return {"action": action, "target": target, "disk": disk, "site": site, "intermittent": False, "upgrade": False,
            "nodes": [node.index for node in nodes], "start_us": read_clock_us(),
            "machines": [machine for node in nodes for machine in node.entry["machines"]]}


class FaultInjector:
    def __init__(self, cluster, random, profile):
        self.cluster, self.random = cluster, random
        self.needs_stale_disks = any("stale" in kind for kind in PROFILES[profile])
        self.schedule = itertools.cycle(random.sample(PROFILES[profile], len(PROFILES[profile])))
        self.healthy_sites = list(cluster.sites)
        self.lock = threading.Lock()
        self.faults = []

    def save_stale_disks(self):
        """Copies each data directory while its node is paused, which is a fault too."""
        for node in self.cluster.nodes if self.needs_stale_disks else ():
            fault = describe_fault(node.site, "pause", "any", None, [node])
            node.save_stale_disk()
            self.faults.append(fault | {"undone_us": read_clock_us(), "end_us": read_clock_us(), "recovered": True})

    def upgrade_nodes(self, idle_s):
        """Restarts one node at a time with this build. The sites' turns overlap, so old, mixed and new sites coexist.

        The city spends idle_s in all between the restarts and after the last.
        """
        sites = self.random.sample(list(self.cluster.sites), len(self.cluster.sites))
        nodes = sorted(self.cluster.nodes, key=lambda node: sites.index(node.site) + self.random.uniform(0, 2))
        for node in nodes:
            time.sleep(0.7 * idle_s / len(nodes))
            if not wait_until(lambda: self._reserve_site(node.site), SHUTDOWN_TIMEOUT_S + 2 * RECOVERY_TIMEOUT_S + LATE_RECOVERY_TIMEOUT_S):
                return  # The site did not recover from another fault, which node.recovery reports.
            node.install_current_build()
            self.cluster.old_nodes.remove(node)
            if not self._run_fault(node.site, "terminate", "any", "intact", upgraded_node=node):
                return
            self.healthy_sites.append(node.site)
        time.sleep(0.3 * idle_s)

    def _reserve_site(self, site):
        with self.lock:
            if site not in self.healthy_sites:
                return False
            self.healthy_sites.remove(site)
            return True

    def inject_until(self, stopped, wait_for_peak):
        """Applies one fault after another until the event `stopped` is set. Threads may call it concurrently."""
        while not stopped.wait(self.random.uniform(0.2, 1)):
            peak_site = wait_for_peak(stopped, self.random)
            with self.lock:
                kind = next(self.schedule, None)
                if not kind or not self.healthy_sites or stopped.is_set():
                    return
                site = self.healthy_sites.pop(self.healthy_sites.index(peak_site) if peak_site in self.healthy_sites
                                              else self.random.randrange(len(self.healthy_sites)))
            if self._run_fault(site, *kind):
                self.healthy_sites.append(site)

    def _run_fault(self, site, action, target, disk, is_intermittent=False, upgraded_node=None):
        nodes = ([upgraded_node] if upgraded_node else [] if action in ("partition", "slow_link", "reload")
                 else self._select_nodes(site, target))
        fault = describe_fault(site, action, target, disk, nodes) | {"intermittent": is_intermittent, "upgrade": bool(upgraded_node)}
        if action == "starve":
            # The rules judge it as a series of pauses.
            fault.update(action="pause", intermittent=True, cycle_s=self.random.choice(STARVATION_CYCLES_S))
        if action in ("partition", "slow_link"):
            others = [other for other in self.cluster.sites if other != site]
            fault["others"] = self.random.sample(others, 1) if target == "pair" else others
        for _ in range(self.random.randint(3, 12) if is_intermittent else 0):
            with self._apply_fault(fault, nodes):
                time.sleep(self.random.uniform(*INTERVAL_RANGE_S))
            time.sleep(self.random.uniform(*INTERVAL_RANGE_S))
        if not is_intermittent:
            with self._apply_fault(fault, nodes):
                applied_us = read_clock_us()
                time.sleep(0 if upgraded_node else self.random.choice(DURATIONS_S))
                fault["in_force_us"] = applied_us, read_clock_us()
        fault["undone_us"] = read_clock_us()
        # A resumed node reports its state from before the pause until it has read its sockets.
        time.sleep(1)
        fault["recovered"] = wait_until(lambda: self.cluster.is_site_ready(site), RECOVERY_TIMEOUT_S)
        fault["health"] = None if fault["recovered"] else [node.get_health() for node in self.cluster.sites[site]]
        # A late recovery stays a violation, but the session continues, so that the other rules see a whole upgrade.
        is_ready = fault["recovered"] or wait_until(lambda: self.cluster.is_site_ready(site), LATE_RECOVERY_TIMEOUT_S)
        self.faults.append(fault | {"end_us": read_clock_us()})
        return is_ready

    def _select_nodes(self, site, target):
        nodes = self.random.sample(self.cluster.sites[site], len(self.cluster.sites[site]))
        health = {node: node.get_health() for node in nodes}
        voters = [node for node in nodes if health[node].get("voter")]
        return {"leader": [node for node in voters if health[node]["leader"]][:1],
                "follower": [node for node in voters if not health[node]["leader"]][:1],
                "any": nodes[:1], "two_voters": voters[:2], "all": nodes}[target]

    def _apply_fault(self, fault, nodes):
        action, site = fault["action"], fault["site"]
        if action == "isolate":
            return self.cluster.apply_link_fault("isolated_nodes", *({"site": site, "index": node.index} for node in nodes))
        if action == "partition":
            return self.cluster.apply_link_fault(
                "partitions", {"sites": [site], "others": fault["others"], "one_way": fault["target"] == "one_way"})
        if action == "slow_link":
            fault["rtt_ms"] = self.random.choice(SLOW_RTTS_MS)
            return self.cluster.apply_link_fault("changed_links", *(
                {"from": site, "to": other, "rtt_ms": fault["rtt_ms"], "jitter_ms": 0} for other in fault["others"]))
        if action == "slow_disk":
            fault["sync_ms"] = self.random.choice(SLOW_SYNCS_MS)
            return self.cluster.apply_link_fault("slowdowns", *(
                {"node": {"site": site, "index": node.index}, "sync_ms": fault["sync_ms"], "processor_fraction": 1} for node in nodes))
        if action == "reload":
            return contextlib.nullcontext(self.cluster.change_files(site))
        if "cycle_s" in fault:
            return starve_nodes(nodes, *fault["cycle_s"])
        return apply_process_fault(action, fault["target"], fault["disk"], nodes)


@contextlib.contextmanager
def starve_nodes(nodes, stopped_s, running_s):
    finished = threading.Event()

    def repeat_pause():
        while not finished.wait(running_s):
            with apply_process_fault("pause", None, None, nodes):
                finished.wait(stopped_s)

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        future = pool.submit(repeat_pause)
        try:
            yield
        finally:
            finished.set()
    future.result()


@contextlib.contextmanager
def apply_process_fault(action, target, disk, nodes):
    for node in nodes:
        node.send_signal(SIGNALS[action])
    yield
    # After SIGTERM a node evacuates its tasks, unless its whole site is stopping.
    exit_timeout_s = SHUTDOWN_TIMEOUT_S if action == "terminate" and target != "all" else EXIT_TIMEOUT_S
    for node in nodes:
        if action == "pause":
            node.send_signal(signal.SIGCONT)
        else:
            node.restart_process(disk if node is nodes[0] else "intact", exit_timeout_s)
