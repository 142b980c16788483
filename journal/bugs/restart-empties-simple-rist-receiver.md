# restart-empties-simple-rist-receiver

**Found** by an independent check of connectors, on real processes. **It is open.**

**How it showed.** An edge sends to librist's `ristreceiver` with the simple profile, and is restarted with its state folder. It comes back with other ports, and
about five seconds later the receiver loses its whole buffer. The edge logs nothing of that, and the report bills those frames as played.
Right outcome: from two seconds after the restart the receiver gets every frame, or the report counts those that it missed.
With `control` both ends use the main profile.

**Cause,** by reading. Only an upgrade keeps the ports and the flow (`SentFlow::hand_over`); the state folder has neither. librist empties its buffer as the old peer times out.

`tests/cases/connectors/restart-empties-simple-rist-receiver.py` shows it.
