# A grant that crossed a withdrawal was lost for sites that nobody had named

**Found** by an independent check of the fix for [regions-grant-undoes-withdrawal](regions-grant-undoes-withdrawal.md), which caused it.
`tests/cases/decisions/crossed-grant-to-all-is-lost.py` and `tests/cases/decisions/crossed-twin-darkens-its-site.py` show it.

**Showed.** With no plan, `withdraw cup paris` crossed `grant cup '*'`, and rome went dark for good. With a plan, a withdrawal from oslo's twin took the feed from the edge `oslo` too.

**Cause.** A grant was cut down by listing what is left of it, and that cannot always be done. Only a plan lists the edges and feeds that `'*'` stands for, and an edge that bears its site's name has none of its own.

**Fix.** The grant says what it leaves out: `* but paris`, `oslo but oslo-2`. That replaces the listing. A withdrawal stores only a hash, so a name that no standing table mentions is left out as `#` and its hash.

**Tests.** `CrossedNames.AGrantToEveryoneHoldsForThoseThatNoPlanLists`, `CrossedNames.AnEdgeThatBearsItsSitesNameKeepsWhatItsTwinIsDenied`.

**Cost.** The next command signs that wording, and an older node takes it for the name of an edge that does not exist. It then feeds none of the others by that grant until it is upgraded, or the grant is given again.
An edge that is left out by its hash loses all feeds and times of that grant, but a second host with its key is not left out.
- **Its case is deleted.** It needs a change that is confirmed on the minority side of a split, which [the log of decisions](../log.md) refuses.
