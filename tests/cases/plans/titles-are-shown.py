#!/usr/bin/env python3
"""A plan gains titles for a site and a match.
Right outcome: `apply --check` sees the change, and the wall and the API then have the titles as they were written."""
import json
import urllib.request

from tests.rig.case import verdict
from tests.rig.loopback import api, desk
from tests.rig.threads import comes_about

TITLES = {"oslo": 'São "Paulo" <b>', "final": "Grande Final"}
PLAN = api.tournament()
desk.start(*desk.deploy(PLAN))
desk.await_start()
desk.done("apply", "desk/cup.toml")
desk.write(PLAN + "\n[titles]\n" + "".join(f"{name} = {json.dumps(title)}\n" for name, title in TITLES.items()))
is_seen = "titles change" in desk.run("apply", "desk/cup.toml", "--check")[1]
desk.must("apply", "desk/cup.toml")
api.configure()
api.serve()
is_on_wall = comes_about(lambda: json.load(urllib.request.urlopen("http://127.0.0.1:7080/matches.json?titles")).get("titles") == TITLES, 10)
schedule = api.expect(200, api.token("desk", "site", "--site", "oslo"), "schedule")
said = [schedule["title"], *(match["title"] for match in schedule["matches"] if match["name"] == "final")]
verdict(is_seen and is_on_wall and said == list(TITLES.values()), f"seen as a change: {is_seen}; on the wall: {is_on_wall}; from the API: {said}")
