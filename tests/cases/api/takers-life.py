#!/usr/bin/env python3
"""A taker is invited, starts the image, names its decoder, gets a match by curl, loses its line, reads its report and is removed.
The commands and files are cut from docs/manual/takers.md, your-site.md and api.md as it runs. It needs the image, which `./run image amd64` builds.
Right outcome: each step works as written, the taker's report agrees with its decoder, and it learns nothing of Rome, which plays on."""
import csv
import json
import os
import re
import shutil
import subprocess
import textwrap
import time
from pathlib import Path

from tests.rig.case import BIN, PROGRAMS_TREE, VERBOSE, skip, verdict
from tests.rig.loopback.api import await_that, configure, require, serve
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Sink, gets, playing, sink_at
from tests.rig.loopback.desk import date, deploy, log, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.image import Image
from tests.rig.loopback.other_hosts import HERE, cable, new_host
from tests.rig.namespaces import inside
from tests.rig.ts import frames

FPS = 25
# To build the image here would replace the program under the cases that run beside this one.
if not any(image.stat().st_mtime > os.path.getmtime(BIN) for image in PROGRAMS_TREE.glob("dist/*.oci.tar")):
    skip("it needs an image that is newer than the program; build that with ./run image amd64")


def block(page, words):
    """The example on that page that has these words."""
    return textwrap.dedent(next(text for text in re.findall(r"```\w+\n(.*?)```", (PROGRAMS_TREE / "docs" / page).read_text(), re.S) if words in text))


def line(page, words):
    return next(text for text in block(page, words).splitlines() if words in text)


def shell(script, folder, token="", fails=False):
    environment = {"PATH": f"{Path(BIN).parent}:{os.environ['PATH']}", "CURL_CA_BUNDLE": os.path.abspath("api/fullchain.pem"), "TOKEN": token}
    script = f"{line('api.md', 'api()')}\n{script}".replace("api.example.net", "localhost").replace("sudo -u lockstep ", "").replace("/etc/lockstep/", "")
    done = subprocess.run(["bash", "-ec", script], cwd=folder, env=environment, capture_output=True, text=True)
    if VERBOSE:
        print("$", script.splitlines()[-1], done.stdout[:600], flush=True)
    require(bool(done.returncode) == fails, f"{script.splitlines()[-1]} said {done.stdout} {done.stderr}")
    return done.stdout


def apply(plan):
    write(plan)
    shell("lockstep apply cup.toml", "desk")


def state():
    return [feed["state"] for feed in json.loads(shell("api site-status", "taker", login))["feeds"]]


def own_report():
    return list(csv.DictReader(shell(line("manual/your-site.md", "curl"), "taker", login).splitlines()))


def decoded():
    data, starts = bytes(decoder.data), [*decoder.offsets, None]
    return [frame for _, frame in frames(b"".join(data[start + 12 : end] for start, end in zip(starts, starts[1:])))]


# The broadcaster is on air to Rome, and sets the API up.
site = new_host()
cable((HERE, "uplink", ["10.0.0.1/24"]), (site, "line", ["10.0.0.2/24"]))
feed, now = looped(300, FPS, 300), time.time()
PLAN = f"""name = "cup"
feeds.world = {{ sources = ["source"], input = "udp://127.0.0.1:5000" }}
matches.semi-final = {{ feeds = ["world"], from = {date(now + 10)}, until = {date(now + 3600)} }}
matches.final = {{ feeds = ["world"], from = {date(now + 86400)} }}
sources.source = {{ address = "10.0.0.1:7000", status.listen = 7080 }}
relays.relay = {{ address = "10.0.0.1:7001", status.listen = 7081 }}
[[rights]]
feeds = ["world"]
to = ["rome"]
[edges.rome]
feeds.world.outputs = "udp://127.0.0.1:6001"
status.listen = 7082
"""
start(*deploy(PLAN))
rome, sent = Sink(6001), encode(feed, 5000)
playing(rome)
PLAN = 'operators = ["api"]\n' + PLAN
apply(PLAN)
configure()
Path("api/api.toml").write_text(block("api.md", "certificate_key").replace("node.toml", "../hosts/source/node.toml"))
serve()
admin = shell(line("api.md", "api token") + "\necho -n $TOKEN", "api")

# Oslo is invited, with two hosts, of which it starts one.
invitation = block("manual/takers.md", "public_key")
for folder in "taker", "spare":
    os.mkdir(folder)
    said = shell("\n".join(line("manual/your-site.md", words) for words in ("mkdir", "keys make -o")), folder)
    invitation = invitation.replace('public_key = "..."', re.search("public_key.*", said)[0], 1)
apply(PLAN + invitation)
require("10.0.0.1" in Path("desk/cup.sites/oslo.md").read_text(), "the site's page names no address to allow")
shutil.copytree("desk/hosts/oslo-1", "taker/node", dirs_exist_ok=True)
Path("taker/node/local.toml").write_text(block("manual/your-site.md", "allow_plan_outputs"))
site.run("ip address add 192.0.2.20 dev lo")
image = Image("oslo")
image.give("taker/node")
with inside(site.netns):
    decoder = sink_at("192.0.2.20", 6000)
    image.start()
await_that("the edge started", lambda: log("oslo", "started"))
login = json.loads(shell(line("manual/takers.md", "api tokens"), "desk", admin))["token"]
require(gets(5, decoder) == [0], "the taker plays a match that it has not been given")

shell(line("manual/takers.md", "api grant"), "desk", admin)
await_that("the match played", lambda: len(decoded()) > 5 * FPS and state() == ["live"])
site.run("ip link set line down")
cut = time.time()
await_that("the taker saw that it was cut off", lambda: state() == ["silent"] and time.time() > cut + 6)
require([row["site"] for row in own_report()] == ["oslo"], "there is no report while the edge is cut off")
site.run("ip link set line up")
had = len(decoded())
await_that("the match played again", lambda: len(decoded()) > had + 5 * FPS)
shell("""api end --json '{"match": "semi-final"}'""", "desk", admin)
await_that("the match ended", lambda: gets(3, decoder) == [0])
await_that("all was on record", lambda: "not yet all recorded" not in shell("api 'report?match=semi-final'", "taker", login))

(row,), numbers = own_report(), {frame: n for n, (_, frame) in enumerate(feed)}
require(all(frame in numbers for frame in decoded()), "the decoder got a frame that was not sent")
got = [numbers[frame] for frame in decoded()]
lacks = got[-1] + 1 - got[0] - len(got)
require(lacks > FPS and int(row["frames_missed"]) == lacks and "cut off" in row["missed_by_cause"], f"the decoder lacks {lacks} frames, and the report is {row}")
for path in "report?site=rome", "site-status?site=rome", "status", "rights":
    require('"refused"' in shell(f"api '{path}'", "taker", login, fails=True), f"the taker's {path} was not refused")
require("\nrome," in shell(line("api.md", "report?").replace("final", "semi-final"), "desk", admin), "rome has no report")

shell(block("manual/takers.md", "api withdraw"), "desk", admin)
apply(PLAN)
await_that("the edge learned that it is revoked", lambda: any("revoked" in event["message"] for event in log("oslo")))
require("revoked" in shell(line("manual/your-site.md", "curl"), "taker", login, fails=True), "the token still works")
playing(rome)
verdict(True, f"the decoder got {len(got)} frames and lacks {lacks}; the taker's own report has {row['frames_played']} played in the match and {row['frames_missed']} missed")
