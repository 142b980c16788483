#!/usr/bin/env python3
"""A site opens its page in Chromium, mistypes its token, signs in, reads and saves its report, loses its edge, the API, and at last its token.
Right outcome: the page says each of these things, and nothing of another site. PICTURE=FILE saves a picture of it."""
import os
from pathlib import Path

from tests.rig.case import verdict
from tests.rig.loopback.api import PORT, await_that, call, configure, expect, require, serve, token, tournament
from tests.rig.loopback.browser import Browser
from tests.rig.loopback.clips import looped
from tests.rig.loopback.desk import deploy, nodes, start, stop
from tests.rig.loopback.encoders import encode


def shows(words):
    await_that(f"the page showed {words}", lambda: words in (browser.run("document.body.innerText") or ""))


def sign_in(secret):
    await_that("the form was there", lambda: browser.run("entrance.onsubmit && !entrance.hidden"))
    browser.run(f"token.value = '{secret}'; entrance.requestSubmit()")


start(*deploy(tournament()))
configure()
serve()
encode(looped(200, 25, 300), 5000, 5001)
admin, oslo = token("root", "administrator"), token("oslo-desk", "site", "--site", "oslo")
browser = Browser(options="--ignore-certificate-errors --window-size=1200,900")
browser.save_downloads_in("downloads")
browser.open(f"https://localhost:{PORT}/")
sign_in("wrong")
shows("this token is unknown")
sign_in(oslo)
shows("Playing")
await_that("oslo was on record", lambda: any(row["frames_played"] for row in call(oslo, "report")[1].get("sites", [])))
nodes["oslo"].kill()
shows("Your edge is down or cut off")
browser.run("document.querySelector('[value=json]').click()")
shows("The match is not over")
browser.run("document.querySelector('[value=csv]').click()", as_user=True)
await_that("the CSV was saved", lambda: Path("downloads/final.csv").exists() and "\noslo," in Path("downloads/final.csv").read_text())
text = browser.run("document.body.innerText")
require("final" in text and not any(word in text for word in ("rome", "south", "semi", "undefined", "NaN", "null")), text)
if "PICTURE" in os.environ:
    Path(os.environ["PICTURE"]).write_bytes(browser.picture())
stop("api")
shows("Out of date: the server does not answer")
serve()
expect(200, admin, "revoke-token", {"name": "oslo-desk"})
shows("this token is revoked")
verdict("final" not in browser.run("document.body.innerText"), "the page followed the site until its token was revoked")
