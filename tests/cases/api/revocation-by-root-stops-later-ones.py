#!/usr/bin/env python3
"""The API runs as a user of its own, as under the package. Somebody runs `sudo lockstep api revoke-token` for the token `old`, which says Done
and leaves that file to root. From then on the API cannot list its tokens, and puts no revocation into the log, so an old copy of its
state folder brings the next revoked token back.
Right outcome: the tokens are listed, and `stolen` stays revoked.
With the argument `control`, the command is run as the API's user."""
import os
import shutil
from pathlib import Path

from tests.rig import case
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback import api
from tests.rig.loopback.desk import await_start, deploy, done, start, stop
from tests.rig.loopback.plans import plan
from tests.rig.loopback.sandbox import sh
from tests.rig.threads import comes_about

if os.geteuid() or "4294967295" not in Path("/proc/self/uid_map").read_text():
    case.skip("it needs a second user")
start(*deploy(plan(top='operators = ["api"]')))
await_start()
done("apply", "desk/cup.toml")
api.configure('servers = ["127.0.0.1:7000"]')
as_root = shutil.copy(case.BIN, "./lockstep")
Path("as-user").write_text('#!/bin/sh\nexec setpriv --reuid 65534 --regid 65534 --clear-groups ./lockstep "$@"\n')
sh("chmod 755 . as-user lockstep && chown -R 65534 api")
case.BIN = "./as-user"
boss, _, stolen = api.token("boss", "administrator"), api.token("old", "operator"), api.token("stolen", "operator")
sh("cp -a api/api.state backup")
api.serve()

said = sh(f"{case.BIN if CONTROL else as_root} api revoke-token api/api.toml old").decode().strip()
listed = api.call(boss, "tokens")[0]
notes = api.expect(200, boss, "revoke-token", {"name": "stolen"})["notes"]
stop("api")
sh("rm -r api/api.state && cp -a backup api/api.state")
api.serve()
comes_about(lambda: api.call(boss, "rights")[0] == 200, 20)
after = api.call(stolen, "rights")[0]
verdict((listed, after) == (200, 401), f"the command said {said!r}; `tokens` gave {listed}; the next revocation noted {notes!r}; that token then got {after}")
