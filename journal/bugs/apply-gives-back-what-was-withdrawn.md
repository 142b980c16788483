# `apply` gave back what a command had withdrawn

Found by an independent check of rights.

**Showed.** A site got 100 of 100 frames after a plan named it in place of `*`, added the withdrawn feed to its match, or moved a withdrawn slot. So would a new twin, or a member of a renamed group.

**Cause.** The check expanded `*` to no edge, gave both sides the new matches, and needed the old and new times to overlap.

**Fix.** `Comparison` takes each edge's real times of each feed, before and after ([the decision](../one-table-in-force.md)). The random tournaments then found two more: a withdrawal from a region that had lost its last right, and one that another desk's rename had followed.

**Test.** `rights/withdrawal-from-all-is-undone-by-names`, `rights/withdrawn-feed-returns-with-a-match`, `OverThePlan` and `RandomTournaments`.
