# With sound alone, a lagging standby played a second again

**Found** by an independent check, whose report follows. `tests/cases/sound/sound-standby-behind-repeats.py` showed it.

With a sound-only feed, a standby whose input is 1 s behind replays a second of sound at every site when it takes over.

Promise: B2, FRAME-1, FRAME-11; docs/redundancy.md ("an input up to 10 s behind: they pause for the difference"). It is W2 `standby-behind-repeats`, mended for pictures only.

How it shows: MP2 sound only, RTP to two sources, the standby 1 s later (RIST's default buffer). Kill the leader, or just cut its input: 21 PES (1.0 s) play again under
new numbers, with no log line. 4 runs of 4; with AAC 1 and 4 PES again (2 of 2). With the standby 0.1 s behind it passes, and so do H.264 and AV1 at 1 s.

Cause (by reading): src/core/ts/picture_stamp.h:13 picture_stamp() gives a stamp only for video. So nothing that guards a takeover applies to sound:
handover.cpp (`published`, frames_by_stamps), shadow.cpp newest_picture(), and the edge's PlayedPictures::place_of() (played_pictures.cpp:28).

**Fix.** The reading was right. A frame of a stream without video is cut at a PCR, and that is now its stamp wherever a source compares its input with the feed (`ts::stamped`). It takes the paths of
pictures that keep to no period. Only a frame that is a keyframe and starts with no picture has such a stamp, so a feed with video never mixes the PCR with its DTS.

**Tests.** `SoundAlone.TheLeadersDeathRepeatsNothingAndLosesNothing` fails without the fix. `OtherSound.AnotherEncoderTakesOverAtOnceWhateverItsStamps` guards what worked before. The script plays each of its 334 pieces once.

**Cost.** One more hash of each such frame. As with pictures, a standby that has never been able to compare, and whose stamps are up to 10 s behind, waits until they reach the feed's.

**At the edge.** With the standby over 10 s behind, the whole lag still played again, so `PlayedPictures` goes by the same stamps. With that alone the edge logged the 250 frames that it passed over as gaps,
so `Playout::pass_over_first` does too. `SoundFarBehind.EdgesSkipWhatTheyHavePlayed` has both; its scenario showed each of these faults.
