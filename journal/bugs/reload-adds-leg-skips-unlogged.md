# A reload to a faster leg skipped pictures unlogged (open for `replace`)

**Found** by an independent check, whose report follows. `tests/cases/inputs/reload-adds-leg-skips-unlogged.py` shows it.

A reload that gives a source a faster leg of the same stream skips the difference at every site, with no gap logged and nothing missed in the report.

**Promise.** docs/inputs-outputs.md, Two legs: when the source leaps to a leg that is ahead, "the frames between are a gap". docs/promises.md, `gap log` and `report`.
docs/configuration.md says that a new `input` counts as an encoder's restart. But the source knows the stream across the reload, since a change to a slower leg repeats nothing, and an SRT input's reload does log its loss.

**How it shows.** The only leg is 1.5 s behind the encoder. A reload adds the direct one before it, or puts it in its place (`replace`). The decoder lacks 45 of 660 pictures; 0 are logged, and the report has 0 missed and 0 s unrecorded.
In the control both legs are listed and the fast one returns: the same 45 are logged and billed. Viewers come to no further harm: `live.ts` waits for a keyframe, and no HLS part has a hole.

**Cause** (by reading; not traced to the end). `Input::State::set` makes `Legs` anew and the next chunk is a new sender's. Only `Legs` knew how far the legs are apart, and the stamps' leap, with no time passed, is taken for a new time base.

**How often.** 3 of 3, `replace` 1 of 1, and twice in a longer run; the control passes. The last release has it too.

**Traced.** The cause is not that of [shorter-input-latency-skips-unlogged](shorter-input-latency-skips-unlogged.md), though the framer judges both. The new merge led at once with the added leg, before it could know the two for one stream.

**Fix.** When a reload only adds legs to an input that is flowing, the old ones go on first (`Legs::note_added`). The added leg then takes over as one that returns does, and its leap is logged.

**Test.** `TwoLegs.WhatAnAddedLegLeapsOverIsALoss` fails without the fix. The script passes: 45 pictures lost, logged and billed.

**Cost.** An added leg that is far ahead, or another encoder's, takes over after 2 s and not at once. If the old legs die with the reload, it waits up to 300 ms.

**Still open.** With `replace`, the slow leg is closed, so nothing shows that the new one has the same encoder. To count its leap by the stamps alone would bill a change to another encoder as a loss.
Keeping the old leg open until the two have been compared was not tried.

**Mended.** The ledger outlives a reload, and a dropped leg is read on until the new one is placed, so nothing is skipped ([ledger](../ledger.md)).
