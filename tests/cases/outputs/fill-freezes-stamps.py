#!/usr/bin/env python3
"""An edge sends a constant-rate feed as rtp://...?pace=1&fill=1. The encoder is off for 3 hours, as between two matches. A mock moves
every node's monotonic clocks on together, to save the wait. In the second match the RTP stamps must advance as in the first.
With `control` the pause is 1 hour."""
import sys
sys.dont_write_bytecode = True
from rig import *
import mmap
hours = 1 if sys.argv[1:] == ["control"] else 3
open("passed", "wb").write(bytes(8))
passed = mmap.mmap(os.open("passed", os.O_RDWR), 8)
open("mock.c", "w").write("""#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <time.h>
static volatile long long* passed;
__attribute__((constructor)) static void begin(void) { passed = mmap(0, 8, PROT_READ, MAP_SHARED, open("passed", O_RDONLY), 0); }
int clock_gettime(clockid_t clock, struct timespec* time) {
  static __typeof__(clock_gettime)* real;
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = real(clock, time);
  if (passed && (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_RAW || clock == CLOCK_BOOTTIME)) time->tv_sec += *passed;
  return result;
}""")
sh("cc -shared -fPIC -o mock.so mock.c -ldl")


class Mocked(Rig):
    def start(self, role):
        self.nodes[role] = spawn(["env", f"LD_PRELOAD={DIR}/mock.so", BIN, "run", f"{role}.toml"], stderr=open(f"{role}.log", "a"))


data = clip(10, mux="-muxrate 2M -omit_video_pes_length 0")
feed = [(i * 8 / 2e6, data[i:i + 1316]) for i in range(0, len(data) - 1315, 1316)]
sink = Sink(6100)
rig = Mocked(input="rtp://127.0.0.1:5000", outputs=["rtp://127.0.0.1:6100?pace=1&fill=1"])


def match():
    start = time.time()
    play(feed, rtp(udp()))
    stamps = [bytes(sink.data[at + 4:at + 8]) for at, t in zip(sink.offsets, sink.times) if t > start + 4]
    return len(stamps), len(set(stamps))


first = match()
time.sleep(3)
passed[:] = struct.pack("q", hours * 3600)
time.sleep(8)
second = match()
verdict(rig.alive() and second[0] > 900 and second[1] > .9 * second[0],
        f"the first match had {first[0]} datagrams with {first[1]} different stamps, the second {second[0]} with {second[1]}")
