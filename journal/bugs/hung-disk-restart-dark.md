# A node that restarts while its state disk hangs is dark for 5.4 s (open)

**Found** by an independent check, in 5 of 5 runs. `tests/cases/hosts/hung-disk-restart-dark.py` shows it.

**Cause.** It waits 3 s for the applied plan, and then 2 s for the rest of the same folder. See [state-disk-hangs](state-disk-hangs.md).

No fix has been tried. Two were weighed, by reading:

| way | why not |
| --- | --- |
| Leave out the second wait once the first has run out | 3.4 s is still over 2. A disk that wakes between 3 and 5 s would lose its revocations for that time, and what the decoders have had |
| One wait of about 1.5 s | A disk that is merely slow would start the node from its own file, which may name outputs that a plan has removed |

**Proposed.** Wait once, briefly, and keep the plan's read going. When it ends, start again with that plan, as for one that was missed. That still needs a rule for which outputs may play meanwhile.

**Weighed again.** An edge that waits for its part ([empty-disk-feeds-removed-output](empty-disk-feeds-removed-output.md)) has that rule. But to play within
2 s it must give up on the disk after about 1 s, and no test tells a hung disk from a slow one by then. A slow disk, as at a boot, would then lose the
bookmark, so that gaps go unlogged, and what the decoders have had. A plan that the host's own file had set aside would come back. That is worse than the wait.
