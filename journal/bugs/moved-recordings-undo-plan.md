# Moving the recordings undid the plan

**Found by** an independent check of the operator's tools. 0.3.0 has it too.

**How it showed.** A site moved its recordings to another disk and left a link, or changed `allow_paths`. `check` said nothing. After a restart the edge ran by the file of its installation, so a leaked token worked again and a former decoder was fed.

**Cause.** One forbidden path made all the settings unusable. That suits a new part, when the host has other settings to keep. At a start it has none.

**Fix.** Only new settings are refused whole. In those that are in force, a forbidden path costs its own output, slate or leg. The host logs that and shows a trouble, `apply` lists it as `Refused`, and `check` warns. A reload brings the file back once it is allowed.

**Cost.** A reload after `allow_paths` was narrowed now stops that recording, where it used to be refused.

**Left.** If the path is a feed's only input, the source still goes back to its own file. A later plan that still names the path is refused, as any new one is.

**Tests.** `PlanFollowerTest.APathThatIsNoLongerAllowedCostsOnlyItsOutput`, and the case of this name, also with `file`.
