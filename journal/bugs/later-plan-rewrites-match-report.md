# A later plan took played time out of a match's report

An independent check of the operator's tools found four scripts with this cause. Release 4bfc606f has them too.

| script | showed |
| --- | --- |
| `match-moved-to-spare-feed-loses-its-start` | 306 frames that Rome got on the first feed were in no row |
| `resumed-match-loses-its-first-part` | Of 359 and 150 frames, only the 150 were billed |
| `extension-hides-dead-feed-of-match` | A backup's report had no row for a feed whose source was dead at an `extend` |
| `dead-sources-plan-hides-extra-time` | With the dead leader's folder named too, 600 of 900 frames were billed |

**Cause.** The report kept one period and one list of feeds for each name. Any stored plan overruled the record, and in the record each new period began the list of feeds afresh.

**Fix.** `known_matches` gathers all that plan and record say of a name, by kick-off. Every feed that recorded the match stays in it. Times that overlap later ones were corrected by those,
and others that ran are a part with a title of its own. A match's entry now bears its place in the log, so the later of plan and record gives the times. A source also closes the entry of a running match that is put off.

**Weighed.** Closing the entry on a feed that the match leaves would give each feed its own times. But the report could not tell that from an `end` that another feed's dead source had missed.
So such a feed's rows cover all of the match's time. Comparing dates and not places in the log fails for a source that is cut off, which records old times late.

**That was wrong.** An independent check of this fix swapped two matches' feeds, and each frame was billed under both (`swapped-feeds-bill-both-matches`).
The feed that was left also closed its stale entry later (`new-times-undo-end-of-first-part`). So a source now does close the entry, and says in it that the match goes on. That feed counts until then,
or until the new feed joined if its source was dead. And a former part counts only from when it went on record (`mistyped-kick-off-bills-earlier-match-twice`).

A second check found two mistakes in that. A feed that was dropped after the match was taken to have left at the kick-off (`feed-dropped-after-match-loses-its-bill`),
and a corrected kick-off forgot a feed that had left (`corrected-kick-off-loses-first-feed`). Nobody else has checked their mends.
One is open: a part that went on record late because its source was down looks like a mistyped one, so that outage is left out (`new-times-hide-outage-at-kick-off`).
The entry would have to say since when its times were in force. We have not tried that.

That is mended now, with no new field. A source that comes back already records each match that began without it (`due`). Where that entry reaches from the kick-off to the match's first entry,
the part counts from its kick-off. `KnownMatches.AnOutageAtTheKickOffStaysInAFormerPart` shows it. A kick-off that is mistyped into an outage, during that outage, therefore counts the outage too.

**Cost.** No frames. `--match` now searches the record of the match's days even if the plan has it; we did not time that. Entries of 4bfc606f have no place in the log, so a plan still overrules their end.

**Tests.** `KnownMatches.*`, and the nine scripts. Only the scripts test what a source records.
