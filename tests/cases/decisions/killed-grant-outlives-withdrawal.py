#!/usr/bin/env python3
"""An operator grants rome a feed, beside a far relay. That relay's line fails for 5 s while the command runs, and the operator kills
the command. To be sure that rome does not get the feed, the operator then withdraws it beside the source.

Right outcome: rome gets no frame, since a killed command can take effect only before every later one. In `control` the grant is
left to finish, and the line does not fail."""
import subprocess
import time

from tests.rig import case
from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import KEY, Cluster
from tests.rig.threads import in_background

ROUND_TRIP_MS = 380


def check(control):
    paths = {("as", "eu"): (ROUND_TRIP_MS, ROUND_TRIP_MS)}
    with Cluster({"s1": "eu"}, {"r1": "eu", "r2": "as"}, {"oslo": "eu", "rome": "eu"}, {"pitch": 0.5}, round_trips_ms=paths) as c:

        def begin(server, verb):
            words = [*c.world.enter(server), case.BIN, verb, KEY, c.node_file(server), "pitch", "rome"]
            return subprocess.Popen(words, cwd=c.dir, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

        c.plan["rights"] = [{"feeds": ["pitch"], "to": ["oslo"]}]
        c.go()
        c.wait_until(6)
        c.must("s1", "apply", "cup.toml")
        # The line must fail after the command has read the log, and before the vote.
        for round_trips in (1.8, 2.4, 3):
            c.must("s1", "on-air", "@s1")
            time.sleep(2)
            grant = begin("r2", "grant")
            if control:
                grant.wait()
            else:
                time.sleep(round_trips * ROUND_TRIP_MS / 1000)
                in_background(c.cut, ["r2"], 5)
                time.sleep(1.5)
                grant.kill()
                grant.wait()
            time.sleep(1)
            said = begin("s1", "withdraw").communicate()[0].splitlines()[0]
            withdrawn = c.now()
            time.sleep(14)
            record = c.record()
            oslo, rome = (record.carried(edge, "pitch", withdrawn + 2, withdrawn + 12)["pitch"] for edge in c.edges)
            if oslo < 300:
                raise CannotJudge("oslo did not play")
            if rome or control:
                break
    return not rome, f"the withdrawal said `{said}`, and rome then played {rome} of 600 frames"


main(check)
