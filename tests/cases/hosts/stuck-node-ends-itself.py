#!/usr/bin/env python3
"""A source is paused for 3 s, and runs on. Then a preloaded library makes its feed's thread spin for ever, in place of a wait.
Right outcome (docs/configuration.md): it logs `stuck` with the calls that it was in, and exits with a failure.
With the argument `control`, the thread never spins."""
import os, signal, subprocess, time
from pathlib import Path

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.logs import read_events
from tests.rig.loopback.desk import run
from tests.rig.threads import comes_about

Path("spin.c").write_text("""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
int ppoll(void *fds, unsigned long count, void *timeout, void *mask) {
  if (gettid() == getpid() && access("spin", F_OK) == 0) for (;;) {}
  return ((__typeof__(ppoll) *)dlsym(RTLD_NEXT, "ppoll"))(fds, count, timeout, mask);
}""")
subprocess.run(["cc", "-shared", "-fPIC", "-o", "spin.so", "spin.c"], check=True)
run("keys", "new", "cup")
run("keys", "admit", "cup.admitting-key", "source", "source", "--feed", "final")
Path("source.toml").write_text('key = "source.key"\nrealtime = false\nlisten = "127.0.0.1:7000"\n[feeds.final]\ninput = "udp://127.0.0.1:5000"\n')
with open("source.log", "w") as log:
    node = subprocess.Popen([BIN, "run", "source.toml"], stderr=log, env={**os.environ, "LD_PRELOAD": os.path.abspath("spin.so")})
comes_about(lambda: bool(read_events("source.log", "started")), 20, 0.1)
node.send_signal(signal.SIGSTOP)
time.sleep(3)
node.send_signal(signal.SIGCONT)
time.sleep(2)
outlived_pause = node.poll() is None
if not CONTROL:
    Path("spin").touch()
began = time.monotonic()
comes_about(lambda: node.poll() is not None, 3 if CONTROL else 30, 0.01)
code, took, said = node.poll(), time.monotonic() - began, read_events("source.log", "stuck")
node.kill()
has_ended = code == 70 and len(said) == 1 and "ppoll" in said[0]["stack"]
verdict(outlived_pause and (code is None if CONTROL else has_ended),
        f"it {'outlived' if outlived_pause else 'died of'} the pause; {took:.2f} s later its exit code was {code}, and it had said {said}")
