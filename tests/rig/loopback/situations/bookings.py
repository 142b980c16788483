"""A set with two feeds and the API, for cases that work as a booking system or an accountant does."""

from collections.abc import Container
from typing import Any

from ...case import await_given, given
from ...ts import Frames
from .. import api
from ..clips import looped
from ..desk import Row, deploy, start

FPS = 25
SERVERS = """[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
east = { address = "127.0.0.1:7001", status.listen = 7081 }
west = { address = "127.0.0.1:7002", status.listen = 7082 }
"""
TWO_FEEDS = """name = "cup"
operators = ["api"]
[feeds]
north = { sources = ["source"], input = "udp://127.0.0.1:5000" }
south = { sources = ["source"], input = "udp://127.0.0.1:5001" }
""" + SERVERS


def two_clips(seconds: float) -> tuple[Frames, Frames]:
    """No frame of one is in the other."""
    return looped(seconds, FPS, 200), looped(seconds, FPS, 160)


def begin(plan: str, keys: str = api.BESIDE_SOURCE, leave_out: Container[str] = ()) -> str:
    """Starts the hosts and the API. Returns an administrator's token, once a change can be made."""
    start(*(host for host in deploy(plan) if host not in leave_out))
    api.configure(keys)
    api.serve()
    admin = api.token("anna", "administrator")
    await_given("a change could be made", lambda: api.call(admin, "unban", {"relay": "east"})[0] == 200)
    return admin


def ok(secret: str, path: str, body: Any = None) -> Any:
    status, answer = api.call(secret, path, body)
    given(status == 200, f"{path} gave {status}: {answer}")
    return answer


def rows(secret: str, query: str) -> dict[tuple[str, str], Row]:
    return {(row["site"], row["feed"]): row for row in ok(secret, f"report?{query}")["sites"]}
