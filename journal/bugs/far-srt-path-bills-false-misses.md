# A far SRT receiver is billed misses that it did not have

Found by an independent check of the mend for starved SRT receivers, which caused it.

**Showed.** At a round trip of 60 ms with 3% loss, the decoder lacked 18 frames and its row had 53 missed. Before that mend, all were billed as played.

**Cause.** Frames that wait behind a lost packet until they are due count as given up, though the receiver may still play them.

**Not mended.** The script of this name is an expected failure.
