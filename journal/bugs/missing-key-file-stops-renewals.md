# missing-key-file-stops-renewals

**Found** by an independent check of the operator's tools, on real processes of `4bfc606f`.

**How it showed.** A set's keys end in 25 s. One edge's node.key is no longer in the plan's folder, as when it was moved to its host. The owner runs
`apply`, which renews keys. Right outcome: the others' keys are renewed and oslo plays on, or `apply` fails or names the missing file. With the
argument `control`, no file is missing.

**Seen.** 3 of 3. `apply` exits 0 with every host `In force`, and names no file. No key is renewed, and oslo goes dark when they end. The control
passes. The nodes' own warnings of expiry should still show.

**Cause** (by reading). `roll_out` with `Writing::kKeys` (src/app/plan/rollout.cpp) writes nothing if any key is lost. `Application::admit`
(src/app/apply/commands.cpp) then drops its notes, and tells of the hindrance only if `need_for_keys` finds something. Akin to
applied-public-key-revokes-nothing.

**Fix.** `apply` leaves alone only the host whose key file is missing, and names it. All other keys and folders are made as usual. That host's key is
not renewed, since a key that is not where it was put may be anywhere. Refusing the whole plan was the other option, but owners who move each key file
to its host could then apply nothing.

`PlanTest.ApplyingRenewsEveryKeyButOneThatIsLostOrThatTheSetHasRevoked` and `tests/cases/plans/missing-key-file-stops-renewals.py` show it.
