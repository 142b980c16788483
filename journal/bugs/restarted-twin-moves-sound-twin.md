# A restarted twin moved the twin that had no fault

**Found by** an independent check of unreleased mends, which had caused it.

**Showed.** After a restart while the channel was silent, the other twin's viewers lost a segment at the next cut, and its paced output with small datagrams stepped back.

**Cause.** A host did not wait for a twin that was idle, though that one was about to cut too. It counted from the date, and the higher count stood. A leap by whole circles is no whole circle in other sizes of datagram.

**Fix.** It goes on from the end that the idle twin has told it, and its viewers wait for that one's counts. Its outputs do not go round to numbers that have run on. A paced output of another size bounds the feed's leaps.

**Tests.** `matchday/restarted-twin-moves-sound-twin`, `ChannelTwins.OneThatRestartsWhileTheChannelIsSilentGoesOnFromTheOthersEnd`.
