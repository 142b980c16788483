# A change to a slower leg repeated pictures

- **Found by** an independent check in the field. When the faster leg died, a RIST leg a second behind played 35 to 62 pictures again.
- **Cause.** A leg that cannot be lined up is a new sender, and time stamps that go back passed for a restart of the encoder.
- **Fix.** `ts::RepeatGuard`, ahead of the framer, knows the first packets of the last 10 s of pictures. It drops the input from a picture that has
  passed, or that belongs in an earlier hole, until the first new one. Going back to where the stream began is a loop or a restart, and passes.
- **Tests.** `TwoLegs.AChangeToOneThatIsFarBehindRepeatsNoPicture`, `GoingBack`.
- **Cost.** A clip of under 10 s that loops, and loses its first half second, is skipped once round. See also [slow-leg-repeats-opening](slow-leg-repeats-opening.md).
