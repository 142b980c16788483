#!/usr/bin/env python3
"""One site alone has bought a feed. Its own line is down for 12 s, and meanwhile the source is upgraded on air.

That begins a new epoch, which costs no frame. The edge returns and logs its whole outage as `the source restarted or
changed`. The statement doubts that cause only if another site played the feed meanwhile, and never asks whether the
source was on air. So the broadcaster signs that the outage "arose at our encoder, sources or relays".

Right: a gap is `ours` only if the encoder, a source or a relay had nothing to give. A line that failed is
`unknown`. The control leaves the upgrade out.
"""

from record_kit import statement

from tests.rig import case
from tests.rig.internet.recorded.cluster import Cluster
from tests.rig.threads import in_background

CUT_AT, CUT_S = 12, 12


def check(control: bool) -> tuple[bool, str]:
    with Cluster({"s1": "na"}, {"r1": "na", "r2": "eu"}, {"oslo": "eu"}, {"world": 0.5}) as c:
        c.go()
        c.wait_until(5)
        c.must("s1", "apply", "cup.toml")
        c.wait_until(CUT_AT)
        in_background(c.cut, ["oslo"], CUT_S)
        c.wait_until(CUT_AT + 2)
        if not control:
            c.must("s1", "upgrade", "@s1")
        ends = CUT_AT + CUT_S + 4
        c.wait_until(ends + 22)
        signed = statement(c, "oslo", "--from", c.when(CUT_AT - 3), "--to", c.when(ends))
        record = c.record()
    case.given(record.carried("oslo", "world", ends - 2, ends), "the site did not play again")
    shares = signed["total"]["by_fault"]
    case.given(sum(share["seconds"] for share in shares.values()) > CUT_S - 3, f"the statement lacks the outage: {shares}")
    gaps = [(gap["seconds"], gap["cause"], gap["fault"]) for gap in signed["matches"][0]["feeds"][0]["gaps"] if gap["seconds"] > 0.5]
    # A change of epoch may be given a moment of its own.
    return shares["ours"]["seconds"] < 1, f"{shares['ours']['seconds']} s are signed as ours: {gaps}"


case.main(check)
