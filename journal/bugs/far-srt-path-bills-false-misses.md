# A far SRT receiver is billed misses that it did not have

Found by an independent check of the mend for starved SRT receivers, which caused it.

**Showed.** At a round trip of 60 ms with 3% loss, the decoder lacked 18 frames and its row had 53 missed. Before that mend, all were billed as played.

**Cause.** Frames that wait behind a lost packet until they are due count as given up, though the receiver may still play them.

**Partly mended.** The output read the acknowledgements only every 20 ms, so one that came in a frame's last 20 ms counted as late. While repairs are asked for, it now also looks 1 ms before each frame falls due.
In two runs the decoder lacked 11 and 13 frames, and the rows had 20 and 32. `Arrears.AnAnswerJustBeforeTheDeadlineCounts` shows it. It costs one more waking for each frame on a lossy path.

**What no sender can know.** A receiver acknowledges every 10 ms. A repair that comes in the last of those intervals draws the same acknowledgement as one that is lost and given up.
With a latency of two round trips, as here, second repairs come at about that time. We bill such a frame as missed. A longer latency leaves few of them.

**Left to try.** The requests name their packets, which would clear the whole frames behind a hole. libsrt does not pass them on.

The script is still an expected failure. It allowed ten false misses, and so would now pass by chance. It allows none.
