# kick-off-source-uplink

**Found** by an independent check of `f0c82e3`. Its case: Default latency. The source's `uplink` fits two of eight relays, so the others "attach below others" (redundancy.md). During a low-rate slate all eight attach to the source, and at kick-off no site may lose a frame for it. Every path is 100 ms each way and loses 5%. `control` pads the slate to the full rate, and passes. Needs cc and /dev/net/tun.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/lines/kick-off-source-uplink.py` passes from there on. Its cause and its test were not written down for this bug alone; [slates-and-seats.md](../slates-and-seats.md) tells of that part of the work.

Traced afterwards, from the code and the journal:

- **Cause.** Relays were admitted by the slate's rate.
- **Fix.** They are admitted by the highest rate that the feed has kept up.
- **Test.** `Room.RelaysThatFittedOnlyInTheSlateCostNoFrameAtKickOff`.
