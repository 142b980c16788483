#!/usr/bin/env python3
"""One encoder feeds three machines. A plan gives the place of the standby `studio` to `van`. The leader `venue` dies and returns, so the van leads.
A second plan puts the studio in the venue's place. Twelve seconds later, with the studio a hot standby, the van dies.

Right outcome: that costs at most 12 frames, as in 0.5.0. In `control` the studio has not been on the feed before."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream

from lease_kit import INPUTS, Decoders, plan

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
desk.start(*desk.deploy(with_sources("venue", "van" if CONTROL else "studio")))
desk.await_start()
sites.await_playing("oslo")
time.sleep(3)
if not CONTROL:
    desk.until(apply("venue", "van") + 12)
desk.kill("venue")
time.sleep(7)
desk.start("venue")
time.sleep(4)
desk.until(apply("studio", "van") + 12)
desk.kill("van")
died = time.time()
time.sleep(7)
played = len(sites.made_between("oslo", died, died + 5))
verdict(played >= 238, f"Oslo played {played} of the 250 pictures after the leader's death")
