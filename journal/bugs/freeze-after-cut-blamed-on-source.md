# A host's freeze after a cut was blamed on the source

Found by an independent check of [the mend for frames that come late](late-frame-blamed-on-host.md).

**Showed.** Of about 355 missed frames, 180 to 260 were logged as `no word from the source`. With release 4bfc606f, 6 to 46 were.

**Cause.** That mend gave an outage's cause to every frame that was read late at its end, even one that had waited through a freeze.

**Fix.** A frame that waited through a freeze is the host's loss again. The older part is not mended: an edge whose line returns hears a
relay a moment before it hears of the source, and calls that the source's silence.

**Tests.** `PlayoutTest.AFrameThatWaitedThroughAFreezeAfterACutIsTheHostsLoss`. The script stays open.

**Cost.** None.

**Cause.** A relay's answer restores contact before the next beacon comes, and the beacon's age included the cut.

**Fix.** After a cut, the source's silence counts from when the edge could hear again.

**Test.** `PlayoutTest.TheSourceIsNotBlamedUntilItHasHadTimeToBeHeardAfterACut`, and the script.

**Cost.** A source that died during a cut is named 0.7 s later.
