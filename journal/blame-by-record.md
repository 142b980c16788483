# Blame by record

## The problem

[The first statements](statements.md) judged each gap whole, by the cause that the edge gave, with an exception for each way in which that had proved false. Independent checks of 0.5.0 found [six more](bugs/statement-blames-by-a-guess.md), in both directions.

## Options

| option | why not |
| --- | --- |
| More exceptions | An edge that lacks frames cannot know why. `no word from the source` is also what a thin line looks like |
| `ours` whenever the sources' record has a hole | A killed source loses 11.5 s of record, and a restored one hours. A site that played all through would be told that nothing was on air |
| `ours` if no other site played | A feed's only site has no others |
| **Each side's record gives sets of times, and a gap is split by them** | Chosen |

## What counts as a record

- **No source on air.** A source that takes the lead now records since when the running nodes had heard none. A hot standby does not, since it was signing meanwhile.
  Without such an entry, as in records of 0.5.0, a hole counts only beyond the 11.5 s that a killed source may have lost, and only where the site has recorded a gap. So a record that is lacking as a whole blames nobody.
- **Causes that the source signs,** such as damage and no input. An edge only passes those on.
- **A hub's own gaps, and the time between two of its processes,** less what a killed one may have played unrecorded.
- **A call.** A hub marks the frames of the 5 s after any call of the taker's that left it without a receiver. So a refusal at one hub ends `theirs` at another.

## The random days

`RandomDays` makes each node's entries with the program's own code, for one site of one or two hosts or hubs. The hosts give a random cause for whatever they lack. It knows what the receivers got and who was at fault. It has no relays, no second source and no real SRT.

It found these in the new rules, before they landed:

| found | rule |
| --- | --- |
| A freeze in the middle of a cut made the whole cut `theirs` | A host's stalls count against that too, and not only its gaps |
| A hub that only stood by, and died as the receiver hung up at the other, was taken to have been serving | Serving needs played frames |
| A swap of receivers just before or after an upgrade was `ours` | Frames that a hang-up took back have a cause of their own |
| A killed hub's receiver played what it held, and its idle twin had that as missed | The time that a killed host may have played on includes what its receivers hold, and a gap does not end it |

On 6,000 fresh days (simulated), 7.7 to 8.0% of the time that was one side's fault was `unknown`, and 95% of statements were final 20 s after the match. Three days had a false word, each with two faults within seconds.
One was a cut that began in a pause, which is mended. In another a receiver was swapped half a second before an upgrade, and what it held is `ours`. In the third a stopped hub came back just as the statement was made, and a final one's blame changed.
A later 2,000 had two. In one a hub was killed 4 s after a hang-up, and 19 frames that the hang-up took are `ours`. In the other a frozen hub was stopped, and 5 frames too many are played.

## Cost

Less is `ours`. The failure of all relays, or of a lone source's line, is `unknown` at a site with an edge, since no record tells it from the site's own line. So is the wait for a keyframe after a source is back.
In a record of 0.5.0, so are the first 11.5 s of a source's absence.
