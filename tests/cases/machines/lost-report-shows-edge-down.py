#!/usr/bin/env python3
"""Six far edges run throughout, on paths that lose 3 to 7%. Every few seconds each host stalls three times for 25 ms, as small virtual
machines do, so it has a clean run and a few short gaps to report. The relays' long names make each report take two datagrams,
as it can in a large set. The leader's status is read ten times a second.

Right outcome: the status counts the gaps, and never says that an edge has been down.
Control: the same stalls, on paths that lose nothing."""
import http.client
import json
import random
import signal
import socket
import time

from tests.rig.case import CannotJudge, main
from tests.rig.internet.tournament import Tournament
from tests.rig.threads import in_background

FROM, UNTIL = 10, 90


def status(rig):
    connection = http.client.HTTPConnection("127.0.0.1", 7080)
    connection.sock = rig.open_socket("s1", socket.SOCK_STREAM)
    connection.sock.settimeout(5)
    connection.sock.connect(("127.0.0.1", 7080))
    connection.request("GET", "/status.json")
    try:
        return json.load(connection.getresponse())
    finally:
        connection.close()


def stall(rig, edge):
    while rig.now() < UNTIL:
        time.sleep(random.uniform(3, 4))
        for _ in range(3):
            rig.world.signal(edge, signal.SIGSTOP)
            time.sleep(0.025)
            rig.world.signal(edge, signal.SIGCONT)
            time.sleep(0.6)


def check(control):
    relays = {f"relay-{n}-in-the-big-data-centre-by-the-harbour": region for n, region in enumerate(["na", "na", "as", "eu"])}
    with Tournament(sources={"s1": "eu"}, relays=relays, edges={f"e{n}": "as" for n in range(6)}, feeds={"a": 0.5}, lossy=not control) as rig:
        rig.start(seconds=UNTIL + 3)
        rig.wait_until(FROM)
        for edge in rig.edges:
            in_background(stall, rig, edge)
        looks, down = 0, []
        while rig.now() < UNTIL:
            looks += 1
            down += [f"{alarm['severity']}: {alarm['text']}" for alarm in status(rig)["alarms"] if "been down" in alarm["text"]]
            time.sleep(0.1)
        playout = rig.finish()["a"]

    longest = max(size for edge in rig.edges for _, size in playout.gaps(edge, FROM, UNTIL))
    if longest > 30:
        raise CannotJudge(f"an edge did lack {longest} frames in a row")
    return rig.verdict(not down, f"{len(down)} of {looks} looks said that a playing edge had been down {sorted(set(down))[:3]}; "
                                 f"its longest gap was {longest} frames")


main(check)
