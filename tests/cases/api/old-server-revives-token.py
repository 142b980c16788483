#!/usr/bin/env python3
"""A token is revoked while one of three keepers is off. The API's state folder is restored, and the API starts while only that keeper runs.
Right outcome: it takes no token until the others are back, and then all but the revoked one."""
import shutil

from tests.rig.case import verdict
from tests.rig.loopback import api
from tests.rig.loopback.desk import await_start, deploy, done, file, run, start, stop

deploy(api.tournament())
api.configure('servers = ["127.0.0.1:7002", "127.0.0.1:7000", "127.0.0.1:7001"]')
root, thief = (api.token(name, "administrator") for name in ("root", "thief"))
shutil.copytree("api/api.state", "backup")
start("source", "east", "west")
await_start()
done("on-air", file("source"))
api.await_that("west had the log", lambda: "on air" in run("history", file("west"))[1])
stop("west")
said = done("api", "revoke-token", "api/api.toml", "thief")
api.require("the log may lack it" not in said, said)
stop("source", "east")
shutil.rmtree("api/api.state")
shutil.copytree("backup", "api/api.state")
start("west")
api.await_that("west answered", lambda: run("history", file("west"))[0] == 0)
api.serve()
alone = api.call(thief, "matches")[0]
start("source", "east")
api.await_that("a good token was taken", lambda: api.call(root, "matches")[0] == 200)
together = api.call(thief, "matches")[0]
verdict((alone, together) == (503, 401), f"the revoked token got {alone} while only the old keeper ran, and then {together}")
