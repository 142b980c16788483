# Outputs that are taken away and put back can swap names

**Found** by an independent check, whose report follows. `tests/cases/account/returning-outputs-swap-names.py` shows it.

Two outputs that differ only in their options still swap names if one reload takes them away and a later one puts the same list back, so `report --outputs` credits a decoder that never played.

**Promise.** docs/inputs-outputs.md: "an output keeps its number through reloads". docs/promises.md, `report`.

**How it shows.** One decoder got 547 frames and the other none. The two rows have 274 played each, with 273 and 182 missed. The control has 540 and 0.

**Cause** (by reading). `Outputs::State::set` hands on only the names that this same reload frees, though `former_` still knows the earlier outputs. The stored names are only those of present outputs too.

**How often.** 2 of 2. The last release has it too: 528e1a1 did not bring it in, but added the promise.

No fix has been tried.

**Mended.** An output takes the name of the likest one that any reload took away. A restart in between still forgets the names of absent outputs.
