# restored-desk-keeps-operator

**Found** by an independent check of the operator's tools, on real processes of `4bfc606f`.

**How it showed.** The plan's folder is backed up. The operator `temp` is then added and the plan applied. The folder is lost, restored from the
backup, and applied with --force. Right outcome: an operator's key lasts "until it leaves the plan", so temp can no longer withdraw a right, or
`apply` names the key that it cannot account for. With the argument `control`, only cup.toml is put back.

**Seen.** 3 of 3. After the restore and `apply --force`, `--check` says that the set matches a plan with no operators. The operator who was added
after the backup withdraws a right, with `Done`, and oslo goes dark. The control passes.

**Cause** (by reading). `Application::revoke_the_unlisted` (src/app/apply/commands.cpp) revokes hosts that the running table lists. Operators are
listed only in `.admitted`, and not in the log, so a restored folder never learns of them.

**Fix.** The owner's `apply` lists the operators' certificates in the log, in facts that stay with the servers. Whoever is listed there or has signed
an entry, and is not in the plan, is revoked as an unlisted host is. An operator's `apply` is refused for it.

**Left.** The log does not know of an operator who has signed nothing, and whom no `apply` of this release has listed.

`ApplyTest.ARestoredFolderRevokesAnOperatorWhoWasAddedSince` and `tests/cases/decisions/restored-desk-keeps-operator.py` show it.
