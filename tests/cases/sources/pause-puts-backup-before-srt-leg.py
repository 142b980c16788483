#!/usr/bin/env python3
"""A source lists the main encoder first, on SRT, and a backup with another stream second, on RTP. Both send throughout. The source's process
stands still for 0.5 s, which the latency has room for. That is done up to twelve times.

Right outcome: the main encoder was never silent, so the site plays it on, each picture at its time or not at all.
In `control` the backup sends nothing."""
import signal
import statistics
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.desk import nodes
from tests.rig.loopback.encoders import SrtSender
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.small_set import Set


def check(control):
    SrtSender("srt://127.0.0.1:5000", 4000)
    backup = Leg(5002)
    backup.is_cut = control
    Encoder(Stream(1), Leg(4000, "udp"))
    Encoder(Stream(2, first_stamp=9_000_000), backup)
    cup = Set({"a": ["srt://127.0.0.1:5000?mode=listener", backup]})
    cup.await_playing(8)
    begins, before = time.time(), cup.shown()[-50:]
    if any(picture.stream != 1 for picture in before):
        raise CannotJudge("the main encoder was not on air")
    usual = statistics.median(picture.delay for picture in before)
    for pauses in range(1, 13):
        nodes["a"].send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        nodes["a"].send_signal(signal.SIGCONT)
        time.sleep(4)
        shown = [picture for picture in cup.shown() if picture.at > begins]
        others = sum(picture.stream != 1 for picture in shown)
        late = [picture.delay - usual for picture in shown if picture.stream == 1]
        if others:
            break
    return not others and max(late) < 0.35, f"after {pauses} pauses the site had played {others} pictures of the backup, and the main's up to {max(late) * 1000:.0f} ms late"


main(check)
