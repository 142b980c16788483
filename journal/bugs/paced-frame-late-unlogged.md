# A paced frame ended a second late, and nothing was logged

- **Found by** an independent check of the core, with freezes of 1 s.
- **Cause.** `late` timed only the hand-over to the output's thread, and a paced frame is being written nearly all the time.
- **Fix.** The output times each datagram, and logs `late` once for the frame, with its own name.
- **Test.** `Pacing.AFrameWhoseLastPartLeavesLateIsLogged`.
- **Left.** The rest of the frame is still sent. Once a frame has begun, a freeze leaves only the choice between late and partial.
