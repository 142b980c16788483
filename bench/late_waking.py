#!/usr/bin/env python3
"""Freezes a real edge for 8 to 100 ms at a time, and counts what each kind of output then lacks.

The edge has a UDP output, a recording, HLS, and SRT at its default latency into srt-live-transmit.
A frame is known by its DTS, and one is lacking if it lies between the first and the last that came.
"""

import argparse
import contextlib
import random
import re
import signal
import socket
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path

PROGRAM = Path(__file__).resolve().parent.parent / "build" / "lockstep"
TICKS_IN_A_FRAME = 1500
ENCODER = (
    "ffmpeg -nostdin -v error -re -f lavfi -i testsrc2=s=640x360:r=60 -c:v libx264 -preset ultrafast"
    " -g 60 -b:v 8M -minrate 8M -maxrate 8M -bufsize 2M -x264-params nal-hrd=cbr -f mpegts"
)


def free_port() -> int:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return int(probe.getsockname()[1])


@contextlib.contextmanager
def running(command: str, folder: Path, name: str) -> Iterator["subprocess.Popen[bytes]"]:
    with (folder / f"{name}.out").open("wb") as out, (folder / f"{name}.log").open("wb") as log:
        process = subprocess.Popen(command.split(), cwd=folder, stdout=out, stderr=log)
        try:
            yield process
        finally:
            process.kill()
            process.wait()


def fetch_segments(base: str, file: Path, done: threading.Event) -> None:
    seen: set[str] = set()
    while not done.wait(0.5):
        with contextlib.suppress(urllib.error.URLError), file.open("ab") as out:
            playlist = urllib.request.urlopen(f"{base}/live.m3u8").read().decode()
            for name in re.findall(r"^[^#\s].*$", playlist, re.MULTILINE):
                if name not in seen:
                    seen.add(name)
                    out.write(urllib.request.urlopen(f"{base}/{name}").read())


def receive(decoder: socket.socket, file: Path, done: threading.Event) -> None:
    decoder.settimeout(0.1)
    with file.open("wb") as out:
        while not done.is_set():
            with contextlib.suppress(TimeoutError):
                out.write(decoder.recv(65536))


def lacking(file: Path) -> str:
    command = "ffprobe -v fatal -select_streams v -show_entries packet=dts -of csv=p=0".split()
    listed = subprocess.run([*command, file], capture_output=True, text=True, check=True).stdout
    stamps = [int(stamp) for stamp in re.findall(r"\d+", listed)]
    due = (stamps[-1] - stamps[0]) // TICKS_IN_A_FRAME + 1
    return f"{due - len(stamps)} of {due}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    parser.add_argument("--stalls", type=int, default=40)
    options = parser.parse_args()
    program = options.program.resolve()

    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        admit = "admit cup.admitting-key"
        for words in ("new cup", f"{admit} source source", f"{admit} edge edge"):
            command = [program, "keys", *words.split()]
            subprocess.run(command, cwd=folder, check=True, capture_output=True)
        decoder = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        decoder.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        decoder.bind(("127.0.0.1", 0))
        feed, source, edge, srt, http = (f"127.0.0.1:{free_port()}" for _ in range(5))
        udp = f"udp://127.0.0.1:{decoder.getsockname()[1]}"
        (folder / "source.toml").write_text(
            f"key = 'source.key'\nlisten = '{source}'\ninput = 'rtp://{feed}'\n"
        )
        (folder / "edge.toml").write_text(
            f"key = 'edge.key'\nlisten = '{edge}'\njoin = ['{source}']\n"
            f"outputs = ['{udp}', 'recording.out', 'srt://{srt}?mode=listener']\n"
            f"[viewers]\nlisten = '{http}'\nopen = true\n"
        )
        stack.enter_context(running(f"{program} run source.toml", folder, "source"))
        node = stack.enter_context(running(f"{program} run edge.toml", folder, "edge"))
        stack.enter_context(running(f"{ENCODER} udp://{feed}?pkt_size=1316", folder, "encoder"))
        stack.enter_context(running(f"srt-live-transmit -q srt://{srt} file://con", folder, "SRT"))
        done = threading.Event()
        readers = [
            threading.Thread(target=receive, args=(decoder, folder / "UDP.out", done)),
            threading.Thread(target=fetch_segments, args=(f"http://{http}", folder / "HLS.out", done)),
        ]
        for reader in readers:
            reader.start()

        time.sleep(6)
        for index in range(options.stalls):
            node.send_signal(signal.SIGSTOP)
            time.sleep(0.008 + 0.092 * index / max(options.stalls - 1, 1))
            node.send_signal(signal.SIGCONT)
            time.sleep(random.uniform(0.3, 0.7))
        time.sleep(6)
        done.set()
        for reader in readers:
            reader.join()

        for output in ("UDP", "recording", "SRT", "HLS"):
            print(f"{output} lacks {lacking(folder / f'{output}.out')} frames")
        gaps = re.findall(r"frames (\d+) to (\d+): this host woke", (folder / "edge.log").read_text())
        print(f"logged as late wakings: {sum(int(last) - int(first) + 1 for first, last in gaps)}")


if __name__ == "__main__":
    main()
