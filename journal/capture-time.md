# Capture time

Every deadline follows from a frame's capture time, and the source has only arrivals and the stream's
own stamps to make it from. A stamp that is too early spends the repair budget. A jittery one makes
every edge's output jitter, and wrecks paced output.

## Options

I recorded the arrivals of ffmpeg 5.1 (x264 superfast, 1080p60, 7.6 Mbps, hard cuts, 25 s, loopback, on
a machine at load 20 to 28) and replayed each trace through `CaptureClock` with the other stamps
withheld. The code is that of 1af8e69, so all but "arrival" are held to 50 ms before the arrival. Each
cell is, in ms: median time from capture until the frame is known to be whole / p99 error of the step
between frames against 16.67.

| ffmpeg's settings | Arrival | DTS | PCR | Whichever fits |
| --- | --- | --- | --- | --- |
| defaults | 15 / 12.4 | 23 / 0.0 | 65 / 16.7 | 23 / 0.0 |
| `-muxrate` | 16 / 13.1 | 24 / 0.0 | 65 / 13.4 | 24 / 0.0 |
| `-muxrate`, `bitrate=`, `burst_bits=` | 16 / 22.0 | 19 / 12.6 | 17 / 21.1 | 17 / 21.1 |
| `-muxrate`, `bitrate=` | 17 / 27.2 | 67 / 27.2 | 66 / 27.6 | 66 / 27.6 |
| `bitrate=` | 15 / 26.3 | 60 / 24.3 | 61 / 28.9 | 60 / 24.3 |

In the third row uneven steps are right, as a constant-rate stream's frames are uneven. What counts
there is the PCR jitter that paced output would have, at p99: 2.09 ms by arrival, 47.8 by DTS, 0.01 by
PCR. So no one timeline serves, and the clock runs both and follows the one with the lower mean miss.

Each fit follows the earliest arrivals of the last 4 s, since delay only ever adds. A mean would put
half of the captures after their arrivals. The window moves, so the encoder's drift leaves no trend:
under 0.6 ms over three simulated hours at 30 and 100 ppm.

## Wrong guesses

- **Smoothing is never worse than none.** In the last two rows ffmpeg falls behind both timelines, by
  several percent of the time that passes, so nearly every capture sat at the 50 ms limit and nothing was
  smoothed. Since 6a101fb a fit that misses by 45 ms on average is not used: 66 and 60 became 19 and 20.
- **A constant-rate stream should follow its PCR if at all close.** The first rule let the PCR miss by
  twice as much as the DTS. With `-muxrate` and `-tune zerolatency` it changed sides now and then: p99
  step error 7.0 ms against the DTS's 1.1. The allowance is now 4 ms at most. The simulator then found
  single frames 8 to 16 ms early in a 1 Mbps feed of nearly equal frames, which passes for
  constant-rate; since f9953ca a DTS that fits within 0.3 ms is always kept. That hid the fault only for
  an encoder without jitter, so a PCR that is just the DTS less a constant no longer counts as
  constant-rate at all.
- **A frame's first byte is the thing to time.** It can lie anywhere in a datagram, which lasts 10.5 ms
  at 1 Mbps, so the earliest arrivals were rare and the fit wandered. Timing the datagram's last packet
  (c92689c) took PCR jitter at p99 from 4.66 to 0.03 ms on the same trace.
- **100 ms of silence means that the frame is over.** A loaded ffmpeg paused for 104 ms inside a
  frame, which was then cut in two. It is 250 ms since 77016d9.

## Frames that left early

The audit saw frames 150 ms early after a leader's freeze under a stuttering encoder, and a soak had 7 in a row 64 ms
early. The framer took whatever came in the 300 ms after a freeze for a backlog, and placed it by its DTS, unless it
had seen a kernel stamp from inside the freeze. An encoder that was silent in the freeze leaves no such stamp. Its
late frames were then given the times at which they should have come. A host that stalls does this to an encoder
on the same machine, which is the likely story of the soak; we have no record of that run to prove it.

The framer cannot know, but the reader can. Since 53be8f5 each piece of input says how long it may have waited unseen.
That is zero for a kernel stamp, libsrt's time and a file's schedule. It is more only for a stamp across a step of
the date, and for a pipe from a freeze until it is found empty.

Real processes on loopback, with the source and its encoder both stopped twice for 150 ms:

| input | before: earliest, and frames over 58 ms early | after |
| --- | --- | --- |
| UDP | 152 ms, 12 | 50 ms, 0 |
| pipe | 152 ms, 12 | 50 ms, 0 |

The pipe was not cured at first. We assumed that a wait which had run out in the freeze would end at the thaw, but a
stopped process sits out the rest of it, and by then the writer had written. The wait is now 1 ms (b982db7). If the
writer thaws first, nothing can tell its late frames from a backlog, and they still play on their DTS.

Reading the code again showed a second fault of pipes. A backlog that opened in mid-frame was cut there by its seeming
age, that piece had no DTS and got the time of the thaw, and as captures only rise, so did the whole backlog.

The first version also made a fault of its own, which the audit caught: one frame 171 ms early. The date was stepped
during an encoder's pause of 120 ms, and the next datagram's doubt reached back to the last read, before the pause.
Since 75075a9 the reader looks at its socket every 20 ms, and a doubt within the smoothing's 50 ms counts for nothing.

The price: where a hypervisor holds back a remote encoder's packets during a stall, the kernel stamps them late, and
they now play late by the stall less 50 ms, where the guess had put them right.

A first frame was also stamped with the datagram that completed five packets, and not with its own. At 0.5 Mbps,
`scenarios/input-outages.toml` had a late frame in 170 of 200 simulated runs; with `Arrivals`, in none.

## A pipe, again

Nothing tells a backlog from a late writer: the same bytes are in the pipe, and its date is that of the last write. So either
answer is wrong in one case. Real processes, 30 fps; the least and the most delay from write to output, in ms, and frames missed:

| what stops | by the DTS (f25bca8) | when read (233bba3) |
| --- | --- | --- |
| the source and the writer for 0.3 s; the writer goes on first | 899 to 1200, 0 | 1155 to 1200, 0 |
| the source alone, 0.3 s | 1199 to 1200, 0 | 1200 to 1450, 0 |
| the source alone, 3 s | 28 to 1200, 56 | 1200, 90 |

We take the time of reading, and skip what waited through a freeze of over a second. A pipe's writer is on the same host, so a
stall usually hits both. Skipping every frame in doubt would never be wrong, but would lose frames to each short stall. A second
process that stamps the bytes would be right in every row, and we kept to one process a node.

Skipping was too much: it cost the last row 90 frames where 56 were overdue. What waited through a freeze of over a second now goes by
its DTS again, and only the overdue part is skipped. The price is the first row's, for such freezes: a writer that froze too and
thaws first has its late frames played at their first times, and so sooner after the write than the latency.

## Seven frames 33 ms early

In `mixed` 3752 a restarted encoder's random stamps happened to carry on from the old ones, less one frame. That was no seam, so
the old fit smoothed them 33 ms early until 250 ms of steady arrivals moved it. The fit now starts afresh after any stop (233bba3).

That restart and the switch at 45 ms of misfit made two sources disagree, and one-deadline.md replaces both.
