# A copied renewal stopped a source from starting

**Found** by an independent check, whose report follows. `tests/cases/plans/copied-renewal-stops-source.py` shows it.

An operator who does what `apply` prints after a feed has moved to another source ("copy the new file there too") leaves the first source unable to start, so its other feeds go dark at its next restart.

**Promise.** The output of `apply`: "The keys of venue, studio are renewed. A host that may not write its key file keeps the renewal in its state folder, so copy the new file there too."
docs/operations.md: "Edit the plan and run `lockstep apply`"; "An applied plan holds until a setting in the host's own file changes". docs/security.md: under the package a node may never write its key file, so every packaged host is meant.

**Shows.** Plain use, no fault. `venue` has the feeds final and news; the plan moves news to `studio`; `apply` succeeds; the new `node.key` is copied to venue. Venue runs on, so nothing is seen.
But every command beside it (`controls`, `off-air`, `report`, `reload`) now exits with 1, and at its next restart it logs `failed`: "node.key may not publish the feed news". It never starts again, and final is dark.
By reading, it also refuses every later plan, since `PlanFollower::read` reads the same file first.

**Cause.** `read_config` checks the host's own `node.toml`, which still lists news, against the key file, before the applied part replaces those settings (`run_once` in src/app/program/node_commands.cpp).
`keep_renewed_key` (plan_follower.cpp) knows this and does not write such a key, but `note_renewals` (src/app/apply/commands.cpp) tells the operator to do it by hand. Copying the whole folder is safe.

**How often.** Every time (2 of 2, counting the last release); the control passed 1 of 1. The last release has it too.

**Fix.** A key that is newer than a plan's file is checked against the feeds that are to run, and not against that file. With no part, as on an empty disk, the source starts with the feeds that it may publish, logs `feed_left_out`, and can be sent its part. `check` and a reload still refuse that state, so a wrong key never takes a feed off the air. `apply` now asks for the whole folder.

**Test.** `PlanFollowerTest.ASourceRunsWithAKeyThatHasLostAFeedOfItsOldFile`, and the case.

**Left.** A source whose old file has none of its present feeds cannot start on an empty disk until it has its new folder. It says so.
