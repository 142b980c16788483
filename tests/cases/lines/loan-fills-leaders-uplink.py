#!/usr/bin/python3 -B
"""The leader's `uplink` is 45 Mbps for a feed of 8 and two relays, and it usually sends 27, and its own input is perfect. From second 20 the
far standby's RTP input loses 1% of its datagrams. The standby borrows from the leader, and the loan takes the leader's uplink.

Right outcome: a fault in the standby's input costs no site a frame (99.9%; at most 12 for a source's fault).
Control: the standby's input stays whole."""
import itertools, os, random, struct, time

from tests.rig.case import main
from tests.rig.internet.rtp_inputs import RtpWrapper
from tests.rig.internet.tournament import Tournament

LOSS, UPLINK = float(os.environ.get("LOSS", 0.01)), os.environ.get("UPLINK", "45")


class Lossy(RtpWrapper):
    loss = 0

    def run(self):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(30))
        draw = random.Random(1)
        for sequence in itertools.count(100):
            datagram = struct.pack(">BBHII", 0x80, 33, sequence & 0xFFFF, 0, 7) + self.listener.recv(2048)
            for source, sender in self.senders.items():
                if source == "s1" or draw.random() >= Lossy.loss:
                    sender.sendto(datagram, ("127.0.0.1", self.port))


def check(control):
    with Tournament(sources={"s1": "na", "s2": "as"}, relays={"r1": "na", "r2": "eu"}, edges={"ny": "na", "oslo": "eu"}, feeds={"a": 8},
                    lossy=True, keys={"s1": {"uplink": f"{UPLINK} Mbps"}}) as rig:
        rig.start(seconds=45, rtp_in=True, wrapper=Lossy)
        sent = []
        for second in range(10, 44):
            rig.wait_until(second)
            sent.append((time.time(), rig.world.traffic()[0]["s1"]))
            if second == 20 and not control:
                Lossy.loss = LOSS
        playout = rig.finish()["a"]
    mbps = [round((b[1] - a[1]) * 8e-6 / (b[0] - a[0])) for a, b in zip(sent, sent[1:])]
    epochs = sum(rig.logs[source].count('"event": "epoch"') for source in rig.sources)
    missed = {edge: playout.missed(edge, 20, 45) for edge in rig.edges}
    return rig.verdict(max(missed.values()) <= 12, f"frames missed in 25 s: {missed}; {epochs} epochs; the leader sent {max(mbps[:10])} Mbps "
                       f"before and up to {max(mbps[10:])} after, of {UPLINK}")


main(check)
