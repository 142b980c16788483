#!/usr/bin/env python3
"""`venue` leads, and is cut off with a relay and two of the three sites, so it keeps the lease. The operator, on the other side, applies a plan
that puts `van` in its place. Each source has an encoder of its own.
Right outcome: sites never air two encoders for one moment. In `control` no plan is applied in the split."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.sandbox import firewall
from tests.rig.threads import comes_about

from lease_kit import INPUTS, PORTS, Decoders, plan

ALL, SITES = ("venue", "studio", "van"), ("oslo", "rome", "riga")


def with_sources(*sources: str) -> str:
    """Each machine also has a feed of its own."""
    own = "".join(f'[feeds.{name}]\nsources = ["{name}"]\ninput = "rtp://127.0.0.1:{INPUTS[name] + 20}"\n' for name in ALL)
    text = plan(SITES, ["north", "south"], ALL, own).replace(str(list(ALL)), str(list(sources)))
    other, = set(ALL) - set(sources)
    return text.replace(f', feeds.final.input = "rtp://127.0.0.1:{INPUTS[other]}"', "")


def apply() -> bool:
    return "Applied" in desk.run_in_one_line("apply", "desk/cup.toml")[1]


for number, name in enumerate(ALL, 1):
    Encoder(Stream(number, fps=25, group=25, size=500), Leg(INPUTS[name]))
sites = Decoders(*SITES)
desk.start(*desk.deploy(with_sources("venue", "studio")))
desk.await_start()
sites.await_playing(*SITES)
time.sleep(4)
given(sites.made_between("oslo", 0, time.time())[-1].stream == 1, "the standby led at first")
far = {PORTS[name] for name in ("venue", "north", "oslo", "riga")}
near = set(PORTS.values()) - far
rules = [f"udp dport {far} udp sport != {far} drop", f"udp dport {near} udp sport {far} drop", f"tcp dport {far | near} drop"]
firewall(*rules)
time.sleep(3)
parted = time.time()
if not CONTROL:
    desk.write(with_sources("van", "studio"))
    given(comes_about(apply, 15), "the plan was not applied")
# A host that is cut off tries other ports too, and the command has no more need of one.
firewall(*rules, f"udp dport {near} udp sport != {near} drop")
time.sleep(25)
oslo, rome = ({(int(one.at), one.stream) for one in sites.made_between(site, parted, time.time())} for site in ("oslo", "rome"))
apart = {second for second, stream in oslo for at, other in rome if at == second and other != stream}
verdict(not apart, f"Oslo and Rome aired different encoders in {len(apart)} seconds")
