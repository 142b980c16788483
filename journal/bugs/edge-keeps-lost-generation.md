# edge-keeps-lost-generation

**Found** by an independent check of decisions, on real processes.

**How it showed.** The log was once renewed. Later all three servers lose their disks, and their rights files restore the plan's rights. Rome, which
is switched off between its matches, is then granted the feed, which says `Done`. It is started with its own disk. Right outcome: the set works again
from its files, and rome plays. It is given 40 s. With the argument `control`, the log was never renewed.

**Cause.** An edge went back to a lower generation only if it saw a source's head move while linked to it.

**Fix.** It also goes back once every keeper of its own log has shown that it lost that: it is revoked, stands by the lower head, or is seated there
with another voting key. A log with no keepers counts only if its file is later than any that the edge's log knew.

**Not chosen.** Most keepers are not enough. One may have lost its disk and a second be behind, while the third has a confirmed withdrawal.
`ThreeServers.ButNotOneThatAKeeperMayStillHave` holds that.

`ThreeServers.AnEdgeThatWasAwayLeavesAGenerationThatAllKeepersHaveLost` and `tests/cases/decisions/edge-keeps-lost-generation.py` show it.
