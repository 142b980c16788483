#!/usr/bin/env python3
"""Oslo buys one match, and its viewers watch the feed `channel`, one of them with ffmpeg. The match ends, and with it Oslo's right.
Right outcome: the playlist ends, so players get the last pictures and stop. After 30 s more, viewers get 404.
With the argument `control`, they ask the same edge for the match's own feed."""
import re, time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, deploy, start, until
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.situations.channels import Feeds, match
from tests.rig.loopback.viewers import ask

FOLDER = "feeds/a/" if CONTROL else "feeds/channel/"
feeds = Feeds(80, "a", groups={"a": 60})
zero = int(time.time()) + 10
start(*deploy(feeds.plan(f"""[edges.oslo]
status.listen = 7083
channel.outputs = "udp://127.0.0.1:6000?late=1s"
viewers = {{ listen = "127.0.0.1:8080", open = true }}
{match("final", "a", zero, zero + 22)}
[[rights]]
matches = "final"
to = "oslo"
""")))
await_start()
decoder = Sink(6000)
# So the match ends three quarters through a group of pictures.
until(zero - 7.5 if time.time() < zero - 7.5 else zero - 5.5)
feeds.play()
until(zero + 18)
given(ask(8080, FOLDER + "live.m3u8")[0] == 200, "there was no playlist during the match")
player = spawn(f"ffmpeg -v error -i http://127.0.0.1:8080/{FOLDER}live.m3u8 -c copy -f null -".split())
until(zero + 32)
playlist = ask(8080, FOLDER + "live.m3u8")[1].decode()
segments = re.findall(r"^[^#\n].*", playlist, re.M)
given(segments, "there was no playlist 10 s after the match")
served = {picture for name in segments for picture in feeds.within(ask(8080, FOLDER + name)[1])}
lacking = set(feeds.shown(decoder)[-90:]) - served
has_ended, has_stopped = "#EXT-X-ENDLIST" in playlist, player.poll() is not None
until(zero + 65)
later = [ask(8080, FOLDER + name)[0] for name in ("live.m3u8", segments[-1])]
verdict(
    has_ended and not lacking and 200 not in later,
    f"10 s after the match the playlist has {'an' if has_ended else 'no'} end, its segments lack the last {len(lacking)} pictures, and ffmpeg "
    f"{'has stopped' if has_stopped else 'still waits'}; 43 s after it, the playlist and a segment are answered with {later}",
)
