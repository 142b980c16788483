#!/usr/bin/env python3
"""A feed has three languages, captions and SCTE-35 cues, and a second edge starts late. Chromium opens `watch`, and then plain hls.js on `main.m3u8`.
Right outcome: both edges list each cue alike on one segment, and hls.js reads the breaks. Each player offers
the languages, and sounds the tone of the one that is chosen. `watch` shows the caption once it is asked to."""
import re
import urllib.error
import urllib.request

from tests.rig.case import verdict
from tests.rig.loopback.api import await_that
from tests.rig.loopback.browser import Browser
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.decoders import playing
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.multiplex import BREAK, CAPTION, CUE_EVERY, TONES, multiplex
from tests.rig.loopback.viewers import WEB
from tests.rig.ts import frames

LISTEN = """globalThis.listen = (video) => {
  const context = new AudioContext(), analyser = new AnalyserNode(context, { smoothingTimeConstant: 0 });
  context.createMediaElementSource(video).connect(analyser).connect(context.destination);
  const levels = new Float32Array(analyser.frequencyBinCount);
  return () => (analyser.getFloatFrequencyData(levels), levels.indexOf(Math.max(...levels)) * context.sampleRate / analyser.fftSize);
}; globalThis.pitch = listen(document.querySelector("video"))"""
PLAIN = """player.stop();
const video = document.body.appendChild(document.createElement("video"));
globalThis.plain = new Hls(); globalThis.pitch = listen(video); globalThis.errors = [];
plain.on(Hls.Events.ERROR, (_, error) => (error.fatal || /^frag/.test(error.details)) && errors.push(error.details));
plain.loadSource("main.m3u8"); plain.attachMedia(video); video.play()"""


def hears(language):
    await_that(f"{language} was heard", lambda: abs(page.run("pitch()") - TONES[language]) < 50)


def choose(menu, value):
    await_that(f"{value} was offered", lambda: page.run(f"!{menu}.hidden && [...{menu}.options].some((one) => one.value === '{value}')"))
    page.run(f"{menu}.value = '{value}'; {menu}.onchange()")


def cues_at(port):
    """Each tag, with the date of the segment that it stands in."""
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/live.m3u8", timeout=10) as answer:
            segments = answer.read().decode().split("#EXT-X-PROGRAM-DATE-TIME:")[1:]
    except urllib.error.HTTPError:
        return set()
    return {(tag, segment[:24]) for segment in segments for tag in re.findall("#EXT-X-DATERANGE:.*", segment)}


feed = frames(multiplex(80))
chain, page = Chain(), Browser()
encode(feed)
playing(chain.sink)
chain.add_twin()
page.open(WEB + "watch")
await_that("the page was ready", lambda: page.run("'player' in globalThis"))
page.run(LISTEN, as_user=True)
page.turn_sound_on()
hears("eng")
choose("language", "spa")
hears("spa")
SHOWN = "[...document.querySelector('video').textTracks].filter((one) => one.mode === 'showing').flatMap((one) => [...one.activeCues]).map((cue) => cue.text).join()"
unasked = page.run(SHOWN)
choose("captions", "CC1")
await_that("the caption was shown", lambda: CAPTION in page.run(SHOWN))

page.run(PLAIN, as_user=True)
hears("eng")
offered = page.run("plain.audioTracks.map((track) => track.lang).concat(plain.levels[0].attrs['CLOSED-CAPTIONS'])")
for index, language in (1, "fra"), (2, "spa"), (0, "eng"):
    page.run(f"plain.audioTrack = {index}")
    hears(language)
await_that("hls.js had the caption", lambda: page.run("[...plain.media.textTracks].some((one) => one.label === 'CC1')"))
RANGES = "Object.values(plain.latestLevelDetails.dateRanges).map((one) => [one.startDate.getTime(), one.plannedDuration, one.attr['SCTE35-OUT']])"
await_that("hls.js had two breaks", lambda: len(page.run(RANGES)) >= 2)
(first, length, section), (second, _, _) = page.run(RANGES)[:2]
breaks_are_right = abs(second - first - 1000 * CUE_EVERY) < 60 and length == BREAK and section.startswith("0xFC30")

listed = [set(), set()]
await_that("both edges had listed two cues", lambda: [one.update(cues_at(port)) for one, port in zip(listed, (8080, 8081))] and len(listed[0] & listed[1]) >= 2)
both = listed[0] | listed[1]
are_alike = len({tag.split(",")[0] for tag, _ in both}) == len(both)
errors = page.run("errors")
verdict(
    offered == [*TONES, "feed"] and breaks_are_right and are_alike and not errors and not unasked,
    f"hls.js offered {offered}, had breaks {second - first} ms apart and the errors {errors}; the edges' {len(both)} cues were alike: {are_alike}",
)
