# No lock by a guess

Figures are simulated unless they say otherwise. This replaces the choice in [stated-error](stated-error.md).

## The problem

A host that reboots knows the time only from packets. If its line is slower than its peers remember, the packets leave a gap, and every rule for choosing a point in it is wrong
in a world that sends the same packets. We had chosen to play and to state the error. But sites that play apart break the promise whatever they state.

## Options

| option | result |
| --- | --- |
| Keep the lock, and only hold playout back | Not built. Peers would take the guess for a sure clock |
| Wait until the gap closes, with nothing else | Safe. Behind an upload, 2 of 200 reboots were back in 2 s, where the test asked for 169 |
| Let the date set the clock, if it lies at either end of the gap or in the middle | Not built. A date from a battery clock would hit a wrong one of those by chance, in perhaps 2% of reboots behind an upload. NTP through a queue gives just the middle |
| **Let the old rules propose one time, and lock only if something independent bears it out** | Chosen. A wrong lock needs a wrong guess and a date that is wrong by the same |

What bears a guess out is in `Evidence`: a gap under 8 ms, delays that rest where two good clocks last saw them, an oscillator that has run on since the last lock, or the date.
A date that is being slewed does not count, since it passes through wrong times.

## What it costs

An edge with a wrong date that reboots behind an upload is dark until the upload pauses, and one on a longer route until the route or its date is mended. It is back within 2 s of a clear line.
With right dates, the 200 reboots behind an upload meet the test's old limits. A process that restarts on the same boot loses nothing.
A source still locks by a guess, with its encoder as a check: all sites follow it alike, and all would be dark while it waited.

One test and six scripts demanded that an edge with a random date plays by a guess. No sound rule can give that, so those edges now have right dates and the same limits. The new
tests cover wrong dates, and right dates with a wrong guess.

## Wrong turns

We first let each path take up its guessed route as before, and refused only the lock. When the line cleared, 11 edges of 12 then locked up to 63 ms off. We blamed the next solution, and began a new era
at the lock, which mended two. By reading, a path that goes by a guess lowers its floors when the line clears, and so spoils the one piece of evidence. A path now only reports that it suspects a route, and all 12 are right.
