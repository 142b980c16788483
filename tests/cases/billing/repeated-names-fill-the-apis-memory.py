#!/usr/bin/env python3
"""A booking system sends the two columns of its sheet as they are, so a `grant` of 22 kB has one feed and one site 1,300 times each.
Right outcome: a body of a twelfth of the limit is answered, without memory that grows with its square.
With the argument `control`, the feed is named once."""
import re
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.api import call, token
from tests.rig.loopback.desk import nodes
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin


def peak_mb():
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{nodes['api'].pid}/status").read_text())[1]) // 1024


begin(TWO_FEEDS + "[edges]\noslo = { status.listen = 7083 }\n")
before = peak_mb()
status, _ = call(token("olga", "operator", "--feed", "north"), "grant", {"what": ["north"] * (1 if CONTROL else 1300), "to": ["oslo"] * 1300})
verdict(peak_mb() < before + 60, f"the call gave {status}, and the API's peak memory went from {before} to {peak_mb()} MB")
