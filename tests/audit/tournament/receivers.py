"""All that stands behind one edge: decoders, takers' receivers and viewers. They note what they get."""

import contextlib
import http.client
import marshal
import re
import select
import socket
import struct
import threading
import time
import zlib
from pathlib import Path
from urllib.parse import urljoin

from tests.rig.internet.ports import VIEWER_PORT
from tests.rig.internet.recorded.recorder import TOKEN
from tests.rig.namespaces import inside
from tests.rig.sockets import SO_RCVBUFFORCE, stamp_arrivals
from tests.rig.threads import in_background

from .stream import Cutter, Frame, others_in

_SILENCE_S = 1
_LISTED = re.compile(r'^#EXT-X-PART:(?!.*GAP=YES).*URI="([^"]+)"|(?<!GAP\n)^#EXTINF:.*\n(\S+)', re.M)


def _get(feed: str, path: str) -> tuple[int, bytes]:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", VIEWER_PORT, timeout=2)) as link:
        try:
            link.request("GET", urljoin(f"/{TOKEN}/feeds/{feed}/", path))
            answer = link.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException):
            return 0, b""


class Receivers:
    """Each note is (kind, feed, ...). `ports` gives the kind and feed that each UDP port gets."""

    def __init__(self, zero: float, ports: dict[int, tuple[str, str]], viewed: list[str]) -> None:
        self._zero, self._ports, self._viewed = zero, ports, viewed
        self._lock = threading.Lock()

    def run(self, namespace: str, path: Path) -> None:
        self._notes = path.open("wb", 0)
        with inside(namespace):
            for feed in self._viewed:
                in_background(self._follow_playlists, feed)
            self._decode()

    def _note(self, *item: object) -> None:
        with self._lock:
            self._notes.write(marshal.dumps(item))  # type: ignore[arg-type]

    def _cutter(self, kind: str, feed: str) -> Cutter:
        return Cutter(lambda frame: self._note(kind, feed, *frame))

    def _decode(self) -> None:
        sinks, heard = {}, {}
        for port, (kind, feed) in self._ports.items():
            sink = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            sink.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
            stamp_arrivals(sink)
            sink.bind(("127.0.0.1", port))
            sink.setblocking(False)
            sinks[sink] = self._cutter(kind, feed), 12 * (kind == "rtp")
        while True:
            time.sleep(0.1)
            began = time.time()
            for sink in select.select(list(sinks), [], [], 0)[0]:
                (cutter, header), heard[sink] = sinks[sink], began
                with contextlib.suppress(BlockingIOError):
                    while True:
                        data, stamps, _, _ = sink.recvmsg(2048, 64)
                        seconds, ns = struct.unpack("qq", stamps[0][2])
                        cutter.add(seconds - self._zero + ns / 1e9, data[header:], data[:header])
            for sink in [sink for sink, at in heard.items() if at < began - _SILENCE_S]:
                sinks[sink][0].flush()

    def _follow_playlists(self, feed: str) -> None:
        fetched: set[str] = set()
        while True:
            time.sleep(0.4)
            paths = ["live.m3u8", "main.m3u8"]
            for path in paths:
                at, (status, body) = time.time() - self._zero, _get(feed, path)
                if status != 200:
                    continue
                text = body.decode("latin-1")
                self._note("playlist", feed, at, path, text)
                if path == "main.m3u8":
                    paths += re.findall(r'(?:^|URI=")([^#"\n]+\.m3u8)', text, re.M)
                for names in _LISTED.findall(text):
                    name = urljoin(path, "".join(names))
                    if name not in fetched and self._fetch(feed, name):
                        fetched.add(name)

    def _fetch(self, feed: str, name: str) -> bool:
        at, (status, body) = time.time() - self._zero, _get(feed, name)
        if status == 200 and name.startswith("~sound-"):
            self._note("sound", feed, at, name, zlib.crc32(body), others_in(body))
        elif status == 200:
            frames: list[Frame] = []
            cutter = Cutter(frames.append)
            cutter.add(at, body)
            cutter.flush()
            self._note("media", feed, at, name, zlib.crc32(body), [tuple(frame) for frame in frames])
        return status != 0
