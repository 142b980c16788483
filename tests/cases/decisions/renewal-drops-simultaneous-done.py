#!/usr/bin/env python3
"""All three servers are well. An operator withdraws rights beside the source, site by site. Meanwhile the owner, 100 ms away, empties the log's history with
`keepers --renew` at the same server. That happens three times.
Right outcome: simultaneous commands take turns, and the new generation begins with what that server has in force. So each withdrawal that said `Done` holds.
With the argument `control`, each renewal runs between two withdrawals, and not beside one."""
import time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.desk import KEY, await_start, begin, deploy, done, file, log, nodes, outcome, run, start
from tests.rig.loopback.plans import TWO_RELAYS
from tests.rig.loopback.slow_path import FarPath

sites = [f"site{n:02}" for n in range(60)]
deploy(TWO_RELAYS + "".join(f"{site} = {{}}\n" for site in ["oslo", *sites]) + f'[[rights]]\nfeeds = ["final"]\nto = {["oslo", *sites]}\n')
start("source", "north", "south")
await_start()
time.sleep(3)
done("on-air", file("source"))
far, confirmed, renewals = FarPath(7100, 7000, 0.1), [], 0


def withdraw():
    site = sites.pop()
    if run("withdraw", KEY, file("source"), "final", site)[0] == 0:
        confirmed.append(site)


for _ in range(3):
    renewal = begin("keepers", far.address, "--renew", "--key", KEY)
    for _ in range(0 if CONTROL else 15):
        if renewal.poll() is None:
            withdraw()
            time.sleep(0.05)
    renewals += outcome(renewal)[0] == 0
    withdraw()
    time.sleep(1)
if not confirmed or not renewals:
    cannot_judge(f"{len(confirmed)} withdrawals and {renewals} renewals were done")
time.sleep(3)
listed = run("controls", file("source"))[1]
lost = [site for site in confirmed if site in listed]
verdict(not lost, f"of {len(confirmed)} withdrawals that said Done beside {renewals} renewals, {len(lost)} are undone, with {sum(len(log(name, 'change_lost')) for name in nodes)} alarms")
