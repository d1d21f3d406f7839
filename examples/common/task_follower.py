"""The part that every gateway needs: a connection to a task, wherever it runs."""

import asyncio
import itertools
import json
import sys
from contextlib import aclosing
from typing import NamedTuple
from urllib.parse import quote, urlencode, urlsplit

from json_streams import write_message
from site_api import is_retryable

RETRY_DELAY_S = 0.1
ENDED_STATES = ("cancelling", "cancelled", "completed")


class TaskEndedError(Exception):
    pass


class TaskKindError(Exception):
    pass


class Execution(NamedTuple):
    fencing_token: int
    site: str
    endpoint: str


async def follow_task(site, task_id, use_connection, kind=None):
    """Calls use_connection(reader, writer) for each new connection to the task, until one call returns.

    A call is cancelled when a later execution has started, or the endpoint has changed. It should raise OSError or EOFError if its connection fails.
    Raises TaskEndedError, TaskKindError if the task is not of this kind and so speaks another protocol,
    or HttpError if the site rejects the token or does not know the task.
    """
    executions = watch_executions(site, task_id, kind)
    execution = await anext(executions)
    while True:
        print(f"{task_id} runs at {execution.site}, with fencing token {execution.fencing_token}", file=sys.stderr)
        connection = asyncio.create_task(connect_until_done(site, task_id, execution, use_connection))
        next_execution = asyncio.ensure_future(anext(executions))
        try:
            await asyncio.wait([connection, next_execution], return_when=asyncio.FIRST_COMPLETED)
            if connection.done():
                return connection.result()
            execution = next_execution.result()
        finally:
            connection.cancel()
            next_execution.cancel()


async def connect_until_done(site, task_id, execution, use_connection):
    while True:
        try:
            reader, writer = await open_connection(execution)
            try:
                # Another task may have the port by now. The model server then closes the connection.
                await write_message(writer, [site.site_id, task_id, execution.fencing_token])
                return await use_connection(reader, writer)
            finally:
                writer.transport.abort()
        except (OSError, EOFError):
            await asyncio.sleep(RETRY_DELAY_S)


async def open_connection(execution):
    address = urlsplit("//" + execution.endpoint)
    return await asyncio.open_connection(address.hostname, address.port)


async def watch_executions(site, task_id, kind=None):
    """Yields each execution of the task that has a higher fencing token than the last, or has reported another endpoint."""
    latest = Execution(0, "", "")
    async for update in watch_updates(site, task_id):
        if kind and update.get("kind", kind) != kind:
            raise TaskKindError(f"the kind of task {task_id} must be {kind}, got {update['kind']}")
        if update.get("state", update.get("type")) in ENDED_STATES:
            raise TaskEndedError(f"task {task_id} has ended")
        if update.get("endpoint") and update["fencing_token"] >= latest.fencing_token:
            execution = Execution(update["fencing_token"], update["site"], update["endpoint"])
            if execution != latest:
                latest = execution
                yield execution


async def watch_updates(site, task_id):
    """Yields the task's status, and then its events. If a node fails, it continues with the next."""
    query = {"task": task_id}
    status_due = True
    for node_url in itertools.cycle(site.urls):
        try:
            async with aclosing(site.stream_from_node(node_url, "/v1/events?" + urlencode(query))) as lines:
                async for line in lines:
                    event = json.loads(line)
                    query["after"] = event["cursor"]
                    status_due = status_due or event["type"] == "gap"
                    if status_due:
                        # Read only now that the stream is open, so that no change falls between the two.
                        yield await site.call_node(node_url, "GET", "/v1/tasks/" + quote(task_id, safe=""))
                        status_due = False
                    yield event
        except (OSError, json.JSONDecodeError) as error:
            if not is_retryable(error):
                raise
        if node_url == site.urls[-1]:
            await asyncio.sleep(RETRY_DELAY_S)
