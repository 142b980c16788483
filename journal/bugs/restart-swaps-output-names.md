# Outputs that were spelled alike swapped names at a restart

**Found** by an independent check, whose report follows. `tests/cases/account/restart-swaps-output-names.py` shows it.

Two outputs that differ only in their options swap names at a restart, so `report --outputs` bills a decoder that missed nothing and credits one that never played.

**Promise.** docs/promises.md, `report`: it "counts what each site, host and decoder got".

**How it shows.** An edge sends to `srt://HOST:9000?streamid=main`. A reload lists a second stream id before it, which the server refuses. The edge is later restarted with the same file.
One decoder got 888 of 900 frames and the other none. The report has 476 played and 416 missed for one row, and 417 played and 382 missed for `#2`.

**Cause** (by reading). `Outputs::State::set` gives `own_name` the names of the outputs that stay, so after a reload `#2` goes by age, and after a start by place in the list. The record is kept by that name.
Taking the first of two away and restarting must rename the other in the same way (not run). Logs and metrics use the same names.

**How often.** 3 of 3; the control, with the new output listed last, passes. The last release has it too.

**Fix.** The edge stores each output's name with the notes on its receivers, and one rule (`name_outputs`) hands names on at a reload and at a start: each goes to the output
that is spelled alike and likest in stream id, interface, local port and shift, and among equals by order. So changing the options of `#2` while the first is taken away no longer renames it either.
Of a stream id, 16 bits of a hash are stored, and of a passphrase nothing. Names themselves are as before.

**Test.** `Restart.OutputsThatAreSpelledAlikeKeepTheirNames`.

**Cost.** The file of receivers has a second form. The first still opens; an older build takes the second for no notes.

**Left.** With no state folder, and at the first start after the upgrade, names go by the list. So they do in what an output logs before the state folder has been read.

**Not taken.** A name made from the options alone needs no storing, but would rename present outputs and show a hash of a secret.
