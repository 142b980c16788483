#!/usr/bin/env python3
"""Anna's key is stolen, and the thief's plan aims rome's feed at the thief's port. The owner applies a plan without anna, which also gives rome
a recording that its `allow_paths` does not allow. Rome refuses that part, and then feeds the thief for good, even after a restart.
Right outcome: "the hosts' settings that the operator applied end with" the key.
With the argument `revoke`, rome had refused that part before the theft, and the key is revoked by hand. With `control`, there is no recording."""
import sys
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, deploy, file, must, run_in_one_line, start, stop, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan

BY_HAND = "revoke" in sys.argv[1:]
ANNA = 'operators = ["anna"]'


def apply_owners(top: str) -> None:
    write(plan(top) if CONTROL else plan(top).replace('"udp://127.0.0.1:6001"', '["udp://127.0.0.1:6001", "final.ts"]'))
    said = run_in_one_line("apply", "desk/cup.toml", "--force")[1]
    given("Applied" in said, said)


decoder, thief = Sink(6001), Sink(6002)
start(*deploy(plan(ANNA)))
await_start()
encode_clip(50, 5000)
playing(decoder)
if BY_HAND:
    apply_owners(ANNA)
write(plan(ANNA, port=6002))
must("apply", "desk/cup.toml", "--key", "desk/anna.operator-key")
playing(thief)
if BY_HAND:
    must("keys", "revoke", KEY, "anna")
    must("revoke", file("source"), "anna.revocation")
else:
    apply_owners("")
time.sleep(12)
first = gets(2, decoder, thief)
stop("rome")
start("rome")
time.sleep(8)
second = gets(2, decoder, thief)
verdict(all(own and not stolen for own, stolen in (first, second)),
        f"12 s after the revocation, in 2 s rome's decoder and the thief got {first} bytes; after a restart, {second}")
