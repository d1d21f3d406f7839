#!/usr/bin/env python3
"""Runs at a camera's origin. It decodes the video, and sends each frame to wherever the camera's task runs.

It keeps only the newest frame: one that cannot be sent before the next is dropped.
"""

import argparse
import asyncio
import itertools
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "common"))

from json_streams import HttpError, write_message
from site_api import SiteApi, add_site_options
from task_follower import TaskEndedError, TaskKindError, follow_task

# The detector's input. Each frame stands alone, so a new execution need not wait for a key frame.
WIDTH, HEIGHT = 160, 90


class Camera:
    def __init__(self):
        self.frame_index = None
        self.pixels = None
        self.frame_arrival = asyncio.Event()

    async def decode_video(self, source):
        file_options = ["-re", "-stream_loop", "-1"] if Path(source).is_file() else []
        output_options = f"-vf scale={WIDTH}:{HEIGHT} -pix_fmt gray -threads 1 -f rawvideo -".split()
        ffmpeg = await asyncio.create_subprocess_exec(
            "ffmpeg", "-nostdin", "-v", "error", *file_options, "-i", source, *output_options, stdout=asyncio.subprocess.PIPE
        )
        try:
            for frame_index in itertools.count():
                self.pixels = await ffmpeg.stdout.readexactly(WIDTH * HEIGHT)
                self.frame_index = frame_index
                self.frame_arrival.set()
                await asyncio.sleep(0)  # Lets send_frames take this frame, even if the next is already in the pipe.
        except EOFError:
            sys.exit(f"the video has ended; ffmpeg exited with status {await ffmpeg.wait()}")
        finally:
            if ffmpeg.returncode is None:
                ffmpeg.kill()
                await ffmpeg.communicate()

    async def send_frames(self, _reader, writer):
        while True:
            self.frame_arrival.clear()
            if pixels := self.pixels:
                await write_message(writer, {"index": self.frame_index, "width": WIDTH, "height": HEIGHT})
                writer.write(pixels)
            await self.frame_arrival.wait()


async def run_gateway(arguments):
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, sys.exit)
    camera = Camera()
    site = SiteApi(arguments.dir, arguments.site)
    sender = follow_task(site, arguments.task, camera.send_frames, "camera")
    await asyncio.gather(camera.decode_video(arguments.source), sender)


parser = argparse.ArgumentParser(description=__doc__)
add_site_options(parser)
parser.add_argument("task", help="the id of the camera's task")
parser.add_argument("source", help="a live stream such as rtsp://camera-7/, or a file to play in a loop")
try:
    asyncio.run(run_gateway(parser.parse_args()))
except (TaskEndedError, TaskKindError, HttpError) as error:
    sys.exit(str(error))
