"""Takers that call hubs, by what their pages say."""

import re
from pathlib import Path

from tests.rig.loopback import desk
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.sandbox import Process, spawn

HUBS = """name = "cup"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080, status.check_content = false }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
hub-1 = { address = "127.0.0.1", status.listen = 7082 }
hub-2 = { address = "127.0.0.1", status.listen = 7083, srt_listen = 9001 }
"""


def url_on_page(taker: str, hub: str, feed: str = "") -> str:
    page = Path(f"desk/cup.sites/{taker}.md").read_text()
    url: str = re.findall(rf"^\| {hub} \|.*`(srt://.*)`", page, re.M)[0]
    return url.replace(f"streamid={taker}", f"streamid={taker}/{feed}") if feed else url


def call(url: str, port: int, again: bool = False) -> tuple[Sink, Process]:
    """A receiver, which ends when it is refused or hung up on unless it calls `again`."""
    return Sink(port), spawn(["srt-live-transmit", "-q", "-a:yes" if again else "-a:no", url, f"udp://127.0.0.1:{port}"])


def has_logged(hub: str, *words: str) -> int:
    """How many of its lines have all of these words."""
    return sum(all(word in line.get("message", "") for word in words) for line in desk.log(hub))
