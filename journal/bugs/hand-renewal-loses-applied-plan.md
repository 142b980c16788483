# A key that is replaced by hand cannot open the applied plan (open)

**Found** by an independent check, whose report follows. `tests/cases/plans/hand-renewal-loses-applied-plan.py` shows it.

After a key is replaced by the manual's steps for a stolen key, a host that loses its state folder never gets the applied plan back: it feeds the output that the plan took away, and the plan's decoder stays dark.

**Promise.** docs/operations.md: "A node learns all else again from the others." docs/promises.md, `controls`: the plan "outlasts a lost disk". docs/security.md gives the steps: renew, wait, revoke with `--keep`, and "copy the new key to its folder there too". They name no `apply`.

**Shows.** `apply` moves rome's output. The key is replaced as printed, and all plays on. Rome restarts with an empty state folder, and from then on runs by its old file. It logs `plan_refused`, "it is for another key; give this host its new folder". It lasts until someone applies again.
Meanwhile `apply --check` fails for a second, false reason: it shows each renewed host as "Differs (its settings)" though nothing differs, since it checks by the old key in `cup.admitted`. The next `apply` then says that it has renewed those keys.

**Cause.** `keys admit --replace` makes a new secret, and the host's stored part is sealed to the old one (`PlanFollower::read`, src/app/program/plan_follower.cpp). Nothing seals it again, and no command says that an `apply` is due. The steps for a planned rotation in operations.md do end with "and apply".

**How often.** 2 of 2 runs, and 1 of 1 with the last release, which has it too. The control passed 1 of 1.

**Not fixed.** Only a desk can seal a part to the new secret, and `keys admit` does not reach the set. The manual's steps now end with `apply`, which seals it again. The case leaves that step out, and still fails. The false "Differs (its settings)" until then is also left. No fix in the code was tried.
- **Mended.** `keys admit` keeps a planned host's former key in the new file, and the host opens its part with that. To refuse such a host was the other way, but the manual's steps for a stolen key would then have failed.
