#!/usr/bin/env python3
"""Measures how far apart real GStreamer decoders show one picture, behind two real edges.

The decoders start at different times. Each sends a thumbnail of every picture at the moment it would
show it, and is compared with the first, which uses the recipe in docs/inputs-outputs.md. It needs
gstreamer1.0-plugins-bad and gstreamer1.0-libav.
"""

import contextlib
import select
import socket
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from late_waking import PROGRAM, free_port, running

ENCODER = (
    "ffmpeg -nostdin -v error -re -f lavfi -i testsrc2=s=320x180:r=50 -c:v libx264 -preset ultrafast"
    " -g 50 -b:v 2M -f mpegts"
)
RTP = (
    "caps=application/x-rtp,media=video,clock-rate=90000,encoding-name=MP2T,payload=33"
    " ! rtpjitterbuffer latency={} ! rtpmp2tdepay"
)
DECODE = (
    "tsdemux latency=100 ! h264parse ! avdec_h264 max-threads=1 ! videoscale ! video/x-raw,width=64,height=36"
    " ! udpsink host=127.0.0.1"
)
# The edge, its output, and how the decoder receives that.
DECODERS = {
    "the recipe": ("first", "rtp://{}?offset=-50ms", RTP.format(50)),
    "the recipe, at another edge": ("second", "rtp://{}?offset=-50ms", RTP.format(50)),
    "a buffer of 200 ms, trimmed": ("second", "rtp://{}?offset=-200ms", RTP.format(200)),
    "a buffer of 200 ms, not trimmed": ("second", "rtp://{}?offset=-50ms", RTP.format(200)),
    "raw UDP": ("first", "udp://{}", ""),
    "raw UDP, at another edge": ("second", "udp://{}", ""),
}


def start_nodes(stack: contextlib.ExitStack, folder: Path, ports: dict[str, int]) -> None:
    feed, source = (f"127.0.0.1:{free_port()}" for _ in range(2))
    files = {"source": f"listen = '{source}'\ninput = 'udp://{feed}'"}
    for edge in ("first", "second"):
        outputs = [
            url.format(f"127.0.0.1:{ports[name]}")
            for name, (at, url, _) in DECODERS.items()
            if at == edge
        ]
        files[edge] = f"listen = '127.0.0.1:{free_port()}'\njoin = ['{source}']\noutputs = {outputs}"
    subprocess.run([PROGRAM, "keys", "new", "cup"], cwd=folder, check=True, capture_output=True)
    for name, text in files.items():
        admit = ["keys", "admit", "cup.admitting-key", name if name == "source" else "edge", name]
        subprocess.run([PROGRAM, *admit], cwd=folder, check=True, capture_output=True)
        (folder / f"{name}.toml").write_text(f"key = '{name}.key'\n{text}\n")
        stack.enter_context(running(f"{PROGRAM} run {name}.toml", folder, name))
    stack.enter_context(running(f"{ENCODER} udp://{feed}?pkt_size=1316", folder, "encoder"))


def main() -> None:
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        ports = {name: free_port() for name in DECODERS}
        start_nodes(stack, folder, ports)
        time.sleep(4)
        screens: dict[socket.socket, str] = {}
        for name, (_, _, receive) in DECODERS.items():
            screen = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
            screen.bind(("127.0.0.1", 0))
            screens[screen] = name
            pipeline = f"udpsrc address=127.0.0.1 port={ports[name]} {receive} ! {DECODE}"
            command = f"gst-launch-1.0 -q {pipeline} port={screen.getsockname()[1]}"
            stack.enter_context(running(command, folder, f"decoder-{ports[name]}"))
            time.sleep(0.73)

        shown: dict[str, dict[bytes, float]] = {name: {} for name in DECODERS}
        settled = time.monotonic() + 10
        while time.monotonic() < settled + 20:
            ready = select.select(list(screens), [], [], 1)[0]
            now = time.monotonic()
            for screen in ready:
                picture = screen.recv(65536)
                if now > settled:
                    shown[screens[screen]][picture] = now

    first, *others = DECODERS
    for name in others:
        apart = [1e3 * (at - shown[first][p]) for p, at in shown[name].items() if p in shown[first]]
        cuts = statistics.quantiles(apart, n=20)
        print(f"{name}: median {cuts[9]:+.1f} ms, p5 {cuts[0]:+.1f}, p95 {cuts[18]:+.1f}")


if __name__ == "__main__":
    main()
