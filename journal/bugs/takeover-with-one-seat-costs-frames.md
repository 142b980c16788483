# takeover-with-one-seat-costs-frames

**Found** by an independent check of what clients send and get back, on real processes of `4bfc606f`.

**How it showed.** Two sources with one encoder each state an uplink of 1.78 feeds, enough for one relay, so the others attach below it. The relays
are on another continent. The leader is killed and restarted five times, at least 10 s after the other source came back. No line is throttled. Right
outcome: a leader's death costs a site at most 12 frames. `control` states no uplink.

**Seen.** 10 of 10 deaths on two seeds cost both sites 34 to 49 frames. With 2.0 feeds, 2 of 5 did; with 2.5, 1 of 5. With 3.3, 4.9 or no stated
uplink, none. With the seat at a near relay, 1.8 feeds lost none. The known issues have a kin ("little room to spare ... its last feeds"), in
simulation only; this is the only feed, with documented sizing.

**Cause (from logs; not traced in code).** Spares bridge only about half a second. The seated relay moves to the standby 0.75 s after the death
(src/core/pull/choice.cpp, "it fell silent"), and the standby leads at 0.93 s. The next 40 frames are "not received in time". Probably the backlog
cannot drain within the stated rate (`Seating::serve`, src/core/fanout/seating.cpp).

**Not yet mended.** `tests/cases/sources/takeover-with-one-seat-costs-frames.py` shows it.
