#!/usr/bin/env python3
"""Moves an example's task in a local city, and prints what its consumer sees of each move, as lines of JSON."""

import argparse
import asyncio
import itertools
import json
import shlex
import socket
import subprocess
import sys
import threading
import time
import uuid
from collections import namedtuple
from contextlib import ExitStack
from pathlib import Path

from steps import FAULTS, MOVES, ORIGIN, LocalCity, wait_until

EXAMPLES = Path(__file__).resolve().parent.parent
# A phase is over once this many frames or tokens have followed it.
SETTLING_COUNT = 30

Arrival = namedtuple("Arrival", ["time_s", "index"])


class Observer:
    """Runs an example's programs, and records the arrival time and the sequence number of each frame or token."""

    def __init__(self, arguments, cleanup):
        self.arguments = arguments
        self.cleanup = cleanup
        self.arrivals = []
        self.errors = []
        self.allows_state_loss = False  # After a fault, a task continues from an older checkpoint.

    def start_program(self, *arguments):
        process = self.cleanup.enter_context(subprocess.Popen(arguments, stdout=subprocess.PIPE))
        self.cleanup.callback(process.kill)
        return process.stdout

    def start_gateway(self, *options):
        """Returns its base URL."""
        options = ["--dir", self.arguments.dir, "--site", ORIGIN, "--listen", "127.0.0.1:0", *options]
        return self.start_program(*shlex.split(self.arguments.edgebid), "gateway", *options).readline().decode().strip()

    def start_thread(self, function, *arguments):
        def run_function():
            try:
                function(*arguments)
            except (OSError, ValueError) as error:
                self.errors.append(repr(error))

        threading.Thread(target=run_function, daemon=True).start()

    def is_streaming(self):
        return True


class CameraObserver(Observer):
    FRAMES_PER_VEHICLE = 60
    FIRST_CROSSING_INDEX = 35

    def create_task_fields(self):
        results = self.start_program(sys.executable, EXAMPLES / "camera/consumer.py", "0")
        port = int(results.readline().split()[-1])
        self.start_thread(self.read_results, results)
        fields = {"kind": "camera", "model": "detector", "uplink_mbps": 4, "on_origin_unreachable": "return"}
        return {**fields, "parameters": f"127.0.0.1:{port}"}

    async def start_stream(self, city, fields, machine):
        """Returns the id of its task."""
        task_id = f"camera-{uuid.uuid4().hex[:8]}"
        await city.submit_task(task_id, host=self.arguments.host, machine=machine, **fields)
        clip = self.arguments.dir / "clip.mp4"
        if not clip.exists():
            subprocess.run([EXAMPLES / "camera/generate-clip", clip], check=True)
        # It keeps the port from other programs. It does not listen, so the gateway can bind the port too.
        reservation = self.cleanup.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        port = reservation.getsockname()[1]
        self.start_gateway("--tcp", f"{task_id}=127.0.0.1:{port}")
        self.start_program(sys.executable, EXAMPLES / "camera/sender.py", clip, "127.0.0.1", str(port))
        return task_id

    def read_results(self, lines):
        last = None
        for result in map(json.loads, lines):
            if result["accepted"]:
                if last:
                    self.check_result(last, result)
                self.arrivals.append(Arrival(time.monotonic(), result["frame_index"]))
                last = result

    def check_result(self, last, result):
        if not self.allows_state_loss and result["processed_frame_count"] != last["processed_frame_count"] + 1:
            self.errors.append(f"processed_frame_count did not advance by 1: {last}, then {result}")
        if result["frame_index"] - last["frame_index"] >= self.FRAMES_PER_VEHICLE // 3:
            return  # A vehicle can cross unseen in a gap of this length.
        crossing_counts = [(each["frame_index"] - self.FIRST_CROSSING_INDEX) // self.FRAMES_PER_VEHICLE for each in (last, result)]
        if result["vehicle_count"] - last["vehicle_count"] != crossing_counts[1] - crossing_counts[0]:
            self.errors.append(f"vehicle_count does not follow the clip: {last}, then {result}")


class ChatObserver(Observer):
    """Asks for one long reply after another. The model counts, so the text alone shows a lost or repeated token."""

    REPLY_TOKEN_COUNT = 450
    WORD_COUNT = 1000

    replying = False

    def create_task_fields(self):
        """Only the fillers of a shed and a change use them. The gateway then changes its task back."""
        return {"kind": "chat", "model": "assistant", "uplink_mbps": 1, "parameters": '{"authorization_sha256": "", "idle_timeout_s": 3600}'}

    async def start_stream(self, city, _fields, _machine):
        counts = map(str, [self.arguments.history_token_count, self.REPLY_TOKEN_COUNT])
        self.start_thread(self.read_chunks, self.start_program("node", EXAMPLES / "measure/stream_chats.cjs", self.start_gateway(), *counts))
        await wait_for_stream(self)
        return next(task["id"] for task in (await city.call_origin("GET", "/v1/tasks"))["tasks"] if task["ready"])

    def read_chunks(self, lines):
        numbers, first_usage = [], None
        for chunk in map(json.loads, lines):
            for number in (int(word) for choice in chunk["choices"] for word in choice["delta"].get("content", "").split()):
                half = self.WORD_COUNT // 2
                advance = (number - numbers[-1] + half) % self.WORD_COUNT - half if numbers else 1
                self.arrivals.append(Arrival(time.monotonic(), (self.arrivals[-1].index if self.arrivals else 0) + advance))
                numbers.append(number)
            self.replying = 0 < len(numbers) < self.REPLY_TOKEN_COUNT
            if chunk["usage"]:
                usage = chunk["usage"]["prompt_tokens"], chunk["usage"]["completion_tokens"]
                first_usage = first_usage or usage
                if len(numbers) != self.REPLY_TOKEN_COUNT or usage != (first_usage[0], self.REPLY_TOKEN_COUNT):
                    self.errors.append(f"a reply has {len(numbers)} tokens and the usage {usage}, but the first had {first_usage}")
                numbers = []
        self.errors.append("the OpenAI client has exited")

    def is_streaming(self):
        return self.replying


def summarize_streams(streams):
    intervals = [interval for arrivals in streams for interval in itertools.pairwise(arrivals)]
    advances = [later.index - earlier.index for earlier, later in intervals]
    return {
        "received_count": len(advances),
        "lost_count": sum(advance - 1 for advance in advances if advance > 1),
        "repeated_count": sum(1 - advance for advance in advances if advance < 1),
        "longest_pause_ms": round(1000 * max(later.time_s - earlier.time_s for earlier, later in intervals)),
    }


async def wait_for_stream(observer):
    expected_count = len(observer.arrivals) + SETTLING_COUNT
    await wait_until("the stream continues", lambda: observer.errors or len(observer.arrivals) >= expected_count)
    if observer.errors:
        sys.exit(observer.errors[0])


async def collect_arrivals(observer):
    """Returns the arrivals since the last call. They start with that call's last one, so that no interval is omitted."""
    await wait_for_stream(observer)
    arrivals = observer.arrivals.copy()
    del observer.arrivals[: len(arrivals) - 1]
    return arrivals


async def measure_steps(observers, arguments):
    task_fields = [observer.create_task_fields() for observer in observers]
    city = LocalCity(arguments.dir, [], task_fields[0])
    for observer, fields, machine in zip(observers, task_fields, arguments.machines):
        city.task_ids.append(await observer.start_stream(city, fields, machine))
    moves_in_stream = []
    recorder = asyncio.create_task(city.record_executions(lambda: moves_in_stream.append(observers[0].is_streaming())))
    await wait_until("the first execution is recorded", lambda: city.executions)
    await asyncio.gather(*map(collect_arrivals, observers))
    moves_in_stream.clear()
    for name in arguments.steps:
        observers[0].allows_state_loss = name in FAULTS
        async for phase in (MOVES | FAULTS)[name](city):
            # A move that begins by itself while the streams settle, such as a return, belongs to the next phase.
            counts = {"move_count": len(moves_in_stream), "mid_stream_move_count": sum(moves_in_stream)}
            moves_in_stream.clear()
            streams = await asyncio.gather(*map(collect_arrivals, observers))
            print(json.dumps({"example": arguments.example, "phase": phase, **counts, **summarize_streams(streams)}), flush=True)
    recorder.cancel()
    return city


async def run_measurement(arguments):
    with ExitStack() as cleanup:
        observers = [OBSERVERS[arguments.example](arguments, cleanup) for _ in arguments.machines]
        city = await measure_steps(observers, arguments)
    for task_id in city.task_ids:
        await city.call_origin("DELETE", f"/v1/tasks/{task_id}")


OBSERVERS = {"camera": CameraObserver, "chat": ChatObserver}
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("example", choices=OBSERVERS)
parser.add_argument("--dir", type=Path, required=True, help="the directory of cluster up, with the example's executor.json")
parser.add_argument("--steps", nargs="+", choices=[*MOVES, *FAULTS], default=[*MOVES], help="default: all but the faults")
parser.add_argument("--history-token-count", type=int, default=200, help="of the chat")
parser.add_argument("--edgebid", default=shlex.quote(str(EXAMPLES.parent / "bin/edgebid")), help="the command line that runs edgebid")
parser.add_argument("--host", default=ORIGIN, help="where the cameras start. Only wan-cut supports a site other than the origin")
parser.add_argument("--machines", type=int, nargs="+", default=[0], help="a camera starts on each of these machines of --host")
asyncio.run(run_measurement(parser.parse_args()))
