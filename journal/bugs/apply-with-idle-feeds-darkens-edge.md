# After any `apply`, an edge with many idle feeds went dark

Found by an independent check of the stated sizes.

**Showed.** An edge with 256 feeds, of which one played, went from 50% of a core to 100%, and lacked every frame.

**Cause.** Each feed that had not begun asked at each turn whether the host had its last part of the plan. Each answer unpacked and verified every page of that part.

**Fix.** The verified parts are kept until the host's own facts change or a notice comes. The edge stays at 50%.

**Test.** `sizes/apply-with-idle-feeds-darkens-edge`.
