"""A set that is admitted by hand, for the cases of legs and slates. It carries `named_pictures`."""

import json
import signal
import time
from collections.abc import Sequence
from pathlib import Path

from ..case import given
from ..logs import frames_in_gaps
from ..threads import comes_about
from . import desk
from .decoders import Sink
from .named_pictures import Leg, Shown, shown_at
from .sandbox import firewall

# A source's input. A string is a URL.
Legs = Sequence[Leg | str]


class Set:
    """Sources `a` and perhaps `b`, relays and the sites `oslo` and `rome`.

    A slow host makes their RTP late, and skips none of it."""

    PORTS = {"a": 7000, "b": 7003, "r": 7001, "s": 7004, "oslo": 7002, "rome": 7005}

    def __init__(
        self, inputs: dict[str, Legs], more: str = "", relays: Sequence[str] = ("r",), sites: Sequence[str] = ("oslo",)
    ) -> None:
        self.more, self.inputs, self.relays = dict.fromkeys(inputs, more), inputs, relays
        self.sinks = {site: Sink(6000 + 2 * place) for place, site in enumerate(sites)}
        for name in inputs:
            desk.host("source", name, self._source_file(name))
        for name in relays:
            desk.host("relay", name, desk.server_keys(self.PORTS[name], *(self.PORTS[source] for source in inputs)))
        for place, site in enumerate(sites):
            keys = desk.server_keys(self.PORTS[site], *(self.PORTS[relay] for relay in relays))
            desk.host("edge", site, f'{keys}\noutputs = ["rtp://127.0.0.1:{6000 + 2 * place}?late=300ms"]')
        desk.start(*inputs, *relays, *sites)
        desk.await_start()

    def _source_file(self, name: str) -> str:
        others = [self.PORTS[other] for other in (*self.inputs, *self.relays) if other != name]
        urls = [leg if isinstance(leg, str) else leg.url for leg in self.inputs[name]]
        return (f"{desk.server_keys(self.PORTS[name], *others)}\nstatus.check_content = false\ninput = {json.dumps(urls)}\n"
                f"standby = {json.dumps(name == 'b')}\n{self.more[name]}")

    def write_source(self, name: str, legs: Legs | None = None, more: str | None = None) -> None:
        self.inputs[name] = self.inputs[name] if legs is None else legs
        self.more[name] = self.more[name] if more is None else more
        Path(f"{name}.toml").write_text(f'key = "{name}.key"\n{self._source_file(name)}\n')

    def reload(self, name: str, legs: Legs | None = None, more: str | None = None) -> tuple[int, str]:
        self.write_source(name, legs, more)
        return desk.run_in_one_line("reload", f"{name}.toml")

    def hang_up(self, name: str) -> None:
        """Reloads it without waiting."""
        desk.nodes[name].send_signal(signal.SIGHUP)

    def await_playing(self, seconds: float = 4) -> None:
        all_play = comes_about(lambda: all(sink.data for sink in self.sinks.values()), 25, 0.1)
        given(all_play, "the sites did not play at first")
        time.sleep(seconds)

    def shown(self, site: str = "oslo") -> list[Shown]:
        return shown_at(self.sinks[site])

    def split(self, *side: str) -> None:
        """Parts these hosts from the others. With none, the network is whole again."""
        # Python writes a set as nftables does.
        ports = [{port for name, port in self.PORTS.items() if (name in side) == is_in} for is_in in (True, False)]
        firewall(*(f"udp sport {one} udp dport {other} drop" for one, other in (ports, ports[::-1]) if side))

    def frames_in_gaps(self, site: str = "oslo") -> int:
        return frames_in_gaps(desk.log(site, "gap"))


def leader() -> str:
    """The source that last logged that it leads."""
    return max("ab", key=lambda name: max((line["time"] for line in desk.log(name, "epoch")), default=""))
