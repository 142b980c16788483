# undo-after-renewal-does-nothing

**Found** by an independent check of the mends to the keepers, on real processes.

**How it showed.** With ann's stolen key, someone grants feed b to Oslo. The owner renews the log, as for lost keepers or a full log, and then revokes
ann with --undo-since. That says "Done: what @ann changed ... is undone", but the grant stands. Right outcome: the grant is undone, or the command
fails and says that the entry is no longer in the log. With the argument `control`, the log is not renewed.

**Shown.** 3 of 3 at 147193a6. The control passes. The last release shows it too.

**Cause.** `change_to_undo` (undo.cpp) replays only the present generation, whose first entry is the admitting key's and holds the thief's facts. It
finds nothing, accepts a `since` beyond the log's head, and an empty change is confirmed as "is undone".

**Fix.** Each generation counts from 1, so in a renewed log the entry that is named must be the revoked key's own. Otherwise the undoing is refused,
and says what to do. So is a number beyond the log's end. The revocation holds either way.

**Not possible.** A renewal keeps the facts and not who stated them, so earlier work cannot be undone.

`ThreeServers.AnUndoingRefusesAnEntryThatARenewalHasRemoved` and `tests/cases/decisions/undo-after-renewal-does-nothing.py` show it.
