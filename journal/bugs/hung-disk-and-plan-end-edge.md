# hung-disk-and-plan-end-edge

**Found** by an independent check of the operator's tools, on real processes of `4bfc606f`.

**How it showed.** An applied plan has given oslo a `downlink`, which takes a restart, and oslo has restarted. Later its state folder's disk hangs,
and it is started again, and again whenever it fails, as by the service. Right outcome: after 5 s it "runs as if that were empty until it answers", so
its decoder plays from 15 s on. With the argument `control`, the plan only adds an output.

**Seen.** 3 of 3. The decoder got 0 of 900 frames, and the edge exited with 1 three times in 47 s. The control got 900 of 900.

**Cause** (by reading). The edge starts from its own file, learns its part, and sets `must_start_again_` (`PlanFollower::note_reload`), which also
holds its outputs. Closing the `Runtime` waits for the hung disk, so the `ExitTimer` in `run_once` (src/app/program/node_commands.cpp) ends the
process, and the part is forgotten. Each new start repeats that.

**Fix.** A node starts again only once its disk has answered the write of the new part. After 3 s without that, it plays on with what a reload can
change, and its receipt asks for a restart. The decoder then got 900 of 900 frames.

`tests/cases/plans/hung-disk-and-plan-end-edge.py` shows it.
