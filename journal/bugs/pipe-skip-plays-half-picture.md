# A pipe's skip can let half a picture play

**Found** by an independent check, whose report follows. `tests/cases/inputs/pipe-skip-plays-half-picture.py` shows it.

Also before: when a source skips a pipe's backlog, the picture that its own skip cuts in two plays, if the muxer neither states lengths nor pads with an adaptation field.

Promise: B1, FRAME-7, FRAME-10. The manual excepts "a picture cut short by a muxer that neither states its length nor pads its end", but here the writer delivers every byte:
the source makes the cut itself, and knows where. ffmpeg's own mux is not affected (that is the control).

Shows: a live writer opens with a 6 s backlog. At the skip, 1,128 of 8,836 bytes (another run: 188 of 8,272) of one picture play as a frame. The gap is logged from the next one.

Cause: src/os/io/pipe_queue.cpp `PipeQueue::add` clears `waiting_` at a 7-packet piece in mid-picture, and says only `kNewSender`. Framer::handle_restart ends the open frame by
`unfinished()`, which guesses from padding. The queue could drop from the next picture's start, or say that the open frame is cut.

How often: 2 of 2 at 0918763, 1 of 1 on c2a63df; `control` passes.

**Fix.** A sender that is under way means that the input was left where it stood: at a pipe's skip, a change of leg, a reload or an overflow. The open picture then plays only if it shows its end, by its length or its padding
(`PictureCheck::note_cut_off`). Dropping from the next picture's start would have mended the pipe alone.

**Test.** `Intake.APictureThatIsLeftForAnotherSenderPlaysOnlyIfItShowsItsEnd` fails without the fix. The script plays 0 cut pictures.

**Cost.** With a muxer that neither states lengths nor pads, the last picture before such a change is a logged gap even if it was whole.
