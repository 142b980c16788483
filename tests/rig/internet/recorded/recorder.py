"""A host's decoders, viewers and monitor. They run in a process of their own, and note all that they get."""

import contextlib
import http.client
import json
import marshal
import re
import socket
import threading
import time
import zlib
from pathlib import Path
from typing import Any

from ...namespaces import inside
from ...sockets import SO_RCVBUFFORCE, receive_stamped, stamp_arrivals
from ...threads import in_background
from ..ports import DECODER_PORT, RTP_PORT, VIEWER_PORT
from .frames import Cutter, Got

TOKEN = "t0123456789abcdef"
CHANNEL = "channel"
_STATUS_PORT = 7080


def _get(port: int, path: str, timeout: float = 2) -> tuple[int, bytes]:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request("GET", path)
        answer = connection.getresponse()
        return answer.status, answer.read()
    except (OSError, http.client.HTTPException):
        return 0, b""
    finally:
        connection.close()


def _glance(status: dict[str, Any]) -> dict[str, Any]:
    """What an operator takes in of the wall."""
    of_site = ("state", "severity", "frames_played", "frames_missed", "channel")
    return {key: status.get(key) for key in ("state", "headline", "severity", "latency_ms", "epoch", "match")} | {
        "alarms": [alarm["text"] for alarm in status["alarms"]],
        "sites": {site["name"]: tuple(map(site.get, of_site)) for site in status["sites"]},
    }


class Recorder:
    """Each note is a kind, a feed, a time, and what was seen. `offsets` has what each feed adds to its ports."""

    def __init__(self, path: Path, offsets: dict[str, int]) -> None:
        self._out, self._lock = open(path, "wb", 0), threading.Lock()
        self._offsets, self._feeds = offsets, [feed for feed in offsets if feed != CHANNEL]

    def run(self, netns: str, is_edge: bool, viewed: list[str], polls: bool) -> None:
        with inside(netns):
            if polls:
                in_background(self._ask_health if is_edge else self._watch_wall)
            for feed in viewed:
                in_background(self._view_stream, feed)
                in_background(self._view_hls, feed)
            self._decode(self._offsets if is_edge else {})

    def _note(self, *item: Any) -> None:
        with self._lock:
            self._out.write(marshal.dumps(item))

    def _cutter(self, kind: str, feed: str) -> Cutter:
        return Cutter(lambda got: self._note(kind, feed, *got))

    def _watch_wall(self) -> None:
        while True:
            for feed in self._feeds:
                now = time.time()
                code, body = _get(_STATUS_PORT, f"/status.json?feed={feed}", 0.5)
                if code == 200:
                    self._note("wall", feed, now, _glance(json.loads(body)))
            self._note("matches", "", time.time(), _get(_STATUS_PORT, "/matches.json", 0.5)[1])
            time.sleep(0.5)

    def _ask_health(self) -> None:
        while True:
            for feed in self._feeds:
                now = time.time()
                code, body = _get(_STATUS_PORT, f"/health?feed={feed}", 0.5)
                self._note("health", feed, now, code, body.decode())
            time.sleep(0.3)

    def _view_stream(self, feed: str) -> None:
        while True:
            connection = http.client.HTTPConnection("127.0.0.1", VIEWER_PORT, timeout=60)
            with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
                connection.request("GET", f"/{TOKEN}/feeds/{feed}/live.ts")
                answer = connection.getresponse()
                self._note("ts-open", feed, time.time(), answer.status)
                cutter = self._cutter("ts", feed)
                while answer.status == 200 and (data := answer.read1(1 << 20)):
                    cutter.add(time.time(), data)
            time.sleep(0.3)

    def _view_hls(self, feed: str) -> None:
        fetched, last = set(), None
        while True:
            now = time.time()
            code, body = _get(VIEWER_PORT, f"/{TOKEN}/feeds/{feed}/live.m3u8")
            text = body.decode()
            if (code, text) != last:
                self._note("playlist", feed, now, code, text)
            last = code, text
            parts = re.findall(r'EXT-X-PART:DURATION=[\d.]+,URI="([^"]+)"(?!.*GAP)', text)
            for name in parts + re.findall(r"(?<!GAP\n)#EXTINF:[\d.]+,\n(\S+)", text):
                if name not in fetched and self._fetch_media(feed, name):
                    fetched.add(name)
            time.sleep(0.3)

    def _fetch_media(self, feed: str, name: str) -> bool:
        """Returns whether the edge answered."""
        code, body = _get(VIEWER_PORT, f"/{TOKEN}/feeds/{feed}/{name}")
        frames: list[Got] = []
        cutter = Cutter(frames.append)
        cutter.add(0, body if code == 200 else b"")
        cutter.flush()
        self._note("media", feed, time.time(), name, code, zlib.crc32(body), [got[1:6] for got in frames])
        return code != 0

    def _decode(self, offsets: dict[str, int]) -> None:
        sinks = []
        for feed, offset in offsets.items():
            for kind, port, header in (("udp", DECODER_PORT, 0), ("rtp", RTP_PORT, 12)):
                sink = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
                sink.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
                stamp_arrivals(sink)
                sink.bind(("127.0.0.1", port + offset))
                sinks.append((sink, self._cutter(kind, feed), header))
        while True:
            time.sleep(0.05)
            for sink, cutter, header in sinks:
                with contextlib.suppress(BlockingIOError):
                    while True:
                        at, data = receive_stamped(sink)
                        cutter.add(at, data[header:], data[:header])
