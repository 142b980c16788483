#!/usr/bin/python3 -B
"""Both sources get the same encoder's stream, but the standby's copy comes 1.1 s later, as it does through a RIST input with the
default buffer. The latency is 1.2 s. The leader is killed.

Right outcome: the edges may pause for the difference, but give no picture twice and none out of order, and they play on.
Control: the standby's copy comes 0.5 s later."""
import collections, socket, threading, time

from tests.rig.case import CannotJudge, main
from tests.rig.internet.ports import INPUT_PORT
from tests.rig.internet.tournament import Tournament

DELAY_PORT = 4500


def delay_line(rig, source, lag_s):
    """Gives the source what is sent to DELAY_PORT, `lag_s` later."""
    listener, sender, held = rig.listen(source, DELAY_PORT), rig.open_socket(source, socket.SOCK_DGRAM), collections.deque()

    def take():
        while True:
            data = listener.recv(2048)
            held.append((time.monotonic() + lag_s, data))

    def give():
        while True:
            while held and held[0][0] <= time.monotonic():
                sender.sendto(held.popleft()[1], ("127.0.0.1", INPUT_PORT))
            time.sleep(0.001)

    for job in (take, give):
        threading.Thread(target=job, daemon=True).start()


def check(control):
    with Tournament(sources={"s1": "na", "s2": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"ena": "na", "eeu": "eu"},
                    feeds={"a": 2}, lossy=False) as rig:
        delay_line(rig, "s2", 0.5 if control else 1.1)
        rig.start(seconds=28, inputs=[("s1", INPUT_PORT), ("s2", DELAY_PORT)])
        rig.wait_until(16)
        rig.world.kill("s1")
        playout = rig.finish()["a"]

    delays = [playout.played[edge][n] - playout.captured[n] for edge in rig.edges for n in playout.due(12, 15) if n in playout.played[edge]]
    if not delays or min(delays) > 1.3:
        raise CannotJudge("the first source was not leading before it was killed")
    owed = playout.due(21, 25)
    missed = max(playout.missed(edge, 21, 25) for edge in rig.edges)
    return rig.verdict(missed <= 12, f"the worst edge missed {missed} of {len(owed)} frames after the takeover")


main(check)
