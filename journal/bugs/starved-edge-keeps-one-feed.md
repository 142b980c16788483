# starved-edge-keeps-one-feed

**Found** by an independent study of stalls and overload, on real processes. **It is only partly mended.**

**How it showed.** An edge of twelve feeds was left 70% of the processor time that it had used. It shed all but one, and was slow to take them back.

**Cause.** It shed again every 400 ms, before the last step could show. It judged a return by its load since the last strain, and failures were never forgotten. It also takes its own unread socket for its supplier's silence, and orders more.

**Fix.** Shedding goes by each sample's least lag, sizes its step by how fast that grows, and waits for the step to show. Feeds return by the last sample's load.

| single real runs, on a busy machine | played meanwhile | from 2 to 6 s after |
| --- | --- | --- |
| before | 6% | 66% |
| after | 25%; 20% | 100%; 100% |
| with [quick trials](../trials/shedding-quick-trials.patch) | 8%; 21% | 94%; 100% |

A second independent check once saw this rule shed after a second of back-to-back stalls. So a lag that does not grow must now last 1.5 s (`Shedding.NorDoesASecondOfNothingButStalls`).

The quick trials also broke `Shedding.ASuddenOverload...` in 4% of seeds, so they were left out.

**Cost.** In the model of `Shedding.AStarvedHostWhoseTurnsWander...`, 24 of 5,000 seeds take over 10 s to shed.

**Left.** The script asks for a third. The study reached that only by also judging silence by how far the port has been read, which is not built. The time for which a neighbour delays each waking counts as load, so no feed returns while it runs.
