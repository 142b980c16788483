#!/usr/bin/env python3
"""Times calls of the API, and the same commands, on a set of one source and two relays.

The edges are in the plan, and only the first runs. Each call opens its own TLS connection.

    sudo bench/api.py SITES FEEDS MATCHES
"""

import json
import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from tests.rig.loopback import api, desk
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.encoders import encode

ROUNDS = 9


def plan_of(sites: int, feeds: int, matches: int) -> str:
    def match(n: int) -> str:
        begins = time.time() + 7200 * (n // feeds)
        return f'm{n} = {{ feeds = ["f{n % feeds}"], from = {desk.date(begins)}, until = {desk.date(begins + 3600)} }}'

    def edge(n: int, host: str) -> str:
        output = ', feeds.f0.outputs = "udp://127.0.0.1:6000"' if (n, host) == (0, "a") else ""
        return f's{n}{host} = {{ site = "s{n}", takes = {[f"f{k}" for k in range(n % 6, feeds, 6)] or ["f0"]}{output} }}'

    groups = range(min(6, feeds, sites))
    return "\n".join([
        'name = "cup"\noperators = ["api"]\n[feeds]',
        *(f'f{n} = {{ sources = ["source"], input = "udp://127.0.0.1:{5000 + n}" }}' for n in range(feeds)),
        '[sources]\nsource = { address = "127.0.0.1:7000", status.listen = 7080 }',
        '[relays]\neast = { address = "127.0.0.1:7001", status.listen = 7081 }',
        'west = { address = "127.0.0.1:7002", status.listen = 7082 }',
        "[every.edge]\nstatus.listen = 7083\n[edges]",
        *(edge(n, host) for n in range(sites) for host in "ab"),
        "[matches]",
        *map(match, range(matches)),
        "[groups]",
        *(f'g{k} = {[f"s{n}" for n in range(k, sites, 6)]}' for k in groups),
        *(f'[[rights]]\nmatches = {[f"m{n}" for n in range(k, matches, 6)]}\nto = ["g{k}"]' for k in groups),
    ])


def measure(name: str, work: Callable[[], object]) -> None:
    times = []
    for _ in range(ROUNDS):
        # So that no answer is one that the API has kept.
        time.sleep(0.6)
        began = time.monotonic()
        size = len(json.dumps(work()))
        times.append((time.monotonic() - began) * 1000)
    print(f"{name:28} median {statistics.median(times):6.0f} ms, worst {max(times):6.0f} ms, {size / 1000:7.1f} kB", flush=True)


def main() -> None:
    desk.PATIENCE_S = 600
    desk.write(plan_of(*map(int, sys.argv[1:])))
    desk.must("plan", "desk/cup.toml")
    desk.install("source", "east", "west", "s0a")
    desk.start("source", "east", "west", "s0a")
    api.configure()
    api.serve()
    admin, site = api.token("root", "administrator"), api.token("s0", "site", "--site", "s0")
    encode(looped(400, 25, 300), 5000)
    api.await_keepers(admin)
    playing(Sink(6000))
    gaps = len(desk.log("s0a", "gap"))
    for secret, path in [(site, "token"), (admin, "matches"), (admin, "rights"), (admin, "status"), (site, "schedule"),
                         (site, "site-status"), (site, "report?match=m0"), (admin, "report")]:
        measure(f"GET {path}", lambda: api.expect(200, secret, path))
    for path, body in [("extend", {"match": "m0", "by": "1m"}), ("grant", {"what": ["m0"], "to": ["s1"]})]:
        measure(f"POST {path}", lambda: api.expect(200, admin, path, body))
    measure("lockstep grant", lambda: desk.must("grant", "desk/cup.admitting-key", "127.0.0.1:7000", "m0", "s1"))
    ends, changes = time.time() + 20, 0
    while time.time() < ends:
        api.expect(200, admin, "withdraw" if changes % 2 else "grant", {"what": ["f0"], "to": ["s1"]})
        changes += 1
    time.sleep(2)
    print(f"Back to back, it made {changes} changes of rights in 20 s.")
    print("The running edge's gaps meanwhile:", [gap["cause"] for gap in desk.log("s0a", "gap")[gaps:]])


main()
