# Revoking an operator put old rights back in force

Found by an independent check of the operator's tools.

**Cause.** Her table fell with her key. The reload then found no table to compare the file's with, and issued it.

**Fix.** `plan` signs a new table when an operator leaves. A node takes the file's rights first, and holds the operator's
revocation back, with a failure, while the rights in force are hers. `revoke` refuses likewise. `apply --force` does both at once,
so a thief who keeps signing cannot put it off.

**Weighed and left.** Letting her last table stand needs someone to vouch that it is not a later forgery, and only the admitting
key may.

**Test.** `FiledRecords.AnOperatorsRevocationBringsBackNoRightThatTheyWithdrew`.

**Cost.** Her key stays valid until the failed reload is attended to.
