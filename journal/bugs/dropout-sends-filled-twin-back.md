# A long dropout sent a twin that fills back to used numbers

**Found by** an independent check of outputs and viewers.

**Showed.** After 6 s without input, 1,126 numbers came again, and ffmpeg stayed dark.

**Cause.** The source kept the room for filler inside the pace, which ends after 2 s without a PCR, or at a slate.

**Fix.** The marks carry the room while there is no pace, in an added field.

**Tests.** `connectors/dropout-sends-filled-twin-back`, `Cutter.FillerKeepsItsRoomThroughALossThatEndsTheConstantRate`.

**Cost.** A twin of the last release does not read that field, so its filled numbers differ until the pace is back.
