#!/usr/bin/env python3
"""oslo has the right to one match, and rome to the feed. Both play every frame of the match. Their lines drop out for 600 ms, as the
match's last frames play and oslo's right ends. No frame is lost by that.
Right outcome: the source's `report --match` gives both sites what their decoders got.
With the argument `disk`, there is no dropout, but the source's disk is full from before the match until 8 s after it, and the source
restarts before it is mended. The manual says that edges keep their entries for it. That uses a tmpfs in a mount namespace of its own.
With the argument `control`, there is no fault."""
import atexit, os, subprocess, sys, time

if not os.environ.get("OWN_MOUNTS"):
    os.environ["OWN_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "-m" if os.geteuid() == 0 else "-rm", sys.executable, "-B", *sys.argv])

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got
from tests.rig.loopback.desk import date, install, nodes, report, run, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.sandbox import firewall, sh
from tests.rig.ts import frames

FPS = 30

DISK = "disk" in sys.argv[1:]
feed = frames(clip(85))
# Entries end at each tenth second, so this match ends 7 s into one.
ends = (int(time.time()) + 39) // 10 * 10 + 7
begins = ends - 20
write(ONE_RELAY + 'oslo = { listen = "127.0.0.1:7005", status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n'
      'rome = { listen = "127.0.0.1:7006", status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }\n'
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n'
      '[[rights]]\nto = ["oslo"]\nmatches = ["semi"]\n[[rights]]\nto = ["rome"]\nfeeds = ["final"]\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo", "rome")
STATE = "hosts/source/node.state"
if DISK:
    os.mkdir(STATE)
    sh("mount -t tmpfs -o size=1m,mode=700 none " + STATE)
    atexit.register(subprocess.run, "umount -l " + STATE, shell=True)
start("source", "relay", "oslo", "rome")
sinks, sent = {"oslo": Sink(6000), "rome": Sink(6001)}, encode(feed)
if DISK and not CONTROL:
    until(begins - 2)
    subprocess.run(f"cat /dev/zero > {STATE}/junk", shell=True, stderr=subprocess.DEVNULL)
    until(ends + 8)
    nodes["source"].terminate()
    nodes["source"].wait()
    os.remove(STATE + "/junk")
    start("source")
elif not CONTROL:
    until(ends + 1.05)
    firewall("udp dport { 7005, 7006 } drop", "udp sport { 7005, 7006 } drop")
    until(ends + 1.65)
    firewall()
until(ends + 32)
rows, good, words = report("source", "--match", "semi"), True, []
for site, sink in sinks.items():
    (have, owed), row = got(sent, sink.data, begins, ends), rows.get(site, {})
    good = good and abs(row.get("frames_played", 0) - have) <= 5
    words.append(f"{site} got {have} of {owed}, and is reported as " + (f"{row['frames_played']} played, {row['unrecorded_seconds']} s unrecorded, "
                 f"{row['availability_percent']}% available" if row else "absent"))
verdict(good, "; ".join(words))
