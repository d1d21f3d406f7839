#!/usr/bin/env python3
"""A model server that finds a bright vehicle in each frame, and counts those that cross the middle from left to right.

A task's parameters are the HOST:PORT of its consumer, which gets each result as a UDP datagram.
"""

import argparse
import asyncio
import json
import time
from urllib.parse import urlsplit

from json_streams import read_message
from model_server import Task, serve_tasks

BRIGHT_PIXELS = bytes(value >= 200 for value in range(256))


def load_detector(load_time_s):
    """Stands in for loading weights. Returns a function from a gray image to the [x, y] of a vehicle, or None."""
    time.sleep(load_time_s)

    def detect_vehicle(pixels, width):
        index = pixels.translate(BRIGHT_PIXELS).find(b"\1" * 4)
        return None if index < 0 else [index % width, index // width]

    return detect_vehicle


class CameraTask(Task):
    def __init__(self, detect_vehicle):
        self.detect_vehicle = detect_vehicle
        self.state = {"frame_index": None, "processed_frame_count": 0, "vehicle_count": 0, "approaching": False}
        self.identity = None
        self.consumer = None

    async def restore_state(self, instruction):
        if instruction["checkpoint"]:
            self.state = json.loads(instruction["checkpoint"])
        self.identity = {key: instruction.get(key) for key in ("origin", "task", "fencing_token")}
        if self.consumer is None:
            address = urlsplit("//" + instruction["parameters"])
            if not (address.hostname and address.port):
                raise ValueError("parameters must be the HOST:PORT of the consumer")
            self.consumer, _ = await asyncio.get_running_loop().create_datagram_endpoint(
                asyncio.DatagramProtocol, remote_addr=(address.hostname, address.port)
            )

    def get_checkpoint(self):
        return json.dumps(self.state)

    async def serve_gateway(self, reader, _writer):
        while True:
            frame = await read_message(reader)
            pixels = await reader.readexactly(frame["width"] * frame["height"])
            # A gateway begins each connection with its newest frame, which the last execution may have had.
            if frame["index"] != self.state["frame_index"]:
                position = await asyncio.to_thread(self.detect_vehicle, pixels, frame["width"])
                self.publish_result(frame, position)

    def publish_result(self, frame, position):
        """Has no await, so that a checkpoint covers exactly the published results."""
        state = self.state
        state["frame_index"] = frame["index"]
        state["processed_frame_count"] += 1
        if position:
            approaching = position[0] < frame["width"] // 2
            if state["approaching"] and not approaching:
                state["vehicle_count"] += 1
            state["approaching"] = approaching
        self.consumer.sendto(json.dumps({**self.identity, **state, "position": position}).encode())

    def close(self):
        if self.consumer:
            self.consumer.abort()


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--load-time-s", type=float, default=5)
detector = load_detector(parser.parse_args().load_time_s)
asyncio.run(serve_tasks(lambda: CameraTask(detector)))
