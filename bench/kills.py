#!/usr/bin/env python3
"""Kills a real edge as it begins to send a frame, again and again, and counts the partial frames.

A second edge records the feed. Frames are about 16 kB, and every sixth is a keyframe of over 64 kB.
"""

import argparse
import contextlib
import random
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from late_waking import PROGRAM, free_port, running

ENCODER = (
    "ffmpeg -nostdin -v error -re -f lavfi -i testsrc2=s=640x360:r=30,noise=alls=40 -threads 1"
    " -c:v libx264 -preset ultrafast -g 6 -qp 26 -f mpegts"
)
PICTURE_START = bytes([0x47, 0x41, 0x00])


def last_frame(decoder: socket.socket, edge: "subprocess.Popen[bytes]", how: int) -> bytes:
    """Ends the edge at the first datagram of some frame, and returns the last that it began."""
    decoder.settimeout(20)
    frames: list[bytes] = []
    wanted = random.randint(2, 8)
    with contextlib.suppress(TimeoutError):
        while datagram := decoder.recv(65536):
            if datagram.startswith(PICTURE_START) or not frames:
                frames.append(b"")
                if len(frames) == wanted:
                    edge.send_signal(how)
                    edge.wait()
                    decoder.settimeout(0.2)
            frames[-1] += datagram
    return frames[-1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    parser.add_argument("--kills", type=int, default=300)
    parser.add_argument("--options", default="", help="of the output, such as ?offload=1")
    parser.add_argument("--signal", default="SIGKILL", help="SIGABRT is as a crash")
    options = parser.parse_args()
    program = options.program.resolve()

    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        decoder = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        decoder.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        decoder.bind(("127.0.0.1", 0))
        feed, source = (f"127.0.0.1:{free_port()}" for _ in range(2))
        output = f"udp://127.0.0.1:{decoder.getsockname()[1]}{options.options}"
        subprocess.run([program, "keys", "new", "cup"], cwd=folder, check=True, capture_output=True)
        for role, name, settings in (
            ("source", "source", f"listen = '{source}'\ninput = 'udp://{feed}'"),
            ("edge", "witness", f"join = '{source}'\noutputs = 'whole.ts'"),
            ("edge", "edge", f"join = '{source}'\noutputs = '{output}'"),
        ):
            admit = [program, "keys", "admit", "cup.admitting-key", role, name]
            subprocess.run(admit, cwd=folder, check=True, capture_output=True)
            (folder / f"{name}.toml").write_text(f"key = '{name}.key'\nstatus.listen = 0\n{settings}")
        for name in ("source", "witness"):
            stack.enter_context(running(f"{program} run {name}.toml", folder, name))
        stack.enter_context(running(f"{ENCODER} udp://{feed}?pkt_size=1316", folder, "encoder"))
        time.sleep(4)

        lasts = []
        for _ in range(options.kills):
            with running(f"{program} run edge.toml", folder, "edge") as edge:
                lasts.append(last_frame(decoder, edge, signal.Signals[options.signal]))
        time.sleep(2)
        whole = (folder / "whole.ts").read_bytes()

    partial = sum(last + PICTURE_START not in whole for last in lasts)
    large = sum(len(last) > 65536 for last in lasts)
    print(f"{partial} of {len(lasts)} kills left a partial frame; {large} last frames were over 64 kB")


if __name__ == "__main__":
    main()
