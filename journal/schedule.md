# A schedule whose past does not change

## The problem

A channel's turns, and the end of a match with no `until`, were worked out from today's table of rights. The table does not say when it was made, so each grant,
withdrawal or plan rewrote the day from its start. Many scripts showed it with no fault at all: blackouts that ended or never did, dark channels, matches given away.

## Where the past is kept

| option | verdict |
| --- | --- |
| Each edge freezes its own past as it hears of a change | Sites hear at different times, and one with a new disk has no past. Not built |
| The table dates its grants, and keeps withdrawn ones | Old and new servers must build the same views, byte for byte, and `apply` compares tables. Not built |
| The change stores each edge's state: the feed and the turn that is on | Only the edge's own file has the order of its feeds, so the command would have to guess. Not built |
| The change stores each edge's *offers* until then: which match it had on which feed, and when | Chosen. The edge replays them with its own order. `host/EDGE/past` is a key that old servers already pass on |

`keep_past` stores that fact only where the channel would otherwise stand differently, and doubles how far back it reaches until the replay gives the same standing.
A source may sign `extend` but no fact of an edge's, so an `extend` after the end stores the break among the feed's controls.

A rights file is signed beforehand, and its entry may hold no edits. So there each server works the facts out from the entry's date. A server of an earlier release would not, and
would then fail to prove its views. Servers therefore tell each other whether they hear one, and until none does, a file stores no past.

What a change brings counts from 5 s after its date, the time in which every site can draw a feed. What it takes goes at once. A notice for `end` would make the next
cut alike even at a site that hears late, but would put seconds of silence between two matches. Such a site waits for the next keyframe instead.

## Where the manual was unclear

- A switch holds "until the next kick-off", but a match in extra time "keeps the channel". A match now keeps the channel only if the channel is on its feed.
- A switch to the match that is on, which the product advises in order to join twins, would by the letter black out a match that waits. It does not.
- A blackout whose feed is withdrawn is silence, and never the match.

## The model

`lab/schedule/model.cpp` lives through a day a second at a time, so it cannot rewrite its past. `RandomDays.*` gives the same random orders to it and to the product's facts,
views, schedule, switcher and RTP numbering, and compares every frame (simulated). Frames are not owed for 2.2 s after a withdrawal or a moved match, or for 8 s after a cut to a feed
that the site has had for under 5 s. Twins may differ in the two frames in which they leap to the same numbers.
The 2,000 days from `FIRST_DAY=900001` all agree. One author wrote both, so it finds slips and not wrong rules. It found these in the new code:

- A blackout whose feed was withdrawn did not stop `channel.feed`.
- Pruning compared the standing 5 s after the change. A source's `end` within those seconds then brought back a switch that had long been replaced.
- A match that was granted late, just after a late `extend`, displaced the one that was on.
- A turn too short to have a keyframe made twins report a missed cut, or cut their leap short.
- At 5 frames a second, the old feed's last frame was withheld.

## What is left

- A right to a match still begins 5 s early at a feed's own outputs, so they get the end of a match that adjoins it. An edge is not told of that match.
- Sources whose dates differ make RTP numbers leap at a cut between their feeds. To run on regardless would let twins whose clocks differ by a millisecond give one number two datagrams.
