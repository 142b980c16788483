#!/usr/bin/env python3
"""A plan has 64 feeds, of which Oslo buys one. Its part has the others' outputs too, sealed. Oslo enrols, and is off while `apply` certifies its key and ends the
first one. It is then switched on. The servers refuse the first key, and send the part that has the next only if it has at most 64 pages.
Right outcome: it plays.
With the argument `control`, it is switched on before that `apply`."""
import shutil

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, deploy, done, log, start, stop
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_SITE
from tests.rig.threads import comes_about

desk.PATIENCE_S = 90
feeds = "".join(f"""[feeds.camera-{n}]
sources = ["source"]
input = "udp://127.0.0.1:{10000 + n}"
outputs = {[f"srt://127.0.0.1:{11000 + 8 * n + m}?passphrase=correct-horse-battery-staple&latency=200" for m in range(8)]}
""" for n in range(63))
deploy(ONE_SITE + feeds + '[[rights]]\nfeeds = ["final"]\nto = ["oslo"]\n')
shutil.rmtree("hosts/oslo")
start("source", "relay")
await_start()
done("apply", "desk/cup.toml")
words = done("invite", "desk/cup.toml", "oslo").split()
done("enrol", *words[words.index("oslo") + 1 :][:2], "-o", "hosts/oslo")
if CONTROL:
    start("oslo")
    await_start()
done("apply", "desk/cup.toml")
if CONTROL:
    stop("oslo")
sink = Sink(6000)
encode(looped(40, 25, 200))
start("oslo")
plays = comes_about(lambda: sink.data, 30)
size = len(open("hosts/oslo/node.toml").read())
verdict(plays, f"its file has {size} bytes; it got {len(sink.data)}, and logged {sorted({line['message'] for line in log('oslo', 'refused_by_peer', 'failed')})}")
