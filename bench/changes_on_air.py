#!/usr/bin/env python3
"""Counts the frames that a new plan, a grant and an upgrade of every node cost on many machines.

The first machine runs the source and the operator's commands, and each other one a relay and its
edges. Copy the folder SET to all of them, and give all the same start. Their dates must agree to
about a second.

    bench/changes_on_air.py prepare SET ADDRESS... --edges 25
    bench/changes_on_air.py run SET OUT --index N --start UNIX_TIME    # on each machine
    bench/changes_on_air.py judge SET OUT...
"""

import argparse
import json
import os
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from collections import Counter
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

FPS = 25
PACKET, DATAGRAM = 188, 1316
# A packet that begins a picture, on the PID that ffmpeg gives the video.
PICTURE_START = b"\x47\x41\x00"
# A frame that was captured this long before a change may still be on its way.
IN_FLIGHT_S = 2
SERVERS_APART_S, EDGES_APART_S = 4, 1


@dataclass
class Fleet:
    addresses: list[str]
    edges: int
    port: int

    def server(self, index: int) -> str:
        return f"relay{index}" if index else "source"

    def decoders(self, index: int) -> dict[str, int]:
        """Each edge's output port. No two are alike, so one machine can stand in for all."""
        first = self.port + len(self.addresses) + index * self.edges
        return {f"edge{index}-{n}": first + n for n in range(self.edges if index else 0)}

    def phases(self) -> dict[str, range]:
        """In seconds from the start."""
        lengths = {"quiet before": 20, "apply": 20, "grant": 15,
                   "upgrade of servers": SERVERS_APART_S * len(self.addresses) + 6,
                   "upgrade of edges": EDGES_APART_S * self.edges + 15, "quiet after": 20}
        phases, at = {}, 20
        for name, length in lengths.items():
            phases[name], at = range(at, at + length), at + length
        return phases

    def seconds(self) -> int:
        return self.phases()["quiet after"].stop + 2

    def plan(self, feeds: list[str]) -> str:
        servers = [f'{self.server(n)} = {{ address = "{address}:{self.port + n}" }}' for n, address in enumerate(self.addresses)]
        return "\n".join([
            'name = "cup"\n[feeds]',
            *(f'{feed} = {{ sources = ["source"], input = "udp://127.0.0.1:{self.port - 1 - n}" }}' for n, feed in enumerate(feeds)),
            "[sources]", servers[0], "[relays]", *servers[1:], "[edges]",
            *(f'{name} = {{ feeds.final.outputs = "udp://127.0.0.1:{port}" }}'
              for n in range(len(self.addresses)) for name, port in self.decoders(n).items()),
            '[[rights]]\nfeeds = ["final"]\nto = ["*"]\n',
        ])


def load(folder: Path) -> Fleet:
    return Fleet(**json.loads((folder / "fleet.json").read_text()))


def frames_in(stream: bytes) -> list[bytes]:
    starts = [at for at in range(0, len(stream), PACKET) if stream.startswith(PICTURE_START, at)]
    return [stream[at:end] for at, end in zip(starts, [*starts[1:], len(stream)])]


def events(log: Path, name: str) -> list[dict[str, Any]]:
    lines = [json.loads(line) for line in log.read_text().splitlines() if line.startswith("{") and line.endswith("}")]
    return [line for line in lines if line.get("event") == name]


def wait_until(date: float) -> None:
    time.sleep(max(0, date - time.time()))


def prepare(given: argparse.Namespace) -> None:
    fleet = Fleet(given.addresses, given.edges, given.port)
    given.set.mkdir(parents=True)
    (given.set / "fleet.json").write_text(json.dumps(asdict(fleet)))
    (given.set / "cup.toml").write_text(fleet.plan(["final"]))
    subprocess.run([given.lockstep, "plan", given.set / "cup.toml"], check=True, stdout=subprocess.DEVNULL)
    encode = (f"ffmpeg -v error -f lavfi -i testsrc2=s=320x180:r={FPS} -t {fleet.seconds()} -c:v libx264 -preset ultrafast "
              f"-g {FPS} -b:v {given.kbps}k -f mpegts")
    subprocess.run([*encode.split(), given.set / "clip.ts"], check=True, stdin=subprocess.DEVNULL)


def send(frames: list[bytes], port: int, start: float) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for number, frame in enumerate(frames):
            wait_until(start + number / FPS)
            for at in range(0, len(frame), DATAGRAM):
                sender.sendto(frame[at : at + DATAGRAM], ("127.0.0.1", port))


def receive(ports: dict[str, int], until: float) -> dict[str, bytearray]:
    streams = {name: bytearray() for name in ports}
    decoders = {socket.socket(type=socket.SOCK_DGRAM): name for name in ports}
    for decoder, name in decoders.items():
        decoder.bind(("127.0.0.1", ports[name]))
    while time.time() < until:
        for decoder in select.select(list(decoders), [], [], 0.1)[0]:
            streams[decoders[decoder]] += decoder.recv(65536)
    return streams


def run(given: argparse.Namespace) -> None:
    fleet, index, start = load(given.set), given.index, given.start
    if time.time() > start:
        sys.exit("the start has passed")
    frames = frames_in((given.set / "clip.ts").read_bytes())
    given.out.mkdir(parents=True, exist_ok=True)
    work = Path(tempfile.mkdtemp())
    shutil.copytree(given.set, work, dirs_exist_ok=True)
    subprocess.run(["chmod", "-R", "go=", work], check=True)
    files = {name: work / "hosts" / name / "node.toml" for name in [fleet.server(index), *fleet.decoders(index)]}
    logs = {name: given.out / f"{name}.log" for name in files}
    commands: list[dict[str, Any]] = []

    def schedule(phase: str, after: float, *words: str | Path) -> None:
        outcome: dict[str, Any] = {"phase": phase, "code": None, "seconds": 0, "said": "it did not end"}
        commands.append(outcome)

        def command() -> None:
            wait_until(start + fleet.phases()[phase].start + IN_FLIGHT_S + after)
            began = time.monotonic()
            done = subprocess.run([given.lockstep, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            outcome.update(code=done.returncode, seconds=time.monotonic() - began, said=done.stdout)

        threading.Thread(target=command, daemon=True).start()

    if index == 0:
        # A second feed changes every edge's part. It has no input, so it adds no load.
        (work / "cup.toml").write_text(fleet.plan(["final", "news"]))
        threading.Thread(target=send, args=(frames, fleet.port - 1, start), daemon=True).start()
        schedule("apply", 0, "apply", work / "cup.toml")
        schedule("grant", 0, "grant", work / "cup.admitting-key", f"{fleet.addresses[0]}:{fleet.port}", "news", "*")
    schedule("upgrade of servers", index * SERVERS_APART_S, "upgrade", files[fleet.server(index)])
    for n, name in enumerate(fleet.decoders(index)):
        schedule("upgrade of edges", n * EDGES_APART_S, "upgrade", files[name])

    wait_until(start)
    # An upgraded node's new process stays in its group.
    nodes = [subprocess.Popen([given.lockstep, "run", file], stdout=subprocess.DEVNULL, stderr=logs[name].open("w"),
                              start_new_session=True) for name, file in files.items()]
    try:
        streams = receive(fleet.decoders(index), start + fleet.seconds() + IN_FLIGHT_S)
    finally:
        for node in nodes:
            with suppress(ProcessLookupError):
                os.killpg(node.pid, signal.SIGKILL)
        shutil.rmtree(work, ignore_errors=True)

    numbers = {zlib.crc32(frame): number for number, frame in enumerate(frames)}
    (given.out / f"machine{index}.json").write_text(json.dumps({
        "played": {name: [numbers.get(zlib.crc32(frame)) for frame in frames_in(bytes(stream))] for name, stream in streams.items()},
        "commands": commands,
        "hosts": {event: sum(bool(events(log, event)) for log in logs.values()) for event in ("plan_applied", "upgraded")},
        "gaps": [gap["cause"] for log in logs.values() for gap in events(log, "gap")],
    }))


def judge(given: argparse.Namespace) -> None:
    fleet = load(given.set)
    records = [json.loads(file.read_text()) for out in given.outs for file in out.rglob("machine*.json")]
    if len(records) != len(fleet.addresses):
        sys.exit(f"there are records of {len(records)} machines, not {len(fleet.addresses)}")
    played = [numbers for record in records for numbers in record["played"].values()]
    commands = [command for record in records for command in record["commands"]]
    faults = 0
    print(f"{'phase':20}{'owed':>10}{'missed':>8}{'worst edge':>12}{'slowest command':>17}")
    for phase, seconds in fleet.phases().items():
        owed = set(range(seconds.start * FPS, seconds.stop * FPS))
        missed = [len(owed.difference(numbers)) for numbers in played]
        slowest = max((command["seconds"] for command in commands if command["phase"] == phase), default=0)
        print(f"{phase:20}{len(owed) * len(played):10}{sum(missed):8}{max(missed):12}{slowest:15.1f} s")
        faults += sum(missed)
    wrong = sum(numbers.count(None) for numbers in played)
    known = [[number for number in numbers if number is not None] for numbers in played]
    repeated = sum(later <= earlier for numbers in known for earlier, later in zip(numbers, numbers[1:]))
    print(f"Frames with wrong bytes: {wrong}. Repeated or out of order: {repeated}.")
    # A relay's settings name no feed, so the new plan leaves them as they are.
    for event, hosts in ("plan_applied", len(played) + 1), ("upgraded", len(played) + len(records)):
        count = sum(record["hosts"][event] for record in records)
        print(f"{count} of {hosts} hosts logged {event}.")
        faults += hosts - count
    print("Logged gaps, from the start:", dict(Counter(cause for record in records for cause in record["gaps"])))
    failures = Counter(f"{command['phase']}: {command['said'][:300].strip()}" for command in commands if command["code"] != 0)
    for failure, count in failures.items():
        print(f"{count} failed in {failure}")
    sys.exit(1 if faults or wrong or repeated or failures else 0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--lockstep", default=Path(__file__).resolve().parent.parent / "build/lockstep")
    subparsers = parser.add_subparsers(required=True)
    steps = {step: subparsers.add_parser(step.__name__) for step in (prepare, run, judge)}
    for step, options in steps.items():
        options.set_defaults(step=step)
        options.add_argument("set", type=Path)
    steps[prepare].add_argument("addresses", nargs="+", help="one for each machine")
    steps[prepare].add_argument("--edges", type=int, default=25, help="on each machine but the first")
    steps[prepare].add_argument("--kbps", type=int, default=300)
    steps[prepare].add_argument("--port", type=int, default=17000, help="the source's; the others lie around it")
    steps[run].add_argument("out", type=Path)
    steps[run].add_argument("--index", type=int, required=True, help="of this machine among the addresses, from 0")
    steps[run].add_argument("--start", type=float, required=True, help="in seconds since 1970")
    steps[judge].add_argument("outs", type=Path, nargs="+")
    given = parser.parse_args()
    given.step(given)


main()
