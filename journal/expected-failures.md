# An expected failure names its breach

## The problem

An independent reading of the checks at `4bfc606f` found that `tests/cases/run --open` could not fail. A crash, a time-out, a missing
scenario and a world that had gone from a missed frame to a corrupt one all looked like the expected failure. Two simulations passed
unheeded. Seeds had left the list when they passed by chance, and nothing ran them again. At the same time about 200 new scripts came in,
with nine kits of common code.

## What was chosen

Each line of `open.txt` says what its case must show, and the runner names every other ending.

| for a simulation | why it won or lost |
| --- | --- |
| the exit status, as before | It hides a worse breach |
| the kinds of breach | It would have hidden `splits` 22, which went from 90 missed frames to 1,110 within the hour |
| exact counts | Any change to the protocol draws other packets, so the lines that matter would drown in those that do not |
| **the kinds, and no count over twice the listed one** | Chosen. The first changes to the protocol altered 11 of 61 lines, which can be read |

Simulations do not depend on timing, so any surprise fails the run. `--update` rewrites only the lines that changed, and never accepts
a crash. A seed that passes stays on the list with `none`. That was needed at once: `feeds` 8 passed, and was flooded again after the next change.

**A script names words of its verdict.** Giving each script's verdict a kind would have meant editing what 200 scripts demand.
Regular expressions were too hard to read beside a name, so there are three signs. The weakness is a verdict with one figure, such as
"the slate stayed for N s": its line tells that breach from a failure of the set-up, but not from a worse figure.

**Only a usage error of a script fails the run.** A stall can give a script any other ending, also a crash, as when it indexes an
empty list. And some are races: in one run of all 204 on the released program, three passed. `takeover-parts-twins-channel-stamps` failed
the next time, and `pause-puts-backup-before-srt-leg` failed on four processors. `reboot-after-download-stays-dark` has passed
[before](cases-of-e880e01e.md), and no mend is known.

**A script that lacks a program says `SKIP`.** Some need an earlier release, and `takers-life` needs the image. That one used to
build it, and so replaced the program under the cases beside it.

## Time in CI

On a busy machine, the 204 scripts took 8,400 s in all, and 2,300 s of processor time. Six at once, as before, would take 23 minutes. With
16 at once that is 9 minutes, by arithmetic. The simulations have a queue of their own, of four; the longest takes 141 s of one processor.
The steady cases run at a niceness of -10, the open scripts at -5, and the simulations with the compilers at 0.

25 scripts joined `steady.txt`. Each was read, and passed three times of three on two processors with four busy loops, 11 or 16 at once.
`upgrade-swallows-sighup` and `upgrade-trusts-hung-successor` passed there too, but stayed out: each must act within about two seconds of an upgrade's start.

## What came back

Eleven seeds and scenarios were put on the list that had left it with no mend, or that only an eased test ran. Six of them still broke
a promise, among them `mixed` 900283 on skew, and `splits` 7410026 and 5200054 with unlogged losses. `deaf-receiver-counts-as-played srt`
has its first verdict again, and fails. The scripts that had shown a bug with an argument are in `variants.txt`, and the search of a vote with three
ballots is in `steady.txt`.

## Mistakes on the way

The kits were rewritten with types, and what no script used was dropped. One script passed an option that had gone, and another lost an
import in the tidying. Both showed as crashes in the first run. The old runner would have counted both as expected failures.

## Left

- The audit still runs only by hand, and the lab still levels lagging inputs by the middle edge.
- `paced-skip-costs-picture` and `sound-pause-at-constant-rate-false-gap` stay deleted. Each asks the source to take the unsafe side
  where it [cannot know](../docs/limits.md#what-an-input-cannot-show). They [came back later](steady-clock.md#more-tests-that-were-put-back).
- Most mended scripts count frames or stage a race, so CI does not run them. Their mends rest on tests in virtual time, where they have one.
- Scripts still share plans and openings: 45 pairs of six lines or more came in. They were left, so that each does what its finder ran.
