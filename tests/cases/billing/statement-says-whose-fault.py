#!/usr/bin/env python3
"""In one match, the receiver of the hub's taker tv2 hangs up, Oslo's own host freezes, and then the hub freezes, which costs the taker tv3.
Right outcome: the three statements blame tv2, Oslo and us; their counts are the receivers'; each verifies, with minisign too, and none
does with a byte changed; and tv2 fetches its own, which names no other site. With the argument `control`, nothing fails."""
import json
import time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import api
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Sink, got_frames
from tests.rig.loopback.desk import date, file, nodes, run, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import sh, spawn, stall
from tests.rig.loopback.situations.bookings import FPS, TWO_FEEDS, begin, ok

feed = looped(60, FPS, 200)
zero = int(time.time()) + 12
sinks = {"oslo": Sink(6000), "tv2": Sink(6002), "tv3": Sink(6003)}
begin(TWO_FEEDS + f"""[matches]
final = {{ feeds = ["north"], from = {date(zero)}, until = {date(zero + 14)} }}
[edges]
oslo = {{ feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
hub = {{ feeds.north.outputs = ["srt://:9002?site=tv2", "srt://:9003?site=tv3"], status.listen = 7084 }}
[[rights]]
feeds = ["north"]
to = ["oslo", "hub", "tv2", "tv3"]
""")
receivers = [spawn(["srt-live-transmit", "-q", "-a:no", f"srt://127.0.0.1:900{n}", f"udp://127.0.0.1:600{n}"]) for n in (2, 3)]
sent = encode(feed, 5000)
given(time.time() < zero - 3, "the set took too long to start")
if not CONTROL:
    until(zero + 4)
    stall(nodes["oslo"], 0.6)
    stall(nodes["hub"], 0.6)
    until(zero + 10)
    receivers[0].terminate()
until(zero + 14 + 21)

key = run("statement", file("source"), "--public-key")[1].strip()
found = {}
for site, sink in sinks.items():
    code, said = run("statement", file("source"), "--site", site, "--out", f"{site}.json")
    given(code == 0 and key in said, said)
    statement = json.loads(Path(f"{site}.json").read_text())
    got, _ = got_frames(sent, sink, zero, zero + 14)
    total = statement["total"]
    found[site] = {fault for fault, share in total["by_fault"].items() if share["frames"] > 8}
    print(site, got, total, *statement["matches"][0]["feeds"][0]["gaps"], sep="\n  ")
    # A receiver that hangs up drops what it holds, and the match's ends lie within a frame.
    if not statement["final"] or abs(total["frames_played"] - got) > 5 + FPS * total["unknown_seconds"]:
        verdict(False, f"{site} got {got} frames, and its statement has {total}")
    sh(f"minisign -V -q -P {key} -m {site}.json")
    Path("changed.json").write_text(Path(f"{site}.json").read_text().replace('"frames_played": ', '"frames_played": 1', 1))
    codes = [run("verify", name, "--key", key)[0] for name in (f"{site}.json", f"{site}.html", "changed.json")]
    if codes != [0, 0, 1]:
        verdict(False, f"verify gave {codes}")

bundle = ok(api.token("tv2-desk", "site", "--site", "tv2"), "statement?format=bundle")
Path("fetched.json").write_text(bundle["json"])
Path("fetched.json.minisig").write_text(bundle["minisig"])
sh(f"minisign -V -q -P {key} -m fetched.json")
shown = "".join(line for line in (bundle["json"] + bundle["html"]).splitlines() if key not in line and "signature" not in line)
expected = {"oslo": {"theirs"}, "tv2": {"ours", "theirs"}, "tv3": {"ours"}}
is_right = found == ({site: set() for site in sinks} if CONTROL else expected)
verdict(is_right and "tv3" not in shown and "oslo" not in shown, f"the faults are {found}")
