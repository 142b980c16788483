# past-match-blocks-withdrawal

**Found** by an independent check of decisions and rights, on real processes of `4bfc606f`.

**How it showed.** A feed could not be withdrawn from a site whose group had had yesterday's match on it.

**Cause.** The check that no other grant leaves the site that feed looked at all time, the past too.

**Fix.** It looks from the set's date on, or from the machine's for a rights file.

**Tests.** `tests/cases/decisions/past-match-blocks-withdrawal.py`, and `RightsCommands.AGroupsRightThatHasEndedBlocksNoWithdrawal`.
