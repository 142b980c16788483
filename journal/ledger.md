# One ledger of pictures, and the legs that ask it

## The problem

Whether two streams are one was guessed in seven places. In front of the framer those were `Kinship` (2 equal pictures, 32 unequal), `Trail`,
a `RepeatGuard` for each leg and more in the framer. Each bug got one more rule, and a slower leg still repeated pictures in 7 of 2,000 simulated restarts.

## The design

`join(feed, copy, last)` compares two `Ledger`s, and answers Next, Gap, Wait or Cut. Only an equal picture places a copy. A copy's picture that the
feed has not had is *in doubt* while it may lie in one of the feed's holes:

- A placed copy is sure once it has brought more than the holes ahead of it can hold. Stamps say nothing there, since a restart may hide in a hole.
- A copy that is not placed, or has broken, is in doubt while its stamps fit a hole or the time before the feed began.

| option | why not |
| --- | --- |
| A class with a cursor for each copy, fed in order | A source gets the other's frames out of order, and cuts them back at a new epoch. A pure function of two ledgers serves both users |
| One ledger for all that has been on air, with a "line" on each entry | It needs lines to merge and split. A ledger for each stream, and a leg joined to each, needs neither |
| Naming a picture by its first packet alone | No wait at all, but two encoders of one make have equal heads. The head now finds a picture while it arrives, and the whole one proves it |
| Waiting 10 s for any copy that is not placed, as the model did | A fallback would stay dark in a source's first 10 s. Stamps that fit no hole now end the wait, at the price of the first limit below |

`LegMerge` keeps only the merge by count. `LegChooser` puts all else to the ledger, and changes only where a picture starts.

## Times

A leg that is ahead is held, and gains 4% from 2 s after it was tied. Without that wait a leg that was back for 1.5 s moved the feed by 60 ms and back.

A leg that is behind keeps the feed's times. The design allowed the whole slack, 800 ms by default. That would leave far edges 400 ms for repair for as long as the
faster leg stays down, which [legs.md](legs.md) had rejected. It is half the slack, and is given back at 0.1%, which another source does not notice.

If the faster leg is back before a slower one has reached the hole, the feed goes on at once with a gap. Waiting would lose no picture, but be dark for longer.

## What the random tests found

`RandomCopies` (the ledger alone) and `RandomLegs` (datagrams to frames) have judges that know the true order. Each of these was a wrong guess of ours.

- **A hole is as long as the silence.** A queue may drain across it, or the next copy may be faster. Without real stamps on both sides a hole now counts as 10 s.
- **Ten seconds of memory are enough.** A picture that has waited for 10 s must be compared with the 10 s before it, or its doubt is simply forgotten.
- **Another picture at the same stamp is another encoder.** Not if the copy may be in the run before a restart.
- **No loss was reported, so there is no hole.** A gateway that numbers only what it gets hides an outage and a restart alike. A silence at a seam is a hole.
- **A copy only moves forward.** One that goes back into a hole must be allowed to find its next equal picture behind it.
- **Counts that were tied stay tied.** A raw leg's loss moves the common count while another leg is away. That leg must match again, and any picture that is already in the ledger stops the merge.
- **A scrambled stream needs only a stamp.** Until a new sender's tables came, the framer cut it by time and passed parts of pictures. It now goes by the last sender's PID, or skips.
- A leg with no picture to place it by was led from its old pictures, cut, and led again, for ever.

Real processes then found that a loop of five pictures never looks like a seam. A round now opens as the last one did.

## Several programs

A program that goes back while the transport shows no break passes, as a loop does. That alone took the flawless program's loss from 92 pictures to 2: the picture
at the splice was really broken, and its frame held the other program's packets too. Skipping it mends nothing in the first program and spoils the others until their next keyframes.
So a frame passes if the transport counts its losses and has none, and no other program's counter has jumped.

## What an independent check found

- A stall of a scrambled or sparsely stamped feed cost 81 pictures. A picture without a stamp gets a clock that runs on with the time, so the next real stamp seemed to go back. It is now judged against the last real one.
- A slower leg's pause was counted as 62 lost pictures, since without stamps only time can count. That now needs a loss that the transport or a counter has shown.
- A burst after a stall went into a leg's mean lag, and keeping "its" times then played the feed 60 to 76 ms early for minutes. The lag is now a minimum that rises slowly.
- A change of one sign in the test for a hole made a restart at the same first stamp lose its keyframe. It landed without the real-time tests having been run again, and those found it.

[Since mended](inputs-on-one-line.md): a second muxer that stamps the pictures anew passes for another stream, since the stamps are part of a picture's name. A second sender that is ahead of a dead one
has no picture in common with it, so what it leaps over is a cut of unknown size.

## What is left

On seeds that had not been used for mending, all simulated:

| test, with `--gtest_shuffle` | worlds | that fail |
| --- | --- | --- |
| `RandomLegs`, `--gtest_random_seed=50 --gtest_repeat=4` | 2,000 | 7: one wrong picture, at the same moment in three kinds of stream; two repeats or steps back when scrambled; two unmarked skips with few stamps |
| `RandomCopies`, `--gtest_random_seed=500 --gtest_repeat=8` | 4,800 | 2: seeds 150639 and 151128 |

None is traced. 94 to 96% of the pictures that some leg had were played.
