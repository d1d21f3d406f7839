"""Runs one live session: a cluster under load and faults, recorded in a directory."""

import concurrent.futures
import contextlib
import json
import os
import pathlib
import random
import subprocess
import sys
import threading
import time

import server
from city import generate_city
from cluster import DEFAULT_STOP_TIMEOUT_MS, start_cluster
from faults import FaultInjector
from followers import follow_site
from records import read_clock_us, write_json_lines
from workloads import MODELS, WORKLOADS

WARM_UP_S = 4
PROBE_PERIOD_S = 0.05
TOOL_DIRECTORY = pathlib.Path(__file__).resolve().parent
# The sandbox shows task.py to the server only if the command names it.
SERVER_COMMAND = [sys.executable, "-I", "-S", str(TOOL_DIRECTORY / "server.py"), str(TOOL_DIRECTORY / "task.py")]


def create_model_settings(options):
    """Returns the process executor's settings by model, or None for simulated tasks."""
    settings = {"command": SERVER_COMMAND,
                "server": {"max_tasks": 50, "weights_mib": options.weights_mib, "load_time_s": server.LOAD_TIME_S}}
    return {"process": {"*": {}}, "server": dict.fromkeys(MODELS, settings)}.get(options.executor)


def measure_stalls(stopped, path):
    """Returns how late a sleep plus an fsync finished, as a measure of host load that involves no node."""
    samples = []
    with open(path, "wb", buffering=0) as file:
        while not stopped.is_set():
            start_us = read_clock_us()
            time.sleep(PROBE_PERIOD_S)
            file.write(b".")
            os.fsync(file.fileno())
            samples.append({"time_us": start_us, "load_average": os.getloadavg()[0],
                            "stall_ms": round((read_clock_us() - start_us) / 1000 - PROBE_PERIOD_S * 1000, 1)})
    return samples


@contextlib.contextmanager
def start_consumer(directory, settings_by_model, stop_timeout_ms=None):
    """Yields the consumer's port and the arguments of `cluster up` that run task.py, then saves the reports."""
    command = [sys.executable, "-I", "-S", str(TOOL_DIRECTORY / "task.py")]
    models = {name: {"command": command} | settings for name, settings in settings_by_model.items()}
    (directory / "executor.json").write_text(json.dumps({"models": models} | ({"stop_timeout_ms": stop_timeout_ms} if stop_timeout_ms else {})))
    with subprocess.Popen([sys.executable, TOOL_DIRECTORY / "consumer.py"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as consumer:
        try:
            yield int(consumer.stdout.readline()), ("--process-executor", directory / "executor.json")
        finally:
            (directory / "reports.jsonl").write_bytes(consumer.communicate()[0])


@contextlib.contextmanager
def follow_events(cluster, directory):
    """Follows every site's events during the block, then reads them again from the start and saves all streams."""
    finished = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(4 * len(cluster.sites)) as pool:
        futures = [pool.submit(follow_site, nodes, name, finished)
                   for nodes in cluster.sites.values() for name in ("steady", "hopping", "filtered")]
        try:
            yield
        finally:
            finished.set()
        futures += [pool.submit(follow_site, nodes[::-1], "replay", finished) for nodes in cluster.sites.values()]
    write_json_lines(directory / "streams.jsonl", [future.result() for future in futures])


def run_session(options):
    directory = options.directory
    directory.mkdir(parents=True)
    driver_class = WORKLOADS[options.workload]
    city = generate_city(random.Random(options.seed), options.sites, driver_class.has_policies)
    for site in city["sites"] if options.sync_ms else ():
        site["disk"] = {"sync_p50_ms": options.sync_ms, "sync_p99_ms": 3 * options.sync_ms}
    (directory / "city.json").write_text(json.dumps(city))
    models = create_model_settings(options)
    stop_timeout_ms = (options.stop_timeout_ms or DEFAULT_STOP_TIMEOUT_MS) if models else 0
    with contextlib.ExitStack() as stack:
        consumer_port, arguments = (stack.enter_context(start_consumer(directory, models, options.stop_timeout_ms))
                                    if models else (None, ()))
        arguments += tuple(f"--jvm-option={option}" for option in options.jvm_option)
        cluster = stack.enter_context(
            start_cluster(directory / "city.json", directory / "cluster", options.processes_per_site, arguments, options.upgrade_from))
        driver = driver_class(cluster, random.Random(f"load-{options.seed}"), consumer_port)
        if options.executor == "server":
            driver.long_behaviors = server.BEHAVIORS
        if options.upgrade_from:
            # Release 0.5.0 has no control socket.
            driver.long_behaviors = [behavior for behavior in driver.long_behaviors if not behavior.endswith("socket")]
        stack.enter_context(follow_events(cluster, directory))
        injector = FaultInjector(cluster, random.Random(f"faults-{options.seed}"), options.faults)
        stopped = threading.Event()
        try:
            with concurrent.futures.ThreadPoolExecutor(options.concurrent_faults + 2) as pool:
                try:
                    stalls = pool.submit(measure_stalls, stopped, directory / "fsync-probe")
                    futures = [pool.submit(driver.send_until, stopped, options.rate)]
                    time.sleep(WARM_UP_S)
                    injector.save_stale_disks()
                    futures += [pool.submit(injector.inject_until, stopped, driver.wait_for_peak)
                                for _ in range(options.concurrent_faults)]
                    if options.upgrade_from:
                        injector.upgrade_nodes(options.duration_s)
                    else:
                        time.sleep(options.duration_s)
                finally:
                    stopped.set()
            for future in futures:
                future.result()
            driver.repeat_keyed_requests()
            # A move may follow one that waits for a stop.
            time.sleep(driver.settle_s + 2 * stop_timeout_ms / 1000)
            end_us = read_clock_us()
            driver.read_final_views()
            driver.read_final_events()
            time.sleep(0.5)
            exited_nodes = [[node.site, node.index] for node in cluster.nodes if not node.is_alive()]
            (directory / "session.json").write_text(
                json.dumps({"end_us": end_us, "exited_nodes": exited_nodes, "executor": options.executor, "weights_mib": options.weights_mib,
                            "is_upgrade": bool(options.upgrade_from), "broken_slots": driver.broken_slots, "stop_timeout_ms": stop_timeout_ms}))
            write_json_lines(directory / "stalls.jsonl", stalls.result())
        finally:
            write_json_lines(directory / "calls.jsonl", sorted(driver.calls, key=lambda call: call["sent_us"]))
            write_json_lines(directory / "faults.jsonl", injector.faults + driver.faults)
