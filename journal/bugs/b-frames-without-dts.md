# Long runs of B-frames with no DTS empty HLS

**Found** by an independent check that followed other relays' bug reports: with runs of seven at 25 fps, a segment held 2 of its 50 pictures.

**Cause.** A stamp that stepped back by over 200 ms was taken for a new time base. The new guard against repeated pictures copied that limit, and then dropped 330 of 400 frames on every output.

**Fix.** One rule for both, `is_reordering`: a run of B-frames begins inside the step that the picture before it made. The guard grants that only to a picture that has not passed, has no DTS, and follows no break.

**Test.** `GoingBack.InLongRunsOfBFramesWithNoDtsIsTheStreamsOwnOrder`. The script now loses nothing.

**Cost.** On raw UDP, pictures that were lost and come straight after the next one can pass out of order from up to 1 s back, where it was 200 ms.
