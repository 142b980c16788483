# An edge's own date judges viewers' tokens

Found by an independent check of connectors.

**Showed.** With wrong dates, one edge refused a good token for 1.2 s, and another served an expired one for as long.

**Cause.** Tokens went by the date of the feed's last frame. A feed that had just opened for a match had none, and the host's own date stood in.

**Fix.** Until a feed has played, tokens go by the signed date that the edge's rights go by. The host's date is used only by an edge that has heard none since it started.

**Tests.** `ViewerAccessTest.TheSourcesDateJudgesTokensBeforeAFeedHasPlayed`, and the script of this name: 0 s at both sites.

**Cost.** None in frames.
