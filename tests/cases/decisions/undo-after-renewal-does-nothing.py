#!/usr/bin/env python3
"""With ann's stolen key, someone grants feed b to Oslo. The owner renews the log, as for lost keepers or a full log, and then revokes ann with --undo-since.
That says "Done: what @ann changed ... is undone", but the grant stands.
Right outcome: the grant is undone, or the command fails and says that the entry is no longer in the log.
With the argument `control`, the log is not renewed."""
import re

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, must, run, run_in_one_line, start
from tests.rig.loopback.plans import TWO_FEEDS

start(*deploy('operators = ["ann"]\n' + TWO_FEEDS))
await_start()
entry = re.search(r"entry (\d+)", done("grant", "desk/ann.operator-key", "127.0.0.1:7001", "b", "oslo"))[1]
if not CONTROL:
    done("keepers", file("source"), "--renew", "--key", KEY)
must("keys", "revoke", KEY, "ann")
code, said = run_in_one_line("revoke", file("source"), "ann.revocation", "--undo-since", entry, "--key", KEY)
stands = [line for line in run("controls", file("source"))[1].splitlines() if " b is granted" in line and "oslo" in line]
verdict(code != 0 or not stands, f"the undoing exited with {code} and said {said[-135:]!r}; of the thief's work, {stands} stands")
