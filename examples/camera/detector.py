#!/usr/bin/env python3
"""Counts the bright vehicles that cross each camera's middle, and sends each frame's result to a consumer as a UDP datagram."""

import contextlib, json, socket, sys, threading, time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

WIDTH, HEIGHT, INDEX_BYTES = 160, 90, 8
BRIGHT_PIXELS = bytes(value >= 200 for value in range(256))
cameras = {}


class Camera:
    def __init__(self, settings):
        self.identity = {"origin": settings["origin"], "task": settings["task"], "fencing_token": int(settings["fencing_token"])}
        self.state = json.loads(settings["state"] or '{"frame_index": -1, "processed_frame_count": 0, "vehicle_count": 0, "approaching": false}')
        self.consumer = socket.getaddrinfo(*settings["consumer"].rsplit(":", 1), type=socket.SOCK_DGRAM)[0]
        self.listener = socket.create_server((settings["host"], int(settings["port"])))
        self.lock, self.stopped = threading.Lock(), False
        threading.Thread(target=self.receive_frames, daemon=True).start()

    def receive_frames(self):
        while not self.stopped:
            with contextlib.suppress(OSError), self.listener.accept()[0] as connection, connection.makefile("rb") as frames:
                while not self.stopped and len(frame := frames.read(INDEX_BYTES + WIDTH * HEIGHT)) == INDEX_BYTES + WIDTH * HEIGHT:
                    self.publish_result(int.from_bytes(frame[:INDEX_BYTES], "big"), frame[INDEX_BYTES:].translate(BRIGHT_PIXELS).find(b"\1" * 4))

    def publish_result(self, frame_index, vehicle_offset):
        with self.lock, socket.socket(self.consumer[0], socket.SOCK_DGRAM) as sender:  # A state covers exactly the published results.
            if not self.stopped:
                approaching = vehicle_offset % WIDTH < WIDTH // 2 if vehicle_offset >= 0 else self.state["approaching"]
                self.state = {"frame_index": frame_index, "processed_frame_count": self.state["processed_frame_count"] + 1, "approaching": approaching,
                              "vehicle_count": self.state["vehicle_count"] + (self.state["approaching"] and not approaching)}
                sender.sendto(json.dumps(self.identity | self.state).encode(), self.consumer[4])


class ControlHandler(BaseHTTPRequestHandler):
    """Answers the http_calls of executor.json."""

    def do_POST(self):
        cameras[self.path] = Camera(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.do_GET()

    def do_GET(self):
        self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + json.dumps(cameras[self.path].state).encode() if self.path in cameras else b"HTTP/1.0 404 Not Found\r\n\r\n")

    def do_DELETE(self):
        if camera := cameras.get(self.path):
            with camera.lock, camera.listener:
                camera.stopped = True
                camera.listener.shutdown(socket.SHUT_RDWR)
        self.do_GET()
        cameras.pop(self.path, None)


if __name__ == "__main__":
    time.sleep(5)  # Stands in for loading weights.
    ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), ControlHandler).serve_forever()
