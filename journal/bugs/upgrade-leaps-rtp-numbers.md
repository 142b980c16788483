# RTP numbers leapt at an upgrade

Found by an independent check of upgrades.

**Showed.** With `pkt_size=752` they leapt by about 19,900.

**Cause.** The new process went by the note that is kept in case of a kill.

**Fix.** The old output passes its count on, and that wins over the note.

**Tests.** `OutputHandover.ADecoderGetsEveryFrameInOrderAndItsRtpNumbersRunOn`, and the script of this name.

**Cost.** [Passing outputs](../passing-outputs.md) has the options, the cost and the wrong guesses.
