# lost-disk-makes-local-file-fatal

**Found** by an independent check of the operator's tools, on real processes of `4bfc606f`.

**How it showed.** An applied plan gives oslo a port for viewers. The site puts its own `tokens` in local.toml, which `check` and a reload accept.
Then it loses its state folder, and starts again. Right outcome: an applied plan "outlasts a lost disk", and a node that loses that folder "still
runs", so the decoder plays again. With the argument `control`, the folder is kept. With `dropped` it is kept too, but the plan first drops the
viewers, and oslo is given its new folder.

**Seen.** 3 of 3. The edge exits with `local.toml:1: listen is missing`, though that file is unchanged and passed `check` and a reload. With `dropped`
(1 of 1) no disk is lost: the plan drops the viewers, the new folder is installed, and the next start fails alike. The control passes.

**Cause** (by reading). `ConfigReader::read_viewers` (src/app/config/config.cpp) requires `listen` unless the settings below local.toml have viewers.
`AppliedPlan::take_local_file` then throws `BadLocalFile`, also for the last good text, and `run_once` ends the node before it can fetch its part.
Such keys could wait, as outputs wait for their feed.

**Fix.** Where the node has no other local.toml to run with, a `[viewers]` without a port waits for one, with a caution.

**A wrong guess.** At first it always waited, and `plans/bad-local-file-costs-frames` failed: a fresh edit that names no port is a mistake, and a
reload still refuses it.

`LocalFileTest.ItsViewersWaitForThePlansPort` and `tests/cases/plans/lost-disk-makes-local-file-fatal.py` show it.
