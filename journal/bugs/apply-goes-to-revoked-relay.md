# `apply` handed the plan to a revoked relay

**Found** by an independent check, whose report follows. `tests/cases/decisions/apply-goes-to-revoked-relay.py` shows it.

`apply` hands the plan to a revoked relay if that one answers first, so the set never gets it, a withdrawal does not take effect, and each new try goes to the same relay.

**Promise.** docs/operations.md: "run `lockstep apply cup.toml`, wherever a server's UDP port can be reached". docs/promises.md, `controls`: an applied plan takes effect everywhere within 5.5 s. docs/security.md: a revoked host "then feeds nobody".

**Shows.** A relay is revoked with `keys revoke` and `revoke`, and runs on at its planned address. The feed is taken from rome in the plan. `apply` prints "Applied cup", "In force: near" (the revoked relay) and "Differs (its rights)" for all others, and exits with 1. Rome plays on, also after a second run.
The exit code is honest, and a note says to take the revoked host out of the plan. The script makes the revoked relay answer first by pausing the others for 0.15 s; a shorter path should do the same. When a sound server answers first, the plan takes effect.
It also came up by itself in random plan edits, when a removed source that still ran was added to the plan again.

**Cause**, from reading. `Application::read_running_table` (src/app/apply/commands.cpp) takes "the nearest that has the latest table", and never asks whether that server's key is revoked, though the folder knows it. Once the revoked relay has taken one plan it has the latest table, and wins even if it is far.

**How often.** 2 of 2 runs, and 1 of 1 with the last release, which has it too. The control passed 1 of 1.

- **Fix.** A server whose key the folder revokes is chosen only if no other answers. It is not refused, since the plan may be the one that replaces the only server.
- **Test.** `Standing.APlanGoesToARevokedServerOnlyIfNoOtherAnswers`.
- **Cost.** None is known.
- **The first try failed** on the case, though its test passed. A revocation by hand is not in the plan's list, but in the dates beside the admitting key.
- **Left.** A folder that does not know of the revocation still chooses that server, and the command then fails as before.
