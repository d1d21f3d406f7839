"""A task with a state file of 20 MiB, as a one-task command or, with the argument "server", in a model server.

The file starts with the number of its stops and the digest of the rest. Each stop changes a part of it. The endpoint
is that number, or "corrupt".
"""

import hashlib
import json
import os
import socket
import sys

BODY_BYTES = 20 << 20
HEADER_BYTES = 1 + 32
CHANGE_BYTES = 100_000

connection = socket.socket(socket.AF_UNIX)
connection.connect(os.environ["EDGEBID_SOCKET"])
reader = connection.makefile("r")
paths_by_id: dict[str, str] = {}


def send_report(*words: str) -> None:
    """Sends one report on the control socket."""
    connection.sendall(("edgebid:" + " ".join(word for word in words if word) + "\n").encode())


def change_state(path: str, offset: int, length: int, stop_count: int) -> None:
    """Overwrites `length` bytes of the body from `offset` on, and then the header."""
    with open(path, "r+b") as file:
        file.seek(HEADER_BYTES + offset)
        file.write(os.urandom(length))
        file.seek(HEADER_BYTES)
        digest = hashlib.sha256(file.read()).digest()
        file.seek(0)
        file.write(bytes([stop_count]) + digest)


def read_stop_count(path: str) -> int | None:
    """Returns None if the body does not match its digest."""
    with open(path, "rb") as file:
        content = file.read()
    return content[0] if hashlib.sha256(content[HEADER_BYTES:]).digest() == content[1:HEADER_BYTES] else None


def start_task(task_id: str, path: str) -> None:
    """Creates the state if there is none, and reports readiness."""
    paths_by_id[task_id] = path
    if os.path.getsize(path) == 0:
        change_state(path, 0, BODY_BYTES, 0)
        send_report("checkpoint_file", task_id)
    stop_count = read_stop_count(path)
    send_report("ready", task_id, "corrupt" if stop_count is None else f"stops-{stop_count}")


def stop_task(task_id: str) -> None:
    """Reports the final state with its changed ranges, without waiting for `saved`."""
    path = paths_by_id.pop(task_id, None)
    if path is not None:
        stop_count = (read_stop_count(path) or 0) + 1
        offset = stop_count * 3 * CHANGE_BYTES
        change_state(path, offset, CHANGE_BYTES, stop_count)
        send_report("checkpoint_file", task_id, f"0+{HEADER_BYTES}", f"{HEADER_BYTES + offset}+{CHANGE_BYTES}")
    send_report("stopped", task_id)


def main() -> None:
    """Follows the node's instructions."""
    send_report("subscribe")
    if sys.argv[1:] == ["server"]:
        send_report("loaded")
    for line in reader:
        instruction = json.loads(line)
        task_id = instruction.get("id", "")
        if instruction["op"] == "prepare":
            send_report("prepared", task_id)
        elif instruction["op"] == "start":
            start_task(task_id, instruction["checkpoint_file"])
        elif instruction["op"] == "checkpoint":
            send_report("checkpoint_file", task_id)
        elif instruction["op"] == "stop":
            stop_task(task_id)


main()
