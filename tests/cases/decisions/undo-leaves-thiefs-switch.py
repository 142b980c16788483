#!/usr/bin/env python3
"""With the stolen key of the operator anna, someone has oslo's channel switch from the final to the studio in 30 s. The owner revokes anna with --undo-since, which says `Done`.
Right outcome: that reverts the key's work from that entry on, so the switch is no longer listed, and oslo's decoder keeps the final.
With the argument `control`, the thief withdraws oslo's right to the final instead."""
import re, time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got, playing
from tests.rig.loopback.desk import KEY, await_start, date, deploy, done, file, must, run_in_one_line, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import TWO_RELAYS
from tests.rig.ts import frames

STOLEN = "desk/anna.operator-key"
final, studio = frames(clip(70)), frames(clip(70, "-vf hflip -c:v libx264 -preset ultrafast -g 30 -b:v 500k"))
start(*deploy('operators = ["anna"]\n' + TWO_RELAYS + 'oslo = { channel.outputs = "udp://127.0.0.1:6000", channel.feed = "final", status.listen = 7083 }\n'
              '[feeds.studio]\nsources = ["source"]\ninput = "udp://127.0.0.1:5001"\n[[rights]]\nfeeds = ["final", "studio"]\nto = ["oslo"]\n'))
await_start()
oslo, sent, other = Sink(6000), encode(final, 5000), encode(studio, 5001)
playing(oslo)
at = time.time() + 30
said = done("withdraw", STOLEN, "127.0.0.1:7001", "final", "oslo") if CONTROL else done("switch", STOLEN, "127.0.0.1:7001", "studio", "oslo", "--at", date(at))
must("keys", "revoke", KEY, "anna")
code, said = run_in_one_line("revoke", file("source"), "anna.revocation", "--undo-since", re.search(r"entry (\d+)", said)[1], "--key", KEY)
if code != 0 or time.time() > at - 10:
    cannot_judge(f"revoke said {said!r}")
listed = "switch" in run_in_one_line("controls", file("source"))[1]
until(at + 8)
have, owed = got(sent, oslo.data, at + 2, at + 6)
verdict(not listed and have > owed - 20, f"revoke said {said[said.rindex('Done'):].split(' It is')[0]!r}; a switch is {'still' if listed else 'not'} listed, and after its time "
        f"oslo's decoder got {have} of {owed} frames of the final and {got(other, oslo.data, at + 2, at + 6)[0]} of the studio")
