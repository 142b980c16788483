#!/usr/bin/env python3
"""Sixty takers on two hubs, each with its own languages and with nothing but its page, play a match in which hub-1 is killed.
Of every six, four keep a receiver on both hubs, one is on hub-2 alone, and one is on hub-1 until that dies and then calls hub-2.
Half take their channel, and half the feed by name. Right outcome: each gets only its languages; those with a receiver on hub-2 lack no frame;
and every statement verifies, and has the frames that the taker's receivers got, but for the time that it calls unknown.
A number among the arguments replaces the 60. With the argument `control`, no hub dies."""
import itertools
import json
import sys
import time
from pathlib import Path

from tests.rig.case import CONTROL, await_given, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.multiplex import FPS, SOUND_PIDS, multiplex
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.situations.hubs import HUBS, has_logged, url_on_page
from tests.rig.ts import frames, packets, pid, video_of

COUNT, LENGTH = next((int(word) for word in sys.argv[1:] if word.isdigit()), 60), 24
CHOICES = [list(some) for size in (1, 2) for some in itertools.combinations(SOUND_PIDS, size)][:5]
names = [f"t{n}" for n in range(COUNT)]
languages = {name: CHOICES[n % len(CHOICES)] for n, name in enumerate(names)}
hubs = {name: {4: ["hub-2"], 5: ["hub-1"]}.get(n % 6, ["hub-1", "hub-2"]) for n, name in enumerate(names)}
streams = {name: "final" if (n // 6 + n) % 2 else "" for n, name in enumerate(names)}

feed = frames(multiplex(LENGTH + 40))
zero = int(time.time()) + 22
desk.start(*desk.deploy(HUBS + f"""[feeds]
final = {{ sources = "source", input = "udp://127.0.0.1:5000" }}
[matches]
cup-final = {{ feeds = "final", from = {desk.date(zero)}, until = {desk.date(zero + LENGTH)} }}
[[rights]]
matches = "cup-final"
to = "world"
[takers]
""" + "".join(f'{name} = {{ via = ["hub-1", "hub-2"], region = "world", allow = "127.0.0.0/8", receivers = 1, latency = "500 ms", program = 1, audio = {json.dumps(languages[name])} }}\n' for name in names)))
sent = encode(feed)


def call(name, hub):
    with open(f"{name}.{hub}.ts", "wb") as recording:
        spawn(["srt-live-transmit", "-q", "-a:no", url_on_page(name, hub, streams[name]), "file://con"], stdout=recording)


await_given("the hubs listen", lambda: all(has_logged(hub, "listening on") for hub in ("hub-1", "hub-2")))
for name in names:
    for hub in hubs[name]:
        call(name, hub)
await_given("all are connected", lambda: has_logged("hub-1", "sending to") + has_logged("hub-2", "sending to") == sum(map(len, hubs.values())))
given(time.time() < zero, "the set took too long to start")
desk.until(zero + 12)
if not CONTROL:
    desk.kill("hub-1")
    time.sleep(3)
    for name in names:
        if "hub-2" not in hubs[name]:
            call(name, "hub-2")
desk.until(zero + LENGTH + 21)
await_given("the statements are final", lambda: desk.run("statement", desk.file("source"), "--site", "t0", "--out", "t0.json")[0] == 0 and json.loads(Path("t0.json").read_text())["final"])

key = desk.run("statement", desk.file("source"), "--public-key")[1].strip()
pictures = [video_of(frame) for at, frame in list(sent) if zero <= at < zero + LENGTH]
wrong, rows = [], {}
for name in names:
    got, heard = set(), set()
    for recording in Path().glob(f"{name}.hub-?.ts"):
        data = recording.read_bytes()
        got |= {video_of(frame) for _, frame in frames(data)} if data else set()
        heard |= {pid(packet) for packet in packets(data)} & set(SOUND_PIDS.values())
    had = [picture in got for picture in pictures]
    code, said = desk.run("statement", desk.file("source"), "--site", name, "--out", f"{name}.json")
    total = json.loads(Path(f"{name}.json").read_text())["total"] if code == 0 else verdict(False, said)
    played, missed, unknown = total["frames_played"], total["frames_missed"], round(FPS * total["unknown_seconds"])
    # A channel begins at a keyframe. Each end of the match is known here only to within a frame.
    checks = {"has other languages": heard == {SOUND_PIDS[one] for one in languages[name]},
              "lacks frames": all(had[1 if streams[name] else FPS + 1:-1]) or ("hub-2" not in hubs[name] and not CONTROL),
              "has a statement that does not verify": desk.run("verify", f"{name}.json", "--key", key)[0] == 0,
              "is billed for frames that it lacks": played <= sum(had) + 1,
              "got frames that are neither played nor unknown": sum(had) <= played + unknown + 1,
              "got frames that count as missed": missed <= had.count(False) + 1}
    wrong += [f"{name} {what}" for what, holds in checks.items() if not holds]
    rows.setdefault((*hubs[name], streams[name] or "channel"), set()).add((sum(had), played, missed, unknown))
verdict(not wrong, f"{COUNT} takers and {len(pictures)} frames; got, played, missed and unknown: {rows}; {wrong[:6]}")
