#!/usr/bin/env python3
"""One `grant` is typed on a machine whose date is half a year ahead. Its date is put right, and the owner applies the plan again with --force. An operator with a valid key then withdraws the feed from rome.
Right outcome: that says Done, and rome gets nothing. With the argument `control`, the machine's date was right."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import file, install, must, run, run_in_one_line, start, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import VENUE_WITH_OPERATOR

HOSTS = "venue", "relay", "oslo", "rome"
oslo, rome = Sink(6000), Sink(6001)
write(VENUE_WITH_OPERATOR + '[[rights]]\nfeeds = "final"\nto = ["oslo", "rome"]\n')
must("plan", "desk/cup.toml")
install(*HOSTS)
encode_clip(50, 5000)
start(*HOSTS)
playing(oslo, rome)
code, said = run("grant", "desk/cup.admitting-key", file("venue"), "*", "oslo", date=None if CONTROL else "+180d")
if code and "nothing was changed" not in said:
    verdict(False, f"could not judge: the grant said {said!r}")
must("apply", "desk/cup.toml", "--force")
code, said = run_in_one_line("withdraw", "desk/ann.operator-key", file("venue"), "final", "rome")
time.sleep(3)
got_oslo, got_rome = gets(2, oslo, rome)
verdict(not code and got_oslo > 0 and not got_rome, f"the operator's withdrawal said {said!r}; then rome got {got_rome} bytes in 2 s, and oslo {got_oslo}")
