#!/usr/bin/env python3
"""A plan moves the feed from `venue` and `studio`, which go on with other feeds, to `van`. That plays alone. A later plan adds `studio` as its standby,
while that machine is switched off. Nothing else happens to the leader, the relay or the site.

The van has no roll of its own, but the last one, which lists the former sources. It passes over them only while the plan keeps them off the feed.
The second `apply` brings one back, so the leader stops signing until that one votes.

Right outcome: adding a standby costs no picture. In `control` the van is the feed's source from the start. With `running` the studio is not switched off."""
import sys
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream

from lease_kit import INPUTS, Decoders, is_stalled, plan

ALL = "venue", "studio", "van"


def with_sources(*sources: str) -> str:
    """Each machine also has a feed of its own."""
    own = "".join(f'[feeds.{name}]\nsources = ["{name}"]\ninput = "rtp://127.0.0.1:{INPUTS[name] + 20}"\n' for name in ALL)
    text = plan(["oslo"], sources=ALL, feed=f'encoder_delay = "0 ms"\n{own}').replace(str(list(ALL)), str(list(sources)))
    for name in set(ALL) - set(sources):
        text = text.replace(f', feeds.final.input = "rtp://127.0.0.1:{INPUTS[name]}"', "")
    return text


def apply(*sources: str) -> float:
    desk.write(with_sources(*sources))
    began = time.time()
    said = desk.run_in_one_line("apply", "desk/cup.toml")[1]
    given("In force" in said or "in force" in said, said)
    return began


Encoder(Stream(1), Leg(5000), Leg(5002), Leg(5004))
sites = Decoders("oslo")
desk.start(*desk.deploy(with_sources("van") if CONTROL else with_sources("venue", "studio")))
desk.await_start()
sites.await_playing("oslo")
time.sleep(3)
if not CONTROL:
    apply("van")
time.sleep(8)
sites.await_playing("oslo")
if "running" not in sys.argv:
    desk.stop("studio")
time.sleep(3)
applied = apply("van", "studio")
desk.until(applied + 22)
played = len(sites.made_between("oslo", applied, applied + 20))
verdict(played >= 995, f"Oslo played {played} of the 1000 pictures after the standby was added; the leader {'lacks' if is_stalled('van') else 'holds'} the lease")
