#!/usr/bin/env python3
"""An operator bans a relay for the whole set, and the plan then drops that relay. `controls` still lists the ban, so `unban` is given beside the source.
Right outcome: a control that is in the log can be undone. With the argument `control`, the plan keeps the relay."""
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk, plans

EDGE = 'oslo = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }\n'
PLAN = plans.TWO_RELAYS + EDGE
desk.start(*desk.deploy(PLAN))
desk.await_start()
source = desk.file("source")
desk.done("apply", "desk/cup.toml")
desk.done("ban", source, "south", "--all-feeds", desk.KEY)
if not CONTROL:
    desk.write("".join(line for line in PLAN.splitlines(True) if not line.startswith("south")))
    desk.done("apply", "desk/cup.toml")
given("south is banned" in desk.run("controls", source)[1], "the ban went with the relay")
code, said = desk.run_in_one_line("unban", source, "south")
verdict(code == 0, f"unban exited with {code}, and said: {said}")
