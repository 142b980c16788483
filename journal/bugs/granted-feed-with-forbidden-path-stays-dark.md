# A granted feed with a forbidden path stayed dark

**Found by** an independent check of the operator's tools. 0.3.0 has it too.

**How it showed.** A feed's sealed settings named a recording outside `allow_paths`. After its grant the decoder got nothing, and `apply --check` listed the edge as `In force`.

**Cause.** Sealed paths are first seen at the grant, and the reload then failed as a whole. `apply` showed a host's failure only if its settings differed from the plan's.

**Fix.** That of [moved-recordings-undo-plan](moved-recordings-undo-plan.md): the feed plays without the recording. `apply` lists a host that leaves a file out as `Refused`, whatever its settings.

**Left.** An edge whose grant is held up for another reason, such as a missing own file, shows that as a trouble, but `apply` still lists it as `In force`.

**Tests.** `PlanFollowerTest.APathThatIsNoLongerAllowedCostsOnlyItsOutput`, `Standing.AHostWithThePlansSettingsIsRefusedIfItLeavesAFileOut`, and the case of this name.
