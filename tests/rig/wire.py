"""Starts native/wire.c, which carries packets between network namespaces, and commands it."""

import json
import os
import subprocess
from typing import Any

from . import native


class Wire:
    """`machines` names each machine's lines. At first every path is instant and loses nothing."""

    def __init__(
        self,
        machines: dict[str, list[str]],
        seed: int,
        secret: str = "",
        network: str = "198.18",
        has_ipv6: bool = False,
    ) -> None:
        self.lines = [line for lines in machines.values() for line in lines]
        # The sender, the receiver and the date of packets over 1,280 bytes, up to the last `totals`.
        self.oversized: list[tuple[str, str, int]] = []
        self._network = network
        counts = [str(len(lines)) for lines in machines.values()]
        command = [str(native.build("wire")), str(seed), secret, *counts]
        pipe = subprocess.PIPE
        self._process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        self.namespaces = {machine: self._read() for machine in machines}
        for machine, lines in machines.items():
            self._bring_up(machine, lines, has_ipv6)

    def _bring_up(self, machine: str, lines: list[str], has_ipv6: bool) -> None:
        batch = ["link set lo up"]
        for n, line in enumerate(lines):
            address = self.address(line)
            batch.append(f"address add {address}/16 dev wan{n} metric {n + 1}")
            if has_ipv6:
                last = self.lines.index(line) + 1
                batch.append(f"address add fd00:198:18::{last:x}/112 dev wan{n} nodad")
            batch.append(f"link set wan{n} txqueuelen 20000 up")
            # A packet leaves by the line whose address it bears.
            if n > 0:
                batch.append(f"route add {self._network}.0.0/16 dev wan{n} table {n}")
                batch.append(f"rule add from {address} table {n}")
        command = ["nsenter", f"--net={self.namespaces[machine]}", "ip", "-batch", "-"]
        subprocess.run(command, input="\n".join(batch), text=True, check=True)

    def address(self, line: str) -> str:
        return f"{self._network}.0.{self.lines.index(line) + 1}"

    def set_path(
        self, sender: str, receiver: str, delay_us: int, loss: float, largest: int = 0
    ) -> None:
        self._write("path", *map(self.lines.index, (sender, receiver)), delay_us, loss, largest)

    def set_bursts(
        self, sender: str, receiver: str, loss: float, length_s: float, every_s: float, seed: int
    ) -> None:
        ends = map(self.lines.index, (sender, receiver))
        self._write("bursts", *ends, loss, length_s * 1e6, every_s * 1e6, seed)

    def set_uplink(self, line: str, mbps: float) -> None:
        self._write("uplink", self.lines.index(line), mbps)

    def set_downlink(self, line: str, mbps: float) -> None:
        self._write("downlink", self.lines.index(line), mbps)

    def set_queue(self, line: str, ms: float) -> None:
        self._write("queue", self.lines.index(line), round(ms * 1000))

    def set_nat(self, line: str, subnet: int, port_shift: int, filters: bool) -> None:
        self._write("nat", self.lines.index(line), subnet, port_shift, int(filters))

    def set_outside(self, line: str) -> None:
        self._write("outside", self.lines.index(line))

    def set_priority(self, priority: int) -> None:
        for thread in os.listdir(f"/proc/{self._process.pid}/task"):
            os.sched_setscheduler(int(thread), os.SCHED_FIFO, os.sched_param(priority))

    def totals(self) -> dict[str, Any]:
        """The counts so far. Every earlier command is in force when this returns."""
        self._write("totals")
        while not isinstance(said := json.loads(self._read()), dict):
            self.oversized.append((self.lines[said[0]], self.lines[said[1]], said[2]))
        return said

    def close(self) -> None:
        self._process.kill()
        self._process.wait()

    def _write(self, *words: object) -> None:
        print(" ".join(map(str, words)), file=self._process.stdin, flush=True)

    def _read(self) -> str:
        assert self._process.stdout
        if not (line := self._process.stdout.readline()):
            raise SystemExit("The rig's network has ended. It makes namespaces, so run it as root.")
        return str(line.strip())
