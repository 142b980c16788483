# A short dropout at a switch darkens the channel until the next keyframe

Found by an independent check of the mends to channels.

**Showed.** A dropout of 0.4 s cost 176 frames, where it had cost 7.

**Cause.** It is the price of [the rule that a feed which has left never comes back](old-feed-returns-in-blackout.md).

The doubt itself was needless: the channel saw only 200 ms ahead, though the edge held the frame that ended the dropout.

**Fix.** `Playouts` shows the channel as many frames in hand as it needs, and damaged ones too. If the other source then fills the dropout with a keyframe, the cut moves back to that.

**Tests.** The script, in which the decoder now lacks 0 of 207 frames, `PlayoutTest.AChannelIsShownTheEndOfADropoutBeforeItsStartIsDue` and `Switcher.ADropoutOfTheNextFeedCostsNothingAndTheOtherSourceMayFillIt`.

**Left.** A dropout that outlasts the frames in hand cannot be told from a feed that is gone, so the old feed still leaves for good. A site that loses all of the other source's frames in a dropout cuts a group late if the keyframe was among them.
