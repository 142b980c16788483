#!/usr/bin/env python3
"""A set has a source and three relays, 200 ms apart. The source's line drops out in the middle of a vote, so a command ends as unknown. After the line is back, a
keeper restarts, and all four servers run together for 15 s. Then the source dies, and 35 s later a grant is given at a relay.
Right outcome: the restarted keeper has long caught up with both others, so the dead one is replaced, and the grant is done.
With the argument `control`, the line drops out while no command runs."""
import atexit, os, re, time

from tests.rig.case import CONTROL, SEED, cannot_judge, verdict
from tests.rig.loopback.desk import KEY, begin, deploy, done, file, outcome, run_in_one_line
from tests.rig.loopback.sandbox import spawn_node
from tests.rig.wire import Wire

SERVERS = ["source", "east", "north", "south"]
wire = Wire({name: [name] for name in SERVERS}, SEED)
atexit.register(wire.close)


def connect(without=None):
    for one in SERVERS:
        for other in SERVERS:
            wire.set_path(one, other, 200_000, int(without in (one, other)))
    wire.totals()


def start(name):
    return spawn_node(name, file(name), ["nsenter", f"--net={wire.namespaces[name]}"])


connect()
deploy(f'name = "cup"\n[feeds.final]\nsources = ["source"]\ninput = "udp://127.0.0.1:5000"\n[sources]\nsource.address = "{wire.address("source")}"\n[relays]\n'
       + "".join(f'{name}.address = "{wire.address(name)}"\n' for name in SERVERS[1:]) + '[edges]\noslo = {}\nrome = {}\n[[rights]]\nfeeds = ["final"]\nto = ["oslo"]\n')
nodes = {name: start(name) for name in SERVERS}
time.sleep(5)
done("on-air", file("source"))
keeper, other = re.search(r"kept by source, (\w+), (\w+)", done("keepers", file("source"))).groups()
time.sleep(3)

# The source stores its own promise as it asks for the others', which are back one round trip later.
VOTES = "hosts/source/node.state/votes"
stored_at = os.stat(VOTES).st_mtime_ns
command = None if CONTROL else begin("ban", file("source"), "east")
while command and command.poll() is None and os.stat(VOTES).st_mtime_ns == stored_at:
    time.sleep(0.002)
time.sleep(0.31)
connect(without="source")
time.sleep(10)
if command and "unknown" not in (said := outcome(command)[1]):
    cannot_judge(f"the command said {said!r}")
connect()
time.sleep(5)

nodes[keeper].kill()
nodes[keeper].wait()
nodes[keeper] = start(keeper)
time.sleep(15)
nodes["source"].kill()
time.sleep(35)
code, said = run_in_one_line("grant", KEY, file(other), "final", "rome")
verdict(code == 0, f"with three relays well, the grant said {said!r}")
