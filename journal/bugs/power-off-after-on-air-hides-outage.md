# A loss of power just after on-air hides the outage

**Found** by an independent check, whose report follows.

Also before: if all hosts die within 10 s of `on-air`, the whole outage is owed to nobody. It mirrors power-off-after-off-air-bills-the-break.
Promise: "The feed is owed while a source is on air or has died on air".
Shows: off-air, on-air, rome plays 6 s, all hosts are killed for 20 s. Of 18 s, the decoder lacks 540 frames; the report has 0 missed and 0 s unrecorded, with only a remark that
no source's record covers the time. An off-air of 0.5 s is enough. A break that ends by a plan's match is billed rightly.
Cause: AirLog::tick stores at once only when `untold` falls to zero, not when it rises, so the last stored entry says that nothing goes on until the next tenth second.
How often: 5 of 5; control 3 of 3 pass.

**No fix has been tried.** `AirLog::note_untold` could end the entry when `untold` rises too.

## Mended since

**Fix.** The lead was right. `AirLog::note_untold` ends its entry whenever the last stored one says otherwise about whether the feed goes on, in either direction.
That also covers a source's first 10 s in the lead, which had the same hole.

**Test.** `OwnEntriesTest.ASourceStoresAtOnceThatItsTimeOnAirIsToGoOn`. The case now has 18.0 of 18 s unrecorded. Two older tests counted a source's entries, and now count the one more.

**Cost.** One more entry at a source's first frames, and at each `on-air`.
