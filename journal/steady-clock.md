# A gate that a stalling host cannot fail

**The problem.** CI refused three submissions of five, nearly always for a test in real time on a host that stalled, and took 49 to 55 minutes.
Half of that was waiting: four passes ran in turn, six tests at a time, each on a machine that was left to it.
The [excuses for stalls](busy-host-tests-read.md) had grown to over 600 lines, and hid faults: `Nodes.EveryOutput` passed four runs of four with a frozen edge, if the machine stalled too.

**Chosen.** Each test in real time runs in a lane: on processors of its own, and on a clock that stops while one of them is away. The excuses are deleted.
The lanes run beside the compilers and simulations, which have idle priority.

All figures are from one virtual machine of 32 processors that other work kept full. Its host took up to 26% of its time, and once held two lanes for about a minute.

## The clock

A keeper on each processor, at real-time priority 98, reports twice a millisecond. Time may run 1.5 ms past the oldest report. A preloaded library puts clocks, waits and packets' stamps on that time.

| option | verdict |
| --- | --- |
| More excuses | No. Each was strict only on a quiet machine, and by simulation noise excused one late frame 25% of the time |
| Wait for a quiet machine, as CI did | No. It cannot see a stall that is yet to come, and cost up to two minutes for each pass |
| Run a failed test again | Against the project's rules, and it hides rare faults |
| The clock | Chosen. In a first trial, failures under stalls went from 4 of 20 to none, and a frozen edge was caught 8 times in 8, where it had been 4 |
| One clock for the whole machine | No. It would stand whenever any of 32 processors is away. So each lane has its own, and is no wider than it needs |
| A slower clock for sanitized nodes | Not needed. They kept every frame at full speed |
| Three tests to a lane | No. The clock does not stop for another test's load, and the first trial's one failure came of sharing a processor |

An independent check read the clock and the changed tests, and ran nine families under another program's stalls. All passed, and seven failed for the right reason when frozen.
The other two showed the first two faults below. `pair.*` now repeats that check in every run.

## What went wrong on the way

| fault | cause | now |
| --- | --- | --- |
| A node ended itself when the host held one processor for long | The watchdog's timer is the kernel's, and ran on | No step of the watchdog's counts for more than the process's own clock has moved |
| The browser's test passed with edges frozen for half of the time | Wrong guess. Viewers rightly get frames that are only late | Freezes of 5 s failed it only by chance, so that pair freezes them for good. It shows that a browser's time runs on, and no more |
| 3 of 6 tests under QEMU crashed | QEMU 7.2 enters a signal's handler with the stack misaligned, and a slow node gets the watchdog's signal | The handler aligns it |
| Every SRT test failed under TSan | TSan ignores libsrt's locks by the caller's address, and the library had become the caller | `pthread_cond_timedwait` ends in a tail call |
| Programs with clang's ASan died as they began | Its allocator reads the time, and the first reading calls `dlsym`, which frees | An option stops the allocator from reading it |
| A test of a flooded input ran for four minutes, where it had taken 0.1 s | On two processors the sender outran the reader. That was also why it had only 5 turns under sanitizers | The sender keeps pace with the turns, and every build has 1,000 |
| Tests that want four processors ran last | ctest gives a freed pair to the next test that fits | Wide tests cost more, so they start first |

ctest's `PROCESSOR_AFFINITY` was not tried: by our memory of its source it needs CMake's own libuv, which Debian's build lacks. Processors are dealt out as ctest resources instead.
The nodes of `wall.Guide` have no real-time priority here, since this machine refuses to raise that limit for their user. They have six processors.

## Tests that were put back

All that [the last reading](busy-host-tests-read.md) lists as eased now demand what they first did. Of [the older list](changed-tests-read.md), these are back and pass: the second plan at 12 s (T9), a thousand hosts' check-ins and the thousand turns (T20).

- **One try for `maxbw` (T20) is not back.** It failed 7 runs of 24 with no stall. We guessed that the frame was skipped, and gave it slack, but it failed again. The output samples its backlog, and so can miss one frame's. The test sends keyframes until the warning comes.
- We first asked the packager for four segments in 9 s, which no test had asked. It takes 9.1 s. It is now stopped after 9 s, as at first.

## The builds

Processor time, on the full machine. Each figure is one run.

| way | 14 files of code | 7 of tests | 10 of `core/source` | the whole build |
| --- | --- | --- | --- | --- |
| release | 101 s | 106 s | | |
| release, common headers precompiled | 64 s | 109 s; we guess that a macro made GCC pass the header over | | 126 min |
| ASan and UBSan, GCC `-O1`, as before | 149 s | 190 s | | |
| the same, clang 22 `-O2` | | | 74 s | |
| with the precompiled header | | | 58 s | 137 min |
| and in groups (unity) | | | 32 s | 96 min |
| in groups, `-O1` and no header | | | 31 s, against 33 s at `-O2` | |
| TSan, GCC, with the header | | | | 60 min |

In an earlier trial three simulations took 11.3 s under GCC's sanitizers, and 6.8 s under clang's with short stacks for allocations. Two random worlds gave the same report from both compilers, byte for byte.
Clang 19 cannot compile `core/log/format.h`. Version 22 is also clang-tidy's.

| how to compile files together | verdict |
| --- | --- |
| Rename the 98 file-local names that clash | No. Every later change would have to keep a folder's names apart, and would learn of it only from CI |
| Keep files that clash in different groups | Chosen. `cmake/unity-groups` reads the declarations in 4 s, and made 202 units of 837 files. It can miss a name, so `.ci/run quick` parses the changed folders' groups |
| Groups in the release build too | Not tried. It would save about a minute, but CI would test other code than is shipped |

With the precompiled header GCC gave a false `-Warray-bounds` in one file, which `-Werror` would have made the end of the run. So the release build has no `-Werror`,
and each file that had a warning is compiled again, with `-Werror` and no header.

Links are 0.3% of a build, so another linker gains nothing. Nor does ccache, from cold.

## The schedule

With the kernel's autogroups, idle priority counts only within a session. That is all that CI needs. Beside other sessions it is a trap: while a test of ordinary priority spun, a compiler in its session got 14 s of 157.

One ctest cannot take on tests once it has begun. So the lanes run three in turn, one for each build, and each starts as soon as its build is there.
The browser's tests of 500 and 1,000 sites mostly compute, but stay in lanes, since at idle priority a browser's waits would run out.

## What was run

| tests in real time | result |
| --- | --- |
| release, 894, with all processors stalled for about 25 ms in 85. The clocks stood for 29% of the time | 884 passed and 9 were skipped or disabled. One failed, since its rules were newer than its program |
| release, the 105 that time most, with no real-time priority, so on the true clock | none failed |
| ASan and UBSan, and TSan, once each with no added stalls | the failures are in the tables above, but for two tests of the watchdog, whose alarm waited in TSan's `_exit` |

The sanitized tests that only compute took 145 minutes of processor time, and the longest 3.5.

A cold run on a later commit was stopped part of the way, since other work starved its idle queues. Its release build took 126 core-minutes, and its sanitized one 108.
Its lanes took 7.3 minutes for the release build and the scripts, and 2.0 for the sanitized build. The failures that we read were faults of that commit, and none came of timing.
With guesses for the steps that it did not reach, a whole run is about 650 core-minutes, or 20 minutes on 32 cores. That is calculated, and leaves no room for a host that takes much time.

An independent check ran nine families of these tests under a stall program of its own. All nine passed, and eight failed rightly with a frozen edge.
The browser's pair passed twice with an edge that was frozen briefly, so it now freezes the edge for good. That change was not checked independently.

## More scripts in CI

We tried 116 mended scripts that looked short and concern no legs, standbys or splits. 57 passed within 32 s. Those ran three more times, three or four to a lane: under short stalls, with none, and under stalls of about 300 ms.
One failed under stalls, since it measures the speed of a write. Three scripts of inputs failed on a later build, stalls or none, so none of that kind was added. Of the other 45, one is in `pair.*` and 44 joined `steady.txt`.

## A failure that was no stall

A submission was refused for `NetworksTest.ARelayBehindAForwardedPortIsFoundAndFollowedByItsName`. Its edge left a relay that "fell silent", in a run whose clock had stood for a tenth of the time.

| guess | what we found |
| --- | --- |
| A sleep in the kernel that the clock misses: a page fault, a page's migration, or a lock whose holder is outside the lane | Wrong. A watcher sampled every thread of the lanes each 10 ms. In a whole pass, the only such sleeps of over 80 ms were a tool's as it ended |
| `fsync`, or a thread that the relay starts | Wrong. Its folder is in memory, and `strace` showed neither on its own thread |
| The link's handshake, whose finish is repeated for 3 s | Wrong. The time fitted only because the test is regular |
| A fault of the product | Right. See [first-rights-stop-relays](bugs/first-rights-stop-relays.md#again-for-a-relay-with-an-empty-log) |

We ran the test's first 6 s over and over, twenty at once on eight processors. It went wrong in 8 of 534 runs, also where the clock had stood for 0.00 s.
A capture at the router showed the relay talking to the source all along, while it sent its edge nothing of the feed for 200 ms. With the mend, 0 of 546 went wrong. The test is unchanged.

We had nearly made the clock stop for any thread's uninterruptible sleep. That would have mended nothing, and hidden a node that waits for its disk.
Five passes of the whole gate would most likely have missed a fault of 1.5%. So a test that loses packets at random is best traced by hundreds of repeats of its own.

### Another, found by repeats

We then repeated all the tests of `lab/kernel`, twenty at once. One run of 329 failed: `LinesTest.AnEdgeTakesUpALineThatComesLate...`, which had run 21 times.
Its edge lost a frame when the first line died, about 3 s after the second had come. By our reading, a line that has long been missing was tried once in 2 s, so one lost packet left it closed. We made no capture.

A line that gets a new address is now tried every 100 ms for 1.6 s, as a new link's are. `PathsTest.ALineThatGetsItsAddressLateIsTriedAtOnceAndOften` fails without that.
The real test is unchanged, and then passed 51 runs of 51. That is too few to prove a rate of 1 in 21 gone. A line that keeps its address and returns is still tried every 2 s.

## A shorter run

A cold run took 22.8 and 23.4 minutes, and about 595 core-minutes. These are samples in processor time, one run each, on the full machine.

| change | sample | verdict |
| --- | --- | --- |
| clang-tidy reads each group of files as one | Parsing was 72% of its time. A group of 13 tests took 26 s, where one of them alone took 17. The whole step took 43 core-minutes, where it had taken 82 and 88; that includes two groups that had true findings and were read again | Chosen. An unused `using` is missed if another file of the group has the same one and uses it |
| clang-tidy with a folder's header precompiled | 10.1 s for 17.3, and 3.7 for 6.4 | No. It gains less, and needs a header for each folder |
| The release build without the precompiled header | The header had saved 6% in eight files | Chosen, at that cost. With clang-tidy in groups, nothing else would find a missing `#include`. The second compilation of files with warnings is gone too |
| GCC collects no garbage below 1 GiB | 3, 4 and 13% less in three files | Chosen |
| No benchmarks in the sanitized builds, where no test ran them | Five programs; not timed | Chosen |
| clang-tidy follows the sanitized tests, and not the release ones | For the last 5.7 minutes only one queue had work | Chosen |
| Huge pages for the compilers' heaps | 12% less for clang, 11% for clang-tidy and up to 8% for GCC | No. The kernel would move the lanes' pages to make them, at idle priority. We did not measure that harm |
| Release tests in groups | 24 s for a group of ten | No. Then no step would compile a test by itself |
| Release tests at `-O1` | 15 to 35% less | No. The linker would take the tests' copies of inline functions for the product's |
| Sanitized tests at `-O0` | 12 s for 29 | No, for the same reason, and tests in real time would have less to spare |
| UBSan's traps, outlined checks, less inlining, `-Os`, a quicker code generator | From 3% more to 15% less | No |
| Quicker sanitized simulations | No function had over 4.1% of a profile | Nothing to gain but by running fewer worlds |

That is about 50 core-minutes by calculation, and half of the 100 that we wanted.

## The feeds' threads under ThreadSanitizer

`Jobs.*` runs a simulated world's jobs on two threads, in about two core-minutes. A test in `ProgramTest`, [since extended](threads-on-real-processes.md), ran a source, a relay and an edge with three threads each.
With 24 feeds the sanitized hosts were overloaded, and some feeds never played. With eight, each host's workers still used over a second of processor time between them. Under that sanitizer the test asks for no frame, since that would be a test of speed.

## More tests that were put back

| of [the older list](changed-tests-read.md) | now |
| --- | --- |
| T5, at most 155 pictures lost | Back as two disabled tests in `open.txt`. All eight cases lose 180 |
| T6, two scripts | Back in `open.txt`. Both fail as they did, by choices that `docs/limits.md` argues |
| T10 to T14, rules of the checker | Not back. Each needs a stricter mode of the checker beside the present one |
| T17, an outage that is `down_by_dates_seconds` | Not back. The report has that column by design, and the first verdict would fail for its name alone |
| T20, one try for `maxbw` | Not back, for the reason above |

## Passes of the tests in real time

The release build's tests and the steady scripts, on eight processors beside other people's compilers. One pass would take half an hour there, so from the second on three queues shared those processors, which is harder than CI.
The stalls took all eight for about 25 ms in 110.

| pass | program | stalls | result |
| --- | --- | --- | --- |
| 0 | before the mend | none | Stopped within a minute, to give it a session that outranks the compilers |
| 1 | mended after 50 tests | none | Stopped for its length after 99 of 1,083, with no failure |
| 2 | mended | none | 1,077 passed and 6 were skipped. The clocks stood for 17% of the time |
| 3 | mended | yes | 1,077 passed and 6 were skipped. The clocks stood for 35% |
| 4 | with feeds' jobs and sending on threads | none | 1,093 passed and 6 were skipped |

Five passes in a row were wanted, two of them under stalls. There was time for these three, and no pass on the threads had added stalls, but for `pair.*`.

## Passes under stalls, beside other work

At `166fbaf2` all tests in real time, of the three builds, ran on 26 processors that all stalled for 25 ms about twice a second. Builds and simulations kept the load at 80 to 110.
The first pass was green: 2,602 tests in 17.4 minutes. In the second, `wall.Guide` failed, since an edge woke too late for one frame, and the passes were ended there.
Its nodes run at normal priority, and a lane's clock does not stop for other programs. That is the likely cause, and was not proved.

Later, `fleet/hosts-are-reached.py` missed one frame at each edge in an upgrade: once while another program stalled its processors for up to 136 ms, and in 1 of 15 runs under `lane --stalls`. The cause is not known.
So five passes in a row have not been shown.
