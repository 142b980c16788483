# `apply` undid a change that `plan` and a reload had rolled out

Found by an independent check of the operator's tools.

**Cause.** It looked only at the table, which a change of settings leaves as it is. The file's stamp was that table's version, so
an earlier part could override it too.

**Fix.** Each run that changes a file gives it a new stamp, and lists that. A host that runs by its file reports the stamp, and
`apply` refuses if its folder does not know it, or if the file has set a later part aside.

**Test.** `ApplyTest.RefusesToUndoAPushedFileOrToKeepAnOperatorWhoHasLeft`.

**Cost.** `apply` always calls the roll first, which takes 3 s if a host is down.

**Left.** An edit by hand at a host that was never sent a part is not noticed.
