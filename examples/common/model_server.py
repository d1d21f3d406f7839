"""The part that every model server needs: the protocol of docs/model-servers.md, and a port for each task's gateway."""

import abc
import asyncio
import contextlib
import sys
import traceback

from json_streams import MAX_LINE_BYTES, read_message

# The periodic checkpoint is also the heartbeat, so this must be well under heartbeat_timeout_s.
CHECKPOINT_INTERVAL_S = 2


class Task(abc.ABC):
    """What a model implements. No method may block the event loop, which must be able to answer a stop within 75 ms."""

    @abc.abstractmethod
    async def restore_state(self, instruction):
        """Catches up to the checkpoint of a prepare or a start. It publishes nothing."""

    @abc.abstractmethod
    def get_checkpoint(self):
        """Returns the current state as one line of text."""

    @abc.abstractmethod
    async def serve_gateway(self, reader, writer):
        """Works and publishes. It is cancelled at the task's stop, and when a gateway connects again."""

    @abc.abstractmethod
    def close(self):
        """Frees what the task holds."""


def print_report(*words):
    print("edgebid:" + " ".join(words), flush=True)


async def serve_tasks(create_task):
    """Reports that the model is loaded, and follows the node's instructions until standard input ends."""
    instructions = asyncio.StreamReader(MAX_LINE_BYTES)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(instructions), sys.stdin)
    runners = {}
    print_report("loaded")
    with contextlib.suppress(EOFError):
        while instruction := await read_message(instructions):
            op, id = instruction["op"], instruction["id"]
            if op in ("prepare", "start"):
                if id not in runners:
                    runners[id] = TaskRunner(id, create_task())
                runners[id].instructions.put_nowait(instruction)
            elif op == "checkpoint":
                runners[id].report_checkpoint()
            elif op == "stop":
                if id in runners:
                    await runners.pop(id).stop_task()
                print_report("stopped", id)


class TaskRunner:
    """Takes one task through its preparations, its start and its stop."""

    def __init__(self, id, task):
        self.id = id
        self.task = task
        self.instructions = asyncio.Queue()
        self.started = asyncio.Event()
        self.identity = None
        self.reported_checkpoint = None
        self.listener = None
        self.handlers = set()
        self.gateway_handler = None
        self.lifecycle = asyncio.create_task(self.report_failure_of(self.run_task()))

    async def run_task(self):
        instruction = await self.instructions.get()
        # Listening before the start lets a gateway connect at its first attempt.
        self.listener = await asyncio.start_server(
            self.accept_connection, instruction["host"], instruction["port"], limit=MAX_LINE_BYTES
        )
        while instruction["op"] == "prepare":
            await self.task.restore_state(instruction)
            print_report("prepared", self.id)
            instruction = await self.instructions.get()
        await self.task.restore_state(instruction)
        self.identity = [instruction["origin"], instruction["task"], instruction["fencing_token"]]
        self.started.set()
        print_report("ready", self.id)
        while True:
            self.report_checkpoint()
            await asyncio.sleep(CHECKPOINT_INTERVAL_S)

    def accept_connection(self, reader, writer):
        handler = asyncio.create_task(self.report_failure_of(self.serve_connection(reader, writer)))
        self.handlers.add(handler)
        handler.add_done_callback(self.handlers.discard)
        handler.add_done_callback(lambda _: writer.transport.abort())

    async def serve_connection(self, reader, writer):
        await self.started.wait()
        try:
            if await read_message(reader) != self.identity:
                return
        except (OSError, EOFError, ValueError, asyncio.LimitOverrunError):
            return  # Not a gateway.
        if self.gateway_handler:
            self.gateway_handler.cancel()
        self.gateway_handler = asyncio.current_task()
        with contextlib.suppress(ConnectionError, EOFError):
            await self.task.serve_gateway(reader, writer)

    def report_checkpoint(self):
        checkpoint = self.task.get_checkpoint()
        if checkpoint == self.reported_checkpoint:
            print_report("checkpoint", self.id)
        else:
            print_report("checkpoint", self.id, checkpoint)
        self.reported_checkpoint = checkpoint

    async def stop_task(self):
        if self.listener:
            self.listener.close()
        # A connection that was accepted a moment ago then matches no gateway.
        self.identity = None
        coroutines = [self.lifecycle, *self.handlers]
        for coroutine in coroutines:
            coroutine.cancel()
        await asyncio.wait(coroutines)
        if self.started.is_set():
            self.report_checkpoint()
        self.task.close()

    async def report_failure_of(self, coroutine):
        try:
            await coroutine
        except Exception as error:
            traceback.print_exc()
            print_report("failed", self.id, repr(error))
