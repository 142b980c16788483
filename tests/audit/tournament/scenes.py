"""What happens in each kind of run. The seed draws the paths, the clocks and the faults."""

import itertools
import random
import shutil
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from tests.rig import case
from tests.rig.internet.recorded.cluster import KEY
from tests.rig.threads import in_background

from . import damage
from .running import PLAN, RunningSet
from .stream import FPS

SOURCES = {"s1": "na", "s2": "eu"}
BEGINS_S = 10
Step = Callable[[], object]


def _feeds(count: int, mbps: float) -> dict[str, float]:
    return {f"f{index}": mbps for index in range(count)}


def _close(run: RunningSet, sites: list[str]) -> None:
    """Asks for the bills and each server's history, once the record is final."""
    ends = int(run.now()) + 1
    run.wait_until(ends + 2)
    run.note("end", span=[BEGINS_S, ends])
    run.wait_until(ends + 23)
    span = "--from", run.when(BEGINS_S), "--to", run.when(ends)
    records = [f"@{node}" for node in run.sources + run.edges]
    run.ask("s1", "report", *records, "--json", *span)
    key = run.ask("s1", "statement", "@s1", "--public-key")["out"].strip()
    for site in sites:
        both = [word for source in run.sources for word in ("--record", f"@{source}")]
        run.ask("s1", "statement", "@s1", *both, "--site", site, *span, "--out", f"{site}.json", site=site)
        run.ask("s1", "verify", f"{site}.json", "--key", key)
    for server in run.sources + run.relays:
        run.ask(server, "history", f"@{server}")
    run.stop_all()


def _cast(run: RunningSet) -> list[str]:
    """Twins with every feed, a centre, two hubs, and a site that passes only TCP. Returns the sites."""
    feeds = list(run.feeds)
    for twin in ("oslo-1", "oslo-2"):
        run.add_decoders(twin, feeds if twin == "oslo-1" else feeds[:3], rtp=feeds[:2])
    run.add_decoders("tokyo", feeds[1::2])
    run.add_decoders("shop", feeds[:1])
    run.add_viewers("oslo-2", feeds[:2])
    run.add_viewers("hub1", feeds[:2])
    run.add_viewers("hub2", feeds[1:2])
    run.plan["edges"]["hub2"]["viewers"]["audio"] = ["eng", "fra"]
    for hub in ("hub1", "hub2"):
        run.add_decoders(hub, feeds[:2])
    run.add_taker("tv-both", ["hub1", "hub2"], "f0", ["eng", "spa"])
    run.add_taker("tv-fra", ["hub1"], "f1", ["fra"])
    run.add_taker("tv-spa", ["hub2"], "f1", ["spa"])
    for relay in run.relays:
        run.plan["relays"][relay]["tcp_listen"] = ":443"
    run.pass_only_tcp("shop")
    for node in run.nodes:
        role = "sources" if node in run.sources else "relays" if node in run.relays else "edges"
        run.plan[role][node]["threads"] = 4
    for feed in feeds[1::3]:
        run.plan["feeds"][feed]["sources"] = run.sources[::-1]
    run.plan["rights"] = [
        {"feeds": feeds, "to": ["oslo"]},
        {"feeds": feeds[3::2], "to": ["tokyo"]},
        {"feeds": ["f0"], "to": ["shop", "tv-both"]},
        {"feeds": ["f1"], "to": ["tv-fra", "tv-spa"]},
    ]
    return ["oslo", "tokyo", "shop", *run.takers]


def _faults(run: RunningSet, draw: random.Random) -> list[tuple[str, Step]]:
    """Each names the host that it keeps busy."""
    total = sum(run.feeds.values())
    faults: list[tuple[str, Step]] = []

    def add(fault: Callable[..., None], node: str, *more: object) -> None:
        faults.append((node, partial(fault, node, draw.choice([0.3, 1, 2, 4]), *more)))

    def cut(node: str, seconds: float, way: str) -> None:
        run.cut_off([node], seconds, way)

    def split(node: str, seconds: float) -> None:
        run.cut_off([one for one in run.nodes if run.regions[one] == run.regions[node]], seconds + 2)

    def lose_input(node: str, seconds: float, feed: str) -> None:
        with run.during("input", node, feed=feed):
            run.cut_input(node, feed, seconds)

    def restart_encoder(feed: str, seconds: float) -> None:
        with run.during("encoder", feed=feed):
            run.restart_encoder(feed, seconds)

    for hosts in (run.sources, run.relays, ["oslo-1", "oslo-2", "tokyo"], ["hub1", "hub2"]):
        for disk in ("own", "old", "empty"):
            add(run.crash, draw.choice(hosts), disk)
        add(run.pause, draw.choice(hosts))
        add(cut, draw.choice(hosts), draw.choice(["both", "in", "out"]))
    for node in (draw.choice(run.sources), draw.choice(run.relays), "oslo-1"):
        faults.append((node, partial(run.thin, node, 5, total * draw.uniform(0.4, 1.2))))
    for source in run.sources:
        add(split, source)
        add(lose_input, source, draw.choice(["f0", "f1"]))
    add(restart_encoder, "f0")
    add(run.crash, "shop", "own")
    faults += [(hub, partial(run.lose_answers, hub, seconds)) for hub, seconds in (("hub1", 8), ("hub2", 2))]
    draw.shuffle(faults)
    return faults


def _commands(run: RunningSet, draw: random.Random, server: str, turn: int) -> None:
    """Commands give Tokyo f1 in place of the plan's f3, and then undo that. No `apply` may change either."""
    if turn % 6 in (0, 4):
        for verb, feed in zip(("grant", "withdraw"), ("f3", "f1") if turn % 6 else ("f1", "f3")):
            run.ask(server, verb, KEY, f"@{server}", feed, "tokyo")
    elif turn % 6 in (2, 5):
        run.plan["titles"] = {"oslo": f"Oslo {turn}"}
        run.ask(server, "apply", PLAN)
    elif turn % 12 == 3:
        with run.during("restart", edge := draw.choice(["oslo-2", "shop", "hub2"])):
            run.ask(server, "restart", PLAN, "--host", edge)
    else:
        run.ask(server, "logs", PLAN, "--host", draw.choice(run.edges), "-n", "5")


def _tournament(out: Path, feeds: int, mbps: float, at_once: int) -> None:
    edges = {"oslo-1": "eu", "oslo-2": "eu", "tokyo": "as", "hub1": "na", "hub2": "eu", "shop": "na"}
    draw = random.Random(case.SEED)
    with RunningSet(out, SOURCES, {"r1": "na", "r2": "eu", "r3": "eu"}, edges, _feeds(feeds, mbps)) as run:
        sites = _cast(run)
        run.go_on_air()
        run.wait_until(BEGINS_S)
        run.ask("s1", "apply", PLAN)
        for node in run.nodes:
            run.keep_disk(node)
        faults, turn = _faults(run, draw), 0
        while faults:
            chosen = dict(reversed(faults[:at_once]))
            faults = [one for one in faults if one[1] not in chosen.values()]
            threads = []
            for fault in chosen.values():
                threads.append(in_background(fault))
                time.sleep(draw.choice([0, 0.1, 0.5]))
            _commands(run, draw, draw.choice([n for n in run.sources + run.relays if n not in chosen]), turn)
            for thread in threads:
                thread.join()
            time.sleep(3.5)
            turn += 1
        time.sleep(5)
        _close(run, sites)


def faults(out: Path, feeds: int, mbps: float) -> None:
    """One fault at a time, each beside a command."""
    _tournament(out, feeds, mbps, 1)


def pile_up(out: Path, feeds: int, mbps: float) -> None:
    """The same faults, three at a time."""
    _tournament(out, feeds, mbps, 3)


def _small_set(out: Path, feeds: int, mbps: float, has_relays: bool = True, **more: bool) -> RunningSet:
    edges = {"oslo-1": "eu", "oslo-2": "eu", "ny": "na"}
    relays = {"r1": "na", "r2": "eu"} if has_relays else {}
    return RunningSet(out, SOURCES, relays, edges, _feeds(feeds, mbps), **more)


def upgrade(out: Path, feeds: int, mbps: float) -> None:
    """From the program in OLD, host by host in a drawn order, and then once more in waves from the desk."""
    with _small_set(out, feeds, mbps) as run:
        run.program, names = case.other_program(release="the last release"), list(run.feeds)
        for edge in run.edges:
            run.add_decoders(edge, names, rtp=names[:2])
        run.add_viewers("oslo-1", names[:1])
        run.add_viewers("ny", names[:1])
        run.plan["rights"] = [{"feeds": names, "to": ["oslo"]}, {"feeds": names[:1] + names[2:], "to": ["ny"]}]
        run.go_on_air()
        run.wait_until(BEGINS_S)
        run.ask("s1", "apply", PLAN)
        run.ask("s1", "grant", KEY, "@s1", "f1", "ny")
        run.program = case.BIN
        for node in random.Random(case.SEED).sample(run.nodes, len(run.nodes)):
            run.install(node, case.BIN)
            with run.during("upgrade", node):
                run.ask(node, "upgrade", f"@{node}")
            time.sleep(2)
        run.plan["titles"] = {"oslo": "Oslo"}
        run.ask("s1", "apply", PLAN)
        later = shutil.copy(case.BIN, run.dir / "later")
        for node in run.nodes:
            run.install(node, str(later))
        with run.during("upgrade", *run.nodes):
            run.ask("s1", "upgrade", PLAN, "--all")
        run.ask("s1", "withdraw", KEY, "@s1", "f1", "ny")
        run.crash("s1", 3, "own")
        time.sleep(4)
        _close(run, ["oslo", "ny"])


def damaged(out: Path, feeds: int, mbps: float) -> None:
    """The first feed's input is harmed at both sources for a minute, and one of them restarts in it."""
    with _small_set(out, feeds, mbps) as run:
        for edge in run.edges:
            run.add_decoders(edge, list(run.feeds), rtp=["f0"])
            run.add_viewers(edge, ["f0"])
        run.add_taker("tv-fra", ["ny"], "f0", ["fra"])
        run.plan["rights"] = [{"feeds": list(run.feeds), "to": ["oslo", "ny"]}, {"feeds": ["f0"], "to": ["tv-fra"]}]
        run.go_on_air(damaged="f0")
        run.wait_until(45)
        run.crash("s1", 2, "own")
        run.wait_until(damage.LAST / FPS + 17)
        _close(run, ["oslo"])


def first_split(out: Path, feeds: int, mbps: float) -> None:
    """Each source has its own encoders. The set splits before any edge has taken a feed but the first.

    An odd seed leaves the relays out, so that no node at all has had the other feeds.
    """
    with _small_set(out, feeds, mbps, case.SEED % 2 == 0) as run:
        names = list(run.feeds)
        for edge in run.edges:
            run.add_decoders(edge, names, rtp=names[:2])
        later = {"feeds": names[1:2], "to": ["oslo", "ny"], "from": run.date(18)}
        run.plan["rights"] = [{"feeds": names[:1], "to": ["oslo", "ny"]}, later]
        run.go_on_air(two_encoders=names)
        run.wait_until(8)
        for feed, site in itertools.product(names[2:4], ("oslo", "ny")):
            run.ask("s1", "grant", KEY, "@s1", "--from", run.when(18), feed, site, begins=18)
        run.wait_until(13)
        run.cut_off([random.Random(case.SEED).choice(run.sources), *run.relays[:1], "ny"], 15)
        time.sleep(8)
        _close(run, ["oslo", "ny"])


SCENES = {scene.__name__.replace("_", "-"): scene for scene in (faults, pile_up, upgrade, damaged, first_split)}
