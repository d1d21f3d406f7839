#!/usr/bin/env python3
"""Runs a gateway with the link delays and partitions of its local city, which otherwise apply only between nodes.

Usage: emulate_links.py GATEWAY.py --dir DIR --site SITE ...
"""

import argparse
import asyncio
import contextlib
import json
import runpy
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "common"))

import task_follower
from site_api import add_site_options

PARTITION_POLL_INTERVAL_S = 0.1
READ_BYTES = 1 << 16

open_direct_connection = task_follower.open_connection
relays = set()


def read_emulation_file(name):
    return json.loads((arguments.dir / "emulation" / name).read_bytes())


def get_round_trip_s(site):
    links = read_emulation_file("links.json")
    return next(link["rtt_ms"] for link in links if {link["from"], link["to"]} == {arguments.site, site}) / 1000


async def wait_while_partitioned():
    while any(arguments.site in partition["sites"] for partition in read_emulation_file("faults.json")["partitions"]):
        await asyncio.sleep(PARTITION_POLL_INTERVAL_S)


async def relay_with_delay(reader, writer, delay_s):
    in_flight = asyncio.Queue()

    async def receive_data():
        with contextlib.suppress(OSError):
            while data := await reader.read(READ_BYTES):
                in_flight.put_nowait((time.monotonic() + delay_s, data))
        in_flight.put_nowait((time.monotonic() + delay_s, b""))

    async def deliver_data():
        while True:
            arrival_s, data = await in_flight.get()
            await asyncio.sleep(arrival_s - time.monotonic())
            await wait_while_partitioned()
            if not data or writer.is_closing():
                return writer.close()
            writer.write(data)

    await asyncio.gather(receive_data(), deliver_data())


async def open_delayed_connection(execution):
    if execution.site == arguments.site:
        return await open_direct_connection(execution)
    round_trip_s = get_round_trip_s(execution.site)
    await wait_while_partitioned()
    await asyncio.sleep(round_trip_s)  # The TCP handshake.
    task_reader, task_writer = await open_direct_connection(execution)
    gateway_socket, relay_socket = socket.socketpair()
    relay_reader, relay_writer = await asyncio.open_connection(sock=relay_socket)
    for reader, writer in ((relay_reader, task_writer), (task_reader, relay_writer)):
        relay = asyncio.create_task(relay_with_delay(reader, writer, round_trip_s / 2))
        relays.add(relay)
        relay.add_done_callback(relays.discard)
    return await asyncio.open_connection(sock=gateway_socket)


parser = argparse.ArgumentParser(description=__doc__)
add_site_options(parser)
arguments, _ = parser.parse_known_args()
task_follower.open_connection = open_delayed_connection
del sys.argv[0]
runpy.run_path(sys.argv[0], run_name="__main__")
