#!/usr/bin/env python3
"""Oslo's channel has gone on from the first match to the second, by the plan. But the first is in fact in extra time, and the operator's `extend` comes
5 s too late. It says `Done`, and the channel goes back to the first match. Groups of pictures last 3 s.
Right outcome: the channel changes feed only at a keyframe, so ffmpeg shows no picture that the encoders did not make.
With the argument `control`, `extend` comes before the planned end."""
import time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, deploy, file, must, start, until
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.situations.channels import Feeds, match

GROUP = 90


def decoded(stream):
    Path("some.ts").write_bytes(stream)
    lines = sh("ffmpeg -v quiet -threads 1 -i some.ts -fps_mode passthrough -f framemd5 -").decode().splitlines()
    return [line.split()[-1] for line in lines if not line.startswith("#")]


feeds = Feeds(50, "a", "b", groups={"a": GROUP, "b": GROUP})
zero = int(time.time()) + 10
start(*deploy(feeds.plan(f"""[edges]
oslo = {{ status.listen = 7083, channel.outputs = "udp://127.0.0.1:6000?late=1s" }}
{match("first", "a", zero, zero + 10)}{match("second", "b", zero + 10, zero + 100)}""")))
await_start()
decoder = Sink(6000)
feeds.play()
until(zero + (5 if CONTROL else 15))
# Just after one of the first match's keyframes was due.
time.sleep((feeds.sent["a"][0][0] + 1.5 - time.time()) % 3)
must("extend", file("source"), "first", "60s")
until(zero + 26)
shown = feeds.shown(decoder)
given(feeds.between("a", zero + 23, zero + 24) & set(shown), "the extra time did not play")
cuts = [now for before, now in zip(shown, shown[1:]) if before[0] != now[0] and now[1] % GROUP]
made = {picture for name in feeds.names for picture in decoded(b"".join(frame for _, frame in feeds.clips[name][: 4 * GROUP]))}
spoilt = sum(picture not in made for picture in decoded(bytes(decoder.data))[:-1])
verdict(not cuts, f"{len(cuts)} cuts were not at a keyframe, and ffmpeg showed {spoilt} spoilt pictures; the decoder got {feeds.told(shown, zero)}")
