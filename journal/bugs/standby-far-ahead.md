# A standby whose input was 2 s ahead lost 3 s of pictures

- **Found by** an independent check of earlier leads: 193 pictures missed at a takeover, and 44 logged.
- **Cause.** A follower kept its input for the latency and 500 ms, so the leader's frames came after their twins had gone.
- **Fix.** Until it has found a twin it keeps 5 s more. As leader it holds each frame until the time that the feed gives it, and judges what is overdue by that.
- **Test.** `Lagging.TheLeadersDeathRepeatsNothingAndLosesNothing`. The script now misses none.
- **Cost.** A standby with another encoder holds 5 s more of its input, which is 5 MB at 8 Mbps.
- **Left.** A standby that started after the leader's last pictures had passed it cannot know the encoder. Those are lost, and logged by time alone.
