# Passing inputs and the lead to the next program

## The problem

A source's new program got 1.5 s of each media socket's datagrams, and otherwise started as after a crash. Independent checks of upgrades,
sources and connectors wrote seven scripts in which that cost every site frames, or a second of delay. The command reported success in each.

## What an input and a source hold

| state | what happens to it |
| --- | --- |
| UDP and RTP sockets, FEC ports, a named pipe | inherited |
| datagrams that wait for FEC, for a leg's shift or for the feed's times | the history is longer by that wait, and the upgrade waits until it is |
| the FEC datagrams, and the delay that was learned | in the FEC ports' own histories |
| which legs are on air, and each leg's shift | passed in `InputHandover` |
| the sender lock, RTP order, the legs' ledgers, tables, the open frame | follow from the history, which is lived through again at its own times |
| the epoch, its numbers, the line of time, symbols under repair | passed, as before |
| the clock | passed as before, but a leader now trusts it at once |
| the lead | the new program signs as soon as it has read the history, in an epoch just above the last |
| a standby's patience | one that signs spares takes over, as before. Any other is told to wait 1.26 s |
| links and children's orders | made afresh, in 2.5 round trips. If the latency cannot cover that, the upgrade is refused |
| SRT and RIST senders, a file's place | start again, as the manual says |

The new program leads at once only within a second of the handover, and only if its disk has every decision that the old one had.
Otherwise it starts like any restarted source.

## Options

1. **Pass every part's state.** Not tried. The merge, the ledgers and the framer would all become formats.
2. **Pass the merged stream.** Not tried. It has no room for what a faster leg has brought and is holding back.
3. **Work the shifts out from the signed frames.** Not tried. It would also serve an upgrade from 0.3.0, but cannot tell a leg's shift
   from the source's own offset, and the two are given back at different rates.
4. **Replay, and pass the few numbers that a replay cannot find.** Chosen.

## Figures

Simulated: frames missed at the worst edge when a lone source is upgraded, in three seeds. 0.3.0 had one seed.

| the source's children | latency | 0.3.0 | now, with the refusal taken out | now |
| --- | --- | --- | --- | --- |
| a relay beside it | 250 ms | 6 | 0, 0, 0 | upgrades |
| two relays at 100 ms | 250 ms | 12 | 6, 5, 8 | refuses |
| | 350 ms | 5 | 0, 0, 0 | at the limit |
| two relays at 370 ms | 900 ms | 14 | 8, 7, 7 | refuses |
| | 1.2 s | 0 | 0, 0, 0 | upgrades |
| those, and one beside it | 900 ms | 0 | 7, 8, 8 | refuses |
| two edges at 370 ms | 1.2 s | 11 | 0, 0, 0 | upgrades |
| the same with 7% loss | 1.2 s | 18 | 3, 2, 0 | upgrades |

## Cost

- An upgrade takes longer by what the input holds back, which is 10 s at most for a leg.
- If a leader dies in the seconds before its handover, a standby that signs no spares takes over up to a second later.
- Far relays beside a near one sometimes got through under 0.3.0, since the near one lost its parent too and they all changed places.
  That upgrade is now refused below about 1 s.
- The refusal leaves no time for repair, so on a far and lossy path the last row's few frames can still be lost.

## Left

- A source that hands over just as it wakes from a pause of 0.8 s lost 3 frames in a simulated seed, as it did before.
- The lab's checker calls it `two_leaders` when a standby takes over in an upgrade, though only the standby signs.

## Wrong guesses

- At first any leg that kept the stream's times could begin. In 1 of 60 seeds the slower one then took over from a held leg, and the line
  stopped catching up. Preferring the fastest did not help (2 of 60). Other legs now wait until the first picture is on air.
- At first only the legs on air had their shifts passed. One that came back just afterwards was then believed at its first sample, and
  frames left 15 ms early for half a second in 2 of 60 seeds. With both mends, 300 runs with legs passed.
- The histories were first sorted by arrival alone. On real processes at 40 Mbps each upgrade then damaged two or three pictures, since arrival times
  need not rise across the handover, and the sort reordered a leg. The scripts' slower feeds and the simulator had not shown that.
