#!/usr/bin/env python3
"""An operator runs a match from the wall, in Chromium. Before kick-off one edge is left off and another killed; a frozen one misses an apply;
the match is extended and ended by the buttons. Right outcome: the wall says each of these things, and one report has both matches.
PICTURES=FOLDER saves pictures of it."""
import csv
import signal
import time

from tests.rig import case
from tests.rig.case import verdict
from tests.rig.loopback.api import await_keepers, configure, expect, require, serve, token
from tests.rig.loopback.clips import looped
from tests.rig.loopback.desk import date, deploy, nodes, run, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.wall import Wall


def rows(options):
    return list(csv.DictReader(sh(f"'{case.BIN}' report hosts/source/node.toml {options} 2>/dev/null").decode().splitlines()))


clip = looped(300, 25, 300)
browser = Wall()
text, shows, click, sign_in = browser.text, browser.shows, browser.click, browser.sign_in
kick_off = int(time.time()) + 80
plan = f"""name = "cup"
operators = ["api"]
feeds.north = {{ sources = ["source"], input = "udp://127.0.0.1:5000", outputs = "udp://127.0.0.1:6000" }}
[matches]
semi = {{ feeds = ["north"], from = {date(kick_off - 80)}, until = {date(kick_off - 60)} }}
final = {{ feeds = ["north"], from = {date(kick_off)}, until = {date(kick_off + 3600)} }}
replay = {{ feeds = ["north"], from = {date(kick_off + 200_000)} }}
[sources]
source = {{ address = "127.0.0.1:7000", status.listen = 7080 }}
[relays]
east = {{ address = "127.0.0.1:7001", status.listen = 7081 }}
west = {{ address = "127.0.0.1:7002", status.listen = 7082 }}
[[rights]]
matches = ["semi", "final", "replay"]
to = "*"
[edges]
oslo.status.listen = 7083
rome.status.listen = 7084
lima.status.listen = 7085
"""
deploy(plan)
start("source", "east", "west", "oslo", "rome")
configure()
serve()
encode(clip, 5000)
anna, site = token("anna", "operator"), token("oslo-desk", "site", "--site", "oslo")
await_keepers(anna)
browser.open("http://127.0.0.1:7080/")

shows("#timeline", "semi ended")
shows("#headline", "1 of 3 sites is not ready for final")
nodes["rome"].kill()
killed_at = time.time()
shows("#subhead", "Not ready: lima, rome", "before")
noticed_in = time.time() - killed_at
shows("#tree tr[data-node=oslo]", "standing by")
shows("#tree tr[data-node=rome]", "not answering")
shows("#tree .streams", "PID 256 H.264")
click("[data-match=final]")
shows("#match-sites", "rome has not answered for")
shows("#match-sites", "lima has not been heard from", "not-ready")
click("#match [aria-label=Close]")
start("rome", "lima")
shows("#matches", "In force at 6 of 6 hosts")
shows("[data-match=final]", "3 of 3 sites ready", "ready")

nodes["lima"].send_signal(signal.SIGSTOP)
write(plan.replace(date(kick_off + 200_000), date(kick_off + 100_000)))
run("apply", "desk/cup.toml")
shows("#matches", "In force at 5 of 6 hosts")
shows("#alarms", "Lacking: lima", "plan")
nodes["lima"].send_signal(signal.SIGCONT)
shows("#matches", "In force at 6 of 6 hosts")
shows("#headline", "final begins in", "line-up")

until(kick_off + 12)
shows("[data-match=final]", "3 of 3 sites playing")
nodes["rome"].kill()
shows("[data-match=final]", "Not playing: rome", "on")
click("[data-match=final]")
sign_in("wrong")
shows("#outcome", "this token is unknown")
sign_in(site)
shows("#outcome", "not an operator's")
sign_in(anna)
shows("#signed-in", "anna")
click("#extend")
shows("#question", date(kick_off + 5400)[11:19], "extend")
click("#confirm")
shows("#outcome", "Done: final is extended")
shows("#match-heading", date(kick_off + 5400)[11:19])
until(kick_off + 35)
shows("#match-sites", "%", "shares")
shares = {line.split("\t")[0]: float(line.split("\t")[3].rstrip("%")) for line in text("#match-sites").splitlines()[1:]}
click("#end")
click("#confirm")
shows("#outcome", "Done: final is ended")
shows("#match-heading", "over")
require("anna" in str(expect(200, anna, "history")), "the log does not name the token")

time.sleep(25)
every = rows("--all-matches")
require([(row["match"], row["site"]) for row in every] == [(m, s) for m in ("semi", "final") for s in ("lima", "oslo", "rome")], every)
require([row | {"match": "final"} for row in rows("--match final")] == every[3:], "the final's rows differ from its own report")
require(rows("--all-matches --for-site oslo") == every[1::3], "a site's copy differs")
write(plan.replace("lima.status.listen = 7085", ""))
run("apply", "desk/cup.toml")
shows("#timeline", "refused")
time.sleep(20)
require(text("#timeline").count("refused") <= 3, f"a server tells of a removed edge more than once: {text('#timeline')}")
billed = {row["site"]: float(row["availability_percent"]) for row in every[3:]}
verdict(shares["rome"] < 70 < shares["oslo"] and billed["rome"] < 70 < billed["oslo"],
        f"a killed edge with no right showed in {noticed_in:.1f} s; shares so far {shares}, and in the report {billed}")
