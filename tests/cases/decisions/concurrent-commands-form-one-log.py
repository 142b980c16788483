#!/usr/bin/env python3
"""Four operators give commands at once, beside any server and by its address, while servers are killed, split and given an empty disk, and commands are killed.
Right outcome: all servers come to one history. It has each command that said Done, at the entry that it named and after every command that had ended before it began,
and none that said that nothing was changed. With the argument `control`, nothing fails. An argument that is a number is the seed."""
import random, re, shutil, subprocess, sys, threading, time
from itertools import count

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.decoders import gets, playing
from tests.rig.loopback.desk import file, must, nodes, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.rights import admit_two_sides

KEY, PORTS = "cup.admitting-key", {"source": 7000, "north": 7001, "standby": 7003, "south": 7004}
SEED = next((int(word) for word in sys.argv[1:] if word.isdigit()), 1)
sinks = admit_two_sides("oslo")
encode_clip(110, 5000, 5001)
start(*PORTS, "oslo")
playing(*sinks)
must("grant", KEY, file("source"), "cup", "oslo")
must("withdraw", KEY, file("north"), "*", "*")
record, numbers, ends = [], count(), time.time() + 45


def operate(draw):
    while time.time() < ends:
        server, name = draw.choice(list(PORTS)), f"site-{next(numbers):04}"
        where = draw.choice([file(server), f"127.0.0.1:{PORTS[server]}"])
        began = time.time()
        command = subprocess.Popen([BIN, "grant", KEY, where, "cup", name], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        try:
            said = command.communicate(timeout=draw.uniform(0, 0.6) if draw.random() < 0.15 and not CONTROL else 60)[0]
        except subprocess.TimeoutExpired:
            command.kill()
            said = command.communicate()[0]
        record.append((name, began, time.time(), said))
        time.sleep(draw.uniform(0, 0.3))


operators = [threading.Thread(target=operate, args=(random.Random(100 * SEED + n),)) for n in range(4)]
for operator in operators:
    operator.start()
draw = random.Random(SEED)
for fault in () if CONTROL else ("kill", "split", "empty", "split", "kill", "kill"):
    time.sleep(3)
    server = draw.choice(list(PORTS))
    if fault == "split":
        side = "{ %d, %d }" % tuple(draw.sample(list(PORTS.values()), 2))
        every = "{ %s }" % ", ".join(map(str, PORTS.values()))
        firewall(f"udp sport {side} udp dport {side} accept", f"udp sport {side} udp dport {every} drop", f"udp dport {side} udp sport {every} drop")
        time.sleep(5)
        firewall()
        continue
    nodes[server].kill()
    nodes[server].wait()
    if fault == "empty":
        shutil.rmtree(server + ".state")
    time.sleep(2)
    start(server)
for operator in operators:
    operator.join()
time.sleep(5)

histories = {run("history", file(server))[1] for server in PORTS}
entries = re.findall(r"^(\d+) .* granted to (site-\d+)$", max(histories, key=len), re.M)
places, listed = {name: int(index) for index, name in entries}, run("controls", file("south"))[1]
done = {name: re.search(r"entry (\d+)", said) for name, _, _, said in record if said.startswith("Done")}
refused = [name for name, _, _, said in record if "nothing was changed" in said]
wrong = [f"{name} is not where it said" for name, entry in done.items() if not entry or places.get(name) != int(entry[1])]
wrong += [f"{name} was refused" for name in refused if name in places]
wrong += [f"{name} is listed wrongly" for name, *_ in record if (name in listed) != (name in places)]
wrong += [f"{first} came after {second}" for first, _, ended, _ in record for second, began, _, _ in record
          if ended < began and first in places and second in places and places[first] > places[second]]
verdict(len(histories) == 1 and len(entries) == len(places) and not wrong and len(done) > 20 and all(gets(1, *sinks)),
        f"of {len(record)} commands {len(done)} were done and {len(refused)} refused; of the rest {len(places) - len(done)} landed; "
        f"{len(histories)} histories; wrong: {wrong[:5]}")
