#!/usr/bin/env python3
"""An encoder sends the same RTP by two paths, of which one is 3 s behind. A reload moves the source from that one to the fast one, which is
a cut. 6 s later a second reload adds an option to its URL, so the port is opened anew. Nothing fails.

Right outcome: the site logs a gap or a hole at each place where it skips pictures. In `control` there is no second reload."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.desk import log
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.small_set import Set


def check(control):
    slow, fast = Leg(5000, delay=3), Leg(5002)
    Encoder(Stream(1), slow, fast)
    cup = Set({"a": [slow]})
    cup.await_playing()
    begins, logged = time.time(), cup.frames_in_gaps()
    cup.reload("a", [fast])
    time.sleep(6)
    if not control:
        cup.reload("a", [fast.url + "?timeout=5000000"])
    time.sleep(10)
    numbers = [picture.number for picture in cup.shown() if picture.at > begins]
    if len(numbers) < 400:
        raise CannotJudge(f"only {len(numbers)} pictures played")
    skipped, logged = numbers[-1] - numbers[0] + 1 - len(numbers), cup.frames_in_gaps() - logged
    leaps = sum(after > before + 1 for before, after in zip(numbers, numbers[1:]))
    return skipped <= logged + 2 or (skipped < 160 and leaps <= len(log("oslo", "hole"))), f"{skipped} pictures were skipped, and {logged} logged"


main(check)
