#!/usr/bin/env python3
"""A planned feed has two sources and a `slate` as ffmpeg makes it. The leader's input is cut, and later the encoder stops. Then the slate is
turned on, each source is killed and started in turn, and it is turned off.

Right outcome: the slate shows only when neither source has the match or the command holds, and then alone. Each change is at a keyframe, no
loop loses a picture, and ffmpeg decodes it all. A missing or bad clip fails `check`, and `slate on` is refused for a feed without one."""
import itertools
import subprocess
from pathlib import Path

from tests.rig.case import verdict
from tests.rig.loopback.api import await_that, require
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import deploy, file, log, must, nodes, report, run, start
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import in_background
from tests.rig.ts import frames, head, payload, pictures, stamp

SOURCES = {"source": 5000, "standby": 5002}
hosts = deploy("""name = "cup"
operators = ["ann"]
[feeds]
world = { sources = ["source", "standby"], input = "rtp://127.0.0.1:5000", slate = "slate.ts" }
bare = { sources = ["source"], input = "rtp://127.0.0.1:5004" }
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
standby = { address = "127.0.0.1:7003", status.listen = 7083, feeds.world.input = "rtp://127.0.0.1:5002" }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { status.listen = 7082, takes = ["world"], feeds.world.outputs = "udp://127.0.0.1:6000" }
""")


def refused(why, *words):
    code, said = run(*words)
    require(code and why in said, f"{words} said {said!r}")


refused("No such file", "check", file("source"))
Path("hosts/source/slate.ts").write_text("no clip " * 500)
refused("not MPEG-TS", "check", file("source"))
for name in SOURCES:
    Path(f"hosts/{name}/slate.ts").write_bytes(clip(1, "-vf negate -c:v libx264"))
must("check", file("source"))

feed = frames(clip(200, mux="-omit_video_pes_length 0"))
match = {head(frame) for _, frame in feed}
oslo, cut, sends = Sink(6000), set(), {name: udp(port) for name, port in SOURCES.items()}
in_background(play, feed, rtp(lambda datagram: [send(datagram) for name, send in sends.items() if name not in cut]))
start(*hosts)


def stretches(since):
    """Whether it is the match's, and its pictures' first packets."""
    heads = filter(None, map(head, pictures(bytes(oslo.data[since:]))))
    return [(is_match, list(same)) for is_match, same in itertools.groupby(heads, match.__contains__)]


def await_pictures(of_match, count):
    since = len(oslo.data)
    await_that(f"the {'match' if of_match else 'slate'} played", lambda: any(kind == of_match and len(heads) >= count for kind, heads in stretches(since)))


def dts(packet):
    pes = payload(packet)
    return stamp(pes[14:19] if pes[7] & 0x40 else pes[9:14])


await_pictures(True, 150)
refused("has no slate", "slate", file("source"), "on", "--feed", "bare")
refused("has no slate", "slate", file("source"), "on")
refused("no `slate`", "slate", "127.0.0.1:7001", "on", "--feed", "bare", "--key", "desk/ann.operator-key")
require(not any(log(name, "slate_up", "leg_trouble") for name in SOURCES), "the idle slate was not silent")
cut.add("source")
await_pictures(True, 150)
cut.clear()
await_pictures(True, 150)
require(len(stretches(0)) == 1, "the slate showed while the standby had the match")

cut.update(SOURCES)
await_pictures(False, 120)
cut.clear()
await_pictures(True, 90)
must("slate", file("source"), "on", "--feed", "world")
await_pictures(False, 120)
require("the slate is on" in run("controls", file("standby"))[1], "`controls` does not list it")
for is_match, heads in stretches(0):
    steps = {dts(after) - dts(before) for before, after in zip(heads, heads[1:])}
    require(is_match or steps == {3000}, f"the slate's stamps step by {steps}")
for name in "standby", "source":
    nodes[name].kill()
    nodes[name].wait()
    await_pictures(False, 90)
    start(name)
    await_pictures(False, 150)
must("slate", "127.0.0.1:7001", "off", "--key", "desk/ann.operator-key")
await_pictures(True, 90)

shown = stretches(0)
lengths = [len(heads) for _, heads in shown]
require([is_match for is_match, _ in shown] == [True, False, True, False, True], f"the match and the slate took turns as {lengths}")
require(all(heads[0][3] & 0x20 and heads[0][5] & 0x40 for _, heads in shown[1:]), "a change was not at a keyframe")
whole = pictures(bytes(oslo.data))[lengths[0] - 60:-1]
first = next(place for place, picture in enumerate(whole) if picture[3] & 0x20 and picture[5] & 0x40)
Path("out.ts").write_bytes(b"".join(whole[first:]))
decoder = subprocess.run("ffmpeg -v error -i out.ts -fps_mode passthrough -enc_time_base:v 1/90000 -f framecrc -".split(), capture_output=True, text=True)
decoded = sum(line.startswith("0,") for line in decoder.stdout.splitlines())
require(decoded == len(whole) - first and "[h264" not in decoder.stderr, f"ffmpeg decoded {decoded} of {len(whole) - first}: {decoder.stderr[:500]}")
seconds = sum(lengths[1::2]) / 30
await_that("the report had the slate", lambda: seconds - 1 < report("source", "--feed", "world")["oslo"]["slate_seconds"] < seconds + 5)
verdict(True, f"the match and the slate took turns as {lengths}, and ffmpeg decoded {decoded} pictures {decoder.stderr[:300]}")
