#!/usr/bin/env python3
"""The edge hub serves three takers that run no node: tv2 by SRT over a lossy path, rai by RIST, and zdf by SRT. zdf has no right until it is granted one.
rai's path is cut for 12 s. Then tv2's right is withdrawn.
Right outcome: no taker gets a byte without a right. The wall and the metrics have rai as dark, and no other, and show tv2's loss and repairs.
Each row has what its decoder got as played, and the rest as missed or unknown. With the argument `control`, rai is not cut."""
import json, re, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, gets, got, playing
from tests.rig.loopback.desk import date, deploy, file, must, report, run, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.sandbox import firewall, spawn
from tests.rig.loopback.viewers import open_url
from tests.rig.ts import frames

FPS = 30
LOSS = "udp sport 9000 meta length > 200 numgen inc mod 25 == 0 drop"


def expect(holds, what):
    if not holds:
        verdict(False, what)


feed, sinks = frames(clip(55, rate=FPS, mux="-omit_video_pes_length 0")), {"tv2": Sink(6000), "rai": Sink(6002), "zdf": Sink(6004)}
start(*deploy(ONE_RELAY + """[edges.hub]
status.listen = 7082
feeds.final.outputs = ["srt://127.0.0.1:9000?mode=listener&latency=400&site=tv2", "rist://@127.0.0.1:9002?site=rai", "srt://127.0.0.1:9004?mode=listener&site=zdf"]
[[rights]]
feeds = "final"
to = ["hub", "tv2", "rai"]
"""))
spawn(["srt-live-transmit", "-q", "srt://127.0.0.1:9000", "udp://127.0.0.1:6000"])
spawn(["ristreceiver", "-i", "rist://127.0.0.1:9002", "-o", "udp://127.0.0.1:6002"])
spawn(["srt-live-transmit", "-q", "srt://127.0.0.1:9004", "udp://127.0.0.1:6004"])
sent = encode(feed)
playing(sinks["tv2"], sinks["rai"])
zero = int(time.time()) + 2
until(zero + 3)
firewall(LOSS, *([] if CONTROL else ["udp sport 9002 drop", "udp dport 9002 drop"]))
until(zero + 14)

wall = json.loads(run("status", file("source"), "--json")[1])
states = {site["name"]: site["state"] for site in wall["sites"]}
expect(states == {"hub": "live", "tv2": "live", "rai": "live" if CONTROL else "no_output", "zdf": "no_right"}, f"the wall has {states}")
alarms = [alarm["text"] for alarm in wall["alarms"] if alarm["severity"] == "error"]
expect(CONTROL or "rai@hub is dark: no receiver answers" in alarms, f"the alarms are {alarms}")
ways = {node["site"]: node["last_mile"] for node in wall["nodes"]}
way = ways["tv2"]
expect(way["round_trip_ms"] is not None and 0 < way["packets_reported_lost"] < way["packets_sent"] / 5 and way["packets_resent"] > 0, f"tv2's last mile is {way}")
expect((ways["rai"]["round_trip_ms"] is not None) == CONTROL and ways["rai"]["packets_sent"] > 0, f"rai's last mile is {ways['rai']}")
metrics = open_url("http://127.0.0.1:7080/metrics").read().decode()
delivering = dict(re.findall(r'^lockstep_delivery_hosts_delivering{.*site="(\w+)"} (\d)', metrics, re.M))
expect(delivering == {"hub": "1", "tv2": "1", "rai": str(int(CONTROL))} and "lockstep_site_last_mile_resent_packets_total{" in metrics, f"the metrics have {delivering}")
expect(not sinks["zdf"].data, "zdf got the feed without a right")

until(zero + 15)
firewall()
must("grant", "desk/cup.admitting-key", file("source"), "final", "zdf")
playing(sinks["zdf"])
until(zero + 31)
must("withdraw", "desk/cup.admitting-key", file("source"), "final", "tv2")
time.sleep(2)
expect(gets(2, sinks["tv2"]) == [0], "tv2 got the feed after its right was withdrawn")
until(zero + 51)
rows = report("source", "--from", date(zero), "--to", date(zero + 27))
counts = {site: (*got(sent, sink.data, zero, zero + 27), rows[site]["frames_played"], rows[site]["frames_missed"], round(FPS * rows[site]["unknown_seconds"]))
          for site, sink in sinks.items()}
said = f"got, sent, played, missed and unknown: {counts}; tv2's last mile: {way}"
expect([rows[site].get("played_means") for site in ("tv2", "rai", "hub")] == ["sent in time", "sent to a receiver that hears", None], "a row claims more than is known")
expect(all(row["unrecorded_seconds"] < 0.5 for row in rows.values()), f"unrecorded: { {site: row['unrecorded_seconds'] for site, row in rows.items()} }")
expect(report("hub").keys() == rows.keys(), "the edge's own record lacks a taker")
expect(rows["hub"]["frames_missed"] < 30 and rows["zdf"]["frames_missed"] < 30, said)
# Once a silent receiver is dropped, after 5 s, the rest of the cut is known to be missed.
expect(all(row["unknown_seconds"] <= 7 for row in rows.values()), said)
# The span's ends lie within a frame or two.
verdict(all(had - 60 <= played <= had + 3 and missed <= made - had + 3 and (site == "zdf" or abs(played + missed + unknown - made) <= 3)
            for site, (had, made, played, missed, unknown) in counts.items()), said)
