# Signed statements

## The problem

Tried as a host broadcaster would, 0.4.0's report said `sealed` and had no signature that a taker could check. It assigned no fault: a hub's upgrade and an absent receiver both read `no output took it`. It had no total for a tournament.

## The figures

A statement copies the report's own rows, so there is one account and not two. Only the blame, the total and one doubt (below) are new.

## Blame

The first idea was a table from each cause to a side. Reading how causes arise showed that it would give false statements:

| cause | why it proves less than it says | rule |
| --- | --- | --- |
| `this host woke too late` | For up to 10 s after a freeze, an edge gives it for whatever is missing | `theirs` only if the outage has no other cause, the frames have numbers, and the feed was on air |
| `the source restarted or changed` | An edge that was cut off across a takeover gives it for the whole outage | `ours` only if it is short, and other sites did not play on |
| `cut off from the feed` | The site's line, our relay or the internet | `unknown`, unless no source was on air. That other sites played proves nothing: our relay may have refused this one |
| `no output took it` | An absent receiver, our upgrade, our firewall, a selection that waits for tables | `theirs` only after an orderly hang-up, which is one new cause in the record |

A receiver that never calls is left `unknown`, though it is usually the taker's doing. A hub cannot tell that from its own firewall.

With two hosts, the evidence that counts is that of the host which was playing until the outage began. Otherwise a receiver that once left one hub for the other would be blamed when the other died.

One case errs against the broadcaster. A killed source loses its last 10 s of record, so a lone site that was cut off in just that time is told `ours`.

The random worlds of `lab/sim/record_test.cpp` now also check that nobody is blamed who had no trouble at that time. In 200 of them it found no such case among 443 gaps: 343 `ours`, 21 `theirs` and 79 `unknown`. They have no hubs, whose rules have only unit tests and a case on real processes.

A later world (seed 2358) had two frames as `ours` while another site played them, because an edge that froze during `no word from the source` still gave that cause when it woke, 7 s after the source was back.
So that cause now proves nothing after a freeze in the same outage, and such a gap is `unknown` unless no source was on air or the host is our hub.

An independent check then cut only the way back from a receiver. It got 125 frames that the report had as missed. Making every unanswered frame unknown in the record was tried first. But then a deaf receiver, which lacked 450 frames, had none missed, and three runs of existing cases failed. So the report stays as it was, and a statement calls the start of such a gap `not confirmed`.
It also found that a hub's upgrade was `unknown`, which is now `ours`. An absent program is still `unknown`, since the record has no cause for it.

## Why the report still says missed

The rule "sent on a live connection and never answered is unknown" was built again, and run once against the two cases that it breaks.

| case | the decoder lacked | missed, with the rule | can a sender know what the case expects? |
| --- | --- | --- | --- |
| `deaf-receiver-counts-as-played` | 451 | 0 | Yes. The RIST receiver is heard, and returns no echo |
| the same with `srt` | 446 | 0 | Probably. The receiver is heard, but no frame is confirmed |
| the same with `control`, cut both ways | 451 | 302 | No |
| `taker-without-an-edge`, RIST cut both ways | 361 | 210 | No |

A cut both ways looks to the sender just like a cut of the way back. The last two rows expect the 5.2 s until the timeout to be missed, so no rule can pass them and also call lost answers unknown.
A cure must tell a silent receiver from one that is heard but gets nothing, and those two checks must then accept unknown time for the silence. Neither was done, so the record is unchanged.

With only the way back cut, an SRT receiver again got 125 frames more than were played, 611 against 486. In the same run its hub was stopped for 6.5 s. A steady receiver got 702 frames against 701 played, and the statement had one frame as `not confirmed`.
It got none of the 164 that the hub woke too late for. After [a short stall](one-srt-port.md#sixty-takers), receivers do get such frames.

## Lost answers

The section above is history: the report now says unknown, and a statement only copies it. The statement's own rule (6 s by SRT, all by RIST) went, since it guessed from an output's name what the sender can say exactly.

The rule is in `Confirmations`. A frame that left for a receiver and was not answered for is unknown. It is missed only if it went to nobody, or a hang-up took it back.
A connection that ends within 0.6 s of an answer was hung up, and any other has timed out. A RIST caller sends even when nobody answers, so all of that time is unknown.

`deaf-receiver-counts-as-played`, on real processes, with 15 s of trouble in a span of 690 frames. One run each:

| what is cut | the decoder lacked | missed before | missed now | unknown now |
| --- | --- | --- | --- | --- |
| answers of an SRT receiver | 300 | 449 | 297 | 157 |
| answers to a RIST listener | 301 | 455 | 301 | 157 |
| answers to a RIST caller | 0 | 455 | 0 | 458 |
| both ways, RIST listener | 452 | not run | 301 | 157 |
| the way there, RIST listener | 450 | not run | 0 | 455 |
| large packets, SRT | 446 | not run | 0 | 447 |

The last two rows are the price. A receiver that is heard but confirms nothing probably gets nothing, but libsrt does not say whether it hears one, and a RIST echo can be lost on its way back. A third state for it was not built. The wall still calls such a site dark.

Both cases expected a figure that no sender can know. They now ask that no frame is played that the decoder lacks, that none is missed that it got, and that played, missed and unknown add up, each to within 3 frames. They had allowed 60 and 15.

The stricter check showed a second wrong answer. The first answer after a silence counted for all frames that the buffer could still repair, but librist asked for none of them: 261 were played, and the decoder had 240.
So an answer that ends a silence of over the buffer's length now speaks for no frame. A pause in sending begins the count anew, or one unanswered frame before a stall would put all the late frames after it in doubt.

Left: an answer is taken to speak for all that has left by then. On a far path, the frames that are in flight when both ways are cut count as played. Counting back by the round trip was not tried.

## Late frames

An SRT or RIST output sends a frame that playout releases late, and its receiver plays it on time. The output's row said so. The site's row went by playout's gap.

| option | why not |
| --- | --- |
| Send no late frame | The record would be true, but a stall of 40 ms would spoil a picture that SRT can save, against the promise `late waking` |
| Lay the outputs' rows over the site's in the account | The wall and the metrics do not read outputs' entries. And a gap is stored at once while a played run takes 10 s, so a hub that is killed would leave the false gap alone |
| **Let a late frame wait for the outputs' word, like any other** | Chosen. If no output takes it, it has the cause that playout gave, so the blame is the same |

This holds where none of the site's outputs is timed by its write. A decoder on UDP does lack the frame, and its row gets that from the edge's gap. The edge's log and the hub's own row still show the stall.

`hubs-stall-billed-as-missed` stops a hub for 0.5 s and for 2 s, in a span of 350 frames:

| SRT latency | before: got, played, missed | now |
| --- | --- | --- |
| 1 s | 325, 288, 62 | 325, 325, 25 |
| 200 ms | 298, 288, 62 | 296, 296, 54 |

On a machine that stalled, `statement-says-whose-fault` then failed 7 runs of 8. After a hang-up, a late frame's time overlapped its neighbours' by a rounding, which made their gaps `unknown` in place of `theirs`. An overlap of under 10 ms now casts no doubt.

`RandomOutputs` has both triggers: 300 more seeds with silences, and the site's missed frames in all 1,400.

## A freeze counted twice

An independent check froze a hub for 4 s and restarted it as it thawed. Its taker was billed 134 of the missed frames twice.

A hub that thaws releases some frames late and never gets the others. Since late frames wait for the outputs' word, each of them breaks the taker's stall, so the record has many short stalls. If no output takes the late frames, all the numbers join in one gap.
The account gave that gap to the first stall. The others then had no numbers, and where the taker played nothing more before the restart, they were counted again by their time.

Now a stall's cost leaves out the time that the numbers of earlier stalls cover. The mend is in the account, so records that are already stored are counted rightly too.
The first guess was that the hub recorded the frames twice, by its `gap` and its `output_gap`. It records each number once.

| | before | now |
| --- | --- | --- |
| `AFreezeWhoseLateFramesBreakUpItsStallIsCountedOnce`, in virtual time, 210 frames lacking | 333 missed | 210 |
| `pile-up`, seed 1201, one run each: the freeze in two takers' statements | 199 + 134, and 245 + 134 | 185 and 246, with no gap inside them |

The first run's records were not kept, so the cause was found by reading and shown by the unit test.
The second run shared its cores with compilers. Its reports and statements were right, but it broke the window, the skew and 99.9% as the host stalled. One cue also had two HLS tags whose dates were 1 ms apart, which was not traced.
Under that load `taker-without-an-edge` failed one run of three, with every taker's figures within their bounds. By elimination the hub's own row had 30 missed frames or more. The last run's record gave the same report with and without the mend.

## The signature

| option | for | against |
| --- | --- | --- |
| only minisign's separate file | one format | a statement that is passed on without it cannot be checked |
| a signature of canonical JSON, inside it | survives reformatting | white space could change unnoticed, and minisign cannot check it |
| **both: the file's exact bytes, signed inside it and beside it** | any changed byte fails | two signatures |

The key is derived from the secret that a set's sources share. A node's own key would differ between the two sources and change at each renewal, so no contract could name it. The price is that a revoked source still knows it.
