#!/usr/bin/python3 -B
"""Two sources have the same encoder, and the standby's input is 0.5 s behind the leader's. The leader
restarts, so the standby leads, and the edge pauses for the difference. The standby is then killed for good, and the first
source leads again.

Right outcome: within 15 s frames again leave 1.2 s after they reached the source that leads, give or take the 50 ms of
smoothing that the manual allows.
Control: the inputs are level."""
import collections, threading, time
from statistics import median

from tests.rig.case import CannotJudge, main
from tests.rig.internet.tournament import LATENCY_S, Tournament


class Delayed:
    """Stands in for a socket, and sends each datagram a fixed time later."""

    def __init__(self, sender, seconds):
        self.sender, self.seconds, self.queue = sender, seconds, collections.deque()
        threading.Thread(target=self.run, daemon=True).start()

    def sendto(self, *datagram):
        self.queue.append((time.monotonic() + self.seconds, datagram))

    def run(self):
        while True:
            while self.queue and self.queue[0][0] <= time.monotonic():
                self.sender.sendto(*self.queue.popleft()[1])
            time.sleep(0.001)


def check(control):
    with Tournament(sources={"s1": "na", "s2": "na"}, relays={"r1": "na"}, edges={"ena": "na"}, feeds={"a": 2}, lossy=False) as rig:
        rig.start(seconds=48, rtp_in=True)
        senders = rig.wrappers["a"].senders
        senders["s2"] = Delayed(senders["s2"], 0 if control else 0.5)
        if rig.busiest_source(12) != "s1":
            raise CannotJudge("the first source does not lead")
        rig.reboot(["s1"], 3)
        rig.wait_until(24)
        rig.world.kill("s2")
        playout = rig.finish()["a"]

    late = median(at - playout.captured[n] - LATENCY_S for n, at in playout.played["ena"].items() if playout.captured[n] > 40) * 1000
    return rig.verdict(abs(late) < 58, f"16 to 22 s after the first source took the lead again, frames leave {late:.0f} ms after their time")


main(check)
