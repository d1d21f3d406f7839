#!/usr/bin/env python3
"""Moves an example's task in a local city, and prints what its consumer sees of each move, as lines of JSON."""

import argparse
import asyncio
import http.client
import itertools
import json
import subprocess
import sys
import threading
import time
import urllib.request
import uuid
from collections import namedtuple
from contextlib import ExitStack
from pathlib import Path

EXAMPLES = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(EXAMPLES / "common"))

from steps import FAULTS, MOVES, ORIGIN, LocalCity, wait_until

# A phase is over once this many frames or tokens have followed it.
SETTLING_COUNT = 30

Arrival = namedtuple("Arrival", ["time_s", "index"])


class Observer:
    """Runs an example's programs, and records the arrival time and the sequence number of each frame or token."""

    def __init__(self, directory, cleanup):
        self.directory = directory
        self.cleanup = cleanup
        self.arrivals = []
        self.errors = []
        self.allows_state_loss = False  # After a fault, a task continues from an older checkpoint.

    def start_program(self, *arguments):
        process = self.cleanup.enter_context(subprocess.Popen([sys.executable, *arguments], stdout=subprocess.PIPE))
        self.cleanup.callback(process.terminate)
        return process.stdout

    def start_gateway(self, example, *arguments):
        programs = [EXAMPLES / "measure/emulate_links.py", EXAMPLES / example / "gateway.py"]
        return self.start_program(*programs, "--dir", self.directory, "--site", ORIGIN, *arguments)

    def start_thread(self, function, *arguments):
        def run_function():
            try:
                function(*arguments)
            except (OSError, ValueError, http.client.HTTPException) as error:
                self.errors.append(repr(error))

        threading.Thread(target=run_function, daemon=True).start()

    def is_streaming(self):
        return True


class CameraObserver(Observer):
    FRAMES_PER_VEHICLE = 60
    FIRST_CROSSING_INDEX = 35

    def create_task_fields(self):
        results = self.start_program(EXAMPLES / "camera/consumer.py", "--port", "0")
        port = int(results.readline().split()[-1])
        self.start_thread(self.read_results, results)
        fields = {"kind": "camera", "model": "detector", "uplink_mbps": 4, "on_origin_unreachable": "return"}
        return {**fields, "parameters": f"127.0.0.1:{port}"}

    def start_stream(self, task_id):
        clip = self.directory / "clip.mp4"
        if not clip.exists():
            subprocess.run([EXAMPLES / "camera/generate-clip", clip], check=True)
        self.start_gateway("camera", task_id, clip)

    def read_results(self, lines):
        last = None
        for result in map(json.loads, lines):
            if result["accepted"]:
                if last:
                    self.check_result(last, result)
                self.arrivals.append(Arrival(result["arrival_s"], result["frame_index"]))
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

    HISTORY_BYTES = 100 << 10
    REPLY_TOKEN_COUNT = 450
    WORD_COUNT = 1000
    WORD_BYTES = len(" 0000")

    replying = False

    def create_task_fields(self):
        return {"kind": "chat", "model": "assistant", "uplink_mbps": 1}

    def start_stream(self, task_id):
        port = int(self.start_gateway("chat", "--port", "0").readline().split()[-1])
        self.start_thread(self.send_messages, f"http://127.0.0.1:{port}/{task_id}?max_tokens={self.REPLY_TOKEN_COUNT}")

    def send_messages(self, url):
        history = "".join(f" {index % self.WORD_COUNT:04}" for index in range(self.HISTORY_BYTES // self.WORD_BYTES))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        prompt_token_counts = []
        for message in itertools.chain([history], itertools.repeat("Go on.")):
            with opener.open(url, message.encode()) as reply:
                prompt_token_counts.append(int(reply.headers["Prompt-Token-Count"]))
                self.read_reply(reply)
            growths = {later - earlier for earlier, later in itertools.pairwise(prompt_token_counts)}
            if len(growths) > 1 or min(growths, default=self.REPLY_TOKEN_COUNT) < self.REPLY_TOKEN_COUNT:
                self.errors.append(f"equal turns did not grow the history equally: {prompt_token_counts}")

    def read_reply(self, reply):
        word_count, last_number = 0, None
        while len(word := reply.read(self.WORD_BYTES)) == self.WORD_BYTES:
            number, half = int(word), self.WORD_COUNT // 2
            advance = 1 if last_number is None else (number - last_number + half) % self.WORD_COUNT - half
            self.arrivals.append(Arrival(time.monotonic(), (self.arrivals[-1].index if self.arrivals else 0) + advance))
            word_count, last_number = word_count + 1, number
            self.replying = word_count < self.REPLY_TOKEN_COUNT
        if word_count != self.REPLY_TOKEN_COUNT:
            self.errors.append(f"a reply has {word_count} tokens instead of {self.REPLY_TOKEN_COUNT}")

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
    task_ids = [f"{arguments.example}-{uuid.uuid4().hex[:8]}" for _ in observers]
    task_fields = [observer.create_task_fields() for observer in observers]
    city = LocalCity(arguments.dir, task_ids, task_fields[0])
    for observer, task_id, fields, machine in zip(observers, task_ids, task_fields, arguments.machines):
        await city.submit_task(task_id, host=arguments.host, machine=machine, **fields)
        observer.start_stream(task_id)
    moves_in_stream = []
    recorder = asyncio.create_task(city.record_executions(lambda: moves_in_stream.append(observers[0].is_streaming())))
    await asyncio.gather(*map(collect_arrivals, observers))
    moves_in_stream.clear()
    for name in arguments.steps:
        observers[0].allows_state_loss = name in FAULTS
        async for phase in (MOVES | FAULTS)[name](city):
            streams = await asyncio.gather(*map(collect_arrivals, observers))
            counts = {"move_count": len(moves_in_stream), "mid_stream_move_count": sum(moves_in_stream)}
            print(json.dumps({"example": arguments.example, "phase": phase, **counts, **summarize_streams(streams)}), flush=True)
            moves_in_stream.clear()
    recorder.cancel()
    return city


async def run_measurement(arguments):
    with ExitStack() as cleanup:
        observers = [OBSERVERS[arguments.example](arguments.dir, cleanup) for _ in arguments.machines]
        city = await measure_steps(observers, arguments)
    for task_id in city.task_ids:
        await city.call_origin("DELETE", f"/v1/tasks/{task_id}")


OBSERVERS = {"camera": CameraObserver, "chat": ChatObserver}
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("example", choices=OBSERVERS)
parser.add_argument("--dir", type=Path, required=True, help="the directory of cluster up, with the example's executor.json")
parser.add_argument("--steps", nargs="+", choices=[*MOVES, *FAULTS], default=[*MOVES], help="default: all but the faults")
parser.add_argument("--host", default=ORIGIN, help="where the tasks start. Only wan-cut supports a site other than the origin")
parser.add_argument("--machines", type=int, nargs="+", default=[0], help="a task starts on each of these machines of --host")
asyncio.run(run_measurement(parser.parse_args()))
