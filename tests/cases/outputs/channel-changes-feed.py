#!/usr/bin/env python3
"""Two sites buy a match on feed a and the next on feed b, and a command then switches them to a studio feed that is granted just before.
Oslo has twins with RTP outputs, and Rome has UDP, SRT, HLS, a recording, and RTP into ffmpeg and GStreamer. The relays lose 4% of their packets,
one dies just before the first cut, and a twin restarts between the cuts.
Right outcome: all cut on the first keyframe, with whole frames only. RTP numbers run on and twins agree, HLS marks the cut, both decoders play through, and the
record has the receipts. With the argument `control`, nothing fails."""
import collections, glob, signal, time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, date, deploy, file, log, must, nodes, report_by_feed, run, start, stop, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import firewall, sh, spawn
from tests.rig.loopback.viewers import open_url
from tests.rig.ts import frames


def expect(holds, what):
    if not holds:
        verdict(False, what)


def datagrams(sink):
    return [bytes(sink.data[a:b]) for a, b in zip(sink.offsets, [*sink.offsets[1:], len(sink.data)])]


def pictures(raw, size=320 * 180 * 3 // 2):
    return [hash(raw[at : at + size]) for at in range(0, len(raw), size)]


GROUPS, STAMPS = {"a": 30, "b": 23, "studio": 37}, {"a": 500, "b": 9000, "studio": 0}
clips = {
    name: frames(clip(50, f"-vf hue=h={9 * group} -c:v libx264 -preset ultrafast -g {group} -b:v 600k", f"-omit_video_pes_length 0 -output_ts_offset {STAMPS[name]}"))
    for name, group in GROUPS.items()
}
for name, cut in clips.items():
    Path(f"{name}.ts").write_bytes(b"".join(frame for _, frame in cut))
zero = int(time.time()) + 8
hosts = deploy('name = "cup"\n' + "".join(f'[feeds.{name}]\nsources = ["source"]\ninput = "udp://127.0.0.1:{5000 + n}"\n' for n, name in enumerate(GROUPS)) + f"""
[sources]
source = {{ address = "127.0.0.1:7000", status.listen = 7080 }}
[relays]
north = {{ address = "127.0.0.1:7001", status.listen = 7081 }}
south = {{ address = "127.0.0.1:7002", status.listen = 7082 }}
[edges]
oslo-1 = {{ site = "oslo", status.listen = 7083, channel.outputs = "rtp://127.0.0.1:6000?late=1s" }}
oslo-2 = {{ site = "oslo", status.listen = 7084, channel.outputs = "rtp://127.0.0.1:6002?late=1s" }}
[edges.rome]
status.listen = 7085
viewers = {{ listen = "127.0.0.1:8080", open = true }}
channel.outputs = ["udp://127.0.0.1:6004?late=1s&offset=-100ms", "srt://127.0.0.1:9000?mode=listener&latency=500", "rome.ts",
                   "rtp://127.0.0.1:6010?late=1s", "rtp://127.0.0.1:6020?late=1s&pace=1"]
[groups]
europe = ["oslo", "rome"]
[matches]
first = {{ feeds = "a", from = {date(zero)}, until = {date(zero + 8)} }}
second = {{ feeds = "b", from = {date(zero + 8)}, until = {date(zero + 60)} }}
[[rights]]
matches = ["first", "second"]
to = "europe"
""")
start(*hosts)
await_start()
one, other, udp, srt = Sink(6000), Sink(6002), Sink(6004), Sink(6006)
spawn(["srt-live-transmit", "-q", "srt://127.0.0.1:9000", "udp://127.0.0.1:6006"])
decoders = [
    spawn("ffmpeg -threads 1 -i rtp://127.0.0.1:6010?localaddr=127.0.0.1 -an -fps_mode passthrough -flush_packets 1 -f rawvideo ffmpeg.yuv".split()),
    spawn("gst-launch-1.0 -e udpsrc address=127.0.0.1 port=6020 caps=application/x-rtp,media=video,clock-rate=90000,encoding-name=MP2T,payload=33 ! "
          "rtpjitterbuffer latency=500 ! rtpmp2tdepay ! tsdemux ! h264parse ! openh264dec ! filesink location=gstreamer.yuv".split()),
]
sent = {name: encode(clips[name], 5000 + n) for n, name in enumerate(GROUPS)}
switch = ["switch", "desk/cup.admitting-key", file("source"), "studio", "europe", "--at", date(zero + 25)]
until(zero + 1)
expect("has no right to studio" in run(*switch)[1], "a switch without a right was not refused")
must("grant", "desk/cup.admitting-key", file("source"), "studio", "europe", "--from", date(zero + 20))
must(*switch)
if not CONTROL:
    firewall("udp sport 7001-7002 numgen inc mod 25 == 0 drop")
    until(zero + 8)
    nodes["north"].kill()
    until(zero + 13)
    nodes["oslo-2"].kill()
    nodes["oslo-2"].wait()
    start("oslo-2")
until(zero + 31)
playlist = open_url("http://127.0.0.1:8080/feeds/channel/live.m3u8").read().decode()
expect(playlist.count("#EXT-X-DISCONTINUITY\n") == 1 and "GAP" not in playlist, f"the playlist is {playlist}")
until(zero + 33)
stop("oslo-1", "oslo-2", "rome")
time.sleep(2)
for decoder in decoders:
    decoder.send_signal(signal.SIGINT)
time.sleep(1)

names = {frame: (name, n) for name in GROUPS for n, (_, frame) in enumerate(clips[name])}
streams = {"rtp": b"".join(each[12:] for each in datagrams(one)), "udp": bytes(udp.data), "srt": bytes(srt.data), "recording": Path("hosts/rome/rome.ts").read_bytes()}
shown = {kind: [names.get(frame) for _, frame in frames(data)] for kind, data in streams.items()}
order = shown["recording"][:-30]
expect(None not in order and all(its[: len(order)] == order for its in shown.values()), f"the outputs differ, with {[len(its) for its in shown.values()]} frames")
cuts = [order[0], *(now for before, now in zip(order, order[1:]) if now != (before[0], before[1] + 1))]
expect([name for name, _ in cuts] == list(GROUPS), f"the channel leaps to {cuts}")
for (name, n), at in zip(cuts, (zero, zero + 8, zero + 25)):
    expect(n % GROUPS[name] == 0 and sent[name][n - GROUPS[name]][0] - 0.1 < at < sent[name][n][0] + 0.1, f"{name} came in at its frame {n}")

numbered = {each[2:4]: each for each in datagrams(one)}
steps = collections.Counter((int.from_bytes(b) - int.from_bytes(a)) % 65536 for a, b in zip(numbered, list(numbered)[1:]))
expect(steps == {1: len(datagrams(one)) - 1}, f"RTP numbers step by {steps}")
twins = datagrams(other)[:-100]
expect(all(numbered.get(each[2:4]) == each for each in twins) and other.times[-1] > zero + 32, "the twins' datagrams differ")
# A decoder that starts must first have the tables, so it cannot show the first group.
originals = {name: pictures(sh(f"ffmpeg -v error -threads 1 -i {name}.ts -an -fps_mode passthrough -f rawvideo -")) for name in GROUPS}
for decoder in ("ffmpeg", "gstreamer"):
    decoded = set(pictures(Path(f"{decoder}.yuv").read_bytes()))
    lacking = [(name, n) for name, n in order[GROUPS["a"] :] if originals[name][n] not in decoded]
    expect(not lacking, f"{decoder} did not show {lacking}")

receipts = [[each["message"] for each in log(host, "switch") if "cut to" in each["message"]] for host in ("rome", "oslo-1", "oslo-2")]
expect(len(receipts[0]) == 3 and receipts.count(receipts[0]) == 3, f"the receipts are {receipts}")
record = b"".join(Path(path).read_bytes() for path in glob.glob("hosts/source/node.state/**", recursive=True) if Path(path).is_file())
expect(all(record.count(text.encode()) == 3 for text in receipts[0]), "the source's record lacks a receipt")
rows = report_by_feed("source")
played = {feed: row["frames_played"] for (site, feed), row in rows.items() if site == "oslo"}
# The site is billed for what either twin aired, and the two stop a moment apart.
by_twin = [names.get(frame) for _, frame in frames(b"".join(each[12:] for each in datagrams(other)))]
aired = collections.Counter(name for name, _ in filter(None, {*shown["rtp"], *by_twin}))
late = {feed: row["frames_late"] for (site, feed), row in rows.items() if site == "oslo"}
expect(all(abs(played[feed] + late[feed] - aired[feed]) <= 1 for feed in GROUPS), f"Oslo is billed for {played}, and aired {aired}")
missed = {key: row["frames_missed"] for key, row in rows.items()}
verdict(len(rows) == 6 and "no output took it" not in str(rows), f"cuts at {cuts}, of {len(order)} frames; the report has missed: {missed}")
