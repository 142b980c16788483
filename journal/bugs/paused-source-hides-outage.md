# A source whose oscillator lost time hides an outage of all hosts

**Found** by an independent check, whose report follows. `tests/cases/account/paused-source-hides-outage.py` shows it.

New with b723deb: if the source's oscillator loses time while all hosts are down, as a moved or paused virtual machine's does, the report leaves that much of a real outage out, although every date was right.

**Promise.** docs/operations.md: the feed is owed while a source has died on air, and that time is `unrecorded_seconds`.

**How it shows.** All hosts are down on air for 30 s. The source comes back with the same boot and an oscillator that is 25 s behind (a time namespace stands in for the move). Of 28 s in which the decoder lacks 839 frames, the report has 5.6 s unrecorded and nothing missed. A remark still says that no source's record covers the span.

**Cause.** `SavedClocks::restore` takes any disagreement of date and oscillator for a step of the date, though its own comment names the moved machine. `next_on_another_timeline` then takes the earliest `date_stepped` entry. The relay and the edge, whose dates and oscillators both agree on 30 s, are not asked.
The journal's "Cost" mentions this, but the manual and the known issues do not, and it has no case.

**How often.** 2 of 2; the control has 28.0 s. The last release has 28.0 s too.

**Fix.** The change is undone, so [corrected-date-billed-as-outage](corrected-date-billed-as-outage.md) is open again. That bug needs a wrong date, and bills
time that a remark names. This one took a real outage out of the figures. Stored `date_stepped` entries still open, and count for nothing.

**Weighed, and dropped.** To shorten the debt only if other hosts saw the same step. Virtual machines that are paused together see the same, so it would still be a guess.

**Tests.** `AsRunTest.AnOscillatorThatLostTimeShortensNoOutageOfAllHosts`, and the case.
