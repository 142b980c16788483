#!/usr/bin/env python3
"""Ann fetches the API's plan. Bob moves Oslo's output. Ann's program fetches the plan again, but sends its old copy with a region added to Oslo.
A host is one line, so that is as far from the old copy as from the new, and the API takes it.
Right outcome: as the changelog says, an edit of an old copy is refused, and Bob's change holds.
With the argument `control`, she adds the region to Rome."""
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
old_copy = fetch(ann)
api.expect(200, bob, "apply", {"plan": fetch(bob).replace(":6000", ":6010")})
fetch(ann)
key = f"status.listen = {7084 if CONTROL else 7083}"
status, _ = api.call(ann, "apply", {"plan": old_copy.replace(key, key + ', region = "europe"')})
holds = ":6010" in fetch(bob)
verdict(holds, f"the old copy got {status}, and Bob's change {'holds' if holds else 'is undone'}")
