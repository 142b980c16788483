"""Asks a node's status port what a load balancer and an operator would ask."""

import contextlib
import http.client
import json
import re
import time
from typing import Any

from .deploy import STATUS_PORT, TOKEN, VIEWER_PORT
from .plan import FEEDS
from .record import Recorder, of_feed

UNANSWERED = (OSError, http.client.HTTPException, ValueError)
_EVERY_S = 0.5


def _ask(port: int, path: str) -> tuple[int, str]:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=20)) as server:
        server.request("GET", path)
        response = server.getresponse()
        return response.status, response.read().decode().strip()


def status_of(feed: str) -> Any:
    return json.loads(_ask(STATUS_PORT, f"/status.json?feed={feed}")[1])


def record_health(recorder: Recorder, has_viewers: bool) -> None:
    """Records [the feed's status, its text, the host's status, the playlist's around them]."""

    def playlist(feed: str) -> list[int]:
        return [_ask(VIEWER_PORT, f"/{TOKEN}/feeds/{feed}/live.m3u8")[0]] if has_viewers else []

    while True:
        for feed in FEEDS:
            with contextlib.suppress(*UNANSWERED):
                before = playlist(feed)
                answer = _ask(STATUS_PORT, f"/health?feed={feed}")
                whole = _ask(STATUS_PORT, "/health")[0]
                recorder.add(of_feed("health", feed), *answer, whole, before + playlist(feed))
        time.sleep(_EVERY_S)


def _wall(status: Any) -> dict[str, object]:
    wall: dict[str, object] = {
        "severity": status["severity"],
        "headline": re.sub(r"\d+", "N", status["headline"]),
        "in step": (status["alignment"] or {}).get("in_step"),
        "legs": [bool(leg["trouble"]) for leg in (status["input"] or {}).get("legs", [])],
    }
    for site in status["sites"]:
        keys = ("state", "severity", "hosts_delivering", "frames_missed")
        wall[f"site {site['name']}"] = [site[key] for key in keys]
    for node in status["nodes"]:
        wall[f"node {node['name']}"] = node["state"]
        wall[f"lines {node['name']}"] = [line["state"] == "dead" for line in node["lines"]]
    return wall


def record_wall(recorder: Recorder) -> None:
    """Records what has changed at each look; null for what has gone."""
    shown: dict[str, dict[str, object]] = {feed: {} for feed in FEEDS}
    while True:
        for feed in FEEDS:
            with contextlib.suppress(*UNANSWERED):
                old, new = shown[feed], _wall(status_of(feed))
                changes = {key: new.get(key) for key in old | new if old.get(key) != new.get(key)}
                recorder.add(of_feed("wall", feed), changes)
                shown[feed] = new
        time.sleep(_EVERY_S)
