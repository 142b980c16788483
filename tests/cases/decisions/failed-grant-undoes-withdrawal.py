#!/usr/bin/env python3
"""One operator, with right dates. They grant the feed to paris beside a relay that turns out to be cut off. The command fails and says to run it
again beside a source, so they do: Done. Later they withdraw it beside the source: Done, and paris goes dark. The relay's line returns.
The withdrawal was the last word and was confirmed, so paris must stay dark.
With the argument `control`, the first, failed command is left out.
With `regrant`, the other way round: a withdrawal from rome fails beside the relay, and a later grant to rome is Done; rome must go on playing."""
import sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import file, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS
from tests.rig.loopback.sandbox import firewall

open("cup.toml", "w").write(THREE_SITES_WITH_RIGHTS)
text = open("cup.toml").read().replace("paris = {", 'paris = { feeds.final.outputs = "udp://127.0.0.1:6002",')
open("cup.toml", "w").write(text)
run("plan", "cup.toml")
sinks = Sink(6000), Sink(6001), Sink(6002)
encode_clip(70, 5000)
start("source", "north", "south", "oslo", "rome", "paris")
time.sleep(7)
if not all(gets(2, *sinks[:2])):
    verdict(False, "not both sites played at first")


def done(*words):
    code, said = run(words[0], "cup.admitting-key", file("source"), *words[1:])
    if code or not said.startswith("Done"):
        verdict(False, f"{words} beside the source said {said!r}")


firewall("udp dport 7002 drop", "udp sport 7002 drop")
if sys.argv[1:] == ["regrant"]:
    run("withdraw", "cup.admitting-key", file("south"), "final", "rome")
    done("grant", "final", "rome")
    firewall()
    time.sleep(10)
    oslo, rome, _ = gets(3, *sinks)
    verdict(oslo > 0 and rome > 0, f"10 s after the relay's return, in 3 s, rome got {rome} bytes and oslo {oslo}")
if not CONTROL:
    run("grant", "cup.admitting-key", file("south"), "final", "paris")
done("grant", "final", "paris")
time.sleep(5)
done("withdraw", "final", "paris")
time.sleep(3)
if gets(2, *sinks)[2]:
    verdict(False, "the withdrawal did not hold at first")
firewall()
time.sleep(12)
oslo, _, paris = gets(3, *sinks)
run("controls", file("source"))
verdict(oslo > 0 and paris == 0, f"the withdrawal said Done; 12 s after the relay's return, in 3 s, paris got {paris} bytes and oslo {oslo}")
