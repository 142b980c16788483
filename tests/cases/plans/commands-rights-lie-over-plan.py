#!/usr/bin/env python3
"""Commands give the feed to Rome and take it from Oslo. The plan, which says the opposite, is then changed and applied. `apply` used to stop.
Right outcome: it goes ahead, lists both and undoes neither. Nor does `plan` and a reload. It stops only if it would give Oslo the feed by another name,
and only --force returns to the plan's rights."""
from tests.rig.case import await_given, verdict
from tests.rig.loopback import desk, plans

RIGHTS = '[[rights]]\nfeeds = ["final"]\nto = ["oslo"]\n'
PLAN = plans.TWO_SITES + "paris = { status.listen = 7084 }\n"


def holders():
    said = desk.run("controls", desk.file("relay"))[1]
    return [line.split(" to ")[1] for line in said.splitlines() if "is granted to" in line]


def apply(plan, *words):
    """Whether it went ahead, whether it listed both rights, and who has the feed afterwards."""
    desk.write(plan)
    code, said = desk.run("apply", "desk/cup.toml", *words)
    return code == 0, "final is granted to rome\n  final is withdrawn from oslo\n" in said, holders()


desk.start(*desk.deploy(PLAN + RIGHTS))
desk.await_start()
desk.done("grant", desk.KEY, "127.0.0.1:7000", "final", "rome")
desk.done("withdraw", desk.KEY, "127.0.0.1:7000", "final", "oslo")
RIGHTS = RIGHTS.replace('"oslo"', '"oslo", "paris"')
desk.write(PLAN + RIGHTS)
desk.must("plan", "desk/cup.toml")
steps = [apply(PLAN + RIGHTS)]

RIGHTS = RIGHTS.replace(', "paris"', "")
desk.write(PLAN + RIGHTS)
desk.must("plan", "desk/cup.toml")
desk.install("relay")
desk.run("reload", desk.file("relay"))
await_given("the relay refused the file", lambda: any("were not made from them" in event["message"] for event in desk.log("relay")))
steps += [holders(), apply(PLAN + RIGHTS.replace("oslo", "*"))[::2], apply(PLAN + RIGHTS, "--force", "--keep-grants"), apply(PLAN + RIGHTS, "--force")]
expected = [(True, True, ["paris, rome"]), ["paris, rome"], (False, ["paris, rome"]), (True, True, ["rome"]), (True, False, ["oslo"])]
verdict(steps == expected, f"after apply, a reload, a grant to all, --keep-grants and --force: {steps}")
