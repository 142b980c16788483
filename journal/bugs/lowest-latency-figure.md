# lowest-latency-figure

**Found** by an independent check of `f0c82e3`. Its case: A betting feed plays whole at 60 ms on a clean path, with over 15 ms to spare. `lowest_latency_ms` must then not be above the latency, and the wall must not say that the edge needs more. `control` runs at 200 ms, and passes.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/lines/lowest-latency-figure.py` passes from there on. Its cause and its test were not written down for this bug alone; [latency.md](../latency.md) tells of that part of the work.

Traced afterwards, from the code and the journal:

- **Cause.** The figure had a fixed 90 ms in it.
- **Fix.** It counts the keyframe's time on the narrowest line instead.
- **Test.** `LowestLatency.AWidePathNeedsLittleMoreThanItTakes`.
