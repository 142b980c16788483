#!/usr/bin/env python3
"""A match has two feeds, each from its own source. One source dies half-way, and the match is then extended. Afterwards both records are backed up.
The match's report from those backups has no row for the dead source's feed: neither what Rome played of it, nor its outage.
Right outcome: as docs/operations.md says, a backup gives that report too. So it has the same feeds as the report from the nodes' files.
With the argument `control`, the match is planned to its last end."""
import json
import time

from tests.rig import case
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, kill, start, until
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.situations.channels import SERVERS, Feeds, match

feeds = Feeds(65, "a", "b", kbps=100)
zero = int(time.time()) + 10
plan = feeds.plan('[edges]\nrome = { feeds.a.outputs = "udp://127.0.0.1:6000", feeds.b.outputs = "udp://127.0.0.1:6002", status.listen = 7090 }\n'
                  + match("final", "FEEDS", zero, zero + (30 if CONTROL else 25)).replace('"FEEDS"', '["a", "b"]') + '[[rights]]\nmatches = "final"\nto = "rome"\n',
                  SERVERS.replace("[relays]", 'venue = { address = "127.0.0.1:7003", status.listen = 7083, status.check_content = false }\n[relays]'))
start(*deploy(plan.replace('["source"]', '["venue"]', 1)))
await_start()
decoders = Sink(6000), Sink(6002)
feeds.play()
until(zero)
done("apply", "desk/cup.toml")
until(zero + 15)
kill("venue")
until(zero + 18)
if not CONTROL:
    done("extend", file("source"), "final", "5s", "--key", KEY)
until(zero + 52)
for name in "source", "venue":
    sh(f"cp -a hosts/{name}/node.state/as-run {name}-backup || cp -aT hosts/{name}/node.state/as-run {name}-backup")


def shares(*records: str) -> dict[str, float]:
    said = sh(f"'{case.BIN}' report {' '.join(records)} --match final --json --key hosts/source/node.key")
    return {row["feed"]: row["availability_percent"] for row in json.loads(said)["sites"]}


live, backed_up = shares(file("source"), file("venue")), shares("source-backup", "venue-backup")
given(set(live) == {"a", "b"}, f"the nodes' report has {live}")
verdict(set(backed_up) == set(live), f"Rome's share of each feed is {live} by the nodes' files, and {backed_up} by their backups")
