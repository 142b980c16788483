# What the as-run record stores

**Problem.** A rights holder asks what each site played between two times. The answer must survive restarts and cut-offs, and
must never show a dead site as a perfect one.

## Runs of frames, dated at the edge
Only the last of these was built; the others fail on paper.
- *Sample each edge's counters at the source.* A cut-off smears frames over the wrong minutes, and a restart resets the count.
- *A line for each frame.* Exact, but 620 million lines for a match at 950 edges.
- *Runs of played frames, and gaps, dated by capture time.* Runs end at each whole 10 s of UTC. Entries are named by node, start
  and number, so the records of both sources and of the edges merge. They are JSON lines, which need no library and no lock.

## Gaps are measured in time (507d725)
The first design (f25bca8) believed playout: a gap was its frame numbers, and a frame was played once playout let go of it. Three
runs on real processes, each with one source, relay and edge, showed what that misses.

| run | truth | f25bca8 | now |
| --- | --- | --- | --- |
| the source frozen for 15 s, 60 fps | 901 or 902 frames lost | 370, dated 14 s late, 1.3 s spoiled | 902 of 902, dated within a frame |
| no input for 5 s | 5 s of nothing | nothing | 5.0 s spoiled |
| an edge whose only output never connects | 0 frames | all credited, and healthy | 0, and `/health` 503 |

All three have one cause: numbers exist only for frames that got somewhere. A frozen source numbers what its socket held and no
more. So a gap now runs from the end of one played frame to the capture of the next, and time that the numbers do not fill is
counted at the frame rate. The options, of which only the last was built:
- *Have the source number the frames that it lost*, from the stream's time stamps. It is exact for a freeze, but says nothing of a
  source that is killed, and changes frame names for the sake of a report.
- *Work it out in the report*, from the holes between entries. Old records would then give new figures, and the wall could not
  use it.
- *Count at the edge.* At first a cut-off edge counted by time, a second behind, and the numbers that arrived later replaced that
  count; the next section says why that changed. The source's own entries say when there
  was no input, no air time or no right, and the report takes those off.

A time with no input is a gap of 0 frames. Nobody knows that the encoder made any.

**Outputs.** Each output notes every frame as taken or dropped, and has entries of its own. The edge's entry waits for the first
output to take the frame. Recording only where an output differs from its edge would be smaller, but an output that dies with its
process would then look perfect.

## Sums in feed time, and gaps counted when they end (e5760ff)
The audit's chaos (`--seed 43 --chaos --input srt`, real processes) broke the report 9 and 14 times in two runs. Laying each edge's
entries beside what its decoder got showed five causes.

| cause | effect | rule now |
| --- | --- | --- |
| The last 20 s before "now" were not owed, and so neither was any later date | 69 s lost by one edge showed as 24 s unrecorded | only dates within 20 s of now are left out |
| Two leaders' dates made one moment two | 11 s unrecorded at an edge that recorded everything | entries carry their timeline and the date's offset; sums go by feed time |
| A gap was counted by time as it went, and numbers were matched piece by piece | 573 frames for 381 | a gap is counted once, at its end, within what the time stamps allow |
| A source leaves numbers for frames that it never had | 220 frames missed while the encoder was stopped | such numbers are a guess, and count only until the input stopped |
| A twin's entries were lost with the sources' disks | its frames counted as missed by the site: 1,539 for 1,288 | that time is unrecorded |

The first step alone left four breaches, and all together none, on that seed and on seeds 7, 11 and 61. Seed 23 with two
encoders then showed that the fourth rule must hold for numbers left for damaged input too, and at an edge that was cut off meanwhile. Feed time also replaced the
renaming of one twin's frames to the other's epoch, which had been the third patch for dates.

Options that were not built:
- *Make each leader carry on the last one's date.* The sums would be right with no change, but a wrong date could never be put right.
- *Found each timeline at the date*, so that feed time needs no timeline's id. That moves every clock sum to 10^18 ns.
- *Say nothing during a stall.* It is the least code, but a source that dies and never returns would leave an empty report. So an edge
  tells of its stall every 5 s, with a guess that counts only if it never plays again.

**What nobody can know.** If the encoder stops while no source is running, its time stamps look the same as if the frames had been
lost, and the report counts them. In the other direction, a dropout of the input that lasts long enough to stall the edges is a gap of
0 frames, though the log names numbers for it. We guessed at first that the time stamps would settle both; the audit's encoder, like a
real one, keeps its clock running while it is stopped.

## Time of which every record is lost
In the audit's `--seed 307 --chaos` every site's report was some 15 s too short, with nothing unrecorded. Both sources and every edge
had lost a disk, so no entry was left for that time, and only an entry could show time on air. The stepped dates played no part.
The entries on either side did show it: one ended at frame 436 and the next began at frame 1,365, 15.5 s later on the same timeline.
So the numbers between two runs of played frames now count as time on air, as far as they fit. Counting the whole of a timeline is
simpler, and was not built: a night off air whose entry was lost would be held against every site. A report that begins or ends
inside such a time sees only one side of it, and still leaves it out.

## A seal beside each file
A chain of signed lines inside the file was the obvious design. It cannot show that the end was cut off, and the end is where the
gap that someone wants gone may be. The seal is a second file with the signed length and digest. It is renewed before each write
and after, naming both ends in between, so that a power cut is not called an edit. Each run of the process starts a file of its
own, since it cannot vouch for what happened to the last, and the files are numbered, so a missing one shows. Removing a day's
newest file together with its seal does not show as an edit; its time shows as unrecorded. Whoever holds the source's key can seal
anything, and the edges' own records are the check on that.

## Wrong guesses
- We assumed that a gap is reported before the frame that ends it. It comes after, and an 8 s freeze showed as a gap of no length
  (4b9915b). Frames and gaps wait for the next tick and are put in order.
- A report made during a match showed 10 s unrecorded at every healthy site, because the source's "on air" had arrived and the
  edges' entries had not. The last 20 s do not count against a site.
- Any edge's played frames were taken as proof that the feed was on air, so one edge could make all others look absent. Now only a
  source's entries count, or an edge's own record that the operator names.
- After a freeze, the source dated the reports that had piled up by its last tick, 15 s before, and split one gap in two on the wall.
- The freeze first came out as 904 frames for 902. The tables that open a stream were a frame of no length, and one such frame in
  480 made the mean frame 0.2% short.

## Dates that jump
The independent audit found reports short by up to 10 s of played frames at some takeovers, with nothing unrecorded (18,990 of
20,427 at one edge). The loss looked like a fault in closing an entry at a change of epoch. It was the guard against a node that
fills the folder with days: it dropped entries over a week from the feed's date, and the new leader's date was 21 days off.
Remembering the dates that a view had gone by would not help a source that had just started, or the far side of a split. So any
date is taken, and a node may bring 16 far-off days at once and one an hour after that (13b6543).

A day's newest file could be removed with its seal unseen. A seal now says whether another file follows it (6631102). Whoever has
kept an older seal can still put it back, and a whole day that is gone looks like one that was cleared away.
