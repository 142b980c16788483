# other-feeds-port-closes-dropped-leg

**Found** by an independent check of the mends to slates and applied plans, on real processes of `cc16a2d7`.

**How it showed.** A source has two feeds, whose inputs are the same port of two addresses. A plan moves one feed to a faster leg of its encoder, on
another port. The other feed is unchanged, and can never get what the dropped leg brings. That leg is closed at once all the same. Right outcome: the
dropped leg is read until the new one is placed, and the site loses no picture. In `control` the other feed has another port.

**New.** f41458b4 ("Stop reading a dropped leg that another feed is given"). The last release loses nothing (2 of 2).

**Seen.** `final` moves from 127.0.0.1:5000 to a leg that is 1 s faster, on port 5010. `studio` stays on 127.0.0.2:5000. The site loses 50 or 51
pictures (3 of 3 on quiet cores; 1 of 3 when they were overloaded). With `studio` on another port, none. By reading, multicast groups that share a
port are alike.

**Cause (by reading).** `Input::State::give_way_to` (src/os/io/input.cpp) uses `StreamUrl::may_collide`, which ignores a listener's address.
`FeedEnds::add` passes every other feed's inputs, even those that were open all along.

**Not yet mended.** `tests/cases/inputs/other-feeds-port-closes-dropped-leg.py` shows it.
