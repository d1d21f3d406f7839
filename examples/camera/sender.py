#!/usr/bin/env python3
"""Usage: sender.py SOURCE HOST PORT. Decodes a stream, or a file in a loop, and sends each frame to a gateway's TCP address."""

import os, select, socket, subprocess, sys

source, host, port = sys.argv[1:]
command = ["ffmpeg", "-nostdin", "-v", "error", *(["-re", "-stream_loop", "-1"] if os.path.isfile(source) else []), "-i", source]
# Each frame stands alone, so a new execution need not wait for a key frame.
video = subprocess.Popen([*command, *"-vf scale=160:90 -pix_fmt gray -threads 1 -f rawvideo -".split()], stdout=subprocess.PIPE).stdout
connection = None
for index, pixels in enumerate(iter(lambda: video.read(160 * 90), b"")):
    try:
        if connection is None or select.select([connection], [], [], 0)[0]:  # The gateway closes it when the task moves.
            connection = socket.create_connection((host, port), timeout=5)
        connection.sendall(index.to_bytes(8, "big") + pixels)
    except OSError:
        connection = None
