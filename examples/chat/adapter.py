#!/usr/bin/env python3
"""A model server that runs llama-server. Each task is a chat session, in a slot of llama-server.

A session's checkpoint is its history as token ids. A preparation prefills it, so that the slot's cache has it at the start.
"""

import argparse
import asyncio
import json
import math
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing

from json_streams import HttpError, fetch_json, read_message, stream_lines, write_message
from model_server import Task, serve_tasks

# Replace this with your model's chat template. Special tokens count here, but not in a user's message.
MESSAGE_PREFIX, MESSAGE_SUFFIX = "\nUser:", "\nAssistant:"
LOAD_POLL_INTERVAL_S = 0.05


class CompletionError(Exception):
    pass


class LlamaServer:
    def __init__(self, port):
        self.url = f"http://127.0.0.1:{port}"
        self.free_slots = []
        self.context_token_count = None

    async def wait_until_loaded(self):
        while self.context_token_count is None:
            try:
                properties = await fetch_json("GET", self.url + "/props")
                self.free_slots = list(range(properties["total_slots"]))
                self.context_token_count = properties["default_generation_settings"]["n_ctx"]
            except OSError:
                await asyncio.sleep(LOAD_POLL_INTERVAL_S)

    async def tokenize_text(self, text, **options):
        return (await fetch_json("POST", self.url + "/tokenize", {"content": text, **options}))["tokens"]

    async def generate_tokens(self, slot, prompt, token_count):
        """Yields token ids with their text. Only the part of prompt that the slot's cache lacks is prefilled."""
        history, end = list(prompt), len(prompt) + token_count
        while True:
            async with aclosing(self.stream_completion(slot, history, end - len(history))) as chunks:
                async for generated_count, reported_tokens, text in chunks:
                    # llama-server omits each token that ends inside a character.
                    tokens = reported_tokens if len(reported_tokens) == generated_count else await self.tokenize_part(text)
                    history += tokens
                    yield tokens, text
                    if len(tokens) != generated_count or tokens[-1:] != reported_tokens[-1:]:
                        break  # The model spelled the text otherwise. It must continue from the history, as after a move.
                else:
                    return
            if len(history) >= end:
                return

    async def tokenize_part(self, text):
        """Tokenizes text from within a reply. Many tokenizers would insert a space before it, unless it follows a line feed."""
        line_feed = await self.tokenize_text("\n")
        tokens = await self.tokenize_text("\n" + text, parse_special=False)
        if tokens[: len(line_feed)] != line_feed:
            raise CompletionError("the tokenizer merged a line feed with the start of a generated text")
        return tokens[len(line_feed) :]

    async def stream_completion(self, slot, prompt, token_count):
        """Yields each chunk's number of generated tokens, the ids that it reports, and its text."""
        previous_count = 0
        request = {"id_slot": slot, "prompt": prompt, "n_predict": token_count, "cache_prompt": True, "stream": True}
        async with aclosing(stream_lines("POST", self.url + "/completion", request)) as lines:
            async for line in lines:
                if line.startswith(b"data:"):
                    chunk = json.loads(line.removeprefix(b"data:"))
                    if "error" in chunk:
                        raise CompletionError(f"llama-server failed: {chunk['error']}")
                    if chunk["stop"]:
                        return
                    yield chunk["tokens_predicted"] - previous_count, chunk["tokens"], chunk["content"]
                    previous_count = chunk["tokens_predicted"]
        raise RuntimeError("llama-server ended a completion early")


class ChatTask(Task):
    def __init__(self, llama, token_interval_s):
        self.llama = llama
        self.token_interval_s = token_interval_s
        self.slot = llama.free_slots.pop()
        self.turn_id = None
        self.prompt = []  # The history up to the end of the last message.
        self.reply = []  # The reply to that message, so far.

    async def restore_state(self, instruction):
        if instruction["checkpoint"]:
            self.turn_id, self.prompt, self.reply = json.loads(instruction["checkpoint"])
        if self.prompt:
            async for _ in self.llama.generate_tokens(self.slot, self.prompt + self.reply, 0):
                pass

    def get_checkpoint(self):
        return json.dumps([self.turn_id, self.prompt, self.reply], separators=(",", ":"))

    async def serve_gateway(self, reader, writer):
        try:
            await self.serve_turn(await read_message(reader), writer)
        except (CompletionError, HttpError) as error:
            # After a failure of the task, the gateway would send this turn to the next execution.
            await write_message(writer, {"error": str(error), "status": 502})

    async def serve_turn(self, turn, writer):
        if turn["id"] != self.turn_id:
            prompt = self.prompt + self.reply + await self.tokenize_message(turn["message"])
            limit = self.llama.context_token_count
            if len(prompt) + turn["max_tokens"] >= limit:
                error = f"{len(prompt)} tokens of history and max_tokens {turn['max_tokens']} exceed the context of {limit}"
                return await write_message(writer, {"error": error, "status": 400})
            self.turn_id, self.prompt = turn["id"], prompt
        # The gateway knows what its client has got. That can be less than the checkpoint has, or more after a crash.
        self.reply = turn["reply"]
        await write_message(writer, {"prompt_token_count": len(self.prompt)})
        if (remaining_count := turn["max_tokens"] - len(self.reply)) > 0:
            async with aclosing(self.llama.generate_tokens(self.slot, self.prompt + self.reply, remaining_count)) as chunks:
                sent_count = len(self.reply)
                async for tokens, text in chunks:
                    self.reply += tokens
                    # The token that ends a reply has no text. With it, a gateway would have the next execution continue.
                    if text:
                        await write_message(writer, {"tokens": self.reply[sent_count:], "text": text})
                        sent_count = len(self.reply)
                        await asyncio.sleep(self.token_interval_s)
        await write_message(writer, {"done": True})

    async def tokenize_message(self, message):
        return (
            await self.llama.tokenize_text(MESSAGE_PREFIX, add_special=not self.prompt)
            + await self.llama.tokenize_text(message, parse_special=False)
            + await self.llama.tokenize_text(MESSAGE_SUFFIX)
        )

    def close(self):
        self.llama.free_slots.append(self.slot)


async def serve_sessions(arguments):
    llama = LlamaServer(arguments.port)
    await asyncio.gather(llama.wait_until_loaded(), asyncio.sleep(arguments.min_load_time_s))
    # Each slot's request occupies a thread while it waits for llama-server, as may one that is being cancelled.
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(2 * len(llama.free_slots)))
    await serve_tasks(lambda: ChatTask(llama, 1 / arguments.max_tokens_per_s))


async def run_adapter(arguments):
    options = f"--host 127.0.0.1 --port {arguments.port} --no-slots --cache-ram 0".split()
    # Standard output is for reports only. The node ends this process together with the adapter.
    process = await asyncio.create_subprocess_exec(
        *arguments.command, *options, stdin=asyncio.subprocess.DEVNULL, stdout=sys.stderr
    )
    sessions, process_exit = asyncio.create_task(serve_sessions(arguments)), asyncio.create_task(process.wait())
    await asyncio.wait([sessions, process_exit], return_when=asyncio.FIRST_COMPLETED)
    if process_exit.done():
        sys.exit(f"llama-server exited with status {process.returncode}")
    sessions.result()


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--port", type=int, required=True, help="a free port for llama-server")
parser.add_argument("--min-load-time-s", type=float, default=0, help="makes a tiny model load like a real one")
parser.add_argument("--max-tokens-per-s", type=float, default=math.inf, help="makes a tiny model reply like a real one")
parser.add_argument("command", nargs="+", help="llama-server and its options. --parallel must be at least max_tasks")
asyncio.run(run_adapter(parser.parse_args()))
