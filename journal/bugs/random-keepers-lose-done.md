# random-keepers-lose-done

**Found** by `RandomKeepers`, in simulation. Each world below is `control_test --gtest_filter='*RandomKeepers*/N' --gtest_shuffle
--gtest_random_seed=S`, written S/N.

**Two sources confirm apart (701/91).** Both keys were rotated during a partition, and each source learned only of the other's revocation. The standby
took the seat, and the keeper struck off its witness. A lone keeper whose seated key was revoked now goes on awaiting any other source, until that has
the entry with its new key, or the plan or the admitting key's folder shows that it is gone. `RotatedApart.*` shows it. My first rule also stopped the
standby, whose old key had never held the seat. To make the standby wait for the admitting key would be simpler, but would stop operators after every
plain revocation of a source.

**A log that is read late is dropped (745/21).** A relay could not read its disk, and meanwhile learned a lone keeper's longer branch. When it read
its confirmed log, `merge` turned that away for being lower, before `loses_to` was asked. The order in which two branches arrive no longer matters.
`ThreeServers.ALogThatIsReadLateOutranksALoneKeepersLongerBranch` shows it.

**An edge that is ahead vouches for an old disk (823/6).** An only server's disk was from before it had met any edge. It heard one, was cut off before
the copy came, and decided. Only an edge that is not ahead counts now. `Recovery.AnEdgeThatIsAheadVouchesForNoOldDisk` shows it.

**Figures.** Before these mends, 2,000 worlds lost 1 `Done` and 3 ended stuck, with 33,920 commands done and 8,857 refused. While they were made,
10,000 more lost 2 and 16 ended stuck. With all three, 2,000 fresh ones lost none and 2 ended stuck, with 33,864 done and 8,902 refused. The next
2,000 lost one, which is described below, and 2 ended stuck.
On the final code, 2,000 more lost none, and one ended stuck.

**Left: a lost `Done` (1017/99).** In a set of two that is admitted by hand, the source is cut off with an old disk. It is then handed the revocation
of the relay's last key, and knows of no new one. To revoke the other server is the documented way to go on without it, so it confirms alone. Only a
revocation that says that a later key exists could tell the two apart, and that is not built.

**Left: sets that need `keepers --renew`.** In most stuck worlds that I read, the only disk with an unconfirmed entry was lost after an edge or a
`.begun` file had seen it. That looks like the loss of a confirmed one, so the refusal is right. An only server could show edges no entry until one
has its copy, but a copy can take seconds, for which channels would hold frames. Two worlds are plain bugs. In 818/4, two relays hold different
unconfirmed branches of one lone keeper, and neither gives way. In 827/5, the first seating stands after two of its keepers have lost their voting
keys, one of them with its disk.

**Left: the rows of [limits.md](../what-cannot-be-known.md#what-no-keeper-can-know) that end in "is done".** I built no refusal for them. The first needs
the loss of every disk that had the change, and to refuse would stop each set after a power cut with its sites off. The third and fourth would stop a
new set's first command. The second could be closed if the holders of copies changed only with one of them as witness. An only server would then
confirm nothing whenever those three sites were switched off together, though others ran.

## A second pass

**The lost `Done` of 1017/99** had two causes. A revocation did not say that a later key exists. One that is made with `--keep` now does, and so does a reloaded plan
that keeps the server, which is then still awaited (`RelayRotatedWhileAway`). And nothing outside the state folder knew how far the log had come. A `.begun` file now holds the
rank of the last confirmed entry, and a server that is told of a higher one on its own log refuses. That narrows the first two rows of the limits to cases in which those files are old too
(`ThreeServers.ACommandsMarkShowsThatAllTheirDisksAreOld`, `OldDiskAndOldEdge.*`).

My first rule made a restarted source refuse after any revocation of its relay, until it heard an edge or the admitting key. That broke the documented way to go on without a dead relay, so I dropped it.
The new mark broke the same way in `keeper-that-gives-way-aborts.py`. So the admitting key's folder, by showing the other server gone, gives up what that had, and the source logs `change_lost`.
A mark also yields once its branch has lost a fork.

`FoundKeepers` keeps the worlds below, each of which failed before. I matched worlds to causes by reading their stories, and did not try the rules one at a time.

| worlds | cause | rule |
| --- | --- | --- |
| 2010/76, a lost `Done` | A new source took the seat of a rotated one that had got an old copy back | A lone source that is linked seats itself, since only it knows which edges to hear first |
| 2006/75, 2009/92, 2066/88 | An edge had seen a lone keeper's seating, which was lost with its disk | A seating hides no change, so nobody waits for it |
| 2030/60, 2030/81, 2055/56 | The mark of a log that was never confirmed did not name the relay that it had awaited | It does, so that relay's empty log shows that nothing is lost |
| 2063/1 | A relay insisted on a log that had only been begun | Such a log gives way |
| 2073/34 | Two sources took a vacant seat at once | The one with the command takes it |

| simulated | worlds | lost a `Done` | stuck | commands done | refused |
| --- | --- | --- | --- | --- | --- |
| before (seeds 2000 to 2079) | 8,000 | 1 | 15 | 136,534 | 35,158 |
| before the admitting key could give a mark up (3000 to 3029) | 3,000 | 1 | 0 | 50,781 | 13,161 |
| before marks of later generations counted (4000 to 4019) | 2,000 | 0 | 1 | 33,839 | 8,899 |

Since the first row, sets with no plan and an even seed rotate with `--keep`.

**Left.** 3024/26 loses a `Done` before and after. The source is installed anew, is cut off with a spare, and gets a command that brings no `.begun` file, so it has all the signs of a new set.
Seven of the 15 stuck worlds stay stuck, as do 818/4 and 827/5. In the seven, by their stories, an edge obeyed an unconfirmed change whose only disk was lost. I weighed going on once each holder has shown an older copy.
That would turn the refusal into a loss if the holders had changed meanwhile, so it is not built. A server whose key `apply` replaces is still not awaited until it has been heard with the new one.

An independent check then found that a mark of a later generation was ignored, so backups from before a renewal went on. They are now refused too (`ThreeServers.AMarkAlsoShowsThatTheyAreFromBeforeARenewal`).
It also found that a relay which `apply` had removed was awaited once its name was planned again (`relay-planned-again-is-awaited.py`). That is mended. After a removal by `plan` and a reload,
the files look just like a rotation's, so commands are unknown until the new relay runs.
