# A reloaded output took a neighbour's memory

- **Found by** an independent check of the fix in `offset-reload-repeats.md`. With two named decoders on one port number, one lost 24 frames
  unlogged, which that fix had caused. And a newcomer took another's RTP count (`reload-gives-count-to-newcomer`).
- **Cause.** A name may stand for any address, so each new output took from every old one on its port, in the order of the list.
- **Fix.** Old and new are paired first, the likest pairs before the rest, and each takes only from its own.
- **Test.** `Reload.EachOutputGoesOnFromItsOwnFormerSelfAndNotFromANeighbour`.
