#!/usr/bin/env python3
"""The API's path to its server fails in the middle of a change. Then servers die, all disks are lost, and at last its key is revoked.
Right outcome: it says that it does not know, goes on through another server, never says done or refused falsely, and reads what is in force."""
import select
import shutil
import socket

from tests.rig.case import verdict
from tests.rig.loopback.api import await_keepers, await_that, call, configure, expect, require, serve, token, tournament
from tests.rig.loopback.desk import deploy, must, nodes, run, start
from tests.rig.threads import in_background

SERVERS = "source", "east", "west"


def failing_path():
    """Carries a visit to the source, until that has sent 10 kB."""
    near, far = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
    near.bind(("127.0.0.1", 7100))
    visitor, carried = None, {}
    while True:
        for ready in select.select([near, far], [], [])[0]:
            data, sender = ready.recvfrom(65536)
            if ready is far:
                near.sendto(data, visitor)
                continue
            visitor, carried[sender] = sender, carried.get(sender, 0) + len(data)
            if carried[visitor] < 10_000:
                far.sendto(data, ("127.0.0.1", 7000))


def kill(*names):
    for name in names:
        nodes[name].kill()
        nodes[name].wait()


def banned():
    return [one["node"] for one in expect(200, admin, "controls")["controls"]]


deploy(tournament())
start(*SERVERS)
in_background(failing_path)
await_that("three keepers were seated", lambda: run("unban", "hosts/source/node.toml", "east")[0] == 0
           and all(name in run("keepers", "hosts/source/node.toml")[1] for name in SERVERS))
configure('servers = ["127.0.0.1:7100", "127.0.0.1:7001"]')
serve()
admin = token("root", "administrator")

answer = expect(504, admin, "group", {"group": "shops", "members": [f"shop-{n}" for n in range(2000)], "force": True})
require(answer["outcome"] == "unknown", answer)
kill("source")
expect(200, admin, "ban", {"relay": "first"})
require(banned() == ["first"], "a change that was done is not read back")
kill("west")
require(expect(503, admin, "ban", {"relay": "second"})["outcome"] == "refused", "with one keeper of three, a change was not refused")
require(banned() == ["first"] and expect(200, admin, "keepers")["trouble"], "the lone server is not read as it is")
kill("east")
await_that("reads failed", lambda: call(admin, "controls")[0] == 503)

for name in SERVERS:
    shutil.rmtree(f"hosts/{name}/node.state")
start(*SERVERS)
await_keepers(admin)
require(banned() == [], "it shows a control that the set has lost")
expect(200, admin, "ban", {"relay": "third"})
must("keys", "revoke", "desk/cup.admitting-key", "api")
must("revoke", "hosts/source/node.toml", "api.revocation")
status, answer = call(admin, "ban", {"relay": "fourth"})
controls = run("controls", "hosts/source/node.toml")[1]
verdict(answer.get("outcome") == "refused" and "third" in controls and "fourth" not in controls, f"with its key revoked, it answers {status} {answer}")
