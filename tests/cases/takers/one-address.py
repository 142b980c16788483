#!/usr/bin/env python3
"""Three takers call a hub by what their pages say. tv2 takes its channel through two matches on two feeds, and rai the second match's feed.
zdf has a right to the first and to the other feed, and no receiver. Strangers call with a wrong id, address and passphrase, and tv2 calls once too often.
Right outcome: each gets just what it bought, unbroken through a new plan that adds a taker; all else is refused and logged; only zdf is not ready;
the streams close when their rights end; and the report has what the receivers got, and zdf missing only one feed at a time."""
import json
import time

from tests.rig.case import await_given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import got
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.hubs import HUBS, call, has_logged, url_on_page
from tests.rig.threads import comes_about
from tests.rig.ts import frames


def expect(holds, what):
    if not holds:
        verdict(False, what)


feeds = [frames(clip(50, f"-c:v libx264 -preset ultrafast -g 15 -b:v {rate}k", "-omit_video_pes_length 0")) for rate in (150, 200)]
zero = int(time.time()) + 20
PLAN = HUBS + f"""[feeds]
a = {{ sources = "source", input = "udp://127.0.0.1:5000" }}
b = {{ sources = "source", input = "udp://127.0.0.1:5001" }}
[matches]
first = {{ feeds = "a", from = {desk.date(zero)}, until = {desk.date(zero + 10)} }}
second = {{ feeds = "b", from = {desk.date(zero + 10)}, until = {desk.date(zero + 20)} }}
[[rights]]
matches = "first"
to = ["tv2", "zdf"]
[[rights]]
matches = "second"
to = ["tv2", "south"]
[[rights]]
feeds = "b"
to = "zdf"
until = {desk.date(zero + 9)}
[takers]
tv2 = {{ via = ["hub-1", "hub-2"], receivers = 1, latency = "1 s" }}
rai = {{ via = "hub-1", region = "south", allow = "127.0.0.2", latency = "1 s" }}
zdf = {{ via = "hub-1" }}
"""
desk.start(*desk.deploy(PLAN))
sent = [encode(feed, 5000 + n) for n, feed in enumerate(feeds)]
await_given("the hub listens", lambda: has_logged("hub-1", "listening on"))
FROM_RAI = "&mode=caller&adapter=127.0.0.2&port=4001"
tv2, tv2_receiver = call(url_on_page("tv2", "hub-1"), 6000)
rai, rai_receiver = call(url_on_page("rai", "hub-1", "b") + FROM_RAI, 6001)
unbought, waiting_receiver = call(url_on_page("rai", "hub-1", "a") + FROM_RAI.replace("4001", "4002"), 6002)
twin, _ = call(url_on_page("tv2", "hub-2"), 6003)
await_given("the takers are connected", lambda: has_logged("hub-1", "sending to") >= 3)
WRONG = {"stream id does not match": url_on_page("zdf", "hub-1", "c"), "address is not allowed": url_on_page("rai", "hub-1"),
         "passphrase does not match": url_on_page("tv2", "hub-1").replace("=tv2", "=zdf"), "limit is 1 receiver": url_on_page("tv2", "hub-1", "a")}
strangers = [call(url, 6010 + n)[0] for n, url in enumerate(WRONG.values())]
for reason in WRONG:
    expect(comes_about(lambda: has_logged("hub-1", "refused 127.0.0.1", reason), 10), f"the hub never logs that the {reason}")


def unready():
    sites = json.loads(desk.run("status", desk.file("source"), "--json")[1])["sites"]
    return sorted(site["name"] for site in sites if (site.get("next_match") or {}).get("readiness") == "not_ready")


expect(comes_about(lambda: unready() == ["zdf"], 12), f"not ready are {unready()}")
desk.until(zero + 2)
desk.apply(PLAN + 'bbc = { via = "hub-1" }\n')
desk.until(zero + 20)
expect(all(one.poll() is None for one in (tv2_receiver, rai_receiver, waiting_receiver)), "a stream closed before its right ended")
expect(comes_about(lambda: None not in (tv2_receiver.poll(), rai_receiver.poll()), 15), "a stream stays open after its right")

# A channel cuts at a keyframe, and the encoder's times are not quite the source's.
counts = {"tv2 first": got(sent[0], tv2.data, zero + 1, zero + 9.8), "tv2 second": got(sent[1], tv2.data, zero + 11, zero + 19.8),
          "rai": got(sent[1], rai.data, zero + 10, zero + 19.8)}
expect(all(had == owed > 0 for had, owed in counts.values()), f"got and sent: {counts}")
expect(twin.data == tv2.data, f"tv2 got {len(tv2.data)} bytes from one hub and {len(twin.data)} from the other")
outside = [got(sent[0], tv2.data, zero + 11, zero + 99)[0], got(sent[1], tv2.data, 0, zero + 9.8)[0], got(sent[1], rai.data, zero + 20.2, zero + 99)[0]]
expect(not any(outside) and not any(sink.data for sink in [unbought, *strangers]), f"some got what they had not bought: {outside}")


def played():
    return {(match, site): (row["frames_played"], row["frames_missed"]) for match in ("first", "second")
            for site, row in desk.report("source", "--match", match).items() if site in ("tv2", "rai") or (match, site) == ("first", "zdf")}


def is_right(rows):
    return (sorted(rows) == [("first", "tv2"), ("first", "zdf"), ("second", "rai"), ("second", "tv2")] and rows["first", "zdf"][0] == 0
            and all(rows[key][0] >= 284 and rows[key][1] == 0 for key in rows if key[1] != "zdf"))


expect(comes_about(lambda: is_right(played()), 30, 1), f"played and missed: {played()}")
waiting = desk.report_by_feed("source", "--from", desk.date(zero), "--to", desk.date(zero + 6))["zdf", "b"]
verdict(waiting["frames_missed"] == 0 and waiting["standby_seconds"] > 5, f"got and sent: {counts}; played and missed: {played()}; zdf missed {waiting['frames_missed']} of the feed that waited")
