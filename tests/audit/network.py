"""Sets up the rig's wire: the internet's delays, losses and bursts, and the plan's network faults."""

import itertools
import random
import subprocess
import time
from dataclasses import dataclass

from tests.rig.wire import Wire

from .generated import SECRET
from .plan import NETWORK_FAULTS, NODE_PORT, REGIONS, SOURCES, Fault, Plan, region_of, with_port
from .record import Recorder

_ROUND_TRIP_MS = dict(
    zip(itertools.combinations(REGIONS, 2), (90, 220, 360, 140, 210, 170, 210, 330, 360, 360))
)
_BURST_LOSS, _BURST_S, _BURST_EVERY_S = 0.3, 0.5, 20
_SMALL_PACKET = 1000
_SECOND_SUBNET, _FORWARDED_SUBNET, _FORWARDED_SHIFT = 200, 201, 1111


def lay_out(plan: Plan, ipv6: bool) -> None:
    """Addresses; NAT for a third of the edges, thin lines for two, and two unusual relays."""

    def address(machine: str, subnet: int) -> str:
        last = plan.machines.index(machine) + 1
        return f"fd00:198:18::{subnet << 8 | last:x}" if ipv6 else f"198.18.{subnet}.{last}"

    plan.hosts = {machine: address(machine, 0) for machine in plan.machines}
    plan.behind_nat = plan.edges[1::3]
    plan.downlinks_mbps = {
        edge: round(feeds * plan.total_mbps, 1)
        for edge, feeds in zip(plan.edges[2::3], (1.7, 2.5))
    }
    first, last = plan.relays[0], plan.relays[-1]
    plan.second_addresses[first] = address(first, _SECOND_SUBNET)
    public_port = NODE_PORT + _FORWARDED_SHIFT
    plan.forwarded_from[last] = with_port(address(last, _FORWARDED_SUBNET), public_port)


@dataclass
class _Path:
    ends: tuple[str, str]
    delays_us: tuple[int, int]
    loss: float
    next_burst_s: float


def _draw_path(a: str, b: str, draw: random.Random) -> _Path:
    near, far = sorted((region_of(a), region_of(b)), key=REGIONS.index)
    if near == far:
        round_trip_ms, loss, burst_s = draw.uniform(10, 60), draw.uniform(0.005, 0.03), float("inf")
    else:
        round_trip_ms = _ROUND_TRIP_MS[near, far] + draw.uniform(-10, 20)
        loss, burst_s = draw.uniform(0.03, 0.07), draw.expovariate(1 / _BURST_EVERY_S)
    uneven = draw.uniform(-0.05, 0.05)
    return _Path(
        (a, b),
        (int(round_trip_ms * 500 * (1 + uneven)), int(round_trip_ms * 500 * (1 - uneven))),
        loss,
        burst_s,
    )


def _loss_under(fault: Fault, sender: str, receiver: str) -> float:
    if fault.do == "ten_percent":
        return 0.1
    if fault.do == "partition":
        return (region_of(sender) == fault.node) != (region_of(receiver) == fault.node)
    if fault.do == "split":
        return (sender in fault.words) != (receiver in fault.words)
    if fault.do == "sever":
        return sender in SOURCES and receiver in SOURCES
    if fault.do == "isolate":
        return fault.node in (sender, receiver)
    return fault.do == "mute" and fault.node == sender


class Network:
    def __init__(self, plan: Plan, recorder: Recorder) -> None:
        self._plan = plan
        self._recorder = recorder
        self._draw = random.Random(plan.seed)
        self._paths = [
            _draw_path(a, b, self._draw) for a, b in itertools.combinations(plan.nodes, 2)
        ]
        self._settings: dict[tuple[str, str], tuple[float, int]] = {}
        self._nat_subnets = dict.fromkeys(plan.behind_nat, 1)
        self._in_force: list[Fault] = []
        self._wire = Wire({name: [name] for name in plan.machines}, plan.seed, SECRET, has_ipv6=True)
        self._wire.set_outside(plan.machines[0])
        self.namespaces = self._wire.namespaces
        for edge in plan.behind_nat:
            self._map_anew(edge)
        for relay in plan.forwarded_from:
            self._wire.set_nat(relay, _FORWARDED_SUBNET, _FORWARDED_SHIFT, filters=False)
        for edge, mbps in plan.downlinks_mbps.items():
            self._wire.set_downlink(edge, mbps)
        for relay, address in plan.second_addresses.items():
            add = f"nsenter --net={self.namespaces[relay]} ip address add {address} dev wan0"
            subprocess.run(add.split(), check=True)

    def run(self, start_s: float) -> None:
        while (at_s := time.time() - start_s) < self._plan.seconds:
            faults = [
                f for f in self._plan.faults if f.do in NETWORK_FAULTS and f.is_in_force(at_s)
            ]
            for fault in faults:
                if fault.do == "rebind" and fault not in self._in_force:
                    self._nat_subnets[fault.node] += fault.words == ["address"]
                    self._map_anew(fault.node)
            for source in SOURCES:
                self._update_uplink(source, faults)
            for path in self._paths:
                self._update(path, at_s, faults)
            self._record_changes(faults)
            time.sleep(0.02)

    def close(self) -> None:
        totals = self._wire.totals()
        self._wire.close()
        for sender, receiver, date_s in self._wire.oversized:
            self._recorder.add("oversized", [sender, receiver], at_us=date_s * 1_000_000)
        self._recorder.add("wire", totals)

    def _map_anew(self, edge: str) -> None:
        port_shift = self._draw.randrange(1, 50000)
        self._wire.set_nat(edge, self._nat_subnets[edge], port_shift, filters=True)

    def _update_uplink(self, source: str, faults: list[Fault]) -> None:
        old, new = (
            next((float(f.words[0]) for f in these if (f.do, f.node) == ("thin", source)), 0)
            for these in (self._in_force, faults)
        )
        if new != old:
            self._wire.set_uplink(source, new)

    def _update(self, path: _Path, at_s: float, faults: list[Fault]) -> None:
        # A relay's own supply is spared, or its edges would leave it as merely starved.
        is_narrow = path.ends[1] in self._plan.edges and any(
            fault.do == "drop_large" and fault.node in path.ends for fault in faults
        )
        if at_s > path.next_burst_s + _BURST_S:
            path.next_burst_s = at_s + self._draw.expovariate(1 / _BURST_EVERY_S)
        usual = _BURST_LOSS if at_s > path.next_burst_s else path.loss
        for (sender, receiver), delay_us in zip((path.ends, path.ends[::-1]), path.delays_us):
            loss = float(max([usual, *(_loss_under(fault, sender, receiver) for fault in faults)]))
            setting = loss, _SMALL_PACKET if is_narrow else 0
            if self._settings.get((sender, receiver)) != setting:
                self._settings[sender, receiver] = setting
                self._wire.set_path(sender, receiver, delay_us, *setting)

    def _record_changes(self, faults: list[Fault]) -> None:
        for kind, these, those in (
            ("cut", faults, self._in_force),
            ("mended", self._in_force, faults),
        ):
            for fault in these:
                if fault not in those:
                    nodes = [
                        node for node in self._plan.nodes if fault.node in (node, region_of(node))
                    ]
                    self._recorder.add(kind, fault.do, nodes)
        self._in_force = faults
