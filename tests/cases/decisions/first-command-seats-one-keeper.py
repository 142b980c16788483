#!/usr/bin/env python3
"""One of two relays is paused at a set's first command. Then the source dies, and that relay comes back.
Right outcome: two of three servers run, so a right can be withdrawn. With the argument `control`, the relay is paused just after the first command."""
import signal, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import await_start, deploy, file, must, nodes, run_in_one_line, start, stop
from tests.rig.loopback.plans import TWO_RELAYS

KEY = "desk/cup.admitting-key"
start(*deploy(TWO_RELAYS + 'oslo.status.listen = 7083\nrome.status.listen = 7084\n[[rights]]\nto = ["oslo"]\nfeeds = ["final"]\n'))
await_start()
time.sleep(3)
if not CONTROL:
    nodes["south"].send_signal(signal.SIGSTOP)
must("grant", KEY, file("source"), "final", "rome")
nodes["south"].send_signal(signal.SIGSTOP)
stop("source")
nodes["south"].send_signal(signal.SIGCONT)
time.sleep(3)
keepers = run_in_one_line("keepers", file("north"))[1].split(".")[0]
code, said = run_in_one_line("withdraw", KEY, file("north"), "final", "rome")
verdict(code == 0, f"{keepers}; {said[:90]}")
