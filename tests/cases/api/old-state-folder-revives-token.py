#!/usr/bin/env python3
"""The API's state folder is backed up. Three tokens are revoked: by a call, by the command, and by the command while no server runs. The backup is then put back.
Right outcome: all three stay revoked, and a fourth still works."""
import shutil

from tests.rig.case import verdict
from tests.rig.loopback import api
from tests.rig.loopback.desk import await_start, deploy, done, file, run, start, stop

SERVERS = "source", "east", "west"
deploy(api.tournament())
api.configure()
tokens = {name: api.token(name, "administrator") for name in ("root", "early", "called", "typed")}
shutil.copytree("api/api.state", "backup")
said = done("api", "revoke-token", "api/api.toml", "early")
api.require("the log may lack it" in said, said)
start(*SERVERS)
await_start()
done("on-air", file("source"))
api.serve()
api.await_that("the log had the first revocation", lambda: "early" in run("history", file("source"))[1])
api.require(api.expect(200, tokens["root"], "revoke-token", {"name": "called"})["notes"] is None, "the call had notes")
stop("api")
done("api", "revoke-token", "api/api.toml", "typed")
shutil.rmtree("api/api.state")
shutil.copytree("backup", "api/api.state")
api.serve()
answers = {name: api.call(secret, "matches")[0] for name, secret in reversed(tokens.items())}
verdict(answers == {"root": 200, "early": 401, "called": 401, "typed": 401}, f"the tokens got {answers}")
