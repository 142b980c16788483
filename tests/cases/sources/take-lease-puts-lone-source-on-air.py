#!/usr/bin/env python3
"""The standby has another encoder. The leader dies with the only relay, which to the standby looks like the smaller side of a split.

Right outcome: it signs nothing, and names the command that overrides the lease. After that command the site plays, though no keeper of the log but
the standby is up. The command is refused while the sources are in touch. In `control` the relay outlives the leader, and no command is needed."""
import time

from tests.rig.case import main
from tests.rig.loopback import desk
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.small_set import Set
from tests.rig.threads import comes_about


def check(control):
    leaders, standbys = Leg(5000), Leg(5002)
    Encoder(Stream(1), leaders)
    Encoder(Stream(2), standbys)
    cup = Set({"a": [leaders], "b": [standbys]}, more='encoder_delay = "0 ms"')
    cup.await_playing(5)
    refused = desk.run_in_one_line("take-lease", "b.toml")[0] != 0
    desk.kill(*("a" if control else "ar"))

    def plays_standby():
        return any(picture.stream == 2 for picture in cup.shown())

    if control:
        return refused and comes_about(plays_standby, 20, 0.2), f"refused while in touch: {refused}"
    names_it = comes_about(lambda: any("take-lease" in line["message"] for line in desk.log("b", "no_lease")), 20, 0.2)
    time.sleep(2)
    waited = not plays_standby()
    code, said = desk.run_in_one_line("take-lease", "b.toml")
    plays = comes_about(plays_standby, 20, 0.2)
    is_logged = bool(desk.log("b", "lease"))
    return (refused and names_it and waited and code == 0 and plays and is_logged,
            f"refused while in touch: {refused}; named: {names_it}; waited: {waited}; said {said!r}; plays: {plays}; logged: {is_logged}")


main(check)
