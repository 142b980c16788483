# restart-onto-slate-steps-hls-back

**Found** by an independent check of the connectors, on real processes of `4bfc606f`.

**How it showed.** Six seconds after its encoder began, the only source restarts, and its input is cut for 2 s. So it comes back on its slate, and
then returns to the match. It is a race, so the encoder runs up to three times. Right outcome: HLS numbers go on, and viewers get the match as soon as
the decoder does. With `control` the encoder's stamps begin at 1000 s, far from the slate's.

**Seen.** The media sequence goes 100011, then 25. HLS lacks 249 of the next 300 pictures, and answers 503 for 2 s, at both edges tried. UDP plays on.
A race: the script failed 3 of 3 (it tries three times); control passed 2 of 2.

**Cause (by reading).** The slate's run leaps by 100,000. When the match returns, `Marker::count_from` (src/core/marks/marker.cpp) finds the old
process's numbering `is_in_hole`, because `Numbering::time_since` compares the match's DTS with the slate's, and `carry_on` adopts the old numbers.
`Packager::follow` then refuses them for 10 s.

**Fix.** The slate has left the legs ([slate-at-the-leader.md](../slate-at-the-leader.md)). The numbering forgets the stream's stamps at each of its ends. The script passed afterwards, but the race was not traced again.

**Test.** `tests/cases/viewers/restart-onto-slate-steps-hls-back.py` shows it.
