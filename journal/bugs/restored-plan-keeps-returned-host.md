# A restored plan left a returned host its key

**Found** by an independent check, whose report follows. `tests/cases/plans/restored-plan-keeps-returned-host.py` shows it.

After the plan's folder is restored from a copy, `apply --force` says "hosts removed: rome" and does not revoke rome, if that name had ever been revoked before; rome plays on for good, and `apply --check` says that the set matches.

**Promise.** docs/configuration.md: "A key is revoked if its host leaves the plan". CHANGELOG: "`plan` finishes its work after an interruption or a restore". This is what is left of `plan-forgets-later-host`.

**Shows.** A site leaves the plan, the folder is backed up, the site is added again for another match, and the folder is restored. The forced `apply` lists rome as removed, and exits with 0. Rome gets the whole feed
(with no `[[rights]]`, or any grant to `'*'`), and is in no list of hosts any more, so no later `apply` revokes it.

**Cause.** `Application::revoke_the_unlisted` (src/app/apply/commands.cpp) passes over a host if `admitted_.revoked_until(host.name) != UtcTime{}`. Any old revocation of the name counts, though the running table lists the host with a later key.
It should revoke again whenever the running table lists a host that the plan does not.

**How often.** 2 of 2 runs, and 1 of 1 with the last release, which has it too. The control passed 1 of 1.

**Fix.** An old revocation counts only if the running plan is older than it, or is one that the folder knows (`has_revoked_listed`). To revoke every listed host again, as the report proposes, would stop an operator from applying a removal that the owner has planned, and would date a source's revocation after what a thief has signed.

**Test.** `Standing.ARevocationDoesNotCoverAHostThatAnUnknownPlanHasListedSince`, and the case. It costs no frames.
