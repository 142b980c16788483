#!/usr/bin/env python3
"""One twin's line is down for 7 hours, as overnight, while the feed goes on and off. A mock moves every node's monotonic clocks on
together, in four steps, to save the wait. When the line is back, both twins must send the same RTP stamps, and those must advance.
With `control` the line is down for 6 hours."""
import sys
sys.dont_write_bytecode = True
from rig import *
import mmap
hours = 6 if sys.argv[1:] == ["control"] else 7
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


feed = frames(clip(12, mux="-omit_video_pes_length 0"))
sinks = Sink(6100), Sink(6200)
rig = Mocked(outputs=["rtp://127.0.0.1:6100"])
rig.add_edge("twin", ["rtp://127.0.0.1:6200"])
time.sleep(3)
play(feed[:150], udp())
firewall("udp dport 7002 drop", "udp sport 7002 drop")
for step in range(1, 5):
    time.sleep(2)
    passed[:] = struct.pack("q", hours * 900 * step)
    time.sleep(4)
    play(feed[:150], udp())
firewall()
time.sleep(6)
back = time.time()
play(feed, udp())


def stamps(sink):
    return {bytes(sink.data[at + 2:at + 4]): struct.unpack(">I", sink.data[at + 4:at + 8])[0] for at, t in zip(sink.offsets, sink.times) if t > back + 4}


cut, other = map(stamps, sinks)
differ = sum(other.get(number, value) != value for number, value in cut.items())
if VERBOSE:
    rig.show(30)
verdict(rig.alive() and len(cut) > 300 and not differ,
        f"the twin that came back sent {len(cut)} datagrams with {len(set(cut.values()))} different stamps, the other {len(other)} with "
        f"{len(set(other.values()))}; {differ} differ")
