# One flagged packet hung both sources

**Problem.** An independent check sent one packet with its error flag set, and both sources of every feed spun for ever. So did 3 s of flagged noise. The aligner's search locked on five sync bytes,
its next step refused that packet because a known header seemed to lie inside it, and the search locked there again. Each flagged packet had also taught it a PID, so noise made that likely within seconds.
Nothing ended the process. The fuzzer had missed it, since it sent one packet at a time and its edits broke the sync bytes first.

## Learning nothing from a flagged packet

| option | result |
| --- | --- |
| Accept the packet that the search locked on | Ends this hang, and was taken. By itself it leaves every other parser reading flagged packets |
| A check of the flag in each parser | Some had one, and the openings, marks, ledger, splicer and HLS tables did not. The next parser would forget too |
| **A flagged packet reads as a null packet with no payload** | One rule, in `Packet`. Only the wire's shorthand and the health counters ask for the stated PID |

Loops whose step the input decides state their progress with `Progress`. Loops with a fixed step need no such thing.

## The watchdog

| option | why not |
| --- | --- |
| systemd's `WatchdogSec` | It goes by the clock, so it kills a paused or starved node. It does nothing in a container |
| A thread that watches the others | On one core it cannot pre-empt an edge that spins at the highest priority that the unit allows. It must also tell from outside whether a silent thread is starved |
| **A timer that interrupts the thread itself** | Taken. The handler runs at the thread's own priority and on its stack. It charges time that the thread ran or slept, and at most 50 ms for each interruption |

Only the last was built. A source that was made to spin ended after 1.74 s, and outlived a pause of 3 s. Checking in sets the timer at most every 50 ms.
The program exports its symbols, so that a stripped package can name its calls. That and the rest of this change took the stripped program from 14.4 to 16.3 MB.

**Left.** No signal reaches a thread in an uninterruptible wait. An honest turn that computes for 1.7 s counts as stuck. In 0.4.0, a source and a relay that took a plan of 10,000 sites and 1,000 matches
used at most 0.28 s of processor time in a turn, with no edge connected. With 256 feeds no turn reached 0.1 s. A log of 50,000 entries was not tried.

## The fuzzers

`HostileStream` damages a generated stream and keeps its framing: flags, PIDs, counters, headers planted in payloads, tables and cues with right CRCs, and noise. Four new targets cover the readers of a
source's input, the readers of frames, video headers and RIST reports, and text. The clang build had stopped compiling, in two places.

Each ran for ten minutes under libFuzzer and the sanitizers, on a machine that was so busy that they got only part of a core.

| target | inputs | found |
| --- | --- | --- |
| `headers` | 1,147,233 | |
| `fec`, `rist`, `links` | 95,611; 52,787; 63,740 | |
| `packets`, `frames`, `mpegts` | 45,817; 35,769; 69,649 | |
| `message`, `rtp` | 59,705; 43,596 | |
| `text` | 133,748 | The record's reader cast 1e308 to an integer. It now refuses such a line |

`node` was not built with libFuzzer. `rtp` ran on the legs' old chooser.
