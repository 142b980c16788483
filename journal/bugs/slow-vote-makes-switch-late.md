# slow-vote-makes-switch-late

**Found** by an independent check under load, on real processes.

**How it showed.** An operator switches three sites from the match to the studio in 4 s, beside a far relay. That relay's line fails for 6 s while the
command runs, so the keepers vote after the switch's time. Right outcome: the command does not say `Done`; or else no site airs the match past the
studio's first keyframe after that time. Either way all hosts air the same frames, and twins the same RTP numbers. In `control` the line does not
fail.

**Cause.** A switch's notice was checked when it was drafted, and the vote could take 9 s more.

**Fix.** The entry states when it is due, and no keeper gives it a first vote after that. A command that is confirmed after that time says so, in
place of `Done`. Both go for `--cancel` too.

**Not possible.** An entry that one keeper accepted in time may have been chosen, so a later vote must finish it. Such a switch can still land late,
after its command has said that the outcome is unknown. Keepers of 0.3.0 do not check the time.

`LogClientTest.NoKeeperVotesForASwitchAfterItsTime` and `tests/cases/decisions/slow-vote-makes-switch-late.py` show it.
