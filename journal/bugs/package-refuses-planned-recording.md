# Under the package a plan could name no recording

**Found** by an independent check, whose report follows. `tests/cases/plans/package-refuses-planned-recording.py` shows it.

Under the package, an applied plan cannot name any recording, clip or pipe in `/var/lib/lockstep`, the one folder where the manual says to keep them, even if `allow_paths` lists it; the host refuses its whole part, and the message blames `allow_paths`.

**Promise.** docs/security.md: "It writes only in `/var/lib/lockstep` ... Keep clips, recordings and pipes there". docs/configuration.md: "`allow_paths`: Folders in which an applied plan may name files."

**Shows.** Plain use. The state folder is a link to the folder in `allow_paths`, as the package makes it. `apply` exits with 1: "Refused (its own file does not allow .../final.ts; see allow_paths)". No other change in that host's part takes effect either.
The layout was made by hand here; the package itself was not installed.

**Cause.** `check_paths` (src/app/config/applied_plan.cpp) refuses every path inside `state_dir`, and under the package that is all of `/var/lib/lockstep`. The guard is right for the node's own files. The manual should name another folder, or the guard only those files, and the message should give the real reason.

**How often.** 2 of 2 runs, and 1 of 1 with the last release, which has it too. The control passed 1 of 1.

**Fix.** If `allow_paths` names the state folder or one in it, only the node's own files there and their drafts are guarded. A wider folder in `allow_paths` still opens none of it. The refusal gives the real reason.

**Test.** `PlanFollowerTest.APlanMayNameOtherFilesInAStateFolderThatIsAllowedByName`, and the case. The package itself was not installed.
