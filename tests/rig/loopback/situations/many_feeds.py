"""A host with many feeds: a plan of thin ones, one encoder for all, and one decoder for all."""

import json
import os
import select
import socket
import subprocess
import time
from collections.abc import Iterable

from tests.rig.loopback import desk
from tests.rig.loopback.clips import clip
from tests.rig.loopback.sandbox import spawn, spawn_node
from tests.rig.threads import in_background
from tests.rig.ts import DATAGRAM, frames

Feed = list[tuple[float, bytes]]


def thin_feed(seconds: int, rate: int = 5) -> Feed:
    """Still pictures, about one datagram each, so that one core can carry hundreds of feeds."""
    video = f"-vf scale=32:32 -c:v libx264 -preset ultrafast -g {rate} -qp 45"
    return frames(clip(seconds, video, "-omit_video_pes_length 0", rate=rate, audio="-an"))


def plan(count: int, options: str = "") -> str:
    """A source and an edge. Feed number n is fn, and goes from port 5000 + n to 6000 + n."""
    feeds = "".join(f'f{n} = {{ sources = ["source"], input = "udp://127.0.0.1:{5000 + n}", outputs = {json.dumps([f"udp://127.0.0.1:{6000 + n}{options}"])} }}\n'
                    for n in range(count))
    return (f'name = "cup"\n[feeds]\n{feeds}[sources]\nsource = {{ address = "127.0.0.1:7000", status.listen = 7080 }}\n'
            "[edges]\nedge = { status.listen = 7082 }\n")


def start(name: str, prefix: str = "") -> subprocess.Popen[bytes]:
    desk.nodes[name] = spawn_node(name, desk.file(name), prefix.split())
    return desk.nodes[name]


def encode_all(feed: Feed, places: list[tuple[str, int]]) -> Feed:
    """Sends the feed to each address, spread over a picture's time. Returns the list that notes each frame as it is sent."""
    sent: Feed = []
    sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)

    def run() -> None:
        zero, step = time.time(), (feed[1][0] - feed[0][0]) / len(places)
        for due, data in feed:
            sent.append((time.time(), data))
            for n, place in enumerate(places):
                if (wait := zero + due + n * step - time.time()) > 0.002:
                    time.sleep(wait)
                for at in range(0, len(data), DATAGRAM):
                    sock.sendto(data[at : at + DATAGRAM], place)

    in_background(run)
    return sent


class Decoders:
    """`data` has what came to each port."""

    def __init__(self, ports: Iterable[int]) -> None:
        self.data = {port: bytearray() for port in ports}
        self._sockets: dict[int, tuple[socket.socket, int]] = {}
        self._poll = select.epoll()
        for port in self.data:
            sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            sock.bind(("127.0.0.1", port))
            self._sockets[sock.fileno()] = sock, port
            self._poll.register(sock, select.EPOLLIN)
        in_background(self._run)

    def _run(self) -> None:
        while True:
            for number, _ in self._poll.poll():
                sock, port = self._sockets[number]
                self.data[port] += sock.recv(65536)

    def lacking(self, sent: Feed, begins: float, ends: float) -> tuple[dict[int, int], int]:
        """For each port, how many of the frames that were sent in that span did not come; and how many were sent."""
        owed = [frame for at, frame in list(sent) if begins <= at < ends]
        return {port: sum(frame not in data for frame in owed) for port, data in self.data.items()}, len(owed)


def open_files(pid: int) -> int:
    return len(os.listdir(f"/proc/{pid}/fd"))


def keep_calling(source: str, target: str) -> None:
    """An SRT encoder or decoder that calls again whenever it is refused or cut off."""

    def run() -> None:
        while True:
            spawn(["srt-live-transmit", "-q", "-a:no", source, target]).wait()
            time.sleep(0.5)

    in_background(run)
