#!/usr/bin/env python3
"""A script of the operator anna gives six grants side by side, to a relay that is 10 ms away. No server fails. It does that up to six times.
Right outcome: every grant that says `Done` is in force, none that says `nothing was changed` is, and each is in the log at most once.
With the argument `control`, the six grants have the keys of six operators."""
import random, time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.desk import await_start, begin, deploy, done, file, outcome, run, start
from tests.rig.loopback.plans import TWO_RELAYS
from tests.rig.loopback.slow_path import FarPath

OPERATORS = ["anna", "ben", "cleo", "dag", "eva", "finn"]
sites = [f"site{n:02}" for n in range(36)]
deploy(f"operators = {OPERATORS}\n" + TWO_RELAYS + "".join(f"{site} = {{}}\n" for site in ["oslo", *sites]) + '[[rights]]\nfeeds = ["final"]\nto = ["oslo"]\n')
start("source", "north", "south")
await_start()
time.sleep(3)
done("on-air", file("source"))
far, answers, wrong, ends = FarPath(7100, 7001, 0.01), {}, [], time.time() + 100
while sites and not wrong and time.time() < ends:
    commands = {}
    for name in OPERATORS:
        site = sites.pop()
        commands[site] = begin("grant", f"desk/{name if CONTROL else 'anna'}.operator-key", far.address, "final", site)
        time.sleep(random.uniform(0, 0.08))
    answers |= {site: outcome(command) for site, command in commands.items()}
    done("keepers", file("north"))
    listed, history = run("controls", file("north"))[1], run("history", file("north"))[1]
    lost = [site for site, (code, _) in answers.items() if code == 0 and site not in listed]
    made = [site for site, (_, said) in answers.items() if "nothing was changed" in said and site in listed]
    twice = [site for site in answers if history.count(site) > 1]
    wrong = lost + made + twice
failed = sum(code != 0 for code, _ in answers.values())
if failed == len(answers):
    cannot_judge("no grant was done")
verdict(not wrong, f"of {len(answers)} grants, {len(lost)} said Done and are not in force, {len(made)} said that nothing was changed and are in force, "
        f"{len(twice)} are in the log twice, and {failed} failed" + "".join(f"; one said {answers[site][1]!r}" for site in wrong[:1]))
