#!/usr/bin/env python3
"""Two sources and a relay keep the log. The source that seated them leaves the plan, and is revoked and stopped. That leaves a set of two servers.
35 s later the relay restarts, with its own disk.
Right outcome: a revoked keeper loses its seat, and of two servers the source is the only keeper. Both run, so a grant is done.
With the argument `control`, the other source leaves instead."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, run, run_in_one_line, start, stop, write

PORTS = {"main": 7000, "standby": 7002}


def plan(*sources):
    return (f'name = "cup"\n[feeds.final]\nsources = {list(sources)}\n[sources]\n'
            + "".join(f'{name} = {{ address = "127.0.0.1:{PORTS[name]}", status.listen = {PORTS[name] + 80}, '
                      f'feeds.final.input = "udp://127.0.0.1:{PORTS[name] - 2000}" }}\n' for name in sources)
            + '[relays]\nnorth = { address = "127.0.0.1:7001", status.listen = 7081 }\n'
            '[edges]\noslo.status.listen = 7084\nrome.status.listen = 7085\n[[rights]]\nfeeds = ["final"]\nto = ["oslo"]\n')


start(*deploy(plan("main", "standby")))
await_start()
time.sleep(3)
done("on-air", file("main"))
leaving, staying = ("standby", "main") if CONTROL else ("main", "standby")
write(plan(staying))
done("apply", "desk/cup.toml")
stop(leaving)
time.sleep(35)
stop("north")
start("north")
time.sleep(5)
code, said = run_in_one_line("grant", KEY, file(staying), "final", "rome")
keepers = run("keepers", file(staying))[1].split(".")[0]
verdict(code == 0, f"the plan has {staying} and north; {keepers!r}, and a grant said {said!r}")
