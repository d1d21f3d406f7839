"""Tests the examples against stubs on loopback. ExampleStubsTest runs it in a directory with the files of a city."""

import asyncio
import http.client
import json
import os
import signal
import select
import socket
import socketserver
import ssl
import subprocess
import sys
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import llama_stub
from site_api import SiteApi
from task_follower import watch_executions

EXAMPLES = Path(os.environ["EXAMPLES"])
TIMEOUT_S = 60


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


class ExampleTest(unittest.TestCase):
    def start_script(self, name, *arguments):
        command = [sys.executable, "-B", EXAMPLES / name, *map(str, arguments)]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True)
        self.addCleanup(process.communicate)
        self.addCleanup(os.killpg, process.pid, signal.SIGKILL)
        return process

    def start_server(self, server):
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return server.server_address[1]

    def start_node(self, updates, machine=None):
        """The first update is the task's status, and the others are events. With machine, it uses that one's certificate."""
        self.tokens = tokens = []

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                tokens.append(self.headers["Authorization"].removeprefix("Bearer "))
                events = [{"type": "heartbeat", "cursor": "1"} | event for event in [{}, *updates[1:]]]
                lines = events if self.path.startswith("/v1/events") else updates[:1]
                self.wfile.write(("HTTP/1.0 200 OK\r\n\r\n" + "".join(json.dumps(line) + "\n" for line in lines)).encode())

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        if machine:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(machine + ".pem", machine + ".key")
            server.socket = context.wrap_socket(server.socket, server_side=True)
        url = f"{'https' if machine else 'http'}://127.0.0.1:{self.start_server(server)}"
        site = {"id": "a", "api_urls": [url], "token_file": "token"}
        Path("client.json").write_text(json.dumps({"authority_file": "authority.pem", "sites": [site]}))
        Path("token").write_text("first")
        return SiteApi(Path(), "a")

    def send_turn(self, message, reply=()):
        """Starts a session in a new adapter, and returns its answers to one turn."""
        adapter = self.start_script("chat/adapter.py", "--port", find_free_port(), "--", sys.executable, llama_stub.__file__)
        self.assertEqual(adapter.stdout.readline(), "edgebid:loaded\n")
        port = find_free_port()
        start = {"op": "start", "id": "1", "origin": "a", "task": "t", "fencing_token": 1, "checkpoint": ""}
        print(json.dumps(start | {"host": "127.0.0.1", "port": port}), file=adapter.stdin, flush=True)
        self.assertEqual(adapter.stdout.readline(), "edgebid:ready 1\n")
        turn = {"id": "1", "message": message, "max_tokens": 100, "reply": list(reply)}
        with socket.create_connection(("127.0.0.1", port), TIMEOUT_S) as connection, connection.makefile() as answers:
            connection.sendall(f'["a", "t", 1]\n{json.dumps(turn)}\n'.encode())
            return [json.loads(line) for line in answers][1:]

    def send_to_gateway(self):
        gateway = self.start_script("chat/gateway.py", "--dir", ".", "--site", "a", "--port", 0)
        client = http.client.HTTPConnection("127.0.0.1", int(gateway.stdout.readline().split()[-1]), timeout=TIMEOUT_S)
        self.addCleanup(client.close)
        client.request("POST", "/t", b"hello")
        return client

    def test_gateway_rejects_a_camera(self):
        self.start_node([{"kind": "camera", "state": "pending"}])

        self.assertEqual(self.send_to_gateway().getresponse().status, 400)

    def test_gateway_ends_a_waiting_turn_whose_client_has_gone(self):
        self.start_node([{"kind": "chat", "state": "pending"}])
        client = self.send_to_gateway()
        client.sock.shutdown(socket.SHUT_WR)
        client.sock.recv(1, socket.MSG_PEEK)  # The turn has begun.
        self.assertEqual(self.read_status_line(client.port).split()[1], b"409")

        client.close()

        self.wait_until_session_is_free(client.port)

    def test_gateway_ends_a_waiting_turn_whose_client_has_closed_without_a_reset(self):
        self.start_node([{"kind": "chat", "state": "pending"}])
        client = self.send_to_gateway()
        other = http.client.HTTPConnection("127.0.0.1", client.port, timeout=TIMEOUT_S)
        self.addCleanup(other.close)
        other.request("POST", "/t", b"hello")
        (refused,), _, _ = select.select([client.sock, other.sock], [], [], TIMEOUT_S)

        (other if refused is client.sock else client).close()

        self.wait_until_session_is_free(client.port)

    def wait_until_session_is_free(self, port):
        deadline = time.monotonic() + TIMEOUT_S
        while self.read_status_line(port).split()[1] == b"409":
            self.assertLess(time.monotonic(), deadline)

    def read_status_line(self, port, version=b"HTTP/1.1"):
        with socket.create_connection(("127.0.0.1", port), TIMEOUT_S) as connection:
            connection.sendall(b"POST /t %b\r\nContent-Length: 1\r\n\r\nx" % version)
            connection.shutdown(socket.SHUT_WR)
            return connection.makefile("rb").readline()

    def test_gateway_answers_a_client_that_has_closed_its_sending_direction(self):
        class Handler(socketserver.StreamRequestHandler):
            def handle(self):
                self.rfile.readline()
                self.rfile.readline()
                self.wfile.write(b'{"prompt_token_count": 1}\n{"tokens": [1], "text": "hi"}\n{}\n')

        task_port = self.start_server(socketserver.TCPServer(("127.0.0.1", 0), Handler))
        self.start_node([{"fencing_token": 1, "site": "a", "endpoint": f"127.0.0.1:{task_port}"}])
        client = self.send_to_gateway()
        client.sock.shutdown(socket.SHUT_WR)

        self.assertEqual(client.getresponse().read(), b"hi\n")

    def test_gateway_sends_no_interim_response_to_http_1_0(self):
        class Handler(socketserver.StreamRequestHandler):
            def handle(self):
                self.rfile.readline()
                self.rfile.readline()
                self.wfile.write(b'{"prompt_token_count": 1}\n{}\n')

        task_port = self.start_server(socketserver.TCPServer(("127.0.0.1", 0), Handler))
        self.start_node([{"fencing_token": 1, "site": "a", "endpoint": f"127.0.0.1:{task_port}"}])
        gateway = self.start_script("chat/gateway.py", "--dir", ".", "--site", "a", "--port", 0)

        status_line = self.read_status_line(int(gateway.stdout.readline().split()[-1]), b"HTTP/1.0")

        self.assertEqual(status_line.split()[1], b"200")

    def send_raw_request(self, request, answers):
        """Returns the whole response of a new gateway, whose task gives the lines of answers to each turn."""

        class Handler(socketserver.StreamRequestHandler):
            def handle(self):
                self.rfile.readline()
                self.rfile.readline()
                self.wfile.write(b'{"prompt_token_count": 1}\n{"tokens": [1], "text": "hi"}\n' + answers)

        task_port = self.start_server(socketserver.TCPServer(("127.0.0.1", 0), Handler))
        self.start_node([{"fencing_token": 1, "site": "a", "endpoint": f"127.0.0.1:{task_port}"}])
        gateway = self.start_script("chat/gateway.py", "--dir", ".", "--site", "a", "--port", 0)
        with socket.create_connection(("127.0.0.1", int(gateway.stdout.readline().split()[-1])), TIMEOUT_S) as connection:
            connection.sendall(request)
            connection.shutdown(socket.SHUT_WR)
            with connection.makefile("rb") as response:
                return response.read()

    def test_gateway_rejects_an_incomplete_message(self):
        response = self.send_raw_request(b"POST /t HTTP/1.1\r\nContent-Length: 10\r\n\r\nhello", b"{}\n")

        self.assertEqual(response.split()[1], b"400")

    def test_gateway_sends_no_chunks_to_http_1_0(self):
        response = self.send_raw_request(b"POST /t HTTP/1.0\r\nContent-Length: 1\r\n\r\nx", b"{}\n")

        self.assertNotIn(b"Transfer-Encoding", response)
        self.assertEqual(response.partition(b"\r\n\r\n")[2], b"hi\n")

    def test_gateway_resets_an_incomplete_reply_to_http_1_0(self):
        with self.assertRaises(ConnectionResetError):
            self.send_raw_request(b"POST /t HTTP/1.0\r\nContent-Length: 1\r\n\r\nx", b'{"error": "failed", "status": 502}\n')

    def test_gateway_resets_a_reply_to_http_1_0_when_it_is_stopped(self):
        class Handler(socketserver.StreamRequestHandler):
            def handle(self):
                self.wfile.write(b'{"prompt_token_count": 1}\n')
                self.rfile.read()

        task_port = self.start_server(socketserver.TCPServer(("127.0.0.1", 0), Handler))
        self.start_node([{"fencing_token": 1, "site": "a", "endpoint": f"127.0.0.1:{task_port}"}])
        gateway = self.start_script("chat/gateway.py", "--dir", ".", "--site", "a", "--port", 0)
        with socket.create_connection(("127.0.0.1", int(gateway.stdout.readline().split()[-1])), TIMEOUT_S) as connection:
            connection.sendall(b"POST /t HTTP/1.0\r\nContent-Length: 1\r\n\r\nx")
            connection.recv(1)

            os.kill(gateway.pid, signal.SIGTERM)

            with connection.makefile("rb") as response:
                self.assertRaises(ConnectionResetError, response.read)

    def test_history_has_each_token_and_a_move_keeps_the_reply(self):
        chunks = self.send_turn("hello")[:-1]
        tokens = [token for chunk in chunks for token in chunk["tokens"]]

        self.assertEqual("".join(chunk["text"] for chunk in chunks), llama_stub.REPLY)
        self.assertEqual(llama_stub.decode_tokens(tokens), llama_stub.REPLY)
        self.assertNotIn(llama_stub.END_TOKEN, tokens)
        self.assertEqual(self.send_turn("hello", [token for chunk in chunks[:5] for token in chunk["tokens"]])[:-1], chunks[5:])

    def test_adapter_answers_a_turn_that_the_model_rejects(self):
        self.assertEqual(self.send_turn("invalid"), [{"error": "llama-server failed: invalid prompt", "status": 502}])

    def test_gateway_gives_up_a_turn_that_always_breaks_off(self):
        turns = []

        class Handler(socketserver.StreamRequestHandler):
            def handle(self):
                turns.append([self.rfile.readline(), self.rfile.readline()])
                self.wfile.write(b'{"prompt_token_count": 1}\n' + (b'{"done": true}\n' if len(turns) > 10 else b""))

        task_port = self.start_server(socketserver.TCPServer(("127.0.0.1", 0), Handler))
        self.start_node([{"fencing_token": 1, "site": "a", "endpoint": f"127.0.0.1:{task_port}"}])
        client = self.send_to_gateway()

        self.assertRaises(http.client.IncompleteRead, client.getresponse().read)
        self.assertEqual(len(turns), 4)

    def test_follower_takes_a_reported_endpoint(self):
        updates = [(2, "assigned:1"), (1, "stale:1"), (2, "assigned:1"), (2, "reported:1"), (3, "next:1")]
        site = self.start_node([{"fencing_token": token, "site": "a", "endpoint": endpoint} for token, endpoint in updates])

        async def list_endpoints():
            endpoints, executions = [], watch_executions(site, "t")
            while "next:1" not in endpoints:
                endpoints.append((await anext(executions)).endpoint)
            return endpoints

        self.assertEqual(asyncio.run(list_endpoints()), ["assigned:1", "reported:1", "next:1"])

    def test_client_uses_a_rotated_token(self):
        site = self.start_node([{}], "valid")
        Path("token").write_text("second")
        asyncio.run(site.call_node(site.urls[0], "GET", "/v1/site"))

        self.assertEqual(self.tokens, ["second"])

    def test_client_sends_no_token_to_a_revoked_or_foreign_certificate(self):
        for machine in "rotated", "removed", "foreign":
            with self.subTest(machine):
                site = self.start_node([{}], machine)

                self.assertRaises(ssl.SSLError, asyncio.run, site.call_node(site.urls[0], "GET", "/v1/site"))
                self.assertEqual(self.tokens, [])


unittest.main()
