"""Stand-ins for an encoder."""

import itertools
import socket
import threading
import time
from collections.abc import Callable

from ..threads import in_background
from ..ts import DATAGRAM, Frames, frames, rtp_header
from .clips import clip
from .sandbox import spawn

Send = Callable[[bytes], object]


def udp(port: int = 5000, host: str = "127.0.0.1") -> Send:
    sender = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET, socket.SOCK_DGRAM)
    return lambda datagram: sender.sendto(datagram, (host, port))


def rtp(send: Send, ssrc: int = 7, first: int = 100) -> Send:
    numbers = itertools.count(first)

    def wrapped(datagram: bytes) -> None:
        send(rtp_header(next(numbers), ssrc) + datagram)

    return wrapped


class SrtSender:
    """Call it with each datagram, which libsrt's own tool then sends to the URL."""

    def __init__(self, url: str, port: int = 4000) -> None:
        source = f"udp://127.0.0.1:{port}?rcvbuf=4000000"
        self.process = spawn(["srt-live-transmit", "-q", "-chunk:1456", source, url])
        self._send = udp(port)

    def __call__(self, datagram: bytes) -> object:
        return self._send(datagram)


def play(feed: Frames, send: Send, size: int = DATAGRAM) -> Frames:
    """Sends each frame at its time. Returns the frames with the Unix times of their sending."""
    zero, sent = time.time() - feed[0][0], []
    for due, data in feed:
        time.sleep(max(0, zero + due - time.time()))
        sent.append((time.time(), data))
        for at in range(0, len(data), size):
            send(data[at : at + size])
    return sent


def _to_each(*ports: int) -> Send:
    sends = [udp(port) for port in ports]
    return lambda datagram: [send(datagram) for send in sends]


def _encode_from(zero: float, feed: Frames, send: Send) -> Frames:
    sent: Frames = []

    def run() -> None:
        for due, data in feed:
            time.sleep(max(0, zero + due - time.time()))
            sent.extend(play([(due, data)], send))

    in_background(run)
    return sent


def encode(feed: Frames, *ports: int) -> Frames:
    """Plays it in the background. Returns the list that the frames are noted in as they are sent."""
    return _encode_from(time.time(), feed, _to_each(*ports or [5000]))


def encode_rtp(feed: Frames, port: int, zero: float) -> Frames:
    """The same by RTP, from that time on."""
    return _encode_from(zero, feed, rtp(udp(port)))


def await_end(sent: Frames, feed: Frames, wait: float = 3) -> None:
    while len(sent) < len(feed):
        time.sleep(0.1)
    time.sleep(wait)


def play_evenly(feed: Frames, send: Send) -> tuple[Frames, threading.Thread]:
    """Spreads each frame's datagrams over half its time, in the background. Returns the frames sent so far, and the thread."""
    sent: Frames = []

    def run() -> None:
        zero, span = time.time() - feed[0][0], (feed[-1][0] - feed[0][0]) / len(feed) / 2
        for due, data in feed:
            for at in range(0, len(data), DATAGRAM):
                wait = zero + due + span * at / len(data) - time.time()
                if wait > 0.001 or (wait > 0 and not at):
                    time.sleep(wait)
                if not at:
                    sent.append((time.time(), data))
                send(data[at : at + DATAGRAM])

    return sent, in_background(run)


def encode_clip(seconds: float, *ports: int) -> threading.Thread:
    return in_background(play, frames(clip(seconds)), _to_each(*ports))
