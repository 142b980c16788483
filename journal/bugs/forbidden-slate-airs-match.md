# A slate that left `allow_paths` let the match air

**Found by** the last independent check. The mend of [moved-recordings-undo-plan](moved-recordings-undo-plan.md) caused it.

**Showed.** The clips' folder was moved, with a link left behind. After a reload or a restart, about 200 pictures of the match aired under `slate on`.

**Cause.** That mend left out every forbidden file, and a source with no clip plays on.

**Fix.** It is undone for slates. A reload is refused, and a start goes back to the host's own file.

**Test.** `PlanFollowerTest.ASlateThatIsNoLongerAllowedIsNotLeftOut`, and `forbidden-slate-airs-match`, also with `restart`.

**Cost.** The earlier bug stays for a source whose slate is forbidden.
