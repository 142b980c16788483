# decoder-name-moves

**Found** by an independent check of `f0c82e3`. Its case: An edge sends RTP and RIST to a decoder by name. The decoder comes back at another address, and the name follows it. Nodes look names up again every 30 s, so both outputs must reach the new address within 40 s. `control` uses SRT.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/outputs/decoder-name-moves.py` passes from there on. Its cause and its test were not written down for this bug alone.

Traced afterwards, from the code and the journal:

- **Cause.** Each transport chose its own addresses, and RTP and RIST looked a name up only when they opened.
- **Fix.** `io/lookout.h` watches the names of all transports.
- **Test.** `EachTransport.FollowsANameThatMoves`.
