"""Runs one live session: a cluster under load and faults, recorded in a directory."""

import concurrent.futures
import json
import os
import random
import threading
import time

from city import generate_city
from cluster import start_cluster
from faults import FaultInjector
from load import LoadDriver
from records import read_clock_us, write_json_lines

WARM_UP_S = 4
SETTLE_S = 10
PROBE_PERIOD_S = 0.05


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


def run_session(options):
    directory = options.directory
    directory.mkdir(parents=True)
    (directory / "city.json").write_text(json.dumps(generate_city(random.Random(options.seed), options.sites)))
    with start_cluster(directory / "city.json", directory / "cluster", options.processes_per_site) as cluster:
        driver = LoadDriver(cluster, random.Random(f"load-{options.seed}"))
        injector = FaultInjector(cluster, random.Random(f"faults-{options.seed}"), options.faults)
        stopped = threading.Event()
        try:
            with concurrent.futures.ThreadPoolExecutor(options.concurrent_faults + 2) as pool:
                try:
                    stalls = pool.submit(measure_stalls, stopped, directory / "fsync-probe")
                    futures = [pool.submit(driver.send_until, stopped, options.rate)]
                    time.sleep(WARM_UP_S)
                    for node in cluster.nodes:
                        node.save_stale_disk()
                    futures += [pool.submit(injector.inject_until, stopped) for _ in range(options.concurrent_faults)]
                    time.sleep(options.duration_s)
                finally:
                    stopped.set()
            for future in futures:
                future.result()
            driver.repeat_keyed_requests()
            time.sleep(SETTLE_S)
            end_us = read_clock_us()
            driver.read_final_views()
            time.sleep(0.5)
            exited_nodes = [[node.site, node.index] for node in cluster.nodes if not node.is_alive()]
            (directory / "session.json").write_text(json.dumps({"end_us": end_us, "exited_nodes": exited_nodes}))
            write_json_lines(directory / "stalls.jsonl", stalls.result())
        finally:
            write_json_lines(directory / "calls.jsonl", sorted(driver.calls, key=lambda call: call["sent_us"]))
            write_json_lines(directory / "faults.jsonl", injector.faults)
