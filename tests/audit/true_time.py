"""Puts every machine's record on the studio's clock, by exchanges outside the emulated delays."""

import bisect
import contextlib
import socket
import struct
import time

from tests.rig.threads import in_background

from .record import Entry, Recorder, now_us
from .stamped import receive, stamped_socket

PORT = 7701
_WINDOW_US = 10_000_000


def answer_probes(host: str) -> None:
    sock = stamped_socket(host, PORT)
    while True:
        probe, arrived_us, sender = receive(sock)
        with contextlib.suppress(OSError):
            sock.sendto(probe[:8] + struct.pack("qq", arrived_us, now_us()), sender)


def probe(recorder: Recorder, host: str, studio: str) -> None:
    """Records the round trip and the studio's lead, ten times a second."""
    sock = stamped_socket(host, 0)
    in_background(_record_answers, recorder, sock)
    address = (socket.gethostbyname(studio), PORT)
    while True:
        with contextlib.suppress(OSError):
            sock.sendto(struct.pack("qqq", now_us(), 0, 0), address)
        time.sleep(0.1)


def _record_answers(recorder: Recorder, sock: socket.socket) -> None:
    while True:
        answer, back, _ = receive(sock)
        sent, arrived, answered = struct.unpack("qqq", answer)
        out, home = arrived - sent, back - answered
        recorder.add("probe", out + home, (out - home) // 2, at_us=back)


def correct(entries: list[Entry]) -> float:
    """Moves the entries to the studio's clock, and returns the bound on the error in ms.

    The quickest exchange of each 10 s is wrong by at most half its round trip. Lines join them.
    """
    probes = [entry for entry in entries if entry[0] == "probe"]
    windows: dict[int, list[Entry]] = {}
    for entry in probes:
        windows.setdefault(entry[1] // _WINDOW_US, []).append(entry)
    quickest = [min(w, key=lambda e: int(e[2])) for w in windows.values() if len(w) >= 20]
    if len(quickest) < 2:
        return 0.0
    times, leads = [e[1] for e in quickest], [e[3] for e in quickest]
    for entry in entries:
        after = min(max(bisect.bisect(times, entry[1]), 1), len(times) - 1)
        share = (entry[1] - times[after - 1]) / (times[after] - times[after - 1])
        entry[1] += round(
            leads[after - 1] + min(max(share, 0), 1) * (leads[after] - leads[after - 1])
        )
    return float(max(e[2] for e in quickest)) / 2000
