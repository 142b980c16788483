# A reload of an SRT output cost its receiver frames, unlogged

- **Found by** an independent check of the reload's fixes: srt-live-transmit lacked the 30 frames before a reload, at a latency of 1 s.
- **Cause.** The old connection closed at once, and such a receiver throws away what is not yet due. Those frames counted as sent.
- **Fix.** An output that a reload replaces keeps its connection for its latency. The new one calls after that, and logs what it missed.
- **Test.** `Reload.AnSrtOutputHangsUpOnlyOnceItsReceiverHasPlayedWhatItWasSent`.
- **Cost.** The receiver still lacks a latency's worth of frames, but the log and the record name them.
- **Left.** A stop of the edge hangs up at once, since waiting would keep all its outputs dark for longer.
