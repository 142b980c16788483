# restored-desk-advises-revoked-key

**Found** by an independent check of the operator's tools, on real processes of `4bfc606f`.

**How it showed.** The plan's folder is backed up, and oslo's key is later rotated. The folder is lost, restored from the backup, and applied with
--force. If `apply` says to give oslo its new folder, the operator does that, and oslo restarts. Right outcome: oslo plays on. `apply` reads the set's
revocations, so it can say that the folder's key is revoked, or replace it. With the argument `control`, the backup is made after the rotation.

**Seen.** 3 of 3. `apply --force` says of a playing edge `Refused (it is for another key; give this host its new folder)`. That folder holds the
revoked key. Installing it overwrites the only copy of the good one, and after a restart the site is dark. The control passes.

**Cause** (by reading). `Application::admit` (src/app/apply/commands.cpp) and `Roller::fits` (src/app/plan/rollout.cpp) go by the folder's revocations
alone, though `read_running_table` has just fetched the set's into `revoked_`. The host's part is also sealed to the revoked key.

**Fix.** `apply` judges the folder's keys by the set's revocations too. It names a revoked file, and does not renew it, which would have admitted the
revoked secret again. A host now says only that its part is for another key, and `apply` gives the advice, by which of the two keys is newer. The part
is still sealed to the revoked key, since a key that was replaced by hand relies on that (docs/security.md).

`PlanTest.ApplyingRenewsEveryKeyButOneThatIsLostOrThatTheSetHasRevoked` and `tests/cases/plans/restored-desk-advises-revoked-key.py` show it.
