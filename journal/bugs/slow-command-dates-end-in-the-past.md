# A slow command dated its `end` long before sites could hear of it

Found by independent checks of the stated sizes and of rights.

**Showed.** With 2,000 sites, `end` said `Done` with a time after which a site played on for 12 and 17 s. With 800 entries and an operator 380 ms away, it played 0.4 s more.

**Cause.** The command took the date from the answer that brought the log. It then checked that log, and worked out every edge's past.

**Fix.** After a long answer it asks for the date again, and counts on from there by its own clock. If a change of the table takes over 200 ms to draft,
it is drafted once more, for the moment at which that will be done.

**Cost.** One more round trip for a log of over 32 kB, and a second draft of a slow change.

**Test.** `EndOfMatch.*`, `sizes/ended-match-plays-on` and `rights/long-log-dates-end-in-the-past`.
