# RTP stamps stood still for hours

- **Found by** an independent check of the clients: after an edge was away for 7 h, and after a pause of 3 h with `fill=1`.
- **Cause.** An output holds a stamp that would step back. One over 6.6 h later seems to, as stamps wrap; and filler's stamps ran on beyond
  the 2 h that a source counts of a pause.
- **Fix.** Stamps over 3 h apart are not compared, and filler's stop after 2 h.
- **Tests.** `Cutter.StampsGoOnAfterANightWithoutFrames`, `Cutter.FillerLeavesStampsRoomToGoOnAfterALongBreak`.
