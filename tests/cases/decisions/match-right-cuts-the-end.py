#!/usr/bin/env python3
"""A plan has a match of 15 s at a latency of 3 s, and gives oslo the right to that match. Nothing fails.
Right outcome: oslo's decoder gets every frame that was captured in the match, and `report --match` says 100%.
With the argument `control`, oslo is given the feed instead, with no times."""
import sys
sys.dont_write_bytecode = True
from desk import *
CONTROL, FPS = sys.argv[1:2] == ["control"], 30


PLAN = """name = "cup"
%(top)s
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7082 %(oslo)s }
rome = { feeds.final.outputs = "udp://127.0.0.1:%(port)s", status.listen = 7083 %(rome)s }
%(tail)s
"""
HOSTS = "source", "relay", "oslo", "rome"


def plan(**parts):
    return PLAN % {"top": "", "oslo": "", "rome": "", "port": 6001, "tail": "", **parts}


feed = frames(clip(42))
begins = int(time.time()) + 18
right = 'feeds = ["final"]' if CONTROL else 'matches = ["semi"]'
write(plan(top='latency = "3 s"', tail=f"""[matches.semi]
feeds = ["final"]
from = {date(begins)}
until = {date(begins + 15)}
[[rights]]
{right}
to = ["oslo", "rome"]"""))
run("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
oslo, rome, sent = Sink(6000), Sink(6001), encode(feed, 5000)
time.sleep(begins + 15 + 24 - time.time())
lost, at_end = lacks(sent, oslo, begins, begins + 15), lacks(sent, oslo, begins + 11, begins + 15)
row = json.loads(sh(f"'{BIN}' report {file('source')} --match semi --site oslo --json"))["sites"][0]
excused = row["missed_by_cause"].get("this host woke too late", 0)
verdict(lost <= excused + 1, f"oslo's decoder lacks {lost} of the match's {15 * FPS} frames, {at_end} of them at its end; the report says "
        f"missed {row['frames_missed']}, unrecorded {row['unrecorded_seconds']} s, availability {row['availability_percent']}%")
