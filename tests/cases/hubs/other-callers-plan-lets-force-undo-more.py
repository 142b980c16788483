#!/usr/bin/env python3
"""The API refuses Ann's plan, since it gives Oslo a match that was withdrawn. Then another match is withdrawn from Rome, and Bob applies the plan as it stands.
Ann repeats her call with `force` and `keep_grants`, as she was advised. It is applied, and gives Rome its match back, which no refusal has named.
Right outcome: she is refused again, as docs/feeds.md says: "If more has come up since the refusal, either is refused again".
With `control` Bob applies nothing."""
import shutil
import time

from tests.rig.case import CONTROL, await_given, given, verdict
from tests.rig.loopback import api, desk
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.encoders import encode_clip

PLAN = api.tournament()
rome = Sink(6001)
desk.start(*desk.deploy(PLAN))
encode_clip(50, 5001)
desk.done("apply", "desk/cup.toml")
api.configure(api.BESIDE_SOURCE + '\nplan = "cup.toml"')
for name in "cup.toml", "cup.admitted":
    shutil.copy(f"desk/{name}", "api")
api.serve()
ann, bob = (api.token(name, "administrator") for name in ("ann", "bob"))
await_given("Rome plays", lambda: rome.data)
api.expect(200, bob, "withdraw", {"what": ["final"], "to": ["oslo"]})
hers = PLAN + '[[rights]]\nfeeds = ["north", "south"]\nto = ["oslo", "rome"]\n'
status, refusal = api.call(ann, "apply", {"plan": hers})
given(status != 200 and "withdrawn from oslo" in str(refusal), refusal)
api.expect(200, bob, "withdraw", {"what": ["semi"], "to": ["rome"]})
if not CONTROL:
    api.expect(200, bob, "apply", {})
status, _ = api.call(ann, "apply", {"plan": hers, "force": True, "keep_grants": True})
time.sleep(5)
had = len(rome.data)
time.sleep(3)
verdict(len(rome.data) == had, f"her second call got {status}, and Rome then got {len(rome.data) - had} bytes in 3 s")
