# Assertions that only test builds check

## The problem

A review counted 0.2 assertions in 1,000 lines, against quinn's 3.2 and TigerBeetle's 69. `ts`, `ledger`, `egress` and `node` had none. So a random
world showed a bug only if it reached an output, often seconds and several classes after its cause. The only kind, `ensure`, stops a node on air, and
nobody wants to pay that, or its time on each packet, for a rule that is merely expected to hold.

## Options

| option | verdict |
| --- | --- |
| more calls of `ensure` | not built. A wrong guess at an invariant would be an outage, and one guess below was wrong |
| the standard `assert` | not built. A release build does not compile its condition, which then rots, and it has no words |
| a function with a constant switch | not built. Its argument is evaluated all the same, unless each caller writes a lambda |
| **a macro round `ensure`, with a constant switch** | every build compiles the condition, and only a checking one evaluates it. The release libraries of `ts` and `ledger` have 232,472 bytes of code with their 17 assertions, and without |

The switch is a CMake option of its own, so that random worlds can run with the assertions and without the sanitizers. The Sanitized build type always has it.

## What is asserted

| folder | before | added | for example |
| --- | --- | --- | --- |
| `ts` | 0 | 11 | capture times rise; a frame's unsent packets lie side by side |
| `ledger` | 0 | 6 | each listed head is that of an entry; a pair's picture has aired |
| `egress` | 0 | 9 | a datagram holds whole packets; a channel enters only a later turn |
| `host` | 2 | 8 | no feed closes between its job and the end of the turn; no two feeds have one tag |
| `node` | 0 | 5 | only a source leads, and only in an epoch |
| `source` | 3 | 17 | only a leader signs, and only through the open gate; a frame begins only when the last has ended |

That takes `src`, without tests, from 28 to 84, or from 0.21 to 0.62 in 1,000 lines. It is still a fifth of quinn's.

## How they were tried

In a release build with the option on: the tests of those folders and of `base`, `takeovers`, `sim`, `feed`, `input`, `marks`, `selection`, `jobs`, `releases` and `intruders`;
each fuzz target's 1,000 seeded inputs, and 40,000 more for the five that reach `ts` or `egress`; and 209 random worlds. None of the 56 failed, so they have found no bug yet.
Seven of `intruders`' tests of real processes failed in that run, each for a host that woke too late: they ran on the true clock, on busy processors.

## What was left out, and why

| assertion | why not |
| --- | --- |
| a leader objects to nobody | A wrong guess, which stopped 7 of 26 worlds. `Succession::tick` has a leader object to itself, by the route that hands a message straight back |
| the pacer's place only rises, and so no datagram is too long | The counts come from signed frames and nothing bounds them, so a stolen source key could make them wrap |
| a new epoch is above the last | The same: a genuine epoch may be the highest number there is |
| the publisher appends only to the stream of its own epoch | It never failed in those runs, but reading does not prove it. A leader that `yield`s to a lower rank keeps the lead while the feed is in the other's epoch, and opens its own only when `review_epoch` lets it. That waits for up to a second after a rival of a higher rank, or for input after a better one. `publish` is not held back meanwhile |
| an index is in range, or an optional has a value | The sanitized build has libstdc++ check those already |
