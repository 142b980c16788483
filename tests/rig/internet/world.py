"""Hosts in network namespaces, the paths between them, and the processes that run on them."""

import os
import resource
import signal
import socket
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from ..case import SEED
from ..namespaces import inside
from ..sockets import SO_RCVBUFFORCE
from ..wire import Wire

_BURST_LOSS, _BURST_S, _BURST_EVERY_S = 0.3, 0.5, 20
_QUEUE_MS = 50


@dataclass(frozen=True)
class Link:
    """One direction of a path. Links with the same seed have their bursts at the same times."""

    delay_ms: float
    loss: float
    seed: int
    has_bursts: bool


class World:
    """A host's first line has the host's name. Add to `lines` and `links` only before `open`."""

    def __init__(self, hosts: Iterable[str], links: dict[tuple[str, str], Link], folder: Path):
        self.lines = {host: [host] for host in hosts}
        self.links = links
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.downloads: dict[str, subprocess.Popen[str]] = {}
        self._folder = folder
        self._crashed: list[str] = []
        self._helpers: list[subprocess.Popen[str]] = []
        self._added_ms: dict[tuple[str, str], float] = {}
        self._blocks: Counter[tuple[str, str]] = Counter()

    def open(self) -> None:
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        self._wire = Wire(self.lines, SEED, network="10.200")
        for sender in self._wire.lines:
            self._wire.set_queue(sender, _QUEUE_MS)
            for receiver in self._wire.lines:
                self._set_path(sender, receiver)
        for ends, link in self.links.items():
            if link.has_bursts:
                self._wire.set_bursts(*ends, _BURST_LOSS, _BURST_S, _BURST_EVERY_S, link.seed)

    def close(self) -> None:
        for host in list(self.running):
            self.kill(host)
        for helper in self._helpers:
            helper.kill()
            helper.wait()
        self._wire.close()

    # The network

    def netns(self, host: str) -> str:
        return self._wire.namespaces[host]

    def ip(self, line: str) -> str:
        return self._wire.address(line)

    def set_carriers_priority(self, priority: int) -> None:
        self._wire.set_priority(priority)

    def change(self, changes: Iterable[tuple[str, str, str, float]]) -> None:
        """Returns once these are in force:

        ("delay", SENDER, RECEIVER, MS) lengthens one direction of a path;
        ("block", SENDER, RECEIVER, 1) cuts it, until the same with -1;
        ("up" or "down", LINE, LINE, MBPS) caps a line, and 0 lifts the cap;
        ("queue", LINE, LINE, MS) sets the longest wait behind its caps.
        """
        wire = self._wire
        of_lines = {"up": wire.set_uplink, "down": wire.set_downlink}
        for what, sender, receiver, value in changes:
            if what == "delay":
                self._added_ms[sender, receiver] = self._added_ms.get((sender, receiver), 0) + value
                self._set_path(sender, receiver)
            elif what == "block":
                self._blocks[sender, receiver] += int(value)
                self._set_path(sender, receiver)
            elif what == "queue":
                wire.set_queue(sender, value)
            else:
                of_lines[what](sender, value)
        wire.totals()

    def _set_path(self, *ends: str) -> None:
        sender, receiver = ends
        link = self.links.get((sender, receiver))
        if link is None or self._blocks[sender, receiver] > 0:
            self._wire.set_path(sender, receiver, 0, loss=1)
        else:
            delay_ms = link.delay_ms + self._added_ms.get((sender, receiver), 0)
            self._wire.set_path(sender, receiver, round(delay_ms * 1000), link.loss)

    def traffic(self) -> tuple[dict[str, int], dict[str, int], float]:
        """UDP bytes sent by and addressed to each host, and the share that was carried 5 ms late."""
        totals = self._wire.totals()
        counts = dict(zip(self._wire.lines, totals["udp_bytes"]))
        sent, addressed = (
            {host: sum(counts[line][way] for line in lines) for host, lines in self.lines.items()}
            for way in (0, 1)
        )
        return sent, addressed, totals["late"]

    def open_socket(self, host: str, kind: int) -> socket.socket:
        with inside(self.netns(host)):
            return socket.socket(socket.AF_INET, kind)

    def listen(self, host: str, port: int) -> socket.socket:
        listener = self.open_socket(host, socket.SOCK_DGRAM)
        listener.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
        listener.bind(("127.0.0.1", port))
        return listener

    def download(self, host: str, peer: str, seconds: float) -> None:
        """Starts a bulk TCP transfer from the peer. The taker is kept in `downloads`."""
        program = [sys.executable, "-B", "-m", f"{__package__}.download"]
        where = [self.ip(host), str(seconds)]
        taker = self.start_helper([*self.enter(host), *program, "take", *where])
        self.downloads[f"{peer}>{host}"] = taker
        assert taker.stdout
        give = [*self.enter(peer), *program, "give", *where, taker.stdout.readline().strip()]
        self._helpers.append(subprocess.Popen(give, text=True))

    # Processes

    def enter(self, host: str) -> list[str]:
        """The words that run a command on that host."""
        return ["nsenter", f"--net={self.netns(host)}"]

    def start_helper(self, command: list[str]) -> subprocess.Popen[str]:
        """It gets a processor before the nodes do, so that they cannot spoil what it measures."""
        command = ["nice", "-n", "-10", *command]
        self._helpers.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        return self._helpers[-1]

    def start(self, host: str, command: list[str]) -> None:
        with open(self._folder / f"{host}.log", "a") as log:
            self.running[host] = subprocess.Popen(
                ["setpriv", "--pdeathsig=KILL", *self.enter(host), *command],
                process_group=0,
                cwd=tempfile.mkdtemp(prefix=f"{host}.", dir=self._folder),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def signal(self, host: str, number: int) -> None:
        # A process is not reaped until it leaves `running`, so the id is still its own.
        if host in self.running:
            os.killpg(self.running[host].pid, number)

    def kill(self, host: str) -> None:
        if host in self.running:
            self._crashed += [host] * self.has_exited(host)
            self.signal(host, signal.SIGKILL)
            self.running.pop(host).wait()

    def has_exited(self, host: str) -> bool:
        without_reaping = os.WEXITED | os.WNOHANG | os.WNOWAIT
        return os.waitid(os.P_PID, self.running[host].pid, without_reaping) is not None

    def exited_by_themselves(self) -> list[str]:
        return self._crashed + [host for host in self.running if self.has_exited(host)]
