# One source's input: a size only where it is certain

All figures are simulated. A world is *wrong* if it has any breach but `missed`, `slow_recovery` and `flooded`.

**Problem.** [The sweep after the lease](sweep-after-the-lease.md) left eleven wrong worlds that one source's input explains, and the open cases had nine more.
To find other causes first, 300 small worlds were run before any change: `mixed --any-options` from 82510000 and `takeover --any-options` from 82520000, 150 of each. Eight were wrong.
Each cause below was seen in a print of every frame's capture, stamp, traits and leg.

We had hoped for one cause. There were three common ones, and one of those was in the checker.

## The rules

| rule | what was wrong | worlds |
| --- | --- | --- |
| A new sender's loss has a size only if its stamps and its silence agree. Otherwise it is a `hole` alone | The lesser of the two passed for "surely lost". An encoder that stops for 3.9 s, and starts with stamps just ahead, has lost nothing | 81002035, `restart-passes-for-a-loss` |
| A leg that has yet to be measured is timed by the copies that it has brought, if two that are 20 ms apart agree. It never steps the line back | Such a leg counted as level. Its repairs were up to 67 ms late. When it went on alone, the line moved 31 ms later, or 174 ms back | 81003083, `unmeasured-leg-repairs-late`, 82510101, 82510105, 82510130 |
| An RTP leg that returns keeps its place if no raw leg has supplied anything meanwhile, and nothing has aired for 190 ms | The merge doubted the common count after any long loss, so two RTP legs that dropped out together caused a cut, and a `hole` for a known loss | 81006108, 82520019 |
| The step after a stream's first two fields shows no loss | With no period known, it untied the raw leg, and a slower one timed two fields 12 ms late | 82520147 |
| A loan forgets its counters at a loss | Another program's counter showed the same loss a datagram later. That passed for a new one, so the splicer left out the rest of a whole frame | 81002180, `loan-in-a-multiplex-is-partial` |
| A loss before a picture that shows no clock is a `hole` there | The next picture's clock counted it, one frame too late | `mixed` 567 |
| A step of two pictures just after a seam is a `hole` | It took three, since the new run may have half the rate. Such a run now gets one needless `hole` | 81007142 |
| In even sound, a pause with room for one more frame is a `hole` | It took 500 ms, and raw UDP hid three frames in 16 packets | 82510041 |
| A file that loops keeps its schedule through a freeze of up to 2 s | It went on from where it was after 500 ms, which is too short for edges to log a stall | `slate-leg-pauses` |
| A fallback waits while it may be behind: if it shows what recurs, if all that it has brought fits in a hole, or if the leg on air may have leapt ahead | Other stamps, or none, could not place it | Two new tests, and `RandomLegs` 17 with reloads |
| Padding ends no picture of a muxer that has padded inside one in ten minutes | More padding than before passed for an end | A new test |

## The checker refused honest holes

In 81003113, 81003146, 81003167, 81002050, 81006156, 82510115 and three shrunk worlds, a restarted encoder's first pictures were passed over, and edges logged a `hole`.
Their stamps lay in a recent break, so they might have been a slower sender's copies of what was lost there. To number them would be a guess, so the product is unchanged, and the checker now takes that `hole` if no edge played them.
It does the same at a cut from a leg that is held up, or to an RTP leg that is not merged (83000054). They still count as missed: up to 150 in these worlds. The false gaps that followed were the checker's counting on, as we had guessed.

## Results

The rules were measured together, and none alone. The fresh worlds are `mixed --any-options` from 83000000 and `takeover --any-options` from 83001000, 200 of each, made small.
Both sweeps were run before the rule for the first two fields, the 190 ms and the checker's last change. The fresh one's program also had that hour's changes to seats.

| worlds | wrong before; after | missed before; after | not played before; after |
| --- | --- | --- | --- |
| The 300 that were mended against | 8; 2 | 9,014; 9,110 | 127,748; 126,875 |
| 400 fresh ones | 6; 4 | 12,023; 11,900 | 208,310; 208,020 |

Of the four, 83000054 was the checker's. The others need two sources: 83001060 repeats a lagging backup encoder, 83001105 keeps an old offset after a cut, and 83001173 has one RTP header that differs.
All three keep every promise but frames since [coasting ended](no-coasting.md), though the last may only have drawn otherwise.

The 1,000 worlds of `RandomLegs` play 569,086 pictures for 571,116, which is 0.4% fewer. Two of the three waits of a fallback cost one of its ten tests 383 of that.

## Not mended

All but the first were [taken up later](last-wrong-inputs.md).

| world | what happens | why it stays |
| --- | --- | --- |
| `hiccups` 7910006 | The encoder leaves out 13 pictures, and the next 8 are lost. The gap has 21 | We had blamed a source that stood still, but the pause is the encoder's. Any loss can hide one, so the only other answer is to count no loss on any input. An independent check has made it [a known issue](changed-tests-after-coasting.md#the-limits) again |
| 81006019, 82520029 | A leg is held up for over 700 ms between a whole picture and the sound or null packets that end its frame. The picture plays, and the rest is a logged gap | It is the last row of the input's limits, and the checker still calls it `partial` or `corrupt`. To withhold it, every frame that ends a full datagram before a silence must be skipped: the last of one clip in seven. That was not tried |
| `RandomLegs` 1121 and 1385, of 3,000 further worlds | Scrambled pictures, few stamps or sound alone. A picture steps back after a reload, and in 1385 a scrambled one is changed without any | They were as wrong before these rules, and were not traced |
| The padded stop | A muxer pads inside a picture for the first time in ten minutes, and the input stops at that very packet | To withhold it costs every slide, and the last picture before every stop, of ffmpeg's default stream. That was not tried |

## What failed, and wrong guesses

- **No leg repairs before it is measured** was not built. Measuring takes three landmarks 100 ms apart, and two lossy legs must mend each other from their first datagram.
- **A fallback's own start does not show that it is another encoder.** We took that for the cause of `RandomLegs` 17. The rule broke six tests and left the seed wrong. The cause was a leg that aired 15 pictures with no stamp, so that no hole could be reckoned.
- **Only a raw leg makes the common count slip.** Two RTP legs whose datagrams differ in size do too. That form of the rule passed every test and sweep, and repeated a piece of sound in three of 300 further `RandomLegs` worlds.
- The first form of the padding rule took a padded first packet for padding inside, and cost a frame at each round of a loop.
- A count of cuts for the report was dropped, since edges now record each `hole`.
