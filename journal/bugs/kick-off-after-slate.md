# kick-off-after-slate

**Found** by an independent check of `f0c82e3`. Its case: Half-time: the encoder shows a still slate at a low rate, and returns to 8 Mbps at kick-off. The path is loopback: no loss, no delay, no limit. At a latency of 150 ms no frame may be lost. `control` pads the slate to the full rate, and passes.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/inputs/kick-off-after-slate.py` passes from there on. Its cause and its test were not written down for this bug alone; [slates-and-seats.md](../slates-and-seats.md) tells of that part of the work.

Traced afterwards, from the code and the journal:

- **Cause.** A server's pace followed the feed's mean rate over four seconds.
- **Fix.** It follows the symbols that are waiting.
- **Test.** `Room.AKickOffAtARateNeverSeenCostsNoFrameWithLittleSlack`.
