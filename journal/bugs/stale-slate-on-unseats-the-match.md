# A source that missed `slate off` put the slate back

**Found** by an independent check of slates. `tests/cases/sources/stale-slate-on-unseats-the-match.py` shows it.

**How it showed.** `slate off` was given during a split. When that healed, a site that had the match played over 200 pictures of the slate.

**Cause.** A slate that is held by command outranks the match, and nothing said how old the command was.

**Fix.** A source with a clip signs the rank of the decisions that its slate goes by, in a new field of its beacons. Sources and edges take a held slate to be ending if
the other source holds none by later decisions. With a source of the last release, which lacks the field, nothing changes.

**Test.** `MissedSlateOff.PutsNoSlateBackWhenTheSplitHeals`.

**Cost.** About ten bytes in each beacon of a feed with a slate.
