# One pause of the encoder hid the losses after it

- **Found by** an independent check of earlier leads: 27 pictures lost on RTP, none logged, and HLS parts served with holes. The audit's seed 708, with chaos and SRT,
  played a frame made of two pictures for the same reason: a multiple of 16 packets was lost before the SRT caller, 0.8 s after the encoder had stopped for 3.4 s.
- **Cause.** A step in the stamps counted as a skip only if it was well over the longest of the last 64.
- **Fix.** The longest eighth of the steps, and of the silences inside pictures, is no habit. A picture that fell silent for as long as the stamps then skip is
  damaged even if the encoder has made such a step before.
- **Tests.** `HiddenLoss.AnEarlierPauseOfTheEncodersHidesNoLoss` and `NorOneBeforeTheTransportThatJoinsTwoPictures`.
- **Wrong guess.** That the audit's frame was the splicer's doing.
- **Seed 708 again**, after the fixes for lagging sources: no edge gave a wrong frame or stepped back on UDP. But it had four cores, on a machine with a load of 129,
  so edges missed 42% of the main feed, and log lines reached the recorder seconds late. It broke 17 other checks, three SRT frames among them, and proves little.
