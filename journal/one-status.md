# One judgement of readiness, and a status that says only what it has seen

An independent check used 0.4.0 as an operator and as a taker would, and found a dozen statements that were not so. Most had one of three causes.
All figures are from real processes on loopback.

## Readiness was worked out for one page

`/matches.json` judged the sites, and the wall's script made the alarm. So `lockstep status`, the metrics and a site's page knew nothing of a dead site before kick-off.

| option | verdict |
| --- | --- |
| let the terminal fetch that page too | the rule of the alarm would be in C++ and in JavaScript, and `status.json` would still say `info` |
| judge in each page's request | a page of one feed has no access to the other feeds, whose rates share a site's line |
| **judge once for each snapshot, on the collector's thread** (`Outlook`) | chosen. Every page reads it, and the alarms are the server's. The pause between snapshots now counts the plan's hosts too |

A feed's `headline` stays about the feed, since scripts match on it. Its `severity` and `alarms` include the next match.

**Takers** went by their edge, so one with no receiver was ready. SRT and RIST receivers connect without a right, but an edge with no right has no telemetry, so the word travels in its check-in.

| form | verdict |
| --- | --- |
| names | 240 pairs of taker and feed do not fit in a packet |
| two bits for each pair, by its place in the plan | smallest, but one line of `local.toml` would shift every place |
| **a 30-bit hash and two bits** | chosen: 256 pairs fit. Any more, and all at an edge that runs 0.4.0, are `awaited` |

An edge's own outputs are judged in the same way, but only those with a connection. A UDP output that once failed recovers only with its next frame, so it would have been a false alarm until kick-off.

**Every command made all sites "at risk"** for 0.4 to 0.9 s, until their check-ins told of it. A host now has 5 s, counted for each change by itself, so that a stream of commands cannot hide one that is stuck.
Meanwhile the plan's card counts it as neither in force nor lacking.

## A restarted source that nobody asks

A source that remembers a feed leads it again only when another node has answered for that feed, as silence may mean that it is cut off. A relay closes a feed that nobody draws, and then does not answer.
So the feed stayed `starting`, with no date and no sites, until a right began. My first try did not show it, since the relays still had the feed open.

Letting the source lead on a bare link would change the rule that keeps two sources apart, for the sake of a page. Instead the status of such a feed is made from the plan and the check-ins.
A source that hears nobody at all is still `starting`.

## Old words were left standing

- **A site's page** asked for the schedule and then the status, and kept "Playing" meanwhile: for 9 s after the source was killed and 13 s after it froze, by the check's count.
  The two are now asked apart, and a status that is 2 s late is "Unknown". In one run of each that took 2.0 and 3.2 s.
- **Extend** counted from the wall's copy of the end. Remembering the last answer would miss another desk's extension while the source is down, so the button asks the API. An order's doubt is stored before it is sent.
- **A trouble** stays for 3 s so that one which comes and goes is told once. One that a command has ended now goes at once.
- **The warning of an overrun** outlasted `end`. The log keeps only a match's end, so one is taken as ended if that is before its planned end, or is the moment of the last change.
  Dropping the warning whenever an end had been moved was simpler, but would have hidden the overrun of an extension.

## The rest

- **Stalls of "0.0 s".** I first suspected the source's date. In fact a restarted source hears an edge's newest entries first, and then its older ones, so an old `resume` ended the newest stall.
  Three of four restarts showed it before, and none after. The history now keeps its last 32 turns by date, and makes the stalls afresh when one comes out of order.
- **Damage in an upgrade** was the frames in which the new process's replay of the input begins. Those are no fault of the input, in an upgrade or at any start.
  With five kinds of stream (RTP, raw, constant rate, sound only, two programs), 0.4.0 counted 1 to 3 frames in 34 of 40 upgrades of a feed, and the mend none in 40.
  Forgetting all damage in the replay would have hidden real losses in the handover.
- **"Every feed is withdrawn from every edge"** described a wide grant that gave way to narrow ones. What stays is now listed. The changes themselves are as they were, since refusals rest on them.
- **A removed taker or edge** is still known to the source, for its last entries, but not shown. Its counts leave the wall's totals, and stay in the report.
