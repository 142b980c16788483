# A killed command landed after a later one

**Found by** an independent check of the log of decisions.

**How it showed.** `end` hung beside a source that was cut off, and was killed. `extend` elsewhere said `Done`. When the line came back, the match ended.

**Cause.** The source drafted what it signs for a command again on each new head, though the command had gone.

**Fix.** It signs only while the command's socket is open, and looks after a majority has shown the head. See [requests-and-their-callers](../requests-and-their-callers.md).

**Tests.** The script of this name, `LocalSocket.TheNodeKnowsThatACommandHasGivenUp` and `RandomRequests`.

**Cost.** One `poll` for each draft.
