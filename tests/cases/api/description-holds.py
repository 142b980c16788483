#!/usr/bin/env python3
"""Every operation of the OpenAPI description is called with every field, and with each kind of token.
Right outcome: the server takes all that is described and nothing else, each answer fits its schema and has no key that this lacks,
and every command has an operation unless the manual says why not."""
import json
import re
import shutil
import time
from datetime import datetime, timedelta, timezone
from pathlib import Path
from urllib.parse import urlencode

import jsonschema

from tests.rig.case import PROGRAMS_TREE, verdict
from tests.rig.loopback.api import BESIDE_SOURCE, await_keepers, await_that, call, configure, expect, require, serve, token, tournament
from tests.rig.loopback.clips import clip, looped
from tests.rig.loopback.desk import date, deploy, must, run, start, stop
from tests.rig.loopback.encoders import encode

PLAN = tournament().replace(':5000" }', ':5000", slate = "slate.ts" }')
hosts = deploy(PLAN)
Path("hosts/source/slate.ts").write_bytes(clip(1))
start(*hosts)
configure(BESIDE_SOURCE + '\nplan = "cup.toml"')
for name in "cup.toml", "cup.admitted":
    shutil.copy(f"desk/{name}", "api")
serve()
encode(looped(200, 25, 300), 5000, 5001)
admin = token("root", "administrator")
LADDER = {"any token": token("oslo", "site", "--site", "oslo"), "an operator's token": token("north", "operator", "--feed", "north"),
          "an operator's token for all feeds": token("booking", "operator"), "an administrator's token": admin}
description = json.loads(run("api", "describe")[1])
operations = {(method, path.removeprefix("/v1/")): one for path, methods in description["paths"].items() for method, one in methods.items()}
used = {}


def request_schema(operation):
    if "requestBody" in operation:
        return operation["requestBody"]["content"]["application/json"]["schema"]
    return {"properties": {one["name"]: one["schema"] for one in operation["parameters"]}, "additionalProperties": False,
            "required": [one["name"] for one in operation["parameters"] if one["required"]]}


def parts_of(schema):
    if "$ref" in schema:
        return parts_of(description["components"]["schemas"][schema["$ref"].split("/")[-1]])
    return [schema, *(part for base in schema.get("allOf", []) for part in parts_of(base))]


def undescribed(value, schema):
    parts = parts_of(schema)
    if isinstance(value, list):
        return [key for item in value for key in undescribed(item, parts[0]["items"])]
    known = {key: inner for part in parts for key, inner in part.get("properties", {}).items()}
    if not known:
        return []
    strays = [] if any("additionalProperties" in part for part in parts) else list(value.keys() - known.keys())
    return strays + [stray for key in value.keys() & known.keys() for stray in undescribed(value[key], known[key])]


def hold(value, schema, what):
    errors = jsonschema.Draft202012Validator(schema | {"components": description["components"]}).iter_errors(value)
    faults = [f"{list(error.path)}: {error.message}" for error in errors] or undescribed(value, schema)
    require(not faults, f"{what} does not fit its description: {faults}")


def ask(method, path, given, status=200, secret=admin):
    answer = expect(status, secret, path, given) if method == "post" else expect(status, secret, f"{path}?{urlencode(given)}")
    operation = operations[method, path]
    content = operation["responses"]["200" if status == 200 else f"{status // 100}XX"]["content"]
    hold(answer, content["text/csv" if isinstance(answer, str) else "application/json"]["schema"], f"the answer of {path}")
    if status == 200:
        hold(given, request_schema(operation), f"a request for {path}")
        used.setdefault((method, path), []).append(given)
    return answer


def get(path, **given):
    return ask("get", path, given)


def post(path, **given):
    if ("post", path) not in used:
        ask("post", path, given | {"after": 0}, 409)
        given["after"] = get("matches")["entry"]
    return ask("post", path, given)


await_keepers(admin)
await_that("both sites were on record", lambda: len(call(admin, "report")[1].get("sites", [])) >= 2)
soon, later = date(time.time() + 7200), date(time.time() + 9000)
require(get("openapi.json") == description, "the server's description is not the command's")
require(post("apply", check=True)["matches"], "the set does not match its plan")
NEW_PLAN = PLAN.replace("[sources]", f'replay = {{ feeds = ["south"], from = {soon} }}\n[sources]')
post("apply", plan=NEW_PLAN, force=False, keep_grants=False)
require(get("plan")["plan"] == NEW_PLAN, "the plan that was applied is not stored")
must("grant", "desk/cup.admitting-key", "desk/by-hand.rights", "north", "rome")
post("extend", match="final", by="30m", force=False)
post("extend", match="final", until=later)
post("extend", match="final", until=datetime.fromisoformat(later).astimezone(timezone(-timedelta(hours=3.5))).isoformat())
matches = {match["name"]: match for match in get("matches")["matches"]}
require(matches["final"]["until"] == later.replace("Z", ".000Z") and matches["replay"]["state"] == "coming", matches)
post("group", group="nordic", members=["oslo", "rome"])
post("group", group="nordic", members=["rome"], remove=True, force=False)
post("grant", what=["south"], to=["nordic"], until=later, force=False, **{"from": soon})
post("site", site="oslo", edges=["oslo"], force=False)
post("trust", region="europe", nodes=["source"], force=False)
rights = get("rights")
require(all(rights.values()) and rights["groups"] == [{"name": "nordic", "members": ["oslo"]}], rights)
post("withdraw", what=["south"], to=["nordic"], keep_matches=False, force=False)
post("pin", edge="oslo", relay="east", feed="north")
post("ban", relay="west", feed="north")
post("latency", latency="1500ms", feed="north")
post("off-air", feed="south", until=soon)
post("off-air", feed="south", **{"for": "15m"})
post("slate", state="on", feed="north")
ask("post", "slate", {"state": "on", "feed": "south"}, 409)
controls = get("controls")["controls"]
require(len(controls) == 5 and all(one["text"] in run("controls", "hosts/source/node.toml")[1] for one in controls), controls)
post("unpin", edge="oslo", feed="north")
post("unban", relay="west", feed="north")
post("latency", latency="default")
post("on-air", feed="south")
post("slate", state="off")
require(get("controls")["controls"] == [], "controls are left")
post("mute", sites=["oslo"], **{"for": "2h"})
require([one["control"] for one in get("controls")["controls"]] == ["mute"] and "oslo is muted" in run("controls", "hosts/source/node.toml")[1], "no mute")
post("unmute", sites=["oslo"])
post("switch", feed="north", sites=["oslo"], at=soon)
post("switch", feed="north", sites=["oslo"], cancel=True)
ended = post("end", match="semi")["entry"]
require([(one["author"], one["token"]) for one in get("history", from_entry=ended)["entries"]][0] == ("@api", "root"), "no author")
require(get("keepers")["keepers"], "there are no keepers")
for path in "token", "status", "history", "check", "doctor":
    get(path)
get("feed-status", feed="north")
get("site-status", site="oslo")
get("schedule", site="oslo")
get("report", match="final", site="oslo", feed="north")
for form in request_schema(operations["get", "report"])["properties"]["format"]["enum"]:
    get("report", format=form, to=soon, **{"from": date(time.time() - 600)})
get("statement", site="oslo", match="final")
get("statement", site="oslo", format="bundle", to=soon, **{"from": date(time.time() - 600)})
post("rights", file=Path("desk/by-hand.rights").read_text(), force=True)
must("ban", "127.0.0.1:7000", "east", "--key", "desk/ann.operator-key")
must("keys", "revoke", "desk/cup.admitting-key", "ann")
post("revoke", revocation=Path("ann.revocation").read_text(), undo_since=1)
require([one["name"] for one in get("revocations")["revocations"]] == ["@ann"] and not get("controls")["controls"], "ann's ban holds")
post("tokens", name="a", role="operator", feeds=["north"], until=soon)
post("tokens", name="b", role="site", site="rome", **{"for": "2d"})
post("revoke-token", name="a")
require([one["name"] for one in get("tokens")["tokens"] if one["revoked"]] == ["a"], "the token is not listed as revoked")
get("host-doctor", host="rome")
require("by the token root" in get("logs", host="rome", lines=5)["text"], "the host's log does not name the token")
post("restart", host="rome")
require("already" in post("upgrade", host="rome")["text"], "nothing new is installed, and yet there was an upgrade")
post("reload")
stop("api")
configure('node = "../hosts/west/node.toml"')
serve()
post("drain")

for (method, path), operation in operations.items():
    schema, calls = request_schema(operation), used.get((method, path))
    require(calls and {key for given in calls for key in given} == set(schema["properties"]), f"not all of {method} {path} was tried")
    ask(method, path, calls[0] | {"surplus": "1"}, 400)
    for key in schema["properties"]:
        ask(method, path, calls[0] | {key: ""}, 400)
    for key in schema.get("required", []):
        ask(method, path, {other: value for other, value in calls[0].items() if other != key}, 400)
    ask(method, path, calls[0], 401, "")
    for secret in list(LADDER.values())[:list(LADDER).index(operation["description"].removeprefix("It needs ")[:-1])]:
        ask(method, path, calls[0], 403, secret)
    for other in "get", "post", "put", "delete":
        require((other, path) in operations or call(admin, path, method=other.upper())[0] == 405, f"{other} {path} is not described")

manual = (PROGRAMS_TREE / "docs/api.md").read_text()
paths = {path for _, path in operations}
for command in set(re.findall(r"^  ([a-z][a-z-]*) ", run("--help")[1], re.M)) - paths:
    expect(404, admin, command)
    require(f"`{command}" in manual.split("## What stays a command")[1], f"the command {command} has no operation")
require(all(f"`{path}`" in manual for path in paths), f"the manual lacks {[path for path in paths if f'`{path}`' not in manual]}")
verdict(True, f"{len(operations)} operations are as described")
