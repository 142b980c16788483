# The tail that an SRT decoder throws away counts as played

**Found** by an independent check, whose report follows. `tests/cases/account/srt-tail-counts-as-played.py` shows it.

When a reload takes an SRT output away, or the edge is stopped, the decoder loses a latency's worth of frames that the report counts as played and no log names.

**Promise.** docs/promises.md, `report`: it "counts what each site, host and decoder got"; `gap log`: each frame is output or logged as a gap.

**How it shows.** With `latency=2000`, srt-live-transmit got 508 frames and its row has 569 played. With `restart` (SIGTERM) it got 592, and the row has 652 played, 0 missed and 0.3 s unrecorded, for a hole of 2.3 s.
At the default latency it is 3 frames each time.

**Cause** (by reading). `Output::take_next` calls `let_play_out` only if the output has a successor, and `Confirmations` counts a frame once it is acknowledged, though the hang-up makes the receiver throw it away.
journal/bugs/srt-output-reload-loses-tail.md admits the loss at a stop, but not the count, and neither the manual nor the known issues have it. A removal by reload could wait at no cost.

**How often.** 2 of 2, `restart` 2 of 2; the control, a reload that changes `ttl`, passes. The last release has it too.

**Fix, for a reload.** An output that is taken away keeps its connection until its receiver has played what it holds, as one that is replaced already did. A stop cuts that wait short.

**Test.** `Reload.AnSrtOutputThatIsTakenAwayLetsItsReceiverPlayWhatItWasSent`. It is in real time, as libsrt has no other.

**Cost.** The connection, or a listener's port, is held for one latency more. Another feed that is given it in the same reload must try again.

**Open, for a stop** (`restart`). Two ways were weighed, and neither was built. Waiting keeps all the edge's outputs dark for one SRT latency more, and a stop allows them 2 s to close.
Counting a frame only once its receiver has played it would be right for a kill too. But it delays every entry by that latency, and `/health` fails when no frame is taken for 1 s.

**Mended for a stop too.** A frame counts only once its receiver's time to play it has passed on a live connection, and `/health` goes by the hand-over. The tail at a stop is unrecorded.
