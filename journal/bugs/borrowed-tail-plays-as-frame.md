# A frame's borrowed tail plays as a frame of its own (open)

All figures are simulated. *Options* are `--input-dropouts --input-lag --recurring-content --new-routes`.

- **Found by** an independent check: `splits` 8100078 and 8100188 with the options. The last release has them too.
- **How it showed.** Every edge outputs a frame with no picture: 1,316 bytes of sound and tables at 8.09 s in the first, and 2,632 bytes of null packets at 5.79 s in the second.
- **Cause.** A source's input drops out after a picture's last packet and before its frame's end. The framer waits 250 ms, and ends the frame as whole.
  The missing packets come later, with no loss told. They are borrowed from the other source, which lags by 348 ms in the first world and has just been split off in the second.
  With no frame open they begin one, and nothing marks it. So one frame of the encoder's is cut in two, and its second part plays late.
  The packets are that frame's own, in order, by the PIDs, counters and sizes that each source's framer took:

  | seed | the frame at the other source | its two parts |
  | --- | --- | --- |
  | 8100078 | 3,384 bytes | 2,068 and 1,316 |
  | 8100188 | 5,828 bytes | 3,196 and 2,632 |

- **No fix was tried**, for lack of time to measure one. These were weighed:
  - Mark the tail as damaged. Edges would then log and bill a gap where no picture is missing.
  - Drop the tail. That loses sound which the source holds, with no record. To the framer it also looks much like an encoder that pauses in mid-frame, whose bytes must all pass.
  - Keep the frame open while its hole may still be filled. This mends the cause, but the framer must be told of the wait, and the wait must end before the frame's deadline is at risk.
- **Test.** Both seeds are in `cases/open.txt`. 8100078 also misses 7 frames at each edge from 8.22 s on, which was not traced.
