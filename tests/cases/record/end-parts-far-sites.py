#!/usr/bin/env python3
"""An operator in Asia ends matches through the relay there. The paths are the brief's, and nothing fails.

`end` dates the match's end when the command is made up, and the keepers vote only after that. The vote and the way
to the edges often take longer than the latency, so each site plays on until it hears. Sites stop on different frames,
and air pictures that were captured after the end that `Done` names. Neither the command nor the report says so.

Right: every site stops on the match's last captured frame (match-day: "`end` stops every site on the same
frame"), as it would if the end were dated a little ahead, or the command does not say `Done`. The control ends the
same matches by their `until`.
"""

from record_kit import ask

from tests.rig import case
from tests.rig.internet.recorded.cluster import KEY, Cluster

FAR = {("as", "eu"): (300, 330), ("as", "na"): (340, 380)}
EDGES = {"ny": "na", "oslo": "eu", "tokyo": "as"}
FEEDS = {"a": 0.2, "b": 0.2}
KICK_OFFS = range(12, 76, 8)


def check(control: bool) -> tuple[bool, str]:
    relays = {"r1": "na", "r2": "eu", "r3": "as"}
    with Cluster({"s1": "na"}, relays, EDGES, FEEDS, lossy=True, round_trips_ms=FAR, bystanders={"desk": "as"}) as c:
        matches = {f"m{turn}": ("ab"[turn % 2], at) for turn, at in enumerate(KICK_OFFS)}
        ends = {name: at + (2 if control else 15) for name, (_, at) in matches.items()}
        c.plan["matches"] = {
            name: {"feeds": [feed], "from": c.date(at), "until": c.date(ends[name])} for name, (feed, at) in matches.items()
        }
        c.plan["rights"] = [{"matches": list(matches), "to": list(EDGES)}]
        c.go()
        c.wait_until(4)
        c.must("s1", "apply", "cup.toml")
        for name, (_, at) in matches.items() if not control else ():
            c.wait_until(at + 1)
            code, said = ask(c, "desk", "end", f"{c.world.ip('r3')}:7000", name, "--key", KEY)
            if code or "Done" not in said:
                del ends[name]
        c.wait_until(KICK_OFFS[-1] + 9)
        record = c.record()
    spreads = []
    for name in ends:
        feed, at = matches[name]
        lasts = []
        for edge in EDGES:
            numbers = [got.n for got in record.seen[edge, "udp", feed] if at <= record.sent[feed][got.n].t < at + 9]
            case.given(numbers, f"{edge} played none of {name}")
            lasts.append(max(numbers))
        spreads.append(max(lasts) - min(lasts))
    # A host that stalls can cost one site a last frame or two.
    parted = sum(spread > 3 for spread in spreads)
    return not parted, f"sites stopped apart in {parted} of {len(ends)} matches; their last frames differed by {spreads}"


case.main(check)
