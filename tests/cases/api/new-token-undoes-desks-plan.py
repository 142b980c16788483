#!/usr/bin/env python3
"""A booking system fetches the plan. Its token is then replaced, as each must be within its 90 days. The owner moves Oslo's decoder, applies that at the desk,
and copies the plan and its `.admitted` file to the API. The booking system sends an edit of its old copy, without `force`.
Right outcome: as docs/api.md says, a token must fetch the plan once someone else has changed it. So the call is refused, and Oslo's new decoder plays on.
With the argument `control`, the token is not replaced."""
import shutil
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback import api
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import apply, await_start, deploy, start
from tests.rig.loopback.encoders import encode_clip


def copy_plan_to_api() -> None:
    for name in "cup.toml", "cup.admitted":
        shutil.copy(f"desk/{name}", "api")


plan = api.tournament()
start(*deploy(plan))
await_start()
old_decoder, new_decoder = Sink(6000), Sink(6010)
encode_clip(50, 5000)
api.configure(api.BESIDE_SOURCE + '\nplan = "cup.toml"')
copy_plan_to_api()
api.serve()
token = api.token("booking-1", "administrator")
api.await_keepers(token)
its_copy = api.expect(200, token, "plan")["plan"]
if not CONTROL:
    token = api.token("booking-2", "administrator")
apply(plan.replace(":6000", ":6010"))
copy_plan_to_api()
playing(new_decoder)
status, _ = api.call(token, "apply", {"plan": its_copy.replace(":6001", ":6011")})
time.sleep(4)
old, new = gets(2, old_decoder, new_decoder)
verdict(status == 409 and new, f"the old copy got {status}; then Oslo's new decoder got {new} bytes in 2 s, and its former one {old}")
