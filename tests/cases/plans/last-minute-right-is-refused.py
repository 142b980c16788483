#!/usr/bin/env python3
"""Commands give rights, and the plan then gets another. `apply` used to stop even if the commands' rights were copied in.
Right outcome: it stops while the plan would undo a grant or a withdrawal, and otherwise goes ahead."""
from tests.rig.case import verdict
from tests.rig.loopback import desk, plans

PLAN = plans.TWO_FEEDS


def right(feed, site):
    return f'[[rights]]\nfeeds = ["{feed}"]\nto = ["{site}"]\n'


def is_applied(plan):
    desk.write(plan)
    return desk.run("apply", "desk/cup.toml")[0] == 0


desk.start(*desk.deploy(PLAN))
desk.await_start()
desk.done("grant", desk.KEY, "127.0.0.1:7000", "b", "oslo")
outcomes = [is_applied(PLAN + right("a", "rome")), is_applied(PLAN + right("a", "rome") + right("b", "oslo"))]
desk.done("withdraw", desk.KEY, "127.0.0.1:7000", "b", "oslo")
outcomes.append(is_applied(PLAN + right("b", "oslo")))
verdict(outcomes == [False, True, False], f"applied without the grant, with it, and over its withdrawal: {outcomes}")
