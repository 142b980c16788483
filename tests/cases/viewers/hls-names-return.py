#!/usr/bin/env python3
"""A rehearsal is sent, and then every node is stopped and started again with its state folder, as between two match days. The same
ffmpeg command then sends the match, which opens with the same 3 s of test card. Parts and segments may be cached for an hour, so no
name may come back with other bytes, and the media sequence must not fall. With `upstream` only the source and the relay restart.
With `control` only the source does."""
import re, sys, time

from tests.rig.case import verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.viewers import get
from tests.rig.ts import frames

mode = sys.argv[1] if sys.argv[1:] else ""
show = lambda effect: frames(clip(11, f"-vf \"{effect}=enable='gte(t,3)'\" -c:v libx264 -preset ultrafast -g 30 -b:v 600k"))
rehearsal, match = show("negate"), show("hflip")
rig = Chain()


def listed():
    time.sleep(1.5)
    text = (get("live.m3u8") or b"").decode()
    return {name: get(name) for name in re.findall(r"^\d+-\d+\.ts$", text, re.M)}


play(rehearsal, udp())
before = listed()
roles = {"control": ["source"], "upstream": ["source", "relay"]}.get(mode, list(rig.nodes))
for role in roles:
    rig.nodes[role].terminate()
for role in roles:
    rig.nodes[role].wait()
for role in roles:
    rig.start(role)
time.sleep(10)
play(match, udp())
after = listed()
twice = [name for name in after if name in before and after[name] != before[name]]
numbers = lambda names: [int(re.search(r"-(\d+)", name)[1]) for name in names] or [-1]
verdict(rig.alive() and before and after and not twice and max(numbers(after)) > max(numbers(before)),
        f"{len(twice)} of {len(after)} segment names have other bytes than before the restart {twice[:2]}; "
        f"the last segment was number {max(numbers(before))} then, and is {max(numbers(after))} now")
