# An SRT reconnection stops browsers

**Found** by an independent check that followed other relays' bug reports. A gateway that came back in mid-group gave `live.ts` 90 pictures whose references were missing.

**Cause and fix** are those of [stream-after-change-of-sender](stream-after-change-of-sender.md), and so is the test. The script now finds none.

**The pictures lost at the seam** got no gap at first. They now count as lost if the new sender is in mid-stream, its counters do not follow the last one's, and its stamps run on by about as much as the silence
lasted. The script's edge logs 90 frames for 90 lost. `Intake.SoHasEachThatWasLostWhileTheSenderCalledAgain` fails without that, and `Intake.AnotherEncodersStampsShowNoLoss` holds the
opposite case. The first attempt went by the transport's word that the sender was under way, and missed a gateway that connects before it sends. The second ignored the counters, and
logged an encoder's own pause as a loss, which an older test caught.

**Left.** If the new sender begins with a picture whose counter happens to fit, one time in 16, the loss passes for a pause.
