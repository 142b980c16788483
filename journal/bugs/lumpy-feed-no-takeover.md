# A standby whose input came in lumps never took over

- **Found by** an independent check of the core, with ffmpeg's sound-only feed.
- **Cause.** Each pause of over 260 ms in the standby's own input began its wait for the leader afresh.
- **Fix.** A pause that the input makes by habit does not. The wait is longer by one such pause, since the leader's lumps need not be in step.
- **Test.** `LeaderWatchTest.AnInputThatComesInLumpsLeadsOnlyWhenTheLeadersLumpsStop`.
