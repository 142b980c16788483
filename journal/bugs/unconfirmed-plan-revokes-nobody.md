# A plan came into force without its revocations

**Found by** an independent check of decisions.

**Showed.** With the relay of two servers down, `apply` ended as unknown. The plan held, and the site that it removed played on.

**Cause.** The command handed the revocations in only after `Done`.

**Fix.** The entry carries them as facts, and each server takes them up. One that the plan removes leaves that to the others, or it could be shut out with the only copy of the entry.
The folder's next `apply` learns them from the log, so a host that is put back gets a new key. It learns only those of its own last plan: a stale copy of the folder would otherwise admit a stolen `public_key` again.

**Tests.** `decisions/unconfirmed-plan-revokes-nobody`, `PlanRevocations.HoldWhereverThePlanDoesWhoeverItRemoves`.

**Cost.** One fact for each revoked name. Servers of 4bfc606f store it and ignore it, so the command still hands the revocations in too.
