# `apply` left a removed operator's key valid

Found by an independent check of the operator's tools.

**Cause.** When it could not revoke, it compared only the hosts with the list.

**Fix.** It compares the operators too, and refuses; `--check` lists it.

**Test.** `ApplyTest.RefusesToUndoAPushedFileOrToKeepAnOperatorWhoHasLeft`.
