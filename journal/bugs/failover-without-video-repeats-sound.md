# failover-without-video-repeats-sound

**Found** by an independent check of the connectors, on real processes of `4bfc606f`.

**How it showed.** One encoder comes by two legs, the second 4 s behind. Its video stops, and its sound and PCR go on. Ten seconds later the first leg
dies. Right outcome: the second leg goes on from the same place, so nothing plays twice. With `control` the video does not stop.

**Seen.** The site steps back, and plays 0.4 to 0.6 s twice (3 of 3; control 2 of 2). A feed of two radio programs, whose first had stopped, repeated
1.1 s of the second (one run).

**Cause (by reading).** As in failover-without-video-goes-silent. `LegChooser::take_over_without_pictures` does not know where the leg on air ended,
since `LegPictures` follows only the dead PID.

**Fix.** The chooser remembers the heads of the PES packets that have aired in the last 11 s. A leg without pictures goes on at its first that has not.

**Tests.** `DeadVideo` in `legs_test.cpp`. `tests/cases/sound/failover-without-video-repeats-sound.py` shows it.
