# Hot and cold standbys

All figures are simulated, unless they say otherwise. A world is *wrong* if it has any breach but `missed`, `slow_recovery` and `flooded`.

## The problem

0.4.0 tried to lose no picture at a takeover between any two inputs. It paused for a standby that lagged, held back one that was ahead, crept from one's times to the other's,
and joined two muxers, even with other stamps. Three rounds of mending by cases had left 10 of 120 small `takeover --any-options` worlds wrong.
A study tried sixteen further rules on 700 hard worlds, and 10 stayed wrong, with new causes for each batch of seeds. But with video, one leg and inputs within 800 ms, only 1 of 461 was.

## The options

| option | result |
| --- | --- |
| More rules (the study) | Wrong worlds went from 31 of 700 to 10. Plain takeovers missed 4,001 frames for 103, and `hiccups` 11,451 for 3 |
| Only a cut at a change of muxer, on top of the old code (the study) | 31 became 29 |
| Hot only while provably level, and otherwise a cut. **Chosen** | Below |

The standing is one function, `Source::standing`. `ledger/match` replaces `ledger/join`: it recognises equal bytes, and refuses what may have aired.
Restamping, creeping, joining muxers, guessing an offset by the stamps, and taking up the line after a slate are gone.

## What it gained

Small worlds have one edge a region and 1 Mbps. The lease, the leg selector and the framer's rules landed in the same hours, so only the second row is this change alone.

| build | 120 hard `takeover`, from 79002000: wrong; not played | 40 plain `takeover`: missed; not played | 30 `hiccups`: missed; not played |
| --- | --- | --- | --- |
| 0.4.0 | 10; 26,261 | 190; 2,174 | 0; 0 |
| this alone, with a horizon of 0.9 s that spared other encoders | 7; 43,811 | 190; 2,182 | 0; 0 |
| with the lease | 6; 47,519 | | |
| with the selector and the framer's rules | 4; 49,347 | | |
| with the later mends of all four | 2; 47,534 | 0; 3,237 | 46; 719 |

The hard worlds were traced and mended on, so they are no untouched sample. Of 60 fresh ones from 79052000, run once at the end, 2 were wrong.
Of the studies' 32 wrong takeover and `hiccups` worlds, 20 were wrong on 0.4.0, and 3 are now.
The plain worlds' rise is in those with a backup encoder, which now waits for the horizon too. The `hiccups` worlds that were traced lose their frames on the smaller side of a split.
Twelve `ailing` worlds missed 823 frames for 544, of which one world, 79030001, has 418 for 120. That was not traced.

## Wrong guesses

- **The wait for sound can go.** The lease lets a hot pair coast on raw UDP, and `splits/lost-sound` then shared RTP numbers and HLS names again. It was put back.
- **Other frames at the feed's stamps show another encoder.** Two muxers cut sound into other frames, so a lagging standby replayed 2 s. Only stamped video now tells encoders apart.
- **An equal keyframe with another stamp shows a restamping muxer.** In a still every keyframe is equal, which hid a lag of 2.7 s. Only one that does not recur counts.
- **The pause at a cut counts the pictures that it skipped.** A slower input's pause holds fewer, and edges logged false used numbers. They now claim one at most.
- **A frame is level if it keeps to its stamps.** A constant-rate encoder's frames never do, so no spare would be signed. Not built. The rule goes by an unusual pause of the standby's own input.

## Inputs that are held up differently

A leader whose input pauses asks for a loan at once, so the standby then waits a quarter of the latency before it signs a spare. A standby whose own input has paused waits for the leader's next beacon,
and signs no frame that the leader has. A standby whose newest equal picture is over 16 ms off the line is cold. `hold_up_test` had sites up to 200 ms apart before the second rule was complete.
The audit's seed 708 was not run again.

## The slate

Nothing announces the first picture after a break, and it may wait for a loan, FEC or a leg. So a slate that may have to give way keeps a quarter of the latency behind, up to 300 ms.
To ask the splicer what it holds would have covered only the loan. On real processes, four restarts lost no picture, where each had lost 60. A wait for FEC of over 350 ms still costs a group.

## Left

The first two were [traced and mended](wrong-worlds-traced.md) later.

| world in `scenarios/found` | what is wrong |
| --- | --- |
| `early-beside-a-change-of-leg` | Seven frames leave up to 13 ms early. Not traced |
| `partial-picture-after-a-loan` | One picture plays cut short, with legs at both sources. Not traced |
| `early-with-fields-on-legs` | Frames leave up to 18 ms early as the feed starts. Not traced |
| `scrambled-legs-miscount-a-restart` | After a restart of the encoder, 8 frames go unlogged and 308 are logged falsely. Not traced |
| `slate-leg-pauses` | A slate that is a leg pauses for as long as its source stood still |
| `lagging-backup-encoder-repeats` | Another encoder, seconds behind, shows those seconds again |

`takeover` 5300037 of `open.txt` still has one RTP header that differs. When a split heals, the holder of the lease goes on from its own input, so the other side skips a hot standby's lag, which 0.4.0 did not.
