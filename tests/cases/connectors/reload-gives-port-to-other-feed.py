#!/usr/bin/env python3
"""A match is on air by SRT. A reload adds the next match on the same port with its own stream id, and is accepted.
A second reload changes only the SRT latency of the match that is on air. The waiting feed takes the port meanwhile, and the match stays dark.
Right outcome: the first reload is refused, or the match plays on. With `same`, neither URL has a stream id, as after a mistyped port,
and the match then airs under the other feed's name. With the argument `control`, the next match has its own port."""
import sys
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.situations.many_feeds import Decoders, encode_all, keep_calling, start, thin_feed

SAME = "same" in sys.argv


def url(n, latency, host=""):
    return f"srt://{host}:{9000 + n * CONTROL}?passphrase=secret-of-the-venue&latency={latency}" + ("" if SAME else f"&streamid=match-{n}")


def reload(*inputs):
    feeds = "".join(f'feeds.f{n}.input = "{one}"\n' for n, one in enumerate(inputs))
    open("source.toml", "w").write(f'key = "source.key"\nlisten = "127.0.0.1:7000"\nstatus.listen = 7080\n{feeds}')
    return desk.run_in_one_line("reload", "source.toml") if desk.nodes else None


desk.host("source", "source", "", "--feed", "f0", "--feed", "f1")
desk.host("edge", "edge", 'join = ["127.0.0.1:7000"]\nstatus.listen = 7082\n' + "".join(f'feeds.f{n}.outputs = "udp://127.0.0.1:{6000 + n}?late=1s"\n' for n in (0, 1)))
reload(url(0, 120))
feed, decoders = thin_feed(40), Decoders([6000, 6001])
start("source"), start("edge")
desk.await_start()
keep_calling("udp://127.0.0.1:5000", url(0, 120, "127.0.0.1"))
sent = encode_all(feed, [("127.0.0.1", 5000)])
time.sleep(6)
given(decoders.data[6000], "the match did not play")
code, said = reload(url(0, 120), url(1, 200))
if code:
    verdict(not CONTROL and "9000" in said, f"the reload says: {said[:200]}")
time.sleep(3)
code, said = reload(url(0, 150), url(1, 200))
began = time.time() + 8
time.sleep(16)
lacking, owed = decoders.lacking(sent, began, began + 5)
verdict(lacking[6000] <= 1 and not decoders.data[6001],
        f"both reloads say {said!r}; from 8 s later the match's decoder lacks {lacking[6000]} of {owed} frames, and the other feed's got {owed - lacking[6001]} of them")
