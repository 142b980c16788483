#!/usr/bin/env python3
"""A source has two legs of one encoder, and the second is 3.5 s behind. Both work throughout. The operator holds the slate for 25 s,
and turns it off. The slow leg's keyframe happens to be the next to arrive.

Right outcome: the match comes back from the first leg, 1.2 s after it was sent, as before the slate. No picture plays that was made
before `slate off` was given. In `control` the second leg is not behind."""
import statistics
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.desk import done_at_once
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream, write_slate
from tests.rig.loopback.small_set import Set

GROUP = 100


def check(control):
    write_slate()
    legs = [Leg(5000), Leg(5002, delay=0.005 if control else 3.5)]
    encoder = Encoder(Stream(1, group=GROUP), *legs)
    cup = Set({"a": legs}, 'slate = "slate.ts"')
    cup.await_playing(6)
    done_at_once("slate", "a.toml", "on")
    time.sleep(25)
    encoder.await_keyframe()
    off_at = time.time()
    done_at_once("slate", "a.toml", "off")
    time.sleep(14)
    after = [picture for picture in cup.shown() if picture.stream == 1 and picture.at > off_at]
    if len(after) < 200:
        raise CannotJudge(f"only {len(after)} pictures played after the slate")
    late = [picture for picture in after if picture.delay > 1.6]
    hidden = [picture for picture in after if picture.at - picture.delay < off_at]
    return len(late) < 20 and not hidden, (
        f"{len(late)} of {len(after)} pictures after the slate played over 0.4 s late, with a median delay of "
        f"{statistics.median(picture.delay for picture in after):.2f} s; {len(hidden)} of them were made while the slate was held"
    )


main(check)
