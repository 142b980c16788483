# Requests and their callers

A command that is killed, or whose outcome is unknown, may take effect only before every later one. An independent check showed four ways in which it landed later,
and that a renewal dropped what was confirmed beside it. In each, something went on drafting on new heads for a caller that had gone, or was tied to no head.

## The rule

Whoever signs an entry first has a majority show the head, and then sees that the caller still waits. The entry can follow only that head. Any command that is given
after the caller has gone follows that head or a later one, so it either displaces the entry or comes after it. No clock takes part.

| option, for what a server signs | why or why not |
| --- | --- |
| A time limit | A request can wait in a paused server's socket for any time |
| The server returns the signed entry, and the command proposes it | It needs no sign of life. But commands beside one source, which now queue, would overtake each other: N at once cost about N²/2 votes. Not built |
| The signer looks at the caller's socket | Chosen. It costs no round trip, and covers commands of earlier releases. UDP has no hang-up, so a visitor signs for itself |

## Renewals

| option | why or why not |
| --- | --- |
| Name the head, and have the server compare | It misses an entry that two other keepers have just confirmed. It remains as the way on when the keepers cannot vote |
| An entry that closes the old generation | A command that is killed after it leaves no open log, and a full log has no room for it. Not built |
| The new generation's first entry stands in the vote on the next place | Chosen. Nothing stored changes, and the next proposer finishes an abandoned renewal like any entry |

## Measured

Simulated: 2,000 runs of `RandomRequests`, on seeds that CI does not run, lost no `Done`, landed no command late, and never ended stuck.
