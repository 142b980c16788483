#!/usr/bin/env python3
"""Two sources and the relay north keep the log. The plan also has the relay south, as a spare that has never run. North dies, and 5 s later the spare is started.
No other server stops or restarts.
Right outcome: the dead keeper is replaced after 30 s, and with three of four servers well a grant is done.
With the argument `control`, the spare is started 35 s after the death."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, kill, run, run_in_one_line, start, until

deploy("""name = "cup"
[feeds.final]
sources = ["main", "standby"]
[sources]
main = { address = "127.0.0.1:7000", status.listen = 7080, feeds.final.input = "udp://127.0.0.1:5000" }
standby = { address = "127.0.0.1:7003", status.listen = 7083, feeds.final.input = "udp://127.0.0.1:5001" }
[relays]
north = { address = "127.0.0.1:7001", status.listen = 7081 }
south = { address = "127.0.0.1:7002", status.listen = 7082 }
[edges]
oslo = {}
rome = {}
[[rights]]
feeds = ["final"]
to = ["oslo"]
""")
start("main", "standby", "north")
await_start()
time.sleep(3)
done("on-air", file("main"))
time.sleep(3)
before = done("keepers", file("main")).split(".")[0]
kill("north")
died_at = time.time()
until(died_at + (35 if CONTROL else 5))
start("south")
until(died_at + 60)
code, said = run_in_one_line("grant", KEY, file("main"), "final", "rome")
after = run("keepers", file("main"))[1].split(".")[0]
verdict(code == 0, f"at first {before!r}; 60 s after north's death {after!r}, and a grant said {said!r}")
