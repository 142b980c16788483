#!/usr/bin/env python3
"""A viewer watches Oslo's feed `channel` with ffmpeg. The match ends, and 4 s later the operator switches the site to the studio, which is on 5 s after that.
Right outcome: the next turn begins within 30 s, so the playlist does not end, and the player shows the studio.
With the argument `control`, the same switch is booked before the match ends."""
import time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, date, deploy, order, start, until
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.situations.channels import TWINS, Feeds, match
from tests.rig.loopback.viewers import WEB, ask

PLAYLIST = "feeds/channel/live.m3u8"
feeds = Feeds(55, "a", "studio", kbps=300, groups={"a": 60, "studio": 60})
zero = int(time.time()) + 12
start(*deploy(feeds.plan(TWINS + match("final", "a", zero, zero + 16))))
await_start()
decoder = Sink(6000)
feeds.play()
until(zero + 12)
given(ask(8080, PLAYLIST)[0] == 200, "there was no playlist during the match")
player = spawn(f"ffmpeg -v error -i {WEB}{PLAYLIST} -c copy -flush_packets 1 -f framecrc pictures".split())
until(zero + (13 if CONTROL else 20))
order("switch", "studio", "oslo", "--at", date(zero + 25))
until(zero + 22)
has_ended = b"#EXT-X-ENDLIST" in ask(8080, PLAYLIST)[1]
until(zero + 25)
before = Path("pictures").read_text().count("\n")
until(zero + 38)
given(feeds.between("studio", zero + 28, zero + 36) & set(feeds.shown(decoder)), "the channel did not cut to the studio")
shown = Path("pictures").read_text().count("\n") - before
verdict(shown > 100, f"ffmpeg got {shown} pictures of the studio, and {'runs on' if player.poll() is None else 'has stopped'}; in the pause the playlist had {'an' if has_ended else 'no'} end")
