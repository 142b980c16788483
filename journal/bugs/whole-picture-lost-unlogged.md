# whole-picture-lost-unlogged (open)

**Found** by an independent check of the viewers' fixes. On raw UDP a lost picture gets no gap if the next counter is 0, nor do further losses within 64 pictures: 5 of 8 in one run.

**Cause.** A counter of 0 is taken for a muxer that counts each picture from 0.

**No fix has been tried.** `cases/whole-picture-lost-unlogged.py` shows it, as an expected failure.
