#!/usr/bin/env python3
"""Oslo's audience watches its channel over HTTP. The channel also has an SRT listener, for a decoder that is not connected today.
Right outcome: beside other outputs, `[viewers]` counts within 10 s of a viewer. The viewer gets every picture, so the match is billed as played.
With the argument `control`, the viewer asks for the same pictures by the feed's name."""
import time

from tests.rig.case import CONTROL, await_given, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.situations.channels import Feeds, match
from tests.rig.loopback.viewers import WEB, open_url
from tests.rig.threads import in_background

feeds, watched = Feeds(50, "a"), bytearray()
zero = int(time.time()) + 12
desk.start(*desk.deploy(feeds.plan(match("final", "a", zero, zero + 20) + """[edges.oslo]
status.listen = 7083
channel.outputs = "srt://127.0.0.1:9000?mode=listener"
viewers = { listen = "127.0.0.1:8080", open = true }
""")))
feeds.play()


def watch() -> None:
    stream = open_url(f"{WEB}feeds/{'a' if CONTROL else 'channel'}/live.ts", timeout=60)
    while data := stream.read1(65536):
        watched.extend(data)


await_given("Oslo played", lambda: desk.log("oslo", "playing"))
desk.until(zero - 1)
in_background(watch)
desk.until(zero + 34)
owed = feeds.between("a", zero, zero + 20)
got = len(owed & set(feeds.within(watched)))
given(got > len(owed) - 70, f"the viewer got only {got} of {len(owed)} pictures")
row = desk.report("source", "--match", "final")["oslo"]
verdict(
    row["frames_played"] >= got - 30,
    f"the viewer got {got} of {len(owed)} pictures; the row has {row['frames_played']} played, "
    f"missed {row['missed_by_cause']} and {row['availability_percent']}%",
)
