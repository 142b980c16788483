# A grant to everyone that crossed two withdrawals left one edge with no feed

- **Found by** an independent check of the wording `paris via *`, which caused it.
- **How it showed.** `withdraw clips paris` and `withdraw studio '*'` crossed `grant '*' '*'`. Paris went dark on a third feed.
- **Cause.** The withdrawal from `'*'` was not applied to what paris kept. That was then wider than what everyone had, and was dropped as the rest of a grant that had ended.
- **Fix.** What an edge keeps of a grant to everyone is cut by a withdrawal from everyone.
- **Tests.** `CutDownGrant.ToEveryoneLosesJustWhatTwoWithdrawalsDenyInEitherOrder`, and `tests/cases/decisions/twice-cut-grant-darkens-edge.py`.
- **Cost.** None.
- **Its case is deleted.** It needs a change that is confirmed on the minority side of a split, which [the log of decisions](../log.md) refuses.
