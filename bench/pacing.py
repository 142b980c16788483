#!/usr/bin/env python3
"""Measures PCR arrival jitter behind a real source and edge, on loopback.

The feed has a constant rate; the edge has one paced and one unpaced UDP output. Jitter is each
PCR's kernel receive time less its value, taken from the median of that difference. It is given for
the datagram as it comes, and for a decoder that plays its packets out at the feed's rate.
"""

import argparse
import contextlib
import multiprocessing
import select
import socket
import statistics
import struct
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

PROGRAM = Path(__file__).resolve().parent.parent / "build" / "lockstep"
SO_TIMESTAMPNS = 35
WARM_UP_SECONDS = 8
DATAGRAM_BYTES = 1316


def open_socket() -> socket.socket:
    udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
    udp.bind(("127.0.0.1", 0))
    return udp


def address_of(udp: socket.socket) -> str:
    return f"127.0.0.1:{udp.getsockname()[1]}"


def free_address() -> str:
    with open_socket() as udp:
        return address_of(udp)


def pcr_offsets_ms(udp: socket.socket, bps: int) -> Iterator[tuple[float, float]]:
    """Reads one datagram. For each PCR in it, yields arrival less PCR, without and with its place."""
    data, control, _, _ = udp.recvmsg(65536, 64)
    seconds, nanoseconds = struct.unpack("qq", control[0][2])
    for at in range(0, len(data), 188):
        if data[at + 3] & 0x20 and data[at + 4] >= 7 and data[at + 5] & 0x10:
            bits = int.from_bytes(data[at + 6 : at + 12])
            offset = seconds * 1e3 + nanoseconds / 1e6 - ((bits >> 15) * 300 + (bits & 511)) / 27e3
            yield offset, offset + at * 8e3 / bps


@contextlib.contextmanager
def running(command: list[str], folder: str) -> Iterator[None]:
    with subprocess.Popen(command, cwd=folder, stderr=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


def node(folder: str, role: str, settings: str) -> list[str]:
    admit = [str(PROGRAM), "keys", "admit", "cup.admitting-key", role, role]
    subprocess.run(admit, cwd=folder, check=True, capture_output=True)
    Path(folder, f"{role}.toml").write_text(f"key = '{role}.key'\n{settings}")
    return [str(PROGRAM), "run", f"{role}.toml"]


def ffmpeg(bps: int, before: str, output: str) -> list[str]:
    video = bps * 8 // 10
    return (
        f"ffmpeg -nostdin -v error {before} -f lavfi -i testsrc2=s=640x360:r=60 -c:v libx264 "
        f"-preset ultrafast -g 60 -b:v {video} -maxrate {video} -bufsize {video // 2} "
        f"-muxrate {bps} -f mpegts {output}"
    ).split()


def send_evenly(clip: Path, bps: int, address: str) -> None:
    """Stands in for a hardware encoder, which sends a datagram whenever it has filled one."""
    host, port = address.split(":")
    stream, start = clip.read_bytes(), time.monotonic()
    with open_socket() as udp:
        for at in range(0, len(stream), DATAGRAM_BYTES):
            time.sleep(max(0, start + at * 8 / bps - time.monotonic()))
            udp.sendto(stream[at : at + DATAGRAM_BYTES], (host, int(port)))


def measure(bps: int, seconds: float, live: bool) -> dict[str, list[float]]:
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        paced, unpaced = (stack.enter_context(open_socket()) for _ in range(2))
        feed, port = free_address(), free_address()
        subprocess.run([PROGRAM, "keys", "new", "cup"], cwd=folder, check=True, capture_output=True)
        outputs = [f"udp://{address_of(paced)}?pace=1", f"udp://{address_of(unpaced)}"]
        for command in (
            node(folder, "source", f"listen = '{port}'\ninput = 'udp://{feed}'"),
            node(folder, "edge", f"join = ['{port}']\noutputs = {outputs}"),
        ):
            stack.enter_context(running(command, folder))
        if live:
            url = f"udp://{feed}?pkt_size={DATAGRAM_BYTES}&bitrate={bps}&burst_bits={bps // 100}"
            stack.enter_context(running(ffmpeg(bps, "-re", url), folder))
        else:
            clip = Path(folder, "clip.ts")
            subprocess.run(ffmpeg(bps, f"-t {WARM_UP_SECONDS + seconds}", str(clip)), check=True)
            sender = multiprocessing.Process(target=send_evenly, args=(clip, bps, feed))
            sender.start()
            stack.callback(sender.kill)

        offsets: dict[socket.socket, list[tuple[float, float]]] = {paced: [], unpaced: []}
        start = time.monotonic() + WARM_UP_SECONDS
        while time.monotonic() < start + seconds:
            for udp in select.select(list(offsets), [], [], 1)[0]:
                found = list(pcr_offsets_ms(udp, bps))
                if time.monotonic() >= start:
                    offsets[udp] += found
    return {
        "paced, by place": [by_place for _, by_place in offsets[paced]],
        "paced, by datagram": [plain for plain, _ in offsets[paced]],
        "unpaced": [plain for plain, _ in offsets[unpaced]],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mbps", type=float, default=8)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--live", action="store_true", help="let ffmpeg pace the feed itself")
    options = parser.parse_args()
    measured = measure(int(options.mbps * 1e6), options.seconds, options.live)
    for name, offsets in measured.items():
        middle = statistics.median(offsets)
        jitter = sorted(abs(offset - middle) for offset in offsets)
        print(
            f"{name}: {len(jitter)} PCRs, jitter p50 {statistics.median(jitter):.3f} ms, "
            f"p99 {jitter[len(jitter) * 99 // 100]:.3f} ms, most {jitter[-1]:.3f} ms"
        )


if __name__ == "__main__":
    main()
