#!/usr/bin/env python3
"""Blank hosts behind NAT enrol by code, play, get their own keys certified, and are upgraded in waves from one command.
Then a relay dies. Prometheus and Alertmanager watch from before the first rest.

    PYTHONPATH=. bench/fleet.py HOSTS [--kbps 200] [--fps 10] [--wave 25] [--rest 30]

It needs root. Each host has a network namespace, and every 25 share a router that masquerades. The paths have no delay and no loss.
It passes if every host does all that, no decoder gets a foreign byte, no phase misses a greater share of its frames than a
rest does, and the only page is for that relay. Rests come before and after.
"""

import argparse
import contextlib
import os
import selectors
import shutil
import signal
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

from tests.rig import case
from tests.rig.case import given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.clips import looped
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import sh, spawn
from tests.rig.loopback.services import start_pager, start_prometheus
from tests.rig.loopback.successors import processes, running
from tests.rig.namespaces import checked, inside, libc
from tests.rig.threads import comes_about, in_background
from tests.rig.ts import pictures

PLAN = "desk/cup.toml"
SERVERS = ("source", "relay-1", "relay-2", "relay-3")
BEHIND_A_ROUTER = 25
CLONE_NEWNET = 0x40000000


def new_network() -> str:
    """Returns its path. It lasts as long as this process."""
    with inside("/proc/thread-self/ns/net"):
        checked(libc.unshare(CLONE_NEWNET))
        sh("ip link set lo up")
        return f"/proc/{os.getpid()}/fd/{os.open('/proc/thread-self/ns/net', os.O_RDONLY)}"


def new_router(number: int) -> str:
    router = new_network()
    sh(f"ip link add r{number} up master internet type veth peer name wan netns {router}")
    with inside(router):
        sh(f"""ip address add 198.18.1.{number}/16 dev wan && ip link set wan up
               ip link add lan up type bridge && ip address add 192.168.0.254/24 dev lan
               echo 1 >/proc/sys/net/ipv4/ip_forward
               nft 'table ip nat {{ chain out {{ type nat hook postrouting priority 100; oifname wan masquerade random; }}; }}'""")
    return router


def build_networks(names: list[str]) -> dict[str, str]:
    sh("ip link add internet up type bridge && ip address add 198.18.0.1/16 dev internet")
    networks = {}
    for first in range(0, len(names), BEHIND_A_ROUTER):
        router = new_router(1 + first // BEHIND_A_ROUTER)
        for number, name in enumerate(names[first : first + BEHIND_A_ROUTER], 1):
            networks[name] = new_network()
            with inside(router):
                sh(f"ip link add h{number} up master lan type veth peer name eth0 netns {networks[name]}")
            with inside(networks[name]):
                sh(f"ip address add 192.168.0.{number}/24 dev eth0 && ip link set eth0 up && ip route add default via 192.168.0.254")
    return networks


def plan_for(names: list[str]) -> str:
    def server(index: int) -> str:
        return f'{SERVERS[index]} = {{ address = "198.18.0.1:{7000 + index}", status.listen = {7080 + index} }}'

    return "\n".join([
        'name = "cup"',
        'feeds.shop = { sources = "source", input = "udp://127.0.0.1:5000", outputs = "udp://127.0.0.1:6000" }',
        "[sources]", server(0),
        "[relays]", *map(server, range(1, len(SERVERS))),
        "[edges]", *(f'{name} = {{ region = "{("east", "west")[index % 2]}" }}' for index, name in enumerate(names)), "",
    ])


def open_decoders(networks: dict[str, str]) -> dict[str, bytearray]:
    got = {name: bytearray() for name in networks}
    watched = selectors.DefaultSelector()
    for name, network in networks.items():
        with inside(network):
            decoder = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        decoder.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        decoder.bind(("127.0.0.1", 6000))
        watched.register(decoder, selectors.EVENT_READ, (decoder, got[name]))

    def read() -> None:
        while True:
            for key, _ in watched.select():
                decoder, data = key.data
                data += decoder.recv(65536)

    in_background(read)
    return got


def install(program: str) -> None:
    os.symlink(program, "installing")
    os.replace("installing", "lockstep")


def start(name: str) -> None:
    with open(f"{name}.log", "a") as log:
        spawn(["./lockstep", "run", desk.file(name)], stderr=log)


def enrol(networks: dict[str, str]) -> None:
    invited = subprocess.check_output([case.BIN, "invite", PLAN, *networks], text=True)
    commands = {}
    for name, server, code in map(str.split, invited.splitlines()):
        with inside(networks[name]):
            commands[name] = desk.begin("enrol", server, code, "--out", f"hosts/{name}")
    for name, command in commands.items():
        status, said = desk.outcome(command)
        given(status == 0, f"{name}: {said}")


def command(*words: str) -> Callable[[], object]:
    return lambda: given(subprocess.run([case.BIN, *words]).returncode == 0, f"`{words[0]}` failed")


@contextlib.contextmanager
def timed(what: str) -> Iterator[None]:
    began = time.time()
    yield
    print(f"{what} took {time.time() - began:.1f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("hosts", type=int)
    for option, default in ("--kbps", 200), ("--fps", 10), ("--wave", 25), ("--rest", 30):
        parser.add_argument(option, type=int, default=default)
    asked = parser.parse_args()
    names = [f"shop-{number:03}" for number in range(asked.hosts)]
    networks = build_networks(names)
    got = open_decoders(networks)
    feed = looped(900, asked.fps, asked.kbps)
    desk.write(plan_for(names))
    desk.must("plan", PLAN)
    desk.install(*SERVERS)
    install(case.BIN)
    shutil.copy(case.BIN, "next-release")
    for name in SERVERS:
        start(name)
    sent = encode(feed)
    desk.done("keepers", desk.file("source"))
    time.sleep(3)

    with timed("Inviting and enrolling"):
        enrol(networks)
    with timed("Starting"):
        for name, network in networks.items():
            with inside(network):
                start(name)
        given(comes_about(lambda: all(got.values()), 90), "some hosts did not play")
    time.sleep(10)
    pages = start_pager()
    start_prometheus(7080, alertmanager=9093)
    install(os.path.abspath("next-release"))
    phases: list[tuple[str, Callable[[], object]]] = [
        ("rest", lambda: time.sleep(asked.rest)),
        ("own keys", command("apply", PLAN)),
        ("upgrade", command("upgrade", PLAN, "--all", "--wave", str(asked.wave))),
        ("rest", lambda: time.sleep(asked.rest)),
    ]
    spans = []
    for phase, work in phases:
        began = time.time()
        work()
        spans.append((phase, began, time.time()))
    upgraded = sum(len(processes(name)) == 2 and running(name) == processes(name)[1:] for name in (*SERVERS, *names))
    os.kill(running("relay-1")[0], signal.SIGKILL)
    spans.append(("a relay's death", time.time() - 2, time.time() + 57))
    time.sleep(60)

    given(len(sent) < len(feed), "the feed ran out")
    played = {name: pictures(bytes(data))[1:-1] for name, data in got.items()}
    known = {frame for _, frame in feed}
    foreign = sum(frame not in known for frames in played.values() for frame in frames)
    came = [set(frames) for frames in played.values()]
    shares: dict[str, float] = {}
    for phase, began, ended in spans:
        owed = [frame for at, frame in list(sent) if began <= at < ended]
        missed = [sum(frame not in had for frame in owed) for had in came]
        print(f"{phase}: {ended - began:.0f} s; {sum(missed)} of {len(owed) * len(names)} frames missed, {max(missed)} at the worst host")
        shares[phase] = max(shares.get(phase, 0), sum(missed) / (len(owed) * len(names)))
    print("Gaps by cause:", dict(Counter(gap["cause"] for name in names for gap in desk.log(name, "gap"))))
    own_keys = len(list(Path("desk/hosts").glob("*/node.enrolled")))
    paged = [[(alert["alertname"], alert.get("site")) for alert in page] for page in pages]
    is_one_page = paged == [[("LockstepNodeSilent", "relay-1")]]
    verdict(is_one_page and upgraded == len(SERVERS) + len(names) and own_keys == len(names) and not foreign and max(shares.values()) == shares["rest"],
            f"{own_keys} hosts have their own keys; {upgraded} nodes were upgraded; {foreign} foreign frames; the pages were {paged}")


main()
