# failover-without-video-goes-silent

**Found** by an independent check of the connectors, on real processes of `4bfc606f`.

**How it showed.** One encoder comes by two legs, the second 2 s behind. Its video stops, and its sound and PCR go on. Four seconds later the first
leg dies. Right outcome: the second leg goes on from the same place, so no sound is lost there. With `control` the video does not stop.

**Seen.** 5.3 to 5.6 s of sound are lost, and one frame is logged, as `not received in time` (3 of 3). With video, none (2 of 2). A feed of two radio
programs, whose first had stopped, lost up to 7.4 s of the second (harness, three runs).

**Cause (by reading).** `LegChooser::take_over_without_pictures` (src/core/input/leg_chooser.cpp) resumes at the slow leg's last picture, not where
the leg on air ended. `trim` has kept up to 11 s of that, as `may_be_ahead`. In the runs, sites resumed about 11.4 s after the video stopped, wherever
the failover fell. failover-without-video-repeats-sound has the same cause.

**Fix.** The chooser remembers the heads of the PES packets that have aired in the last 11 s. A leg without pictures goes on at its first that has not.

**Tests.** `DeadVideo` in `legs_test.cpp`. `tests/cases/sound/failover-without-video-goes-silent.py` shows it.
