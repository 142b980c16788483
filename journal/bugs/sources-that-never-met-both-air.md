# Sources that had never met both aired

**Found by.** An independent check of suspected bugs, on real processes.

**How it showed.** A new set started in a split. For the same 4 s, each site aired 200 pictures of its own encoder.

**Cause.** A source with no roll took itself for the only one, though its file called it a standby.

**Fix.** A standby with no roll signs only by the first source's vote or `take-lease`. It is exempt once it has signed with nobody's leave, or the last leader is revoked, as 0.5.0 wiped a survivor's roll. The cost: a standby that is started alone in a new set stays dark until that command.

**Test.** The script `suspects/sources-that-never-met-both-air`, `IdleSet` in `takeovers` and two tests in `lease`.
