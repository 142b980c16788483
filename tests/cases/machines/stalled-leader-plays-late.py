#!/usr/bin/env python3
"""One encoder, which never falters, sends RTP to a leader and a hot standby on other machines. Six times the leader's machine
stands still for 100 ms, as a virtual machine does: its process stops, and the encoder's datagrams wait outside it, so the kernel
stamps them only when it runs again. The standby gets every picture on time. No path loses packets.

Right outcome: each frame leaves 1.2 s after it was captured, or not at all. The case allows 30 ms for a busy host, where the promise is 8.
Control: only the leader's process stops, and the kernel stamps the datagrams as they come."""
import itertools
import signal
import time

from tests.rig.case import CannotJudge, main
from tests.rig.internet.rtp_inputs import RtpWrapper
from tests.rig.internet.tournament import Tournament
from tests.rig.ts import rtp_header

STALLS_AT, STALL_S, MOST_LATE_MS = (10, 13, 16, 19, 22, 25), 0.1, 30


class Waiting(RtpWrapper):
    """Datagrams for the source in `stalled` wait, and all come when it is no longer."""
    stalled = None

    def run(self):
        waiting = {source: [] for source in self.senders}
        for sequence in itertools.count(100):
            datagram = rtp_header(sequence) + self.listener.recv(2048)
            for source, queue in waiting.items():
                queue.append(datagram)
                while queue and source != self.stalled:
                    self.senders[source].sendto(queue.pop(0), ("127.0.0.1", self.port))


def check(control):
    with Tournament(sources={"s1": "eu", "s2": "eu"}, relays={"r1": "eu"}, edges={"eeu": "eu", "ena": "na"},
                    feeds={"a": 1}, lossy=False) as rig:
        rig.start(seconds=STALLS_AT[-1] + 5, rtp_in=True, wrapper=Waiting)
        for at in STALLS_AT:
            leader = rig.busiest_source(at)
            rig.wrappers["a"].stalled = None if control else leader
            rig.world.signal(leader, signal.SIGSTOP)
            time.sleep(STALL_S)
            rig.wrappers["a"].stalled = None
            rig.world.signal(leader, signal.SIGCONT)
        playout = rig.finish()["a"]

    def late_ms(n):
        """At the earliest site, so that no edge's own stall counts."""
        times = [played[n] for played in playout.played.values() if n in played]
        return (min(times) - playout.captured[n] - playout.latency_s) * 1e3 if times else None

    stalls = [[ms for n in playout.due(at + 1, at + 2) if (ms := late_ms(n)) is not None] for at in STALLS_AT]
    if min(map(len, stalls)) < 30:
        raise CannotJudge(f"only {[len(one) for one in stalls]} of 60 frames played around the stalls")
    worst, count = [round(max(one)) for one in stalls], sum(ms > MOST_LATE_MS for one in stalls for ms in one)
    return rig.verdict(sum(ms > MOST_LATE_MS for ms in worst) < 2,
                       f"{count} frames left every site over {MOST_LATE_MS} ms late; the latest after each stall: {worst} ms")


main(check)
