# silence-from-off-air-misses-nothing

**Found** by an independent check of the record's fixes, which caused it. The only source is killed 8 s before a match and is back 18 s into it. A site lacks 540 frames, and the report says 0 missed.

**Cause.** A silence that begins off air marks the input as stopped, and `GapTimer` keeps that mark after kick-off. The same change stopped charging sites for a source that is switched off between matches.

**Fix.** When time off air ends and the edge hears no source, it no longer knows that the input is stopped. Each such time is counted like any other silence, and the breaks between them are not.
Simply clearing the mark was considered, but one gap would then span the night between two matches.

**Test.** `OwnEntriesTest.ASourceThatStaysDownMissesEachMatchAndNoBreak`, and `tests/cases/account/silence-from-off-air-misses-nothing.py`.
