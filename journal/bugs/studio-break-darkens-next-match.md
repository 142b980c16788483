# A visit to the studio kept the next match off the channel

Found by an independent check of the operator's tools, with `upgrade-darkens-match-that-waited`. It came with our mend of blackouts that ended by themselves.

**Showed.** Two bought matches overlapped. The channel was switched to the studio and back during the first, and then aired 0 of the second's 540 frames. An edge of 4bfc606f that was airing
that second match went dark at its upgrade.

**Cause.** Every switch that changed the feed was a blackout of all matches that had kicked off, even the switch back.

**Fix.** A switch back to the match that was left, from a feed with no match, undoes that blackout.

**Tests.** `WaitingMatch.ItFollowsOnlyIfTheChannelWasSwitchedBackFromTheStudio`, and both scripts. The schedule's model has the same rule.

**Not mended.** A switch from one match to another still keeps a third that was waiting off the channel. We thought of barring only matches that had aired, but a blackout
that is booked for a kick-off bars a match that never did. The changelog has the step.
