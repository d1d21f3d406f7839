"""JSON over HTTP and TCP, for asyncio."""

import asyncio
import contextlib
import http.client
import json
import socket
import urllib.parse

MAX_LINE_BYTES = 8 << 20


class HttpError(OSError):
    def __init__(self, url, status, body):
        super().__init__(f"{url} answered with status {status}: {body.decode(errors='replace')}")
        self.status = status


async def stream_lines(method, url, body=None, *, headers=None, timeout_s=None, tls_context=None, check_certificate=None):
    """Yields the lines of the response as they arrive. timeout_s limits each silence. Any failure is an OSError."""
    parts = urllib.parse.urlsplit(url)
    if parts.scheme == "https":
        connection = http.client.HTTPSConnection(parts.netloc, timeout=timeout_s, context=tls_context)
    else:
        connection = http.client.HTTPConnection(parts.netloc, timeout=timeout_s)
    path = parts._replace(scheme="", netloc="").geturl()
    content = None if body is None else json.dumps(body).encode()
    await asyncio.to_thread(connection.connect)
    with connection.sock as connection_socket:
        try:
            if parts.scheme == "https" and check_certificate:
                check_certificate(connection_socket.getpeercert())
            await asyncio.to_thread(connection.request, method, path, content, headers or {})
            response = await asyncio.to_thread(connection.getresponse)
            if response.status != 200:
                raise HttpError(url, response.status, await asyncio.to_thread(response.read))
            while line := await asyncio.to_thread(response.readline):
                yield line
        except http.client.HTTPException as error:
            raise ConnectionError(f"{url} sent an incomplete response: {error!r}") from error
        finally:
            # After a cancellation, this wakes the thread that still reads, and tells the server to stop.
            with contextlib.suppress(OSError):
                connection_socket.shutdown(socket.SHUT_RDWR)


async def fetch_json(method, url, body=None, **options):
    return json.loads(b"".join([line async for line in stream_lines(method, url, body, **options)]))


async def read_message(reader):
    """Raises EOFError if the connection ends before a whole line."""
    return json.loads(await reader.readuntil(b"\n"))


async def write_message(writer, message):
    writer.write(json.dumps(message).encode() + b"\n")
    await writer.drain()
