# The framer says only what it is sure of

**Problem.** With one source and one leg, 23 of 629 small `mixed --any-options` worlds had a wrong answer (simulated; 622 from seeds 72000000 to 72001199, and seven found earlier).
Twelve played a restarted encoder's tables about 350 ms early, and eight logged a false gap. The known issues had more rows of the framer's.

| cause | rule | cost |
| --- | --- | --- |
| A run's tables were dated as the remains of a dropout, or joined the last frame | A PAT that counts from 0 after a pause opens a frame, at its arrival. The remains of a true dropout are skipped | Under 20 ms of sound after a dropout |
| A restart whose stamps lay just ahead passed for a loss | Tables and video that both count from 0 announce a new run. A skip is judged only once its picture has ended, since only then is a discontinuity known | A hidden loss is counted one frame later |
| A frame's rest played alone | It is skipped and logged. That sender's frames then wait up to 700 ms, for ten minutes | One rest and its HLS segment |
| A picture that stopped after padding played cut short | Padding shows an end only if it is over one byte, and more than the muxer has lately put inside a picture | One last picture in 184 more, before a stop |
| Null packets from beyond a loss joined the frame before | On raw UDP that frame is skipped, if they came with the resumed video or after the silence | That frame |
| Losses were counted by arrivals, or by a new sender's stamps | Only a clock with a period counts, and across senders only if the silence agrees. Otherwise the gap is the least that is sure, with a `hole` | Reports count fewer missed frames for such losses |
| Pictures without a stamp were placed by a guess after a loss | The lost frame takes them in, up to the next stamp | Up to 700 ms |

With these rules, 5 of the 629 were wrong, and they missed 1,805 frames where they had missed 1,813 (simulated, and tuned on; the standby's rewrite came in between).
Three of the five were mended afterwards. One has sound at 60 frames a second, which the lab does not make, and which the checker cuts otherwise than the source. One is 8.0 ms late just after an edge locks.
Of 167 fresh worlds (from seeds 73000000 to 73000299), 2 were wrong. Both kinds are in the known issues.

On real processes, seven cases of lost sound and lumps pass. `late-last-datagram-changes-frames` failed three times, with 1 of 43,200 frames changed. The first guess, that the sender's habit of flushing had been forgotten, was wrong.
A late rest had begun with a PAT that counted on to 0, and so passed for a new run. Such a PAT now ends no frame that has yet to be flushed, and the case passed in its one further run.

The rules were not run one at a time.

## What lost, and wrong guesses

- **Deleting the dating of remains outright** brought back [gaps with no time](bugs/short-dropouts-billed-as-played.md), which two tests showed. The fault was to *play* a frame that is dated before it came.
- **Skipping every late rest, with no more waiting,** would cost an encoder that sends in lumps some sound at each lump. [Always waiting](bugs/kept-rest-plays-as-a-frame.md) had failed before. Hence the habit.
- **Skipping the last picture before every stop** would cost every slide, and a picture at each stutter, from any muxer that states no lengths, as ffmpeg's does not by default. It was not built. What is left is in [the limits](../docs/limits.md#what-an-input-cannot-show).
- **A hole with no gap** was refused by the checker where RTP had shown the loss, and rightly: one picture is then surely lost.
- A new discontinuity did not by itself end the false gaps. The publisher counted the skip while the picture was still open.
- Longer waits made a frame's span take in the pause, so edges logged their stall half a second late. A multiplex had that fault already.
