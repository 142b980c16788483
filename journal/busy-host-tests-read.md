# Are the tests that were changed for a busy host as strict?

The verdicts are **model-labelled**: a model that wrote none of the changes read them (03fd076e to dc27c44b). "Read" means that no fault was injected for this check.
The authors' own injections are in `bugs/busy-host-*.md`. "Quiet" means that the witness sees no stall.

| test | as strict? | why, and what was tried |
| --- | --- | --- |
| The judge, frames that were late | When quiet | Each frame still needs a stall at its deadline, but a shorter one will do after 100 ms of others. See the figures |
| The judge, frames that did not come | When quiet | A new excuse, which needs 600 ms of stalls on their way. Ordinary noise never gave that |
| The judge, a joining edge | When quiet | It had lost its bound by count, which c6ec4199 restored. One processor now suffices, so ordinary noise can excuse a few frames. Its unit tests lost no case |
| `RigTest`, all | When quiet | Read. After any stall of 7 ms at the end, an unlogged gap passes if it is later than the measured time. The stall does not bound its length |
| `RigTest.FfmpegDecodes` | **A lighter input** | The feeder now sends whole frames, stall or none, so ffmpeg's own datagrams and their timing no longer reach the source here. The assertions are the same. See the trials |
| `RealWall` | When quiet | Read. Ordinary noise allowed 30 s of retries, and a cut that was told twice. Since c6ec4199 it allows 2 s more than the stalls, and further incidents under 6 s. Stalls do not bound those incidents |
| `Nodes.EveryOutput` | When quiet | Stricter on order. The floor fell from half the frames to one, so it now rests wholly on the judge. See the trials |
| `Nodes.AnOffset` | Yes | Read. The pairs imply the old order. It skips only after measured hold-ups of over 200 ms |
| `Nodes.StallsCostOnly` | Yes | Read. One figure is skipped, after a measured 400 ms anywhere in the test |
| `Twins` | A more tolerant receiver | Read. GStreamer takes more reordering, stall or none. The comparisons of the twins' datagrams are the same. Nobody injected a fault |
| two `Pacing` tests | Yes | Read. The limits count from the frame's time, as before |
| `HttpLoopTest.TurnsAway`, `BackupPlayout.Tells` | Yes | Read. The same answers and the same margin |
| `ApplyTest.AddsAFeedAndASite` | When quiet | Read. A stall of 4 ms nearby passes a "too much to write" gap of any length |
| `ApplyTest.ReportsEachSites` | **No** | Read. One stall of 7 ms at any time allows any shortfall of 0.5 s or more, even a report with no frames. `paused` should be capped by `time_stalled()` |
| other tests of `apply` | Yes | Read. They wait for the same lines |
| `Players`, the overrun | When quiet | Read. It is bounded by stalls of 7 ms or more since d57b0eb4, on any processor |
| `Players`, hls.js | **No** | Read. Its worker is off, to avoid a hang that viewers can meet. That is a known issue, but no test now runs hls.js as it comes, or shows the hang |
| `Players`, the packager | No limit of 9 s | Read. It waits for four segments, and judges them as before |
| `Screens`, `Codecs` | Yes, under a fifth stalled | Read. They took the union of all lateness over 1 ms, which ordinary noise on 32 processors would put over that share. d57b0eb4 takes the mean |
| `wall.live`, `wall.Guide` | Yes | Read. rome's own count is still needed, and the judge only learns of SRT's latency |
| `.ci/run` | The same assertions | Read. Nodes' folders are in memory, so these tests no longer meet a slow disk |

## How often noise excuses a fault of the product

**Simulated.** We recorded the witness on three processors for 55 s, in which they lost 0.8% of their time. Eleven pieces of that were laid over each other, to stand for 33 processors.
Each judge was then given a made-up gap at 100 moments of that one overlay. Real stalls may coincide more than these do.

| gap | old judge | new judge |
| --- | --- | --- |
| the edge woke too late for 1, 3, 10 frames | 14, 3, 0% | 25, 10, 0% |
| one output skipped 1, 3, 10 frames | 54, 32, 13% | 63, 47, 28% |
| a frame did not come | 0% | 0% |
| a joining edge lacked 5, 50 frames | 0, 0% | 100, 0% (100, 100% before c6ec4199) |

So a fault that recurs is still caught, and a single one is missed more often than before.

## Trials on real processes

They **decide nothing about a quiet machine**. The load was over 250 on 32 processors, and where we measured it the host took 23 to 69% of the time. We froze only the edge, every 1.5 s.

- `EveryOutput`, with freezes of 60 or 150 ms, passed 4 of 5 runs. An older build of the test passed 1 of 3. So on such a host it can miss this fault.
- `FfmpegDecodes`, with freezes of 80 ms, passed 3 of 4 runs.
- `FfmpegDecodes` still fails falsely under such load. It had fewer than 100 frames due in 5 of all 14 runs, and in 1 of the 6 with no freeze. Probably ffmpeg was starved.

## Later changes

`ReportsEachSites` got the cap above. Another model then read these, and injected no fault.

| test | as strict? |
| --- | --- |
| `ReportsEachSites`, with the cap | Stricter than without it |
| `SlateGate.BarsTheMatch...` | Stricter |
| `LocalFileTest.MayNameAnyFile...` | Yes |
| `upgrade-ignores-new-encoder-delay` | The same verdict, but it accepts the refusal, so no upgrade runs |
| `FfmpegDecodes`, the 100 frames | **No.** Any stall of 8 ms turned a shortfall into a skip. The stalls must now last as long as the frames that ffmpeg did not make. Nobody has read that change |
