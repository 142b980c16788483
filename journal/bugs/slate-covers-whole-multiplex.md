# slate-covers-whole-multiplex

**Found** by an independent check of the connectors, on real processes of `4bfc606f`.

**How it showed.** A feed has two programs and a slate. The first program's video stops, and the second's goes on. Right outcome: the leg still brings
pictures, so the slate stays down and the second program loses none. With `control` the feed has no slate.

**Seen.** The slate replaces every program for 4 s. The site lacks 101 of the second program's 276 pictures, and no gap is logged. 4 runs of 4. With
no slate none is lost (2 of 2).

**Cause (by reading).** `Legs::play_slate` asks `LegChooser::has_pictures`, whose ledger follows only the main program's PID
(`LegPictures::choose_pid`). `Tables::note_unit_start` (src/core/ts/tables.cpp) moves to the next program only after 120 of its pictures, which is 4.8
s at 25 a second, while the slate waits 1 s. `StreamHealth::time_without_pictures` already counts every program's video.

**Fix.** The slate has left the legs ([slate-at-the-leader.md](../slate-at-the-leader.md)). It stays down while any program of any leg brings pictures.

**Test.** `tests/cases/inputs/slate-covers-whole-multiplex.py` shows it.
