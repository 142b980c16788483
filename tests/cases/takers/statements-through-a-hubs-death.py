#!/usr/bin/env python3
"""Sixty takers, each with its own languages, play a match from two hubs, and one hub is killed. A third of them have a receiver on each hub, a third
call the other hub 3 s later, and the rest were on that one all along. Of those, one hangs up later, and another's receiver freezes and times out.
Half take their channel, and half the feed by its name.
Right outcome: each gets just its languages; those on both hubs lack no frame; each statement verifies, and has what the receivers got but for its unknown time; and only the one
that hung up is blamed. TAKERS=12 runs fewer."""
import itertools
import json
import os
import signal
import time
from pathlib import Path

from tests.rig.case import await_given, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.multiplex import FPS, SOUND_PIDS, multiplex
from tests.rig.loopback.situations.hubs import HUBS, call, has_logged, url_on_page
from tests.rig.ts import frames, head, packets, pid

CHOICES = [["eng"], ["fra"], ["spa"], ["eng", "fra"], ["fra", "spa"]]
takers = {f"tv{n}": CHOICES[n % len(CHOICES)] for n in range(int(os.environ.get("TAKERS", 60)))}
on_both, moving, staying = (list(takers)[n::3] for n in range(3))
# A taker that hangs up may be leaving for its other hub, so it is blamed only if that one is up, or it has none.
hubs_of = lambda name: ["hub-2"] if name == staying[0] else ["hub-1", "hub-2"]
feed = frames(multiplex(70))
zero = int(time.time()) + 20
desk.start(*desk.deploy(HUBS + f"""[feeds]
world = {{ sources = "source", input = "udp://127.0.0.1:5000" }}
[matches]
final = {{ feeds = "world", from = {desk.date(zero)}, until = {desk.date(zero + 30)} }}
[[rights]]
matches = "final"
to = {json.dumps(list(takers))}
[takers]
""" + "".join(f'{name} = {{ via = {json.dumps(hubs_of(name))}, program = 1, audio = {json.dumps(audio)}, latency = "400 ms" }}\n' for name, audio in takers.items())))
sent = encode(feed, 5000)
await_given("the hubs listen", lambda: has_logged("hub-1", "listening on") and has_logged("hub-2", "listening on"))
ports, receivers = itertools.count(6000), {name: [] for name in takers}


def connect(names, hub):
    for name in names:
        receivers[name].append(call(url_on_page(name, hub, "world" * (int(name[2:]) % 2)), next(ports)))


connect(on_both + moving, "hub-1")
connect(on_both + staying, "hub-2")
given(time.time() < zero - 2, "the set took too long to start")
desk.until(zero + 12)
receivers[staying[0]][0][1].terminate()
receivers[staying[1]][0][1].send_signal(signal.SIGSTOP)
desk.until(zero + 18)
desk.kill("hub-1")
desk.until(zero + 21)
connect(moving, "hub-2")
desk.until(zero + 30 + 22)

key = desk.run("statement", desk.file("source"), "--public-key")[1].strip()
owed = {head(frame) for at, frame in sent if zero <= at < zero + 30}
# A channel begins at a keyframe.
sure = {head(frame) for at, frame in sent if zero + 1.1 <= at < zero + 29.9}
wrong = []
for name, audio in takers.items():
    desk.must("statement", desk.file("source"), "--site", name, "--out", f"{name}.json")
    desk.must("verify", f"{name}.json", "--key", key)
    statement = json.loads(Path(f"{name}.json").read_text())
    total, came = statement["total"], {packet for sink, _ in receivers[name] for packet in packets(bytes(sink.data))}
    got, unseen = len(owed & came), FPS * (total["unrecorded_seconds"] + total["unknown_seconds"])
    faults = {fault: share["frames"] for fault, share in total["by_fault"].items()}
    if name in (on_both[0], moving[0], *staying[:3]):
        print(name, f"got {got}, played {total['frames_played']}, unseen {unseen:.0f}, missed {faults}")
        print(*(f"  {gap['from'][17:]} {gap['seconds']} s, {gap['cause']}: {gap['fault']}\n" for gap in statement["matches"][0]["feeds"][0]["gaps"]), sep="", end="")
    # The match's ends lie within a frame or two. No sender can know that a frozen receiver never plays what it has acknowledged.
    is_true = -3 - (0.4 * FPS if name == staying[1] else 0) <= got - total["frames_played"] <= 3 + unseen
    has_its_own = {pid(packet) for packet in came} & {*SOUND_PIDS.values(), 0x104, 0x105} == {SOUND_PIDS[one] for one in audio}
    is_whole = name not in on_both or sure <= came
    if not (is_true and has_its_own and is_whole and (faults["theirs"] > 0) == (name == staying[0])):
        wrong.append((name, got, total["frames_played"], faults, has_its_own, is_whole))
verdict(not wrong, f"of {len(takers)} statements these are wrong: {wrong}")
