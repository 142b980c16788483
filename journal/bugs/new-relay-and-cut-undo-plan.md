# A cut just after an `apply` that added a relay undid the plan at that host

- **Found by** an independent check of the operator's tools. It is what [cut-after-apply-undoes-it](cut-after-apply-undoes-it.md) had left.
- **How it showed.** One `apply` added a relay and changed an edge's output, and said that it was in force. The edge's line then failed for 11 to 13 s. From then on it sent the feed to the old decoder.
- **Cause.** Any change of `join` put the part on trial for 15 s, and any silence of 10 s in that time was blamed on it.
- **Fix.** The trial ends once the host hears a server at an address of its new `join`. A link that only lingers from the old one proves nothing.
- **Tests.** `PlanFollowerTest.NorOneWithWhichTheHostHasReachedTheSet`, and `tests/cases/decisions/new-relay-and-cut-undo-plan.py`.
- **Cost.** None.
- **Left.** Such a cut still undoes the part if it begins before the host has heard any server of its new `join`, as when all of them have moved.
- **Mended since.** The host stores the addresses that were silent, and takes the part again once it has a link with any of them (`PlanFollowerTest.APartThatACutUndidIsTakenAgainOnceItsServerAnswers`).
  It does not after a trial that began with a restart. `listen` or `lines` may then be to blame, and to try those again would darken the site again.
