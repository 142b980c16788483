"""A set of nodes made by `lockstep plan`, on a world of drawn paths and clocks."""

import contextlib
import csv
import http.client
import io
import itertools
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, Self

from .. import native
from ..case import BIN, SEED, CannotJudge
from ..logs import Event, frames_in_gaps, read_events
from ..toml import to_toml
from ..wrong_clock import WrongClock, true_oscillator_ns
from . import ports
from .encoder import Feed, Shape, ShapedProbe
from .playout import Playout
from .probe import FPS, Place, Probe
from .rtp_inputs import RtpWrapper, TwoLegs
from .world import Link, World

LATENCY_S = 1.2
WARM_UP_S = 8
REPORT_TOLERANCE = 3  # In frames, for the rounding at the ends of a report's period.
_ROUND_TRIP_MS = {("eu", "na"): (80, 110), ("as", "na"): (190, 260), ("as", "eu"): (160, 260)}
_LOCAL_ROUND_TRIP_MS = (10, 40)
Regions = dict[str, str]
Table = dict[str, Any]


class Tournament(contextlib.ExitStack):
    """`sources`, `relays`, `edges` and `bystanders` map names to regions: na, eu or as.

    `feeds` maps names to Mbps, and `keys` adds to hosts' tables in the plan. A bystander runs no
    node; it is the far end of an upload. With `lossy`, paths between regions lose 3 to 7%, with
    bursts, and those inside a region 1 to 2%. Every host but the first source has a drifting clock,
    and every host but the sources and `right_dates` a wrong date. With `second_leg_lag_s`, an RTP
    input has two legs.
    """

    def __init__(
        self,
        sources: Regions,
        relays: Regions,
        edges: Regions,
        feeds: dict[str, float],
        lossy: bool,
        bystanders: Regions | None = None,
        keys: dict[str, Table] | None = None,
        latency_s: float = LATENCY_S,
        round_trips_ms: dict[tuple[str, str], tuple[int, int]] | None = None,
        second_leg_lag_s: float | None = None,
        right_dates: Sequence[str] = (),
    ) -> None:
        super().__init__()
        self._right_dates = {*sources, *right_dates}
        self.sources, self.relays, self.edges = list(sources), list(relays), list(edges)
        self.nodes = self.sources + self.relays + self.edges
        self.regions = sources | relays | edges | (bystanders or {})
        self.feeds = feeds
        self.clocks: dict[str, WrongClock] = {}
        self.wrappers: dict[str, RtpWrapper] = {}
        self.faults: list[str] = []  # What no case allows, whatever it is about.
        self.logs: dict[str, str] = {}  # Each node's, once the tournament is over.
        self.dir = Path(tempfile.mkdtemp(prefix="tournament-"))
        self._keys, self._latency_s, self._leg_lag_s = keys or {}, latency_s, second_leg_lag_s
        self._round_trips_ms = _ROUND_TRIP_MS | (round_trips_ms or {})
        self._draw = random.Random(SEED)
        self._probes: dict[str, Probe | ShapedProbe] = {}
        links = {}
        for a, b in itertools.combinations(self.regions, 2):
            links[a, b] = links[b, a] = self._draw_link(a, b, lossy)
        self.world = World(self.regions, links, self.dir)
        self.open_socket, self.listen = self.world.open_socket, self.world.listen

    def _draw_link(self, a: str, b: str, lossy: bool) -> Link:
        near, far = sorted((self.regions[a], self.regions[b]))
        span_ms = _LOCAL_ROUND_TRIP_MS if near == far else self._round_trips_ms[near, far]
        round_trip_ms = self._draw.uniform(*span_ms)
        loss = self._draw.uniform(0.03, 0.07) if lossy else 0
        if near == far:
            # A bystander's TCP fills a line only over a clean path.
            loss *= 0.3 if a in self.nodes and b in self.nodes else 0
        return Link(round_trip_ms / 2, loss, self._draw.getrandbits(48), lossy and near != far)

    def __enter__(self) -> Self:
        for ending in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
            signal.signal(ending, lambda number, _: sys.exit(128 + number))
        self.callback(shutil.rmtree, self.dir, ignore_errors=True)
        self.callback(self._keep_logs)
        # A compiler must not run beside the nodes.
        for helper in ("clock", "probe"):
            native.build(helper)
        self.world.open()
        self.callback(self.world.close)
        self._set_zero()
        return self

    def _keep_logs(self) -> None:
        self.logs = {path.stem: path.read_text() for path in self.dir.glob("*.log")}
        if folder := os.environ.get("KEEP"):
            os.makedirs(folder, exist_ok=True)
            for node, text in self.logs.items():
                Path(folder, f"{node}.log").write_text(f"zero {self.date(0)}\n{text}")

    # Time

    def _set_zero(self) -> None:
        """It is a whole second, as the dates of rights and reports are."""
        self.zero = int(time.time()) + 3

    def now(self) -> float:
        return time.time() - self.zero

    def wait_until(self, moment: float) -> None:
        time.sleep(max(0, moment - self.now()))

    def date(self, moment: int) -> datetime:
        return datetime.fromtimestamp(self.zero + moment, UTC)

    # Starting

    def start(
        self,
        seconds: float,
        inputs: list[Place] | None = None,
        rtp_in: bool = False,
        wrapper: type[RtpWrapper] = RtpWrapper,
        live: Iterable[str] | None = None,
        **plan: Any,
    ) -> None:
        """Starts the nodes, and at time 0 an encoder for each feed, or for each that is `live`.

        It sends to every source, or to `inputs`."""
        self.start_nodes(rtp_in=rtp_in, **plan)
        for index, feed in enumerate(live or self.feeds):
            offset = ports.PORTS_A_FEED * index
            places = inputs or [(source, ports.INPUT_PORT + offset) for source in self.sources]
            if rtp_in:
                places = [(self.sources[0], ports.WRAPPER_PORT + offset)]
                if self._leg_lag_s is None:
                    self.wrappers[feed] = wrapper(self.world, self.sources, offset)
                else:
                    self.wrappers[feed] = TwoLegs(self.world, self.sources, self._leg_lag_s)
            outputs = [(edge, ports.DECODER_PORT + offset) for edge in self.edges]
            record, mbps = self.dir / f"record-{index}", self.feeds[feed]
            probe = Probe(self.world, record, mbps, seconds, SEED + index, places, outputs)
            self._probes[feed] = probe

    def start_shaped(
        self,
        seconds: float,
        shape: Shape,
        fps: int = FPS,
        first_pcr: int = 900_000,
        to: list[str] | None = None,
        **plan: Any,
    ) -> None:
        """The same for a single feed whose frames follow `shape`, sent to every source or `to` these."""
        feed = Feed(shape, seconds, fps, first_pcr)
        self._set_zero()
        self.start_nodes(**plan)
        probe = ShapedProbe(self.world, feed, to or self.sources, self.edges)
        self._probes[next(iter(self.feeds))] = probe
        self.begin, self.seen = probe.begin, probe.seen

    def start_nodes(self, **plan: Any) -> None:
        """Writes the plan, starts the nodes, and waits for time 0. It starts no encoder."""
        self._write_plan(self._plan(**plan))
        self.command(self.sources[0], "plan", "cup.toml")
        for node in self.nodes:
            self.boot(node)
        self.wait_until(-0.05)
        for node in self.nodes:
            if self.world.has_exited(node):
                said = (self.dir / f"{node}.log").read_text()[-300:]
                raise CannotJudge(f"{node} did not start: {said}")

    def _write_plan(self, plan: Table) -> None:
        lines = (f"{key} = {to_toml(value)}\n" for key, value in plan.items())
        (self.dir / "cup.toml").write_text("".join(lines))

    def _plan(
        self,
        rights: list[Table] | None = None,
        viewers: Sequence[str] = (),
        rtp_in: bool = False,
        rtp_out: bool = False,
    ) -> Table:
        plan: Table = {"name": "cup", "latency": f"{self._latency_s * 1000:.0f} ms", "feeds": {}}
        for index, feed in enumerate(self.feeds):
            offset = ports.PORTS_A_FEED * index
            inputs = [f"{'rtp' if rtp_in else 'udp'}://127.0.0.1:{ports.INPUT_PORT + offset}"]
            inputs += [f"rtp://127.0.0.1:{ports.SLOW_LEG_PORT}"] * (self._leg_lag_s is not None)
            outputs = [f"udp://127.0.0.1:{ports.DECODER_PORT + offset}"]
            outputs += [f"rtp://127.0.0.1:{ports.RTP_PORT + offset}"] * rtp_out
            plan["feeds"][feed] = {"sources": self.sources, "input": inputs, "outputs": outputs}
        for role, hosts in {"sources": self.sources, "relays": self.relays, "edges": self.edges}.items():
            plan[role] = {host: self._host_table(host, host in viewers) for host in hosts}
        return plan | ({"rights": rights} if rights else {})

    def _host_table(self, host: str, has_viewers: bool) -> Table:
        table = self._keys.get(host, {}) | {"region": self.regions[host]}
        if host not in self.edges:
            table["address"] = [self.world.ip(host)]
        if has_viewers:
            listen = f"127.0.0.1:{ports.VIEWER_PORT}"
            table["viewers"] = {"listen": listen, "open": True, "threads": 1}
        return table

    def node_file(self, node: str) -> str:
        return str(self.dir / "hosts" / node / "node.toml")

    def boot(self, node: str) -> None:
        """Starts a node as after a reboot: its disk is kept, and its clocks are new."""
        offset_ms, drift_ppm, uptime_s = 0.0, 0.0, 0
        if node != self.sources[0] or node in self.clocks:
            offset_ms, drift_ppm = self._draw.uniform(-2000, 2000), self._draw.uniform(-50, 50)
            uptime_s = self._draw.randrange(10**6)
        if node not in self.clocks:
            self.clocks[node] = WrongClock(self.dir / f"{node}.clock", native.build("clock"))
        offset_ns = int(offset_ms * 1e6)
        date_offset_ns = 0 if node in self._right_dates else offset_ns
        self.clocks[node].boot(true_oscillator_ns() + offset_ns, drift_ppm, date_offset_ns, uptime_s)
        self.start_process(node)

    def start_process(self, node: str) -> None:
        """Starts a node on the clocks that its host has."""
        clock = self.clocks[node]
        # The time namespace moves CLOCK_MONOTONIC too, so that no two nodes share it.
        words = ["unshare", "--time", f"--monotonic={clock.uptime_s}", f"--boottime={clock.uptime_s}"]
        words += ["env", *(f"{name}={value}" for name, value in clock.environment.items())]
        self.world.start(node, [*words, BIN, "run", self.node_file(node)])

    # Faults

    def reboot(self, nodes: Sequence[str], down_s: float) -> float:
        """Kills the nodes and starts them again. Returns the time at which they were started."""
        for node in nodes:
            self.world.kill(node)
        time.sleep(down_s)
        for node in nodes:
            self.boot(node)
        return self.now()

    def clone(self, node: str, bystander: str) -> None:
        """Starts a copy of the node's folder, key included."""
        original, copy = (self.dir / "hosts" / name for name in (node, bystander))
        if not copy.exists():
            shutil.copytree(original, copy, ignore=shutil.ignore_patterns("*.state"))
        self.boot(bystander)

    def throttle(self, host: str, mbps: float, queue_ms: float = 50) -> None:
        """Caps a host's line both ways; 0 lifts the cap."""
        values = {"up": mbps, "down": mbps, "queue": queue_ms}
        self.world.change((what, host, host, value) for what, value in values.items())

    def split(self, side: Sequence[str]) -> None:
        self._block(side, 1)

    def heal(self, side: Sequence[str]) -> None:
        self._block(side, -1)

    def _block(self, side: Sequence[str], change: int) -> None:
        pairs = [(a, b) for a in side for b in self.regions if b not in side]
        self.world.change(("block", *ends, change) for a, b in pairs for ends in ((a, b), (b, a)))

    def upload(self, host: str, bystander: str, until: float) -> None:
        """Starts a bulk TCP transfer from the host. `finish` confirms that it ran."""
        self.world.download(bystander, host, until - self.now())

    # Observing

    def command(self, host: str, *words: str, patience_s: float = 30) -> str:
        """Runs `lockstep WORDS` on a host, in the plan's folder, and returns what it printed."""
        done = subprocess.run(
            [*self.world.enter(host), BIN, *words],
            cwd=self.dir,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=patience_s,
        )
        if done.returncode:
            said = (done.stderr or done.stdout)[-300:]
            raise CannotJudge(f"`lockstep {words[0]}` exited with {done.returncode}: {said}")
        return done.stdout

    def report(
        self, nodes: list[str], period: tuple[int, int] | None = None
    ) -> dict[tuple[str, str], dict[str, float]]:
        """The as-run report from these nodes' records, by feed and site. An absent row is zeros."""
        words = [self.node_file(node) for node in nodes]
        if period:
            words += ["--from", to_toml(self.date(period[0])), "--to", to_toml(self.date(period[1]))]
        columns = ("frames_played", "frames_missed", "unrecorded_seconds")
        rows = {key: dict.fromkeys(columns, 0.0) for key in itertools.product(self.feeds, self.edges)}
        for row in csv.DictReader(io.StringIO(self.command(nodes[0], "report", *words))):
            rows[row["feed"], row["site"]] = {column: float(row[column]) for column in columns}
        return rows

    def events(self, node: str, *names: str) -> list[Event]:
        return read_events(self.dir / f"{node}.log", *names)

    def logged_gaps(self, edge: str, cause: str = "") -> int:
        return frames_in_gaps(self.events(edge, "gap"), cause)

    def busiest_source(self, until: float) -> str:
        """The source that sends the most bytes in the two seconds before `until`."""
        self.wait_until(until - 2)
        before = self.world.traffic()[0]
        self.wait_until(until)
        after = self.world.traffic()[0]
        return max(self.sources, key=lambda source: after[source] - before[source])

    def view(self, edge: str, path: str) -> bytes | None:
        """What a viewer at this edge gets, or None if it gets no whole answer of 200."""
        connection = http.client.HTTPConnection("127.0.0.1", ports.VIEWER_PORT)
        connection.sock = self.open_socket(edge, socket.SOCK_STREAM)
        try:
            connection.sock.settimeout(2)
            connection.sock.connect(("127.0.0.1", ports.VIEWER_PORT))
            connection.request("GET", path)
            answer = connection.getresponse()
            return answer.read() if answer.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def finish(self) -> dict[str, Playout]:
        """Waits for the encoders to end, and returns what the decoders saw. The nodes run on."""
        playouts = {}
        for feed, probe in self._probes.items():
            playouts[feed], faults = probe.finish(self.zero, self._latency_s)
            self.faults += [f"{fault} of feed {feed}" for fault in faults]
        self.faults += [f"{node} exited by itself" for node in self.world.exited_by_themselves()]
        for name, taker in self.world.downloads.items():
            assert taker.stdout
            mbps = float(taker.stdout.readline() or 0)
            print(f"upload {name}: {mbps} Mbps")
            if mbps < 1:
                raise CannotJudge(f"the upload {name} carried only {mbps} Mbps")
        return playouts

    def verdict(self, good: bool, figures: str) -> tuple[bool, str]:
        return good and not self.faults, "; ".join([figures, *self.faults])
