#!/usr/bin/env python3
"""The plan puts Oslo and Bergen in the region `nordic`. The operator blacks that region out, by its name.
Right outcome: the switch acts on the edges that the region has. With the argument `control`, the command names the two sites."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import KEY, await_start, deploy, file, run_in_one_line, start
from tests.rig.loopback.situations.channels import Feeds

SITES = "oslo", "bergen"
feeds = Feeds(40, "a", "studio")
edges = "".join(
    f'{name} = {{ region = "nordic", status.listen = {7083 + n}, channel = {{ feed = "a", outputs = "udp://127.0.0.1:{6000 + n}?late=1s" }} }}\n' for n, name in enumerate(SITES)
)
start(*deploy(feeds.plan("[edges]\n" + edges)))
await_start()
decoders = Sink(6000), Sink(6001)
feeds.play()
playing(*decoders)
code, said = run_in_one_line("switch", KEY, file("source"), "studio", *(SITES if CONTROL else ["nordic"]))
time.sleep(12)
carried = [feeds.shown(decoder)[-1][0] for decoder in decoders]
verdict(carried == ["studio"] * 2, f"the command ended with {code} and said {said[:70]!r}; 12 s later the sites carry {carried}")
