# After ffmpeg had reconnected to one source, a takeover repeated or lost pictures

**Found** by an independent check, whose report follows. `tests/cases/sources/reconnected-standby-repeats.py` shows it.

Once ffmpeg has reconnected to a restarted source, the next takeover repeats 11 to 30 pictures or loses 21 to 89, though both sources have one encoder (97e32fb). Probably the cause of `tee-legs-repeat-pictures`, on the sources' path.

Promise: B2; docs/redundancy.md ("A standby with the same encoder takes over: Nothing", "up to 10 s behind: they pause for the difference"); the rolling upgrade of docs/operations.md, which restarts the standby first.

How it shows: one ffmpeg sends SRT to both sources with its usual recipe for reconnecting (`-f tee -use_fifo 1 ... attempt_recovery=1`). After the standby's restart its muxer is a new one. Measured on the wire, 4 of 4 reconnections:
the same pictures, all stamps equal, but a third of the pictures' first packets have another payload, as the PCRs fall elsewhere, and the counters differ.
At the takeover edges go on at a keyframe, as with another encoder: 731->720 (pictures twice, new numbers) with the standby 0.7 s behind; 730->780 with equal inputs (`equal`). Two SRT legs of one source repeat 14 pictures after one leg's reconnection.

Cause (inferred): a picture's identity is a hash of transport bytes (core/ts/repeat_guard.cpp:38, core/input/picture_finder.cpp:25; see also core/source/landmark.cpp, past_pictures.cpp, core/feed/played_pictures.cpp, which I did not read).
So the standby passes for another encoder, and the edge's guard against played pictures does not know them either.

How often: this script 3 of 3; 4 of 6 single takeovers. Control (no reconnection before the takeover) 5 of 5 pass. Load 40 to 115 on 32 cores.

**Cause.** The report's guess was the right kind, in another place: the guard against repeats plays no part. The shadow paired frames, and found an input's lag, by whole
frames' bytes, counters and all. Three that differed at the same stamps proved another encoder.

**Fix.** `ts::content_hash` names a frame by its picture's whole PES packet. The shadow pairs by that from a keyframe that both sides have had, until a
picture differs. Without the keyframe, two encoders with equal stamps would pass for one whenever nothing moves. Landmarks, spares and loans
still need equal bytes, sizes are no sign of loss between two muxers, and a change of muxing falls between two frames. Edges know the keyframes that they have played
by the same hash, for a standby that lags too far, or has started too lately, to compare.

**Tests.** `TwoMuxers.TheLeadersDeathRepeatsNoPictureAndLosesNone`, at lags from -3 to 12 s. Without the fix it stepped back by up to 364 pictures, or lost 35 to 70 (simulated).
Without the edges' part, at 12 s it stepped back by 584.
`TwoEncoders.ThatDifferOnlyInTheirKeyframesAreChangedAtOne` guards the other side, and passes without the fix too.

**What failed.** With the pairing alone, a standby 100 ms ahead lost 5 pictures. It finds no landmark, so it went on with its own, earlier times. It now takes the leader's from a twin.
At first only a keyframe in other bytes showed a second muxer. In one real run the new muxer's counters fell in step with the old one's, keyframes were equal, and the sources took the lead from each
other twice a second, each taking the other's smaller frames for a loss. Now any picture shows it (`TwoMuxersInStep.FramesOfOtherSizesAreNoLossToMend`).
Letting `PastPictures::covers` know remuxed pictures was tried and undone. A standby 0.7 s behind then waited for its input before it led, with no spares to bridge that, and the restarted
leader came back first: 9 to 12 pictures were lost at each restart, in 5 of 5 runs. So such a standby leads at once and then waits, even if it is the encoder that has stopped.

**Cost.** Sources hash each picture two to four times more, and edges each keyframe once. No format changes.

**Left.** With the fix the case repeated nothing in 6 runs. With equal inputs it passed 3 of 3. With the standby 0.7 s behind, 1 of 3 failed: the restarted leader resumed before the standby
took over, and 10 pictures were lost and logged. The likely cause is the wait above, when the two muxers' first packets happen to be equal. A standby whose frames are mostly the leader's
bytes can still find a landmark and sign spares, of which some may be packed otherwise (from reading).
If the leader dies before a restarted standby has had a keyframe, the standby still passes for another encoder: 15 to 23 pictures were lost and none repeated (simulated).
Two muxings seldom give spares or loans. Counters jump at the change, and sound that the muxers placed differently is lost or repeated there.
A feed without pictures, or a scrambled one, is still known by its bytes alone.

**Mended** with [the move onto the ledger](../source-on-the-ledger.md). A standby within the slack keeps the feed's times, and takes over without first waiting for its input.
