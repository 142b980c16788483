"""A planned set on the air. Its methods are faults and commands, and each is noted in `events.json`."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from tests.rig import case
from tests.rig.internet.ports import DECODER_PORT, PORTS_A_FEED, RTP_PORT
from tests.rig.internet.recorded.cluster import Cluster
from tests.rig.internet.tournament import Regions
from tests.rig.threads import comes_about, in_background

from .damage import Damage
from .encoder import Encoder
from .receivers import Receivers

MOST_MEMORY_MB = 1024  # The manual's size for a host. A node that takes more is killed.
PLAN = "cup.toml"
_PASSPHRASE = "a-passphrase-for-the-audit"
_RTP_SHIFT, _TAKERS_PORT = RTP_PORT + 1 - DECODER_PORT, 6800
Event = dict[str, Any]


class RunningSet(Cluster):
    """Edit `plan`, and then call `go_on_air`. The record is copied to `out` at the end."""

    def __init__(
        self, out: Path, sources: Regions, relays: Regions, edges: Regions, feeds: dict[str, float], **more: Any
    ) -> None:
        super().__init__(sources, relays, edges, feeds, lossy=True, **more)
        self.program = case.BIN
        self.takers: dict[str, dict[str, Any]] = {}
        self._out = out
        self._events: list[Event] = []
        self._ports: dict[str, dict[int, tuple[str, str]]] = defaultdict(dict)
        self._callers: list[tuple[str, str, int]] = []
        self._peak_mb: dict[str, float] = defaultdict(float)

    # The plan

    def add_decoders(self, edge: str, feeds: Sequence[str], rtp: Sequence[str] = ()) -> None:
        self.plan["edges"][edge]["takes"] = list(feeds)
        for feed in feeds:
            port = DECODER_PORT + PORTS_A_FEED * list(self.feeds).index(feed)
            kinds = {port: "udp"} | ({port + _RTP_SHIFT: "rtp"} if feed in rtp else {})
            self.set_outputs(edge, feed, [f"{kind}://127.0.0.1:{at}" for at, kind in kinds.items()])
            self._ports[edge] |= {at: (kind, feed) for at, kind in kinds.items()}

    def add_taker(self, name: str, hubs: Sequence[str], feed: str, audio: Sequence[str]) -> None:
        """It has a receiver at each hub, which calls again whenever it has to."""
        table = {"via": list(hubs), "audio": list(audio), "latency": "400 ms", "passphrase": _PASSPHRASE + name}
        self.plan.setdefault("takers", {})[name] = table
        self.takers[name] = table | {"feed": feed}
        port = _TAKERS_PORT + len(self.takers)
        for hub in hubs:
            self.plan["edges"][hub]["address"] = self.world.ip(hub)
            self._ports[hub][port] = name, feed
            self._callers.append((hub, f"streamid={name}/{feed}&passphrase={table['passphrase']}", port))

    def pass_only_tcp(self, edge: str) -> None:
        self._filter(edge, 'oifname != "lo" meta l4proto udp drop')
        self.note("tcp", nodes=[edge])

    # Starting and ending

    def install(self, node: str, program: str) -> None:
        link = self.dir / f"{node}.lockstep"
        link.unlink(missing_ok=True)
        link.symlink_to(program)

    def start_process(self, node: str) -> None:
        clock = self.clocks[node]
        words = ["unshare", "--time", f"--monotonic={clock.uptime_s}", f"--boottime={clock.uptime_s}"]
        words += ["env", *(f"{name}={value}" for name, value in clock.environment.items())]
        self.world.start(node, [*words, str(self.dir / f"{node}.lockstep"), "run", self.node_file(node)])

    def go_on_air(self, damaged: str = "", two_encoders: Sequence[str] = ()) -> None:
        self.world.set_carriers_priority(25)
        for feed in self.plan["feeds"].values():
            feed["outputs"] = []
        self._write_plan(self.plan)
        if (planned := self.ask(self.sources[0], "plan", PLAN))["code"]:
            raise SystemExit(planned["said"])
        for edge in self.edges:
            receivers = Receivers(self.zero, self._ports[edge], self._viewed[edge])
            self._fork(receivers.run, self.world.netns(edge), self.dir / f"{edge}.got")
        senders = {at: self.open_socket(source, socket.SOCK_DGRAM) for at, source in enumerate(self.sources)}
        for index, (feed, mbps) in enumerate(self.feeds.items()):
            shares = [{at: one} for at, one in senders.items()] if feed in two_encoders else [senders]
            for turn, share in enumerate(shares):
                damage = Damage(case.SEED) if feed == damaged else None
                encoder = Encoder(index + 100 * turn, mbps, share, self._flags[feed], damage)
                self._fork(encoder.run, self.zero, self.dir / f"{encoder.number}.sent")
        for hub, options, port in self._callers:
            call = f"srt://127.0.0.1:9000?{options}&conntimeo=500"
            words = ["srt-live-transmit", "-q", "-ll:fatal", "-a:yes", call, f"udp://127.0.0.1:{port}"]
            self.world.start_helper(["setpriv", "--pdeathsig=KILL", *self.world.enter(hub), *words])
        # The standby comes last, as it does when hosts are started by hand.
        for node in [*self.sources[:1], *self.relays, *self.edges, *self.sources[1:]]:
            time.sleep(2 * (node in self.sources[1:]))
            self.install(node, self.program)
            self.up(node, reboot=True)
        self.note("begin", damaged=damaged)
        self.callback(self._keep_record)
        in_background(self._watch_memory)

    def _keep_record(self) -> None:
        self._out.mkdir(parents=True)
        for path in self.dir.iterdir():
            if path.suffix in (".got", ".sent", ".log", ".toml", ".json"):
                shutil.copy(path, self._out)
        whole = {"zero": self.zero, "plan": self.plan, "takers": self.takers, "events": self._events}
        whole |= {"starts": self._starts, "peak_mb": self._peak_mb, "carried_late": self.world.traffic()[2]}
        (self._out / "events.json").write_text(json.dumps(whole, default=str, indent=1))

    def _watch_memory(self) -> None:
        while True:
            time.sleep(0.5)
            for node in self.nodes:
                with contextlib.suppress(OSError, IndexError, ValueError):
                    pid = self.events(node, "started")[-1]["pid"] if self._is_upgraded else self._pid(node)
                    mb = int(Path(f"/proc/{pid}/statm").read_text().split()[1]) / 256
                    self._peak_mb[node] = max(self._peak_mb[node], mb)
                    if mb > MOST_MEMORY_MB:
                        self.world.signal(node, signal.SIGKILL)

    @property
    def _is_upgraded(self) -> bool:
        return any(event.get("words", [""])[0] == "upgrade" for event in self._events)

    def _pid(self, node: str) -> int:
        return process.pid if (process := self.world.running.get(node)) else 0

    def stop_all(self) -> None:
        for node in self.nodes:
            self._note_if_gone(node)
            self.world.signal(node, signal.SIGTERM)
        for node in self.nodes:
            if not comes_about(lambda: not self._runs(node), 20, 0.1):
                self.note("crashed", nodes=[node], how="SIGTERM did not end it")

    def _note_if_gone(self, node: str) -> None:
        if not self._runs(node):
            self.note("crashed", nodes=[node], how="it had ended by itself")

    # The operator

    def note(self, what: str, **more: Any) -> Event:
        event = {"what": what, "from": self.now(), "until": self.now(), "nodes": []} | more
        self._events.append(event)
        return event

    @contextlib.contextmanager
    def during(self, what: str, *nodes: str, **more: Any) -> Iterator[Event]:
        event = self.note(what, nodes=nodes, **more)
        yield event
        event["until"] = self.now()

    def ask(self, host: str, *words: str, **more: Any) -> Event:
        """Runs a command on a host. `@NAME` stands for that node's file."""
        if words[0] == "apply":
            self._write_plan(self.plan)
        full = [self.node_file(word[1:]) if word.startswith("@") else word for word in words]
        with self.during("command", words=words, **more) as event:
            command = ["timeout", "90", *self.world.enter(host), self.program, *full]
            done = subprocess.run(command, cwd=self.dir, stdin=subprocess.DEVNULL, capture_output=True, text=True)
            event |= {"code": done.returncode, "out": done.stdout, "said": done.stdout + done.stderr}
        return event

    # Faults

    def keep_disk(self, node: str) -> None:
        with contextlib.suppress(shutil.Error):
            shutil.copytree(self._state(node), self.dir / f"{node}.old", ignore=shutil.ignore_patterns("*.sock"))

    def _state(self, node: str) -> Path:
        return self.dir / "hosts" / node / "node.state"

    def crash(self, node: str, seconds: float, disk: str) -> None:
        """`disk` is "own", "old" or "empty"."""
        self._note_if_gone(node)
        with self.during("kill", node, disk=disk):
            self.world.kill(node)
            if disk != "own":
                shutil.rmtree(self._state(node), ignore_errors=True)
            if disk == "old":
                shutil.copytree(self.dir / f"{node}.old", self._state(node))
            time.sleep(seconds)
            self.up(node, reboot=disk != "own")

    def pause(self, node: str, seconds: float) -> None:
        with self.during("pause", node):
            os.killpg(self._pid(node), signal.SIGSTOP)
            time.sleep(seconds)
            os.killpg(self._pid(node), signal.SIGCONT)

    def cut_off(self, side: Sequence[str], seconds: float, way: str = "both") -> None:
        with self.during("cut", *side, way=way):
            self.cut(side, seconds, way)

    def thin(self, node: str, seconds: float, mbps: float) -> None:
        with self.during("thin", node, mbps=mbps):
            for rate, wait in ((mbps, seconds), (0, 0)):
                with self._lock:
                    self.throttle(node, rate)
                time.sleep(wait)

    def _filter(self, host: str, rule: str) -> None:
        """Replaces what the host's firewall does to the packets that it sends."""
        rules = f"flush ruleset\ntable ip audit {{ chain out {{ type filter hook output priority 0; {rule}\n}}\n}}\n"
        subprocess.run([*self.world.enter(host), "nft", "-f", "-"], input=rules, text=True, check=True)

    def lose_answers(self, hub: str, seconds: float) -> None:
        with self.during("answers", hub):
            self._filter(hub, "udp dport 9000 drop")
            time.sleep(seconds)
            self._filter(hub, "")
