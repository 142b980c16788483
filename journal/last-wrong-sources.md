# The sources' last wrong answers

All figures are simulated, but for the audit's. A world is *wrong* if it has any breach but `missed`, `slow_recovery` and `flooded`. Names in the tables are of `scenarios/found`, or of tests.

**Problem.** [The end of coasting](no-coasting.md#left) and [the check after it](changed-tests-after-coasting.md#the-limits) left known wrong outputs that could have been withheld.

## The known rows

| rule | what was wrong | shown by | cost |
| --- | --- | --- | --- |
| A leader names a departure in its beacon, and waits for the hot standby's answer. A standby that has signed that frame otherwise takes over, and one that has not stops its spares until the next landmark | The leader took any fresh ballot for leave to sign late | `late-frames-meet-spares` | A round trip between the sources at each hold-up or loss |
| With no picture in common, a takeover waits 10 s, unless `encoder_delay` is stated or the stamps run on within a second | A slower encoder, or a muxer that stamps anew, showed moments again | `slower-backup-encoder-repeats`: 35 repeats, and now none | Those 10 s, by default. The lab states the delay where a world's second encoder has no lag |
| A restarted source waits out the vote that it may have cast, and a leader relies on that vote for 50 ms less than the term | Leases overlapped | A test in `lease` | Up to 0.95 s more, if the other source is not heard |
| A feed that nobody has taken has a roll with no seats, whose ties the first source wins. It binds nobody once a taker has been mute for 3 s, as 0.4.0's are | A split had two leaders | `Roll.OfAFeedThatNobodyHasTaken…` | `take-lease`, if the first source has died by the first match |
| In sound alone, a shortfall that only the PCR shows is a `hole` | A pause was logged as a gap | `sound-pause-at-constant-rate-false-gap` | Such a loss has no size. The test that demanded one now demands the `hole` |
| A follower shows a roll that it has proposed, and takes it as agreed once the leader calls by it | An author that lost the lead at once kept both rolls for good, and no voter was ever seated. An independent check found it | A test in `lease` | None |

## The sweep

It ran once, after the rules above, at 1 Mbps. The `mixed` and `takeover` worlds had at most one relay and one edge in a region.

| kind | seeds | wrong | missed | not played |
| --- | --- | --- | --- | --- |
| `mixed --any-options` | 200 from 90000000 | 1 | 12,965 | 113,659 |
| `takeover --any-options` | 200 from 90001000 | 2 | 45,029 | 182,667 |
| `splits --any-options` | 200 from 90002000 | 5 | 15,365 | 133,853 |
| lagging `splits` | 200 from 90003000 | 3 | 20,979 | 117,749 |

An independent check brought five more `splits`, from 7700119. Fourteen of the sixteen were the product's, and two the checker's. The rules were not measured alone, but for the world that each closed.

| rule | what was wrong | world |
| --- | --- | --- |
| A source that gives way tells the last numbers that it committed | It told its newest, which a stalled source does not trust, so its edges stayed above the holder's count | `stalled-source-hides-its-count`, 90002133 |
| An edge that must count above the feed does so in whole steps | Twins that had stopped at different frames shifted by a few datagrams from each other | `twins-stop-at-different-frames` |
| Every loss is a departure, until a frame is signed | The frame after the loss was skipped, and the next one went out with the moved count | `count-moves-beside-spares`, 7700248 |
| A takeover's first stamp is not a second behind any that was lately heard | It came from a source that had begun its own timeline, and edges held their stamps for 10 s | `stamps-from-another-timeline` |
| A loan stops at the lender's new sender | That was another muxer, so the borrower's own input brought the same pictures again | `loan-crosses-lenders-new-muxer` |
| Pictures whose time a loan has used are skipped | Fourteen of a quicker leg left in one instant | `loan-overtakes-a-quicker-leg` |
| A loan voids a cut's count of skipped pictures | They were logged as a gap, though they had played | `loan-fills-a-counted-cut`, 7700119 |
| A cold start counts at least the pictures that it passes over | It counted by time, and a burst takes none | `cut-in-a-burst-is-unlogged` |
| A restarted source with several legs takes stamps up to 11 s behind for its own stream, and heeds the horizon | A leg that was 3 s slower passed for a restarted encoder | `restart-on-a-slower-leg` |
| Video with no start, between a silence and a new run, is skipped | Its counter followed on by chance | `tail-of-another-run-plays` |

With all of these, none of 160 further worlds was wrong: 40 of each kind, from 90010000, 90011000, 90012000 and 90013000. The 40 `takeover` worlds missed 19,732 frames, and 19,642 before any rule of this entry.

| 30 small plain worlds | missed before; after | not played before; after |
| --- | --- | --- |
| `mixed`, from 90100000 | 1,729; 1,729 | 6,120; 6,120 |
| `takeover`, from 90101000 | 1,857; 1,895 | 6,818; 6,920 |
| `ailing`, from 90102000 | 1,932; 1,714 | 7,072; 6,807 |

## The checkers

An independent check found two that were looser than they need be.

- **The audit** excused a split's smaller side until 2 s after the heal even if the edge had played again, counted dead nodes as voters, and gave those frames no figure. It now ends each stall at the edge's next frame, counts the nodes that run, and reports `frames lost in splits`.
  It ran once, with `--only split --mbps 2 --no-srt`, on a machine with twice as much work as cores. The main feed missed nothing, and lost 1,490 frames in the split. The second feed broke two promises:
  one edge missed 45 frames just after the heal, and one behind a download gave way for 800. Neither was traced.
- **The lab** let any `hole` in a world with fallback legs earn a step in time. A source must now have logged a change of leg as that frame came in.

Two of the lab's rules refused an honest `hole`, and are eased. An independent check has read both, and narrowed the first. The frames still count as missed.

- A `hole` will do where the leader has logged a change of leg, its legs are not merged or carry a still, and no edge played those frames. In 90000084 it had not merged two legs of a still, which the checker took for merged.
- A reconnection is looked for by the record's times too, which may hold the leg's lag already (7700222).

## What failed, and wrong guesses

- **A standby that was on time simply stopped its spares.** The leader then signed the rest of its burst late, and a thawed leader's frames left unevenly. Now the leader gives way.
- **A restarted source waits the whole term.** `controls` was back after 3.6 s, since its keyframe comes exactly a second after the start. The 50 ms were chosen for that. With keyframes 2 s apart and the other source dead, about half of all restarts will still miss the 2 s.
- **Every restart waits.** `takeover` 9600017 then missed 391 frames, so a leader that is back within 0.5 s does not.
- **No vote for 0.5 s after leading**, which would make that exception sound. A second half's kick-off lost 14 frames.
- **Asking the standby at a loss only when the leader was alone** closed neither of its two worlds.

## Left

| what | why it stays |
| --- | --- |
| `spare-beside-a-new-muxer` | By the logs, the first frame in which two muxers differ did not reach the standby before it signed a spare. It was not traced further |
| The looped multiplex, and the jump that reads as a step back | Neither shows in any world that we have, and neither was traced |
| Lost sound on raw UDP in a split | Only the next sound shows it. To withhold it, no pair on raw UDP could be hot |
| A restart within 0.5 s | Above |
| A muxer whose stamps hide its lag | To wait there too would cost 10 s whenever the standby is the first to return from a power cut |
| The padded stop | To withhold it costs every slide, and the last picture of every clip, of ffmpeg's default stream. It was not tried |
| `pause-beside-a-loss` | To withhold the count, no loss could have a size on any bill. It was not tried |
