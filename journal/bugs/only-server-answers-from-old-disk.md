# An only server answered from an old disk

- **Found by** an independent check of suspected losses.
- **How it showed.** It was cut off, and took two commands. They undid a confirmed withdrawal that both edges held.
- **Cause.** A source with a plan never thought that it might be cut off.
- **Fix.** It stores which edges it left copies with. One must have a change before `Done`, and it must hear them all after a start. See [who-may-answer.md](../who-may-answer.md).
- **Tests.** `RandomKeepers`, `SmallSet.AnOnlyServerConfirmsAndCatchesUpByItsEdges`, and the case `only-server-answers-from-old-disk`.
- **Cost.** While all those edges are down a change ends as unknown. After a restart, commands wait for each of them.
