# A paced sender loses the picture before each one that its encoder leaves out

- **Found by** an independent check of the fix for [raw-dropout-inside-a-picture](raw-dropout-inside-a-picture.md), which caused it. `tests/cases/inputs/paced-skip-costs-picture.py` shows it, as an expected failure.
- **How it shows.** On raw UDP with nothing lost, three whole pictures are skipped as damaged, and then no more until a real loss or ten minutes without a drop.
- **Cause.** A picture whose datagrams take the skipped time too is taken to end in another's tail. But a sender that paces by the PCR spreads it over that time.
- **Tried and failed.** Demanding a hole among the datagrams passed the case, and let two joined pictures play in `PacedSender.OrAShortOneThatJoinsItToTheNext`, where the rest
  comes evenly. Only the size of the picture differs between the two, and sizes vary. A wrong picture is worse than a lost one, so the earlier fix stays.

**A limit.** Two worlds give the source the same bytes at the same times, so [docs/limits.md](../../docs/limits.md#what-an-input-cannot-show) states it, and the script is gone.
