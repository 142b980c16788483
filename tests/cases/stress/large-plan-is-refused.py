#!/usr/bin/env python3
"""A plan has 10,000 sites in 100 groups, with 1,000 matches. Each site has one line, with its region and its decoder's address.
Right outcome: rights work at 10,000 sites and 1,000 matches, and a feed may have 16,384 hosts, so
`plan --check` takes it. With the argument `control`, it has 2,000 sites."""
import os, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.desk import date, run_in_one_line, write
from tests.rig.loopback.plans import ONE_RELAY

desk.PATIENCE_S = 140
sites = [f"cinema-{n:05}" for n in range(2000 if CONTROL else 10000)]
first = time.time() + 86400
lines = [f'{site} = {{ region = "europe", feeds.final.outputs = "rtp://127.0.0.1:{10000 + 2 * n}" }}' for n, site in enumerate(sites)]
lines += ["[groups]", *(f"chain-{n} = {sites[n::100]}" for n in range(100))]
for n in range(1000):
    lines += [f"[matches.match-{n}]", 'feeds = "final"', f"from = {date(first + n * 10800)}", f"until = {date(first + n * 10800 + 7200)}"]
    lines += ["[[rights]]", f'matches = "match-{n}"', f'to = "chain-{n % 100}"']
write(ONE_RELAY + "\n".join(lines) + "\n")
begins = time.time()
code, said = run_in_one_line("plan", "desk/cup.toml", "--check")
verdict(code == 0, f"{len(sites)} sites take {os.path.getsize('desk/cup.toml')} bytes; `plan --check` exits {code} after {time.time() - begins:.1f} s: {said[:100]!r}")
