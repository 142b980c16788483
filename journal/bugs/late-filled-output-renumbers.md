# Filler took the numbers of frames that a stall had only held up

**Found by** an independent check of connectors.

**Showed.** With `fill=1&late=1s`, a lone host kept other numbers after a stall, and a twin's leapt.

**Cause.** On waking, the output counted filler before playout had handed it the late frames.

**Fix.** An output that takes late frames, and wakes over 2 ms late, gives them 40 ms to come first.

**Tests.** `connectors/late-filled-output-renumbers`, `Cutter.APauseThatArisesAtTheEdgeUsesNoNumberTwice`.

**Cost.** After a stall in a real gap, filler is 40 ms later.

**Left.** If playout is held up and the output's thread is not, filler still goes first. To wait for all of `late` would defeat `fill`. No number is used twice then, but a twin goes round.
