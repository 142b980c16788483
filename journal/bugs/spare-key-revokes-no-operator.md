# spare-key-revokes-no-operator

**Found** by an independent check of the operator's tools, on real processes of `4bfc606f`.

**How it showed.** The operator ann's key is stolen. The owner takes the spare copy of the admitting key, kept with the files that docs/security.md
names, runs `keys revoke` for ann, and hands that in. Right outcome: after `Done`, ann's key changes nothing; or one of the two commands fails, or
says that the name may be an operator's. With the argument `control`, the key in the plan's folder is used.

**Seen.** 3 of 3. `revoke` says `Done: the keys of ann ... are revoked. No ann is linked to this node`, as it does in the control but for an `@`. Ann
then withdraws oslo's right, and oslo goes dark. The control passes.

**Cause** (by reading). `name_in_key` (src/app/keys/commands.cpp) adds the mark `@` only if `.admitted` or `ann.operator-key` lies beside the
admitting key. Otherwise it revokes a host `ann` in silence. The node does not object either, though its log has entries by `@ann`.

**Fix.** A server refuses the revocation of a name that it knows only as an operator's, and says to write `@NAME`. `keys revoke` says so too whenever
its folder does not know the name. Revoking both names was the other option, but a host and an operator may share one, and a revocation cannot be
taken back.

**Left.** An edge holds no log, and a server may not know of the operator ([restored-desk-keeps-operator](restored-desk-keeps-operator.md)). Then only
`keys revoke` tells.

`ApplyTest.ARestoredFolderRevokesAnOperatorWhoWasAddedSince` and `tests/cases/decisions/spare-key-revokes-no-operator.py` show it.
