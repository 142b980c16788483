#!/usr/bin/env python3
"""A plan has 65 feeds. Oslo has bought the final, and is granted `studio` on the day. The command says Done and `apply --check` finds nothing
amiss, but Oslo never gets it, since its file lacks every feed that the plan does not grant it.
Right outcome: Oslo plays it, or the command does not say Done.
With the argument `control`, the plan has 64 feeds."""
from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, run_in_one_line, start
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_SITE
from tests.rig.threads import comes_about

names = ["studio", *(f"camera-{n}" for n in range(62 if CONTROL else 63))]
feeds = "".join(f'[feeds.{name}]\nsources = ["source"]\ninput = "udp://127.0.0.1:{10000 + n}"\noutputs = "udp://127.0.0.1:{11000 + n}"\n' for n, name in enumerate(names))
start(*deploy(ONE_SITE + feeds + '[[rights]]\nfeeds = ["final"]\nto = ["oslo"]\n'))
await_start()
final, studio = Sink(6000), Sink(11000)
encode(looped(90, 25, 200), 5000, 10000)
done("apply", "desk/cup.toml")
await_given("oslo played the final", lambda: final.data)
code, said = run_in_one_line("grant", KEY, file("source"), "studio", "oslo")
plays = comes_about(lambda: studio.data, 15)
checked = run_in_one_line("apply", "desk/cup.toml", "--check")
applied = run_in_one_line("apply", "desk/cup.toml")[0]
later = comes_about(lambda: studio.data, 10)
verdict(plays or code, f"grant exited with {code}: {said!r}; oslo plays it: {bool(plays)}; `apply --check` gave {checked}; after an apply ({applied}): {bool(later)}")
