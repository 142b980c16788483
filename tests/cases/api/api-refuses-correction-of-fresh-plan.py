#!/usr/bin/env python3
"""Ann has once looked at the API's plan. Bob moves Oslo's output to a wrong port. Ann fetches the plan again, and corrects that port in the new copy.
The API calls that an edit of an older copy, and tells her to edit the one that `plan` gives now, which she did. Fetching again never helps.
Right outcome: an edit of the plan that was just fetched is applied without `force`, which would also override operators' commands.
With the argument `control`, Ann had not looked before."""
import shutil

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback import api
from tests.rig.loopback.desk import await_start, deploy, start


def fetch(token: str) -> str:
    return api.expect(200, token, "plan")["plan"]


start(*deploy(api.tournament()))
await_start()
api.configure(api.BESIDE_SOURCE + '\nplan = "cup.toml"')
for name in "cup.toml", "cup.admitted":
    shutil.copy(f"desk/{name}", "api")
api.serve()
ann, bob = api.token("ann", "administrator"), api.token("bob", "administrator")
api.await_keepers(ann)
if not CONTROL:
    fetch(ann)
api.expect(200, bob, "apply", {"plan": fetch(bob).replace(":6000", ":6010")})
answers = [api.call(ann, "apply", {"plan": fetch(ann).replace(":6010", ":6000")}) for _ in range(3)]
verdict(answers[0][0] == 200, f"three edits of a fresh copy got {[status for status, _ in answers]}: {answers[0][1].get('error')}")
