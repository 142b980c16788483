# Tests that failed now and then

One run of CI failed on one test of 1,095. We repeated the tests that run in real time, most in all three builds, on a 32-core
machine at a load of 45 to 150, and read them for races. No limit, workload or seed was changed.

| test | failed before | cause | at fault |
| --- | --- | --- | --- |
| a relay followed by its name | 8 of 82 | the edge had no need to move | test |
| hls.js through nginx | 5 of 24 | a stall of 4.7 s after a takeover | product |
| the doctor and too little uplink | 3 of 38 | an edge was still on the source | test |
| a line that comes late | seen once | its log line came before the log was cleared | test |
| the rig's two chains | seen once | the judge read dates that the rig had skewed | harness |
| a frame that "woke too late" | 4 in about 1,700 runs | one processor stalled at the deadline | product |
| lent bytes, and a stuck stream (TSan) | 4 of 11, 1 of 11 | making the data used up the server's 5 s | test |
| twins (ASan), RIST's simple profile (TSan) | 1 of 7, 1 of 11 | probably a port that another socket took | harness |
| a shaped loopback | 1 of 11 | probably two processors serving one queue | harness |

The last two rows kept too little evidence, and did not fail again in 60, 40 and 3,600 release runs without the mends. We
removed the causes that reading showed, and the tests of inputs and outputs now print their nodes' logs when they fail.

## The relay that was followed too well

The test renumbered a relay's NAT, changed the relay's name at once, and waited for the edge to leave and come back. In a failing
run the edge logged nothing for 30 s. It might have been wedged, or the log might have lost lines, or the router might have kept
the old address.

A relay looks its own name up every 2 s, so we timed the change by the relay's start, and counted packets at the router. A first
sweep in steps of 50 ms and more found nothing. In steps of 7 ms, one run of 23 did not move: it took 337 packets a second from the
new address, and lost no frame. It had found the relay again before it had reason to leave. The name now changes only after the
edge has left, which forces the move that the test is about.

## hls.js after a takeover

This looked like a slow browser, as the test failed with 27 to 29 frames against 30. But each such run had waited 4.7 s, and
the others 0.8 to 2.6 s. It went by where in a group of pictures the takeover fell. With enough in its buffer, hls.js loads the first
new segment whole, turns to parts, and loads nothing while that segment has parts. [hls-takeover.md](hls-takeover.md) met the same
after an edge's own outage, and its rule now covers every restart of the playlist.

We then ran this test and three like it at each of the 30 frames of a group, by a local change. All 126 runs passed, with at least
59 frames, and this test's longest wait was 2.5 s. The price is that more runs have a brief second stall, while the segments
without parts go by.

## The judge of stalls

The rig sets each node's date up to 2 s wrong, and the judge looked for stalls at the date in the log. So it could excuse no frame
there, and a real stall of the machine read as a late waking with no cause. It now takes the offset. A gap without an excuse also lists the
stalls before it. That showed the same thing three times: one processor away for 12 ms from the deadline on. We kept the rule that
one processor is no excuse. With playout as of 655a757, no such gap came in 1,216 runs.

## Ports

A test asked the kernel for a port, closed it, and gave the number to a program that bound it up to 11 s later. Ports are now
claimed in pairs from below the range that the kernel lends, and the claim lasts as long as the test.

## What runs beside what

Tests in real time shared a pass with simulations and fuzzers. `RUN_SERIAL` on each would have cost over ten minutes a build, and
`PROCESSORS` does not say which tests may meet. So CI has two passes: what only computes runs beside the compilers, and the rest
afterwards.

The linter was the largest cost, and four fifths of it went on matching system headers. clang-tidy 22 skips them: three files took
15 s of CPU against 72 s. It found nothing new under the checks that version 19 has.

## A leak that was a race

`Nodes.StallsCostOnly...` passed, and then LeakSanitizer found 24 bytes from a `strdup` in librist: the length of a listener's URL, which librist leaks when it
cannot bind. We try the port first for that very reason. But a child process that was starting in another thread held a copy of the trial socket just after we had closed it.
With four threads starting children, 12 of 300 listeners failed to bind. The trial socket now allows reuse once it has bound, and none fails. A suppression would have hidden that.
