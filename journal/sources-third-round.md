# Broken and repeated pictures, a third time

Figures are simulated. A *small* world is a random one with one edge and at most one relay in each region, and without the faults of edges.

## The problem

Nine known worlds were said to play a broken or repeated picture. We looked for one guard where a frame is signed, and found none. A signer cannot tell a joined picture from a whole one,
and must let a loop or a program that goes back repeat. So each cause got a rule that skips and logs, or that waits:

- [a still that goes back](bugs/still-moves-a-leg-a-round.md), [a still with few stamps](bugs/still-passes-for-restamped.md), and [a leg that connects in a repeat](bugs/leg-connects-in-a-repeat.md)
- [a loan without end](bugs/loan-never-ends.md), and [a lagging match after a slate](bugs/lagging-match-after-a-slate.md)
- [lost sound](bugs/sound-lost-at-a-start.md) and [the wrong program](bugs/restart-in-a-multiplex.md) at a start
- [joined pictures](bugs/two-pictures-joined.md), and [a frame's late rest](bugs/kept-rest-plays-as-a-frame.md)

## Together

| small worlds | with a wrong answer, before and after | frames not played, excused or not |
| --- | --- | --- |
| 120 each of `mixed`, `takeover` and `splits` with `--any-options`, from 52000001, 52100001 and 52200001. Two were used for mending | 29 and 28 | 111,268 and 111,701 |
| 25 each of those, from 54000001 and so on, fresh | 6 and 6 | 13,076 and 12,970 |
| 30 each of plain `mixed` and `takeover`, from 53000001 and 53100001, fresh | none | 4,138 and 4,138, of which none was missed |

**On fresh worlds the gain is too small to measure.** The first row lacks the last form of the rule for duplicates, which mends one more. Its commonest wrong answer is an HLS segment with two numbers, in 10 worlds.

## Left

| what | state |
| --- | --- |
| `splits --any-options` 41300120: a rest that is 679 ms late plays alone | Waiting for it was tried, and lost |
| 41300010: a change of muxer during a loan repeats a frame | The loan's fix changed only its shrunk world |
| `takeover --any-options` 41500012 at 1.5 Mbps | The report's first twelve breaches were missed frames. We did not trace it |
| A picture stops just after a padded packet that is not its last (`RandomLegs` 5031) | It still happens. By reading, its bytes are those of a whole picture, so the only fix is to skip the last picture before every stop. That was not tried |
| `RandomCopies` 150639 and 151128 step back; `RandomLegs` 5042, 5081 and 5088 fail, as they did before | Not traced |
| A restarted edge repeats pictures | Now shown, in `scenarios/found/restarted-edge-repeats.toml`: two repeat. An edge would have to store its last picture. Not tried |
| A scrambled feed's source reboots alone, and rejoins the old timeline | One world with two edges showed no breach. That does not rule it out |
| A slower second sender that is first heard at the run's first picture | It brings the same bytes as a clip that starts again. Skipping both was not tried |
| Inputs that are held up differently, early frames after a hidden step back, shared numbers in splits, and losses of sound or on raw UDP that go unlogged | Not reached |
