# A twin's death was critical if it bore its site's name

**Found by** an independent check of the operator's tools.

**Showed.** With hosts `london` and `london-b`, killing the first fired `LockstepNodeSilent`, and the site's going dark added nothing.

**Cause.** Only a host with a `site` of another name had the `host_of` label.

**Fix.** Every host of a site with several has it.

**Test.** `Metrics.AHostThatBearsItsSitesNameIsStillOneOfItsHosts`.
