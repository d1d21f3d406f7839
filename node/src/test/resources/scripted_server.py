"""A model server whose tasks behave as their parameters say. It appends each instruction to the file instructions."""

import json
import os
import signal
import socket
import sys
import time

tasks = {}
listeners = {}


def print_report(*words):
    sys.stdout.buffer.write(("edgebid:" + " ".join(words) + "\n").encode())
    sys.stdout.flush()


def wait_for_file(name):
    while not os.path.exists(name):
        time.sleep(0.01)


def exit_on_request(*_):
    wait_for_file("exit")
    os._exit(0)


with open("launches", "a") as file:
    print(os.environ.get("EDGEBID_DEVICES", "none"), file=file)
if "slow-exit" in sys.argv:
    signal.signal(signal.SIGTERM, exit_on_request)
if "slow-load" in sys.argv:
    wait_for_file("load")
print_report("loaded")

for line in sys.stdin.buffer:
    with open("instructions", "ab") as file:
        file.write(line)
    instruction = json.loads(line)
    op, id = instruction["op"], instruction["id"]
    if instruction.get("parameters") == "close-others":
        listeners.clear()
    if "parameters" in instruction:
        tasks[id] = instruction
    behavior = tasks[id]["parameters"].split(" ")[0]
    if op == "prepare":
        if behavior == "slow-prepare":
            wait_for_file("prepare-" + instruction["checkpoint"])
        if behavior == "garbage":
            print_report("ready", id)
            print_report("checkpoint", id, "too-early")
        print_report("prepared", id)
    elif op == "start":
        if behavior == "crash":
            sys.exit("cannot serve " + " or ".join(task["parameters"] for task in tasks.values()))
        if behavior == "listen":
            listeners[id] = socket.create_server(("", instruction["port"]))
        if behavior == "closed-port":
            socket.create_server(("", instruction["port"])).close()
        if "report-early" in instruction["parameters"]:
            print_report("checkpoint", id, instruction["checkpoint"] + "+last")
        if behavior == "log":
            print("opening", instruction["parameters"], file=sys.stderr, flush=True)
        if behavior == "fill":
            with open("/dev/shm/" + id, "wb") as frames:
                os.posix_fallocate(frames.fileno(), 0, int(instruction["parameters"].split(" ")[1]) << 20)
        if behavior == "exit":
            os._exit(1)
        if behavior == "fail":
            print_report("failed", id, "cannot open", instruction["parameters"])
        elif behavior == "garbage":
            sys.stdout.buffer.write(b"edgebid:\nedgebid:ready\nedgebid:stopped 999\nedgebid:\xff \xff\n" * 10000)
            print_report("checkpoint", id, "x" * (3 << 20))
            print_report("nonsense", id)
            print_report("ready", id, "rtsp://0.0.0.0/garbage")
        elif behavior != "never-ready":
            print_report("ready", id)
        if behavior == "complete":
            print_report("completed", id)
        if behavior == "stop-itself":
            print_report("stopped", id)
        if behavior == "stop-reading":
            time.sleep(600)
    elif op == "checkpoint":
        print_report("checkpoint", id, *([] if behavior == "stateless" else [tasks[id]["checkpoint"] + "+current"]))
    elif behavior == "crash-at-stop":
        sys.exit("cannot stop " + tasks[id]["parameters"])
    elif behavior != "ignore-stop":
        if behavior == "slow-stop":
            wait_for_file("stop")
        print_report("checkpoint", id, tasks[id]["checkpoint"] + "+last")
        print_report("stopped", id)
