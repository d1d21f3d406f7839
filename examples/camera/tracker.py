#!/usr/bin/env python3
"""The detector as a model server on the control socket. Each camera's state also has a gallery of embeddings, as a tracker's does."""

import json, os, queue, socket, threading, zlib
from detector import Camera

EMBEDDING_BYTES, EMBEDDING_COUNT = 2048, int(os.environ.get("EMBEDDING_COUNT", 2048))
CHECKPOINT_INTERVAL_S = 5
connection = socket.socket(socket.AF_UNIX)
connection.connect(os.environ["EDGEBID_SOCKET"])
report_lock, queues_by_id = threading.Lock(), {}


def send_report(*words):
    with report_lock:
        connection.sendall(f"edgebid:{' '.join(words)}\n".encode())


class Tracker(Camera):
    """Its state file has the gallery, and then the detector's state as JSON. So a checkpoint changes few of its bytes."""

    def __init__(self, start):
        self.path = start["checkpoint_file"]
        with open(self.path, "rb") as file:
            self.gallery = bytearray(file.read(EMBEDDING_BYTES * EMBEDDING_COUNT) or os.urandom(EMBEDDING_BYTES * EMBEDDING_COUNT))
            state = file.read()
        self.restored_checksum = zlib.crc32(self.gallery)
        super().__init__(start | {"state": state, "consumer": start["parameters"]})

    def publish_result(self, frame_index, vehicle_offset):
        vehicle_count = self.state["vehicle_count"]
        super().publish_result(frame_index, vehicle_offset)
        with self.lock:
            if self.state["vehicle_count"] > vehicle_count:
                offset = vehicle_count % EMBEDDING_COUNT * EMBEDDING_BYTES
                self.gallery[offset:offset + EMBEDDING_BYTES] = os.urandom(EMBEDDING_BYTES)  # Stands in for the vehicle's embedding.

    def write_state(self):
        with self.lock, open(self.path, "r+b") as file:
            file.write(self.gallery)
            file.write(json.dumps(self.state).encode())
            file.truncate()
            return zlib.crc32(self.gallery)

    def stop_frames(self):
        with self.lock, self.listener:
            self.stopped = True
            self.listener.shutdown(socket.SHUT_RDWR)


def run_task(task_id, instructions, acknowledgements):
    tracker = None
    while True:
        try:
            instruction = instructions.get(timeout=CHECKPOINT_INTERVAL_S)
        except queue.Empty:
            instruction = {"op": "checkpoint"}
        if instruction["op"] == "prepare":
            send_report("prepared", task_id)
        elif instruction["op"] == "start":
            try:
                tracker = Tracker(instruction)
            except (OSError, TypeError, ValueError) as error:
                send_report("failed", task_id, repr(error))
                continue
            print(f"{instruction['task']} starts with gallery {tracker.restored_checksum:08x}", flush=True)
            send_report("ready", task_id)
        elif tracker:
            if instruction["op"] == "stop":
                tracker.stop_frames()
            checksum = tracker.write_state()
            send_report("checkpoint_file", task_id)
            acknowledgements.get()
            if tracker.stopped:
                print(f"{tracker.identity['task']} stops with gallery {checksum:08x}", flush=True)
        if instruction["op"] == "stop":
            del queues_by_id[task_id]
            return send_report("stopped", task_id)


send_report("subscribe")
send_report("loaded")
for message in map(json.loads, connection.makefile()):
    if message["id"] not in queues_by_id:
        queues_by_id[message["id"]] = queue.Queue(), queue.Queue()
        threading.Thread(target=run_task, args=(message["id"], *queues_by_id[message["id"]]), daemon=True).start()
    queues_by_id[message["id"]][message["op"] == "saved"].put(message)
