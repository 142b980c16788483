# The tests of bills, commands and status, and their limits, read by someone who changed none

This is an independent check by a model, of what changed after 0.4.0 with [missed entries](missed-entries.md), [unknown time](unknown-time.md), [answers that hold](answers-that-hold.md), the status and [the steady clock](steady-clock.md).
Verdicts come from reading each difference.

## The tests

| tests | verdict |
| --- | --- |
| `slow-date-hides-match-from-report` | **Eased, and put back.** Unknown time passed for unrecorded in every form. Only `soon` reports early enough for that, so only it now allows it |
| `PlanInOutageTest` | **Eased, and put back.** It had lost its checks of the match's name, and that the former part is dated no later than the new times. Its other changes follow from the log's dates, and it checks an end in every row |
| `RandomOutputs` | Sound. Missed and unknown frames must add up exactly, and the missed are exactly those that were not sent |
| Two tests in `OwnEntriesTest` of an edge's record alone | Stricter. The old assertions stand once a source's entry is added |
| The account's random test, `RandomKeepers`, the twins' random day, the tournament's kinds | Stricter, with the old draws |
| `OldDiskAndOldEdge`, `SmallSet`, `HalvesThatNeverMet` | Sound. Each now demands a refusal where a `Done` could fork the log, and the fixture's old steps have a test of their own |
| `SeenPlans`, `RemoteLatency`, the call that is given up, the forbidden slate, the switch to the same feed | Replaced with the behaviour, and as strict about the new |
| Five scripts that admit a spare later, `feed-names-are-public`, `ProcessCluster`, the relay behind a forwarded port | Only the set-up changed. Their verdicts and triggers are the same |
| `removed-venue-loses-its-seal`, `restored-desk-misses-operator`, `description-holds`, the early output | Stricter |
| A site that the plan drops; the fixtures of the status, the metrics and the pages | As strict |
| The runner's check of open scripts | As strict. The sets must still be equal, over two pages |
| The deleted script on 0.3.0's drain | Sound. It judged a program that cannot be changed |
| Tests in real time, which lost their excuses for stalls | Stricter, every one. No skip or allowance is left in those that were read |
| `UdpInput.HandsOverNothing...` | Replaced for a sound reason, since a flood could keep it for minutes. It still races a sender against each turn, but with fewer datagrams. Nobody has shown that it still fails without its mend |
| The packager's test | It waits 9 s in place of four segments, which only the steady clock makes safe |

## The arguments in the limits

| argument | verdict |
| --- | --- |
| Twins that both lose their disks | **It did not hold.** Nobody knows the old numbers, but a wait of a second keeps any from coming again so soon, and a lone twin already waits that long. [Mended](twins-compare.md#both-lose-their-disks) |
| A count by time is a few percent off with lumps | **It did not hold.** The doubt can be called unknown. [Mended](unknown-time.md#what-an-independent-check-left) |
| A host that goes back from a bad `listen` | Holds, but was not there. Added |
| What no keeper can know | Holds. In each row that is done, every store in reach is as it was before the change. Two restores were no such case, and are [mended](answers-that-hold.md#two-restores) |
| A cut-off source, a late `end`, a late `slate on` | They hold, given that sites must play while keepers are dead. Leases on rights would mend them, and darken every site at the keepers' death |
| An unknown `switch`, a keeper that votes twice, an empty edge, a held-up call | They hold. The two worlds send the same packets |
| A lone twin | Holds. To wait without end would darken a site whose other host is dead |
| Uneven paths and fast oscillators | They hold. The second rests on the promise of a restart within 2 s |
| Slow pictures, a dropout in a restart, SRT's last frames, a revoked edge's last entries | They hold, and none bills a frame. The time is shown as without input, unknown or unrecorded |
| A decision's date in a source's absence; an older copy of a whole record | They hold. Nothing else bears a date, and a seal cannot show what came after it |
