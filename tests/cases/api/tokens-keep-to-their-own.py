#!/usr/bin/env python3
"""A site's token and an operator's for one feed ask for what is theirs, and for what is not. Then tokens end, and the API is killed.
Right outcome: neither sees or changes anything else, no secret is stored, and what was revoked stays revoked."""
import json
import time
from pathlib import Path

from tests.rig.case import verdict
from tests.rig.loopback.api import await_keepers, await_that, call, configure, expect, require, serve, token, tournament
from tests.rig.loopback.clips import looped
from tests.rig.loopback.desk import date, deploy, nodes, run, start
from tests.rig.loopback.encoders import encode

BOTH = f'both = {{ feeds = ["north", "south"], from = {date(time.time() + 7200)}, until = {date(time.time() + 9000)} }}\n'
start(*deploy(tournament().replace("[sources]", BOTH + "[sources]")))
configure('servers = "127.0.0.1:7001"\nstatus_ports = "127.0.0.1:7080"\nrecords = ["../hosts/source/node.state", "../hosts/rome/node.state"]')
serve()
encode(looped(200, 25, 300), 5000, 5001)
admin = token("root", "administrator")
oslo = expect(200, admin, "tokens", {"name": "oslo-desk", "role": "site", "site": "oslo"})["token"]
north = token("north-desk", "operator", "--feed", "north")
await_keepers(admin)
await_that("both sites were on record", lambda: len(call(admin, "report")[1].get("sites", [])) >= 2)

for path in "site-status", "schedule", "report", "report?match=final", "report?format=csv", "report?format=outputs-csv":
    answer = json.dumps(expect(200, oslo, path))
    require("oslo" in answer and not any(other in answer for other in ("rome", "south", "semi")), f"oslo's {path} is {answer}")
for path in "site-status", "schedule", "report", "statement":
    expect(403, oslo, f"{path}?site=rome")
    expect(400, oslo, f"{path}?site=oslo&site=rome")
refusals = {json.dumps(expect(404, oslo, f"report?{query}")) for query in ("match=semi", "match=none", "feed=south", "feed=none")}
require(len(refusals) == 1, f"a site can tell which names exist: {refusals}")

expect(200, admin, "ban", {"relay": "west", "feed": "south"})
for path in "status", "feed-status?feed=north", "matches", "rights", "controls", "report?match=final", "schedule?site=rome", "site-status?site=rome":
    answer = json.dumps(expect(200, north, path))
    require("south" not in answer and "semi" not in answer, f"north's {path} is {answer}")
for path in "feed-status?feed=south", "report", "report?feed=south", "report?match=semi", "report?match=both", "history", "statement?site=oslo":
    expect(403, north, path)
last = expect(200, admin, "grant", {"what": ["both"], "to": ["oslo"]})["entry"]
for path, body in [("off-air", {}), ("off-air", {"feed": "south"}), ("unban", {"relay": "west"}), ("end", {"match": "semi"}),
                   ("extend", {"match": "both", "by": "5m"}), ("grant", {"what": ["*"], "to": ["oslo"]}),
                   ("grant", {"what": ["north", "south"], "to": ["oslo"]}), ("grant", {"what": ["both"], "to": ["rome"]}),
                   ("withdraw", {"what": ["semi"], "to": ["rome"]}), ("withdraw", {"what": ["*"], "to": ["rome"]}),
                   # It names its own feed, but oslo's right to the other would stop following the match.
                   ("withdraw", {"what": ["north"], "to": ["oslo"], "force": True})]:
    expect(403, north, path, body)
require(not any(one["token"] for one in expect(200, admin, f"history?from_entry={last + 1}")["entries"]), "a refused change is in the log")
for path, body in [("off-air", {"feed": "north"}), ("extend", {"match": "final", "by": "5m"}), ("grant", {"what": ["final"], "to": ["rome"]}),
                   ("withdraw", {"what": ["final"], "to": ["rome"]}), ("end", {"match": "final"})]:
    expect(200, north, path, body)
await_that("the log named the token", lambda: run("history", "hosts/source/node.toml")[1].count("(by the token north-desk)") == 5)

for body in [{"role": "site"}, {"role": "operator", "site": "oslo"}, {"role": "administrator", "feeds": ["north"]},
             {"role": "operator", "feeds": []}, {"role": "operator", "for": "400d"}, {"role": "operator", "until": "2020-01-01T00:00:00Z"}]:
    expect(400, admin, "tokens", {"name": "wrong"} | body)
brief = token("brief", "operator", "--for", "1s")
await_that("a token ended", lambda: call(brief, "token")[0] == 401)
expect(200, admin, "revoke-token", {"name": "oslo-desk"})
nodes["api"].kill()
nodes["api"].wait()
serve()
expect(200, north, "token")
require(run("api", "revoke-token", "api/api.toml", "north-desk")[0] == 0, "the command did not revoke")
expect(409, admin, "tokens", {"name": "oslo-desk", "role": "site", "site": "oslo"})
stored_hash = json.loads(Path("api/api.state/tokens/root.token").read_text())["hash"]
for secret in oslo, north, brief, admin[:-1], "root", "root.", f"root.{stored_hash}", f"../tokens/{admin}":
    expect(401, secret, "token")
kept = "".join(file.read_text() for file in [Path("api.log"), *Path("api/api.state/tokens").iterdir()])
require(not any(secret.split(".")[1] in kept for secret in (admin, oslo, north)), "a secret is on the disk")
Path("api/api.state/tokens/root.token").write_text("")
expect(503, admin, "token")

Path("api/api.toml").write_text(Path("api/api.toml").read_text().replace("api.operator-key", "../desk/cup.admitting-key"))
code, said = run("api", "serve", "api/api.toml")
verdict(code and "never holds the admitting key" in said, f"each token kept to its own; with the admitting key it says: {said.strip()}")
