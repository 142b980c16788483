#!/usr/bin/python3 -B
"""A set of 0.4.0 has three feeds, on lossy paths and drifting clocks. It is upgraded on air, node by node, with the leader before the last edge.
Half a minute later its feeds move to one clock. Then a relay dies, and then the leader.

Right outcome: no frame is missed, the sites stay in step, and an edge ends up sending fewer datagrams. Control: the set begins with the new program."""
import subprocess

from tests.rig.case import BIN, main, other_program
from tests.rig.internet import tournament

END = 110


def datagrams_a_second(rig, host):
    def sent():
        counters = subprocess.check_output([*rig.world.enter(host), "cat", "/proc/net/snmp"], text=True)
        names, values = (line.split() for line in counters.splitlines() if line.startswith("Udp:"))
        return int(values[names.index("OutDatagrams")])

    before, start = sent(), rig.now()
    rig.wait_until(start + 4)
    return round((sent() - before) / (rig.now() - start))


def check(control):
    tournament.BIN = BIN if control else other_program("LAST", "0.4.0")
    edges = {"e1": "eu", "e2": "eu", "e3": "na"}
    with tournament.Tournament(sources={"s1": "na", "s2": "na"}, relays={"r1": "na", "r2": "eu", "r3": "eu"}, edges=edges,
                               feeds={"a": 0.3, "b": 0.3, "c": 0.3}, lossy=True) as rig:
        rig.start(seconds=END)
        tournament.BIN = BIN
        rig.wait_until(10)
        for node in "r2", "e1", "r1", "s2", "r3", "s1", "e2":
            rig.command(node, "upgrade", rig.node_file(node))
        rig.wait_until(rig.now() + 8)
        mixed = datagrams_a_second(rig, "e1")
        rig.command("e3", "upgrade", rig.node_file("e3"))
        upgraded = rig.now()
        rig.wait_until(upgraded + 35)
        shared = datagrams_a_second(rig, "e1")
        rig.world.kill("r2")
        rig.wait_until(rig.now() + 4)
        rig.world.kill(rig.busiest_source(rig.now()))
        killed = rig.now()
        playouts = rig.finish().values()
    # Each node's first process has ended in its upgrade.
    rig.faults = [fault for fault in rig.faults if not fault.endswith("exited by itself")]
    missed = [playout.gaps(edge, 8, END) for playout in playouts for edge in edges]
    skew = max(playout.timing(8, END)[2] for playout in playouts)
    figures = f"upgraded by {upgraded:.0f} s, leader killed at {killed:.0f} s; gaps {missed}; skew {skew} ms; {mixed} and then {shared} datagrams a second"
    return rig.verdict(not any(missed) and skew < 16.7 and (control or shared < mixed) and killed < END - 5, figures)


main(check)
