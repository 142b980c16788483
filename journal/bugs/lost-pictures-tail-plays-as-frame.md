# A lost picture's sound played as a frame of its own

**Found** by an independent check, whose report follows. `tests/cases/inputs/lost-pictures-tail-plays-as-frame.py` shows it.

After an RTP dropout of over 250 ms that ends in a lost picture's sound or null packets, that tail plays as a frame of its own, and the gap is logged too short.

**Promise.** No partial frame is output (FRAME-1), a frame whose video was lost is skipped (FRAME-7), and each frame is output or logged (FRAME-5).
The manual's exception covers only such packets "at the end of the frame before, if the input then stops, or on raw UDP".

**How it shows.** Three dropouts of 0.4 s in a constant-rate stream with stated lengths. The edge outputs 3,572 bytes that are in no whole frame. 36 frames do not play, and 34 are logged.
In a run with random losses the log had gaps 480 and 482 to 491, and frame 481 was seven packets of sound and padding from the picture that was ten later.

**Cause,** by reading. Silence has ended the frame before, so the tail opens a frame with no video. In `Framer::State::take_packet` it seems that the harm which cdea23c now raises does not reach that frame. The exact path is not traced.

**How often.** 3 of 3. The control, which resumes at a picture's start, passes. Not brought in by cdea23c, but a hole in it: the last release plays the same bytes, and logs 35.

[A fix for a tail that opens a frame](lost-pictures-sound-plays-as-frame.md) came after this report, and was undone. The case failed with it too: 3,384 stray bytes, and 35 of 36 frames logged. No other fix has been tried.

**Mended.** A frame without a picture that opens after a loss is damaged if the next picture shows that video was lost ([ledger](../ledger.md)).
