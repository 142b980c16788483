#!/usr/bin/env python3
"""Reboots real nodes behind the kernel's own TCP and queues, and times every frame at every edge.

A source, three relays and nine edges in three regions each get a network namespace on the rig's
lossy internet. A reboot is a SIGKILL and an empty disk. It needs root, ffmpeg and a C compiler,
and prints one line of JSON.

    sudo bench/reboots.py edges --rounds 10
"""

import argparse
import contextlib
import itertools
import json
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT))

from tests.rig.namespaces import inside
from tests.rig.sockets import TCP_CONGESTION, receive_stamped, stamp_arrivals
from tests.rig.threads import in_background
from tests.rig.wire import Wire

ROUND_TRIP_MS = {"ab": 90, "ac": 220, "bc": 170}
RELAYS_IN = {"a": 2, "b": 1, "c": 0}
RELAYS = [f"{region}-relay-{index}" for region, count in RELAYS_IN.items() for index in range(count)]
EDGES = [f"{region}-edge-{index}" for region in "abc" for index in range(3)]
MACHINES = ["far-end", "source", *RELAYS, *EDGES]
# For each case: who is behind an upload, and who restarts.
CASES: dict[str, tuple[list[str], list[str]]] = {
    "edges": (EDGES[::3], EDGES[::3]),
    "processes": (EDGES[::3], EDGES[::3]),
    "relays-and-edges": ([], RELAYS + EDGES),
    "source-and-relays": (["source"], ["source", *RELAYS]),
    "source-after-slip": (["source"], ["source"]),
}
FPS, LATENCY_S, SETTLE_S, ROUND_S = 30, 1.2, 15, 12
PACKET = 188


def make_frames(seconds: float) -> list[bytes]:
    command = f"ffmpeg -v error -f lavfi -i testsrc2=s=320x180:r={FPS} -t {seconds} -c:v libx264"
    command += f" -preset ultrafast -g {FPS} -b:v 1500k -f mpegts -"
    data = subprocess.run(command.split(), check=True, capture_output=True).stdout
    starts = [at for at in range(0, len(data), PACKET) if data[at + 1 : at + 3] == b"\x41\x00"]
    return [data[begin:end] for begin, end in itertools.pairwise([0, *starts[1:], len(data)])]


class Rig(contextlib.ExitStack):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__()
        self.options = options
        self.draw = random.Random(options.seed)
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        self.addresses = {name: f"198.18.0.{index + 1}" for index, name in enumerate(MACHINES)}
        self.spaces: dict[str, str] = {}
        self.sent: dict[bytes, float] = {}
        self.slip_s = 0.0
        # For each edge: when each frame came, and how long after its true deadline.
        self.played: dict[str, dict[bytes, tuple[float, float]]] = {edge: {} for edge in EDGES}

    def spawn(self, *words: str | Path, log: str = "log") -> subprocess.Popen[bytes]:
        with (self.folder / log).open("a") as file:
            process = subprocess.Popen(
                words, cwd=self.folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=file
            )
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def run(self, namespace: str, script: str) -> None:
        subprocess.run(["nsenter", f"--net={namespace}", "sh", "-ec", script], check=True)

    def lay_wire(self) -> None:
        wire = Wire({name: [name] for name in MACHINES}, self.options.seed, has_ipv6=True)
        self.callback(wire.close)
        wire.set_outside("far-end")
        self.spaces = dict(wire.namespaces)
        for one, other in itertools.combinations(range(len(MACHINES)), 2):
            pair = "".join(sorted(MACHINES[end].replace("source", "a")[0] for end in (one, other)))
            trip_us = 1000 * (ROUND_TRIP_MS.get(pair, 0) + self.draw.uniform(10, 40))
            loss = self.draw.uniform(*((0.03, 0.07) if pair in ROUND_TRIP_MS else (0.005, 0.03)))
            uneven = self.draw.uniform(-0.05, 0.05)
            for ends, share in (((one, other), 1 + uneven), ((other, one), 1 - uneven)):
                sender, receiver = (MACHINES[end] for end in ends)
                wire.set_path(sender, receiver, round(trip_us * share / 2), loss * (one > 0))

    def narrow_uplink(self, name: str) -> None:
        router, index = self.spaces[name], MACHINES.index(name) + 1
        tbf = f"root tbf rate {20 if name == 'source' else 6}mbit burst 8k latency 300ms"
        self.run(router, f"tc qdisc add dev wan0 {tbf}")
        if self.options.queue_on_host:
            return
        holder = self.spawn("unshare", "-n", "sh", "-c", "echo; exec cat")
        assert holder.stdout
        holder.stdout.readline()
        self.spaces[name], self.addresses[name] = f"/proc/{holder.pid}/ns/net", f"198.18.1.{index}"
        self.run(
            router,
            f"""ip link add name lan type veth peer name line netns {holder.pid}
            ip address add 198.19.0.1 peer {self.addresses[name]} dev lan; ip link set lan up
            tc qdisc add dev lan {tbf}
            echo 1 >/proc/sys/net/ipv4/ip_forward""",
        )
        self.run(
            self.spaces[name],
            f"""ip link set lo up; ip address add {self.addresses[name]} peer 198.19.0.1 dev line
            ip link set line up gso_max_segs 4; ip route add default via 198.19.0.1""",
        )

    def upload(self, name: str) -> None:
        with inside(self.spaces["far-end"]):
            listener = socket.create_server((self.addresses["far-end"], 0))
        with inside(self.spaces[name]):
            sender = socket.socket()
        sender.connect(listener.getsockname())
        receiver = listener.accept()[0]
        if self.options.download:
            sender, receiver = receiver, sender
        sender.setsockopt(socket.IPPROTO_TCP, TCP_CONGESTION, b"cubic")
        in_background(lambda: all(iter(lambda: receiver.recv(1 << 20), b"")))
        while True:
            sender.sendall(bytes(1 << 16))

    def deploy(self) -> None:
        regions = "".join(
            f'[[region]]\nname = "{name}"\nrelays = {count}\nedges = 3\n'
            for name, count in RELAYS_IN.items()
        )
        (self.folder / "set.toml").write_text(f'latency_ms = 1200\n[source]\nregion = "a"\n{regions}')
        hosts = "".join(f"{name} {self.addresses[name]}\n" for name in MACHINES[1:])
        (self.folder / "hosts").write_text(hosts)
        words = [self.options.build / "lockstep-lab", *"deploy set.toml --hosts hosts --out nodes".split()]
        subprocess.run(words, cwd=self.folder, check=True, capture_output=True)

    def start(self, name: str) -> None:
        enter = ("nsenter", f"--net={self.spaces[name]}")
        program = self.options.build / "lockstep"
        self.nodes[name] = self.spawn(*enter, program, "run", f"nodes/{name}.toml", log=f"{name}.log")

    def stop(self, name: str) -> None:
        self.nodes[name].kill()
        self.nodes[name].wait()
        if self.options.case != "processes":
            shutil.rmtree(self.folder / f"nodes/{name}.state")

    def encode(self, frames: list[bytes]) -> None:
        with inside(self.spaces["source"]):
            sender = socket.socket(type=socket.SOCK_DGRAM)
        zero = time.time()
        for number, frame in enumerate(frames):
            due = zero + self.slip_s + number / FPS
            time.sleep(max(0, due - time.time()))
            self.sent[frame[:PACKET]] = due
            for at in range(0, len(frame), 7 * PACKET):
                sender.sendto(frame[at : at + 7 * PACKET], ("127.0.0.1", 5000))

    def decode(self, edge: str) -> None:
        with inside(self.spaces[edge]):
            decoder = socket.socket(type=socket.SOCK_DGRAM)
        stamp_arrivals(decoder)
        decoder.bind(("127.0.0.1", 6000))
        while True:
            came, data = receive_stamped(decoder)
            if (first := data[:PACKET]) in self.sent and first[1:3] == b"\x41\x00":
                self.played[edge][first] = came, came - self.sent[first] - LATENCY_S

    def judge(self, restarts: list[tuple[str, float]]) -> dict[str, object]:
        played = {edge: dict(frames) for edge, frames in self.played.items()}
        errors = [[one[key][1] for one in played.values() if key in one] for key in list(self.sent)]

        def wait_s(edge: str, since: float) -> float:
            # After a source's restart, the frames that were on their way do not count.
            first = since if edge in CASES[self.options.case][1] else since + LATENCY_S
            came = (at for at, _ in played[edge].values() if at > first)
            return round(min(came, default=since + 99) - since, 2)

        waits = sorted(
            wait_s(edge, since)
            for name, since in restarts
            for edge in (EDGES if name == "source" else [name] if name in EDGES else [])
        )
        return {
            "case": self.options.case,
            "skew_ms": round(1000 * max(max(one) - min(one) for one in errors if one), 1),
            "furthest_ms": round(1000 * max(itertools.chain(*errors), key=abs), 1),
            "frames_over_16.7_ms": sum(abs(error) > 0.0167 for error in itertools.chain(*errors)),
            "over_2_s": sum(wait > 2 for wait in waits),
            "back_after_s": waits,
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--build", type=lambda text: Path(text).resolve(), default=ROOT / "build")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--queue-on-host", action="store_true", help="and not in a router")
    parser.add_argument("--download", action="store_true", help="in place of the upload")
    parser.add_argument("--logs", type=Path, help="keeps the nodes' logs there")
    options = parser.parse_args()
    queued, restarting = CASES[options.case]
    frames = make_frames(SETTLE_S + options.rounds * ROUND_S + 1)

    with Rig(options) as rig:
        rig.lay_wire()
        for name in queued:
            rig.narrow_uplink(name)
        rig.deploy()
        for name in MACHINES[1:]:
            rig.start(name)
        for edge in EDGES:
            in_background(rig.decode, edge)
        in_background(rig.encode, frames)
        time.sleep(SETTLE_S - 5)
        for name in queued:
            in_background(rig.upload, name)
        time.sleep(5)
        restarts: list[tuple[str, float]] = []
        for _ in range(options.rounds):
            ends_at = time.time() + ROUND_S
            for name in restarting:
                rig.stop(name)
            if options.case == "source-after-slip":
                rig.slip_s += rig.draw.uniform(0.015, 0.06)
            time.sleep(rig.draw.uniform(0.3, 3))
            for name in restarting:
                restarts.append((name, time.time()))
                rig.start(name)
            time.sleep(ends_at - time.time())
        print(json.dumps(rig.judge(restarts)), flush=True)
        if options.logs:
            shutil.copytree(rig.folder, options.logs, ignore=shutil.ignore_patterns("nodes"))


if __name__ == "__main__":
    main()
