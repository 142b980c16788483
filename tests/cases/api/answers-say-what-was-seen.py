#!/usr/bin/env python3
"""A grant is held up on its way, and arrives after a withdrawal. Then the source is frozen during a withdrawal, and then the API's only relay hears no other keeper.
Right outcome: the late grant is refused, the withdrawal names the source, and reads say that they are not current."""
import signal

from tests.rig.case import verdict
from tests.rig.loopback import api
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, nodes, start

deploy(api.tournament())
start("source", "east", "west")
await_start()
api.configure('servers = ["127.0.0.1:7001"]')
api.serve()
anna = api.token("anna", "operator")
api.await_keepers(anna)
right = {"what": ["final"], "to": ["rome"]}
held_up = right | {"after": api.expect(200, anna, "rights")["entry"]}
granted = api.expect(200, anna, "grant", held_up)
api.expect(200, anna, "withdraw", right | {"after": granted["entry"]})
api.expect(409, anna, "grant", held_up)
api.await_that("a read was current", lambda: api.expect(200, anna, "rights")["current"])

nodes["source"].send_signal(signal.SIGSTOP)
ended = api.expect(200, anna, "end", {"match": "semi"})
said = done("withdraw", KEY, file("west"), "final", "oslo")
api.require(ended["unaware"] == ["source"] and "Not seen to have it: source" in said, (ended, said))
nodes["west"].send_signal(signal.SIGSTOP)
api.await_that("a read was not current", lambda: api.expect(200, anna, "rights")["current"] is False)
verdict(True, "each answer claimed only what was seen")
