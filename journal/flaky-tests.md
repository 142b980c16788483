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

## An SRT caller that hung up on an answer

`Srt.AListenerTakesANewPassphraseOnItsOldPort` failed under TSan beside a report of a race, and we first took the failure for the
report's own stall. But it also failed without one: 4 of 150 runs, at a load of about 65. Both ends' logs showed the listener
sending to a caller that had just said "nothing answers". The caller polled its socket's state, and libsrt 1.5.1 calls a socket
broken while it is neither connecting nor connected, which it briefly is as it takes the answer. So a real input or output could
drop a good call and lose the time until its next try. The caller now waits for libsrt's event, and 420 of 420 runs passed.

## A race that came and went with TSan's memory

TSan said that a listener was freed after a thread of libsrt's had read it. It said so in 4 of 4 processes with its usual history, and in
none of 4 with the longest. libsrt orders the two by a lock that TSan cannot see, and our suppression named the callback, so it
stopped matching whenever TSan had forgotten that stack. A longer history would only have made that rarer.

Reading showed a true fault next to it. The handler for refusals pointed at the listener, and stayed on libsrt's thread, which the
next listener on the port inherits. Those threads now hold only a key, and look it up under a lock of ours (`srt_screen.h`). The
suppression of the callback is gone.

## Two tests that raced their own work

Each failed once under a sanitizer, and we found the causes by reading. The test of lent bytes left one client waiting while
another read 15 MB, on a server that sheds a client after 5 s. It now has a server without that limit, which has its own test. The
test of a match's availability stopped an edge 4 s into the match, but only after two commands had ended. It measured 82%, which is a stop 0.9 s
late. A thread now stops the edge on time. Neither test's assertions changed.

## A copy that was not a copy

A later run of CI failed on two tests under TSan. The test of twins gave each edge three RTP outputs: one to compare, one for GStreamer and
one for ffmpeg. Its log showed that the first had skipped frame 291 in a stall, while the other twin was dead, and that GStreamer's had not.
So GStreamer rightly wrote a frame more than the test expected. Each receiver now gets its legs through a tap, and is held to what
passed that tap. Both pairs of legs are compared byte for byte, where one was before.

The other waited 30 s for an SRT listener to take a port that had been freed. It kept no log, and passed 300 times in a row afterwards, so
its cause is not proved. It was one of three tests that still freed a port of the kernel's choice, which any test beside it may then
be lent. They now use claimed ports, and inputs and outputs print their events when a test fails.

## A seat given on an old load

Repeating the suites at a load of 40 to 55 showed one more, once in three passes under TSan: a server that had just been busy for 4 s gave a
newcomer a seat. It measured its load at the start of each turn, and took newcomers at the end, so one that called just as a long turn
ended was judged by the time before it. That was the product's fault. It now measures again first.

## A wall that was right

Under ASan, the wall said that a region's cut had cost 649 frames, and the test wanted the decoders' 650. The wall had told the other one by itself: an edge had woken
late, ten seconds before the cut. The test now wants the cut and any such incidents to add up to the decoders' count exactly. Its reviewer saw that a wall
could then pass by blaming the host for the cut, so those incidents may hold three frames at most.

The test of a thin line failed twice in five passes, with a wall that was two frames short of the report. That one was the product's fault (23748ca).

## A machine that stalls nearly half of the time

CI failed four tests at once while its machine stalled 7,337 times for over 8 ms in 19 s. A program that takes every processor for about 25 ms, 45% of the
time, gives the same figures, so each test in real time was run under it. The product lost only the frames that were due in the stalls. The causes:

| test | cause | now |
| --- | --- | --- |
| every user of the judge | It took a gap's deadlines for evenly spaced. A stalled encoder crowds them, and a stalled thread logs late | A frame that was to be captured in a stall may be due as late as that stall's end allows. With no such stall the rule is as it was |
| the site's rig | The edge was killed after a gap had ended and before its line was written. No log that never holds up playout can prevent that | Forgiven for a kill within 300 ms, if no later gap was logged |
| | A stall at an end of measured time moved frames across it | The count may differ by the frames of a stall that was seen there |
| | Of two twins, the checker took the later for the truth, so one that stalled in its write made the other early | It takes the earlier. A skew counts with its late frame |
| both rigs | A joining edge has little time to fetch its first frames, and stalls took it | Passed over in the first latency of playing, if stalls were seen for as long as those frames last, and 100 ms at least. That is warm-up, in which nothing is owed |
| ffmpeg's rig | It wanted 60 pictures in a row, whatever was excused | It decodes every picture that has its references, and ffmpeg's count must be exactly that |
| `Nodes.EveryOutput` | The decoder's framer stands a null packet in for a lost frame, and one output's excuses covered another's | Each output has its own, over 180 frames where it had 30 |
| `Nodes.AnOffset` | It waited for one of the last two frames, and a stall could cost both | It waits for any of the last twelve, and compares 36 where it compared 20 |
| the region's wall | A cap of three late wakings; and [a fault of the wall](bugs/cut-takes-late-wakings.md) | The witness sets the cap, which is none on a quiet machine |
| a reload's input; a match's availability | They took the first stall for the input's, and wanted 90% whatever the machine did | They allow what the witness saw |

Left as they are: the `hosts` tests want half a second unbroken, and wait two minutes for it, so they fail only if such stalls last that long. One test of the
kernel's networks failed once, on a frame lost in a stall that was measured at just under the 7 ms that excuses one. The site's rig failed so too, once, and the region's wall once showed a stall of the source as a second incident. No limit was moved.

Each pass in real time now starts after ten seconds without a stall, and says how much time the host took.

A later pass under the same stalls found one of the product's: a viewer's request that came just after a feed was added got a 404, since its thread had not yet been woken for the change.
A token that had just been withdrawn could pass in the same way. Each request now reads the newest list.

An independent check of these changes found the first version too lax in three places, and showed one: every frame could slip both ways by the longest stall near its capture, so a
stall of 10 ms excused a freeze of 200. Frames now move only later, and only if the stall held them. A late or skewed frame now needs a stall at its own time, where one anywhere in
the run had done, and a joining edge's frames are bounded. Freezing the edge alone failed in its trials, at 30 to 1,000 ms.
The stricter rule then failed two tests on a machine that was both stalled and busy: an encoder of normal priority is held up for longer than any processor. The tests
now tell the judge when their own encoder was late.

## A small MTU that passed for a thin line

`APathThatSilentlyDropsLargePackets...` failed once in CI: the doctor would not try sizes, since the node called its line too thin. It looked
like a stall of the machine, but the verdict was simply false, and the test usually asked before it came. A path that passes only the short
last symbols of frames measures as a narrow one. In the simulator, an edge with one such path said "too thin" in 56 of 60 runs (three rates, two
jitters, ten seeds), and named the real cause in 38. The verdict now needs a full-sized packet to have crossed, and a path that seems narrow is asked for one
at once. That gave 0 and 60.
