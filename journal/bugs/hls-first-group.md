# hls-first-group

**Found** by an independent check of `f0c82e3`. Its case: An encoder sends a keyframe every 6 s, and a change of scene adds one a second after the start. Each segment must still start with a keyframe, as docs/viewers.md promises for groups of up to 12 s. With `control` the change of scene comes later.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/viewers/hls-first-group.py` passes from there on. Its cause and its test were not written down for this bug alone; [numbers-from-the-stream.md](../numbers-from-the-stream.md) tells of that part of the work.

Traced afterwards, from the code and the journal:

- **Cause.** The first group's length fixed the target duration for good.
- **Fix.** The target allows for two groups, and rises with them.
- **Test.** `Packager.ALongerGroupLaterRaisesTheTargetOnceAndIsNotCut` and `Packager.KeyframesAtChangesOfSceneLeaveTheTargetAloneAndSkipNoNumber`.
