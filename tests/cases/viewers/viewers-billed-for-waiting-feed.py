#!/usr/bin/env python3
"""Oslo's channel has a viewer and no outputs. Two matches overlap, and it carries the first.
Right outcome: the first is billed as played, and the second only waits.
With the argument `control`, the channel has an output too."""
import time

from tests.rig.case import CONTROL, await_given, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.situations.channels import Feeds, match
from tests.rig.loopback.viewers import WEB, open_url
from tests.rig.threads import in_background

feeds, watched = Feeds(50, "a", "b"), bytearray()
zero = int(time.time()) + 12
matches = match("final", "a", zero, zero + 20) + match("other", "b", zero + 5, zero + 15)
desk.start(*desk.deploy(feeds.plan(matches + """[edges.oslo]
status.listen = 7083
viewers = { listen = "127.0.0.1:8080", open = true }
channel.outputs = """ + ('"udp://127.0.0.1:9000"\n' if CONTROL else "[]\n"))))
feeds.play()


def watch() -> None:
    stream = open_url(f"{WEB}feeds/channel/live.ts", timeout=60)
    while data := stream.read1(65536):
        watched.extend(data)


await_given("Oslo played", lambda: desk.log("oslo", "playing"))
desk.until(zero - 1)
in_background(watch)
desk.until(zero + 34)
owed = feeds.between("a", zero, zero + 20)
got = len(owed & set(feeds.within(watched)))
given(got > len(owed) - 70, f"the viewer got only {got} of {len(owed)} pictures")
final, other = (desk.report("source", "--match", name)["oslo"] for name in ("final", "other"))
verdict(
    final["frames_played"] >= got - 30 and other["frames_played"] == 0 and other["standby_seconds"] > 9,
    f"the viewer got {got} pictures of the final, whose row has {final['frames_played']} played and missed {final['missed_by_cause']}; "
    f"the other match has {other['frames_played']} played and {other['standby_seconds']} s of standby",
)
