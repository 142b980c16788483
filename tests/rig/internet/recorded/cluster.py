"""Starts the nodes, encoders and recorders, and has the operator's commands and the faults."""

import mmap
import os
import shutil
import signal
import socket
import threading
import time
import traceback
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Self

from ...namespaces import libc
from ...threads import comes_about
from ...toml import to_toml
from ..ports import DECODER_PORT, PORTS_A_FEED, RTP_PORT, VIEWER_PORT
from ..probe import FPS
from ..tournament import Regions, Table, Tournament
from .encoder import CUT, LIFE, STOPPED, encode
from .frames import SLATE, Muxer
from .record import Record, Start
from .recorder import CHANNEL, TOKEN, Recorder

KEY = "cup.admitting-key"
_CHANNELS_OFFSET = 90
_PR_SET_PDEATHSIG = 1


class Cluster(Tournament):
    """Edit `plan`, and then call `go`. An edge named `oslo-1` is a host of the site `oslo`."""

    def __init__(
        self,
        sources: Regions,
        relays: Regions,
        edges: Regions,
        feeds: dict[str, float],
        lossy: bool = False,
        rtp_in: bool = True,
        **more: Any,
    ) -> None:
        super().__init__(sources, relays, edges, feeds, lossy, **more)
        self._rtp_in, self._lock = rtp_in, threading.Lock()
        self._flags = {feed: mmap.mmap(-1, CUT + len(sources)) for feed in feeds}
        self._viewed: dict[str, list[str]] = defaultdict(list)
        self._starts: dict[str, list[Start]] = defaultdict(list)
        self._starter = ThreadPoolExecutor(1)  # A node dies with the thread that started it.

    def __enter__(self) -> Self:
        super().__enter__()
        self.plan = self._plan(rtp_in=self._rtp_in, rtp_out=True)
        for edge in self.edges:
            self.plan["edges"][edge]["site"] = edge.rsplit("-", 1)[0]
        for source in self.sources:
            self.plan["sources"][source]["status"] = {"check_content": False}
        return self

    # The plan

    def add_channel(self, edge: str, feed: str | None = None, only: bool = False) -> None:
        for name in self.feeds if only else ():
            self.set_outputs(edge, name, [])
        udp, rtp = (f"127.0.0.1:{port + _CHANNELS_OFFSET}" for port in (DECODER_PORT, RTP_PORT))
        channel: Table = {"outputs": [f"udp://{udp}", f"rtp://{rtp}"]}
        self.plan["edges"][edge]["channel"] = channel | ({"feed": feed} if feed else {})

    def set_outputs(self, edge: str, feed: str, outputs: list[str]) -> None:
        self.plan["edges"][edge].setdefault("feeds", {})[feed] = {"outputs": outputs}

    def add_viewers(self, edge: str, feeds: Iterable[str]) -> None:
        self.plan["edges"][edge]["viewers"] = {"listen": f"127.0.0.1:{VIEWER_PORT}", "tokens": [TOKEN], "threads": 1}
        self._viewed[edge] = list(feeds)

    def add_slate(self, feeds: Iterable[str]) -> None:
        (self.dir / "clips").mkdir()
        muxer = Muxer(SLATE, 0.5)
        clip = self.dir / "clips/slate.ts"
        clip.write_bytes(muxer.tables() + b"".join(muxer.frame(n, n % FPS == 0) for n in range(2 * FPS)))
        for feed in feeds:
            self.plan["feeds"][feed]["slate"] = str(clip)
        for source in self.sources:
            self.plan["sources"][source]["allow_paths"] = [str(clip.parent)]

    # Starting

    def _fork(self, function: Callable[..., object], *arguments: object) -> None:
        if (pid := os.fork()) == 0:
            try:
                libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
                function(*arguments)
            except BaseException:
                traceback.print_exc()
            os._exit(0)
        # These run in reverse order.
        self.callback(os.waitpid, pid, 0)
        self.callback(os.kill, pid, signal.SIGKILL)

    def go(self, polls: bool = False) -> None:
        """With `polls`, the sources' walls and the edges' /health are recorded too."""
        # Or a busy machine's stalls would look like the network's.
        self.world.set_carriers_priority(25)
        self._write_plan(self.plan)
        self.command(self.sources[0], "plan", "cup.toml")
        offsets = {feed: PORTS_A_FEED * index for index, feed in enumerate(self.feeds)} | {CHANNEL: _CHANNELS_OFFSET}
        for node in self.sources + self.edges:
            recorder = Recorder(self.dir / f"{node}.rec", offsets)
            self._fork(recorder.run, self.world.netns(node), node in self.edges, self._viewed[node], polls)
        for index, (feed, mbps) in enumerate(self.feeds.items()):
            senders = [self.open_socket(source, socket.SOCK_DGRAM) for source in self.sources]
            notes = self.dir / f"{feed}.enc"
            self._fork(encode, index, mbps, self.zero, senders, self._flags[feed], notes, self._rtp_in)
        for node in self.nodes:
            self.up(node, reboot=True)

    def up(self, node: str, reboot: bool = False) -> None:
        log_size = (self.dir / f"{node}.log").stat().st_size if node in self.clocks else 0
        self._starter.submit(self.boot if reboot else self.start_process, node).result()
        self._starts[node].append(Start(log_size, self.clocks[node].date_offset_ns / 1e9))

    # The operator

    def must(self, host: str, *words: str) -> str:
        """As `command`, but `@NAME` stands for that node's file, and `apply` gets the plan as it is now."""
        if words[0] == "apply":
            self._write_plan(self.plan)
        full = (self.node_file(word[1:]) if word.startswith("@") else word for word in words)
        return self.command(host, *full, patience_s=60)

    def when(self, moment: int) -> str:
        return to_toml(self.date(moment))

    # Faults

    def _runs(self, node: str) -> bool:
        """Whether any process of its group lives, since an upgrade replaces the first."""
        for stat in Path("/proc").glob("[0-9]*/stat"):
            try:
                state, _, group = stat.read_text().rsplit(")", 1)[1].split()[:3]
            except (OSError, IndexError):
                continue
            if int(group) == self.world.running[node].pid and state != "Z":
                return True
        return False

    def kill(self, node: str, term: bool = False) -> None:
        if term:
            self.world.signal(node, signal.SIGTERM)
            comes_about(lambda: not self._runs(node), 21, 0.1)
        self.world.kill(node)

    def restart(self, node: str, down_s: float = 0.5, disk: str = "own", term: bool = False, reboot: bool = False) -> None:
        """`disk` is "own" or "empty"."""
        self.kill(node, term)
        if disk == "empty":
            shutil.rmtree(self.dir / "hosts" / node / "node.state", ignore_errors=True)
        time.sleep(down_s)
        self.up(node, reboot)

    def cut(self, side: Sequence[str], seconds: float, way: str = "both") -> None:
        """`way` is "in", "out" or "both", as those hosts see it."""
        pairs = [(a, b) for a in side for b in self.regions if b not in side]
        ends = [(a, b) for a, b in pairs if way != "in"] + [(b, a) for a, b in pairs if way != "out"]
        for change, wait in ((1, seconds), (-1, 0)):
            with self._lock:
                self.world.change(("block", a, b, change) for a, b in ends)
            time.sleep(wait)

    def cut_input(self, source: str, feed: str, seconds: float) -> None:
        place = CUT + self.sources.index(source)
        self._flags[feed][place] = 1
        time.sleep(seconds)
        self._flags[feed][place] = 0

    def restart_encoder(self, feed: str, seconds: float) -> None:
        self._flags[feed][STOPPED] = 1
        time.sleep(seconds)
        self._flags[feed][LIFE] += 1
        self._flags[feed][STOPPED] = 0

    # Observing

    def leader(self, feed: str) -> str:
        lines = ((line, source) for source in self.sources for line in self.events(source, "epoch"))
        epochs = [(line["epoch"], source) for line, source in lines if line.get("feed") == feed]
        return max(epochs, default=(0, self.sources[0]))[1]

    def record(self) -> Record:
        return Record(self.dir, self.zero, list(self.feeds), self.sources, self._starts)
