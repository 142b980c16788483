#!/usr/bin/env python3
"""One encoder sends RTP to a leader and a hot standby. The standby's machine is swamped for three seconds: its input falls ever further behind,
up to 600 ms, and it hears nothing from the leader or the first relay. The second relay and its edge hear only the standby meanwhile.
On separate machines this came about with no split, when the relays died and their edges fell on the sources.

Right outcome: sites that play a frame play it together. The case allows 50 ms for a busy host, where the promise is 16.7. Frames may be skipped.
Control: the standby's input stays on time."""
import itertools
import time
from collections import deque

from tests.rig.case import CannotJudge, main
from tests.rig.internet.rtp_inputs import RtpWrapper
from tests.rig.internet.tournament import Tournament
from tests.rig.ts import rtp_header

AT, LASTS_S, MOST_LAG_S, MOST_APART_MS = 12, 3, 0.6, 50


class Lagging(RtpWrapper):
    """From `since` on, the source `slow` gets its datagrams at half of their pace, until they are MOST_LAG_S behind."""
    slow, since = None, 0.0

    def run(self):
        waiting = {source: deque() for source in self.senders}
        for sequence in itertools.count(100):
            datagram, now = rtp_header(sequence) + self.listener.recv(2048), time.time()
            for source, queue in waiting.items():
                queue.append((now, datagram))
                lag = min((now - self.since) / 2, MOST_LAG_S) if source == self.slow else 0
                while queue and queue[0][0] <= now - lag:
                    self.senders[source].sendto(queue.popleft()[1], ("127.0.0.1", self.port))


def check(control):
    with Tournament(sources={"s1": "eu", "s2": "eu"}, relays={"r1": "eu", "r2": "na"}, edges={"e1": "eu", "e1b": "eu", "e2": "na"},
                    feeds={"a": 1}, lossy=False) as rig:
        rig.start(seconds=AT + LASTS_S + 5, rtp_in=True, wrapper=Lagging)
        standby = {"s1": "s2", "s2": "s1"}[rig.busiest_source(AT)]
        wrapper, side = rig.wrappers["a"], [standby, "r2", "e2"]
        wrapper.since, wrapper.slow = time.time(), None if control else standby
        rig.split(side)
        rig.wait_until(AT + LASTS_S)
        wrapper.slow = None
        rig.heal(side)
        playout = rig.finish()["a"]

    if playout.missed("e2", AT - 2, AT) > 30:
        raise CannotJudge("the far edge was not playing")
    played = playout.played
    apart = [abs(played["e2"][n] - played["e1"][n]) * 1e3 for n in playout.due(AT, AT + LASTS_S + 3) if n in played["e1"] and n in played["e2"]]
    count = sum(ms > MOST_APART_MS for ms in apart)
    return rig.verdict(count < 3, f"{count} frames left two sites over {MOST_APART_MS} ms apart, the worst {max(apart):.0f} ms")


main(check)
