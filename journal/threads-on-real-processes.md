# The threads and the short lists, tried on real processes

An independent check read the code of [the jobs](feeds-on-threads.md), the sending and receiving threads, the longer cues and the short lists, and then ran them as an operator would.
The simulator cannot show a race, or what an upgrade does to a thread.

**Method.** Sets of 6 to 10 processes ran on one loopback and eight shared cores, with no delay or loss. An encoder sent 4 to 16 feeds at 50 frames a second, and noted each frame's number, time and hash.
A recorder noted the same at every output. The time that each thread had run was read from `/proc`. Each row is one run, and the first four are from before the short lists and the receiving thread.

**No frame at an RTP output was altered, repeated or out of order, and every missing one that the site had a right to was logged.**

## The release build

| trial | load | missed |
| --- | --- | --- |
| six hosts upgraded from 0.4.0 one by one, and then all again | 12 feeds, 80 Mbps | 0 of 118,105 |
| relays and sources paused for 0.3 to 3 s, killed and started again | the same | 0 |
| edges paused for 0.3 and 0.6 s | the same | the 15 and 30 frames of the pause, in each feed |
| `threads = 1`, `threads = 64`, and one processor for each host, with a relay's and the leader's death and two upgrades | 8 feeds, 64 Mbps | 0 in each |
| no thread may start for the pool | 12 feeds, 96 Mbps | 0. The pool grew once it could, and an upgrade was refused meanwhile |
| short lists: a grant, a pin, a ban, a drain, a takeover, and the death of single relays and then of three of five | 8 feeds, 32 Mbps | 0 of 85,256 |
| most of that with four of ten hosts at 0.4.0, and then an upgrade of all | the same | one frame of each feed, at all three edges at once, old and new, which woke too late |
| a pause, two deaths and three upgrades, while servers called on their sending and receiving threads | 16 feeds, 320 Mbps | 3 of 66,401, at an edge that woke too late |

Cues that are given 700 ms early did not outlast a decision. A withdrawn feed stopped before the command had said `Done`, on a channel too. A right's end and two switches fell on the same frames as with 0.4.0,
and a slate within one frame. Eight bad values of `threads` were refused with their line. Every stop took 1.3 s at most.

## Under ThreadSanitizer

`scenarios/six-feeds.toml` kept every promise, with no report. Three runs with `threads = 4` had two sources, two relays and twins, with RTP, UDP and SRT inputs, two legs, a channel,
viewers by HTTP-TS and HLS, slates, rights that began and ended, a plan that added and removed a feed, a drain and three upgrades. The first was overloaded, so hosts shed feeds as well.
These hosts read far fewer than the 20,000 datagrams a second that call for a receiving thread. So for the last run and the scenario, the limits in `port.cpp` and `port_load.h` were lowered. In that run every node's receiving thread worked.

There was no report of a race in Lockstep's code. Nodes with an SRT caller reported `pthread_mutex_destroy` in libsrt's own collector, as it freed a socket.
That library is not built with the sanitizer, which so cannot see its atomics. These are probably false, but that was not proved.

`ProgramTest.ManyFeedsStayWholeAndInOrderOnSeveralThreads` keeps a small part of this in CI. It passed ten times of ten under the sanitizer, and as often in the release build. It failed for a counter that was planted in the jobs.
It first demanded that every feed plays. A slow host may shed feeds, so it now only waits for them.

## What was found

- **An edge that awaited a short list started late, and logged a false cause.** The first frame after a grant on air came after 0.3 s with 0.4.0, 1.7 s with the lists, and 3.1 s while one relay was old.
  In that last case about 70 frames were logged as `not received in time`, with an error, though the edge had not ordered them. The report billed none.
  No edge waits for the list any more. The same trials then gave 0.2 s in both cases, and no false cause.
  The trial of short lists then missed 90 of 87,621 frames, each alone, and logged as waking too late or having too much to write. A whole CI run shared the cores, which is the likely cause but was not proved.
- A worker that is refused its watchdog's timer ends, and keeps its place in the pool. After 2 s without timers, each host ran its jobs on one thread for the rest of the run. That cost no frame at 96 Mbps.
- Hosts with 12 feeds and no input yet had started their whole pool within 3 s, since a feed's first jobs are long.

**Wrong guesses.** A queued message's `Peer` cannot dangle, since `peer_down` drops it first. A feed that opens between the reading and the jobs does not strand the others' queues,
since a new schedule makes every feed due. `are_outputs_current` writes the host's state, but no job calls it.

**Not tried.** RIST, two lines, and an edge's receiving thread in the release build, whose load never called for it.
