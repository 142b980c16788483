# Wording the refusal of a rights file ended the server

Found by an independent check of the stated sizes.

**Showed.** With 2,000 sites and 250 matches of 16 feeds, a reload of a file that would undo one sale ended the source as `stuck`.

**Cause.** To say what each edge keeps of a lost right, it listed every period of every feed of every edge.

**Fix.** Equal grants have one number in both tables, so only those that differ are looked at. What is kept is worked out for the edges that a loss names, once for all with the same holders.

**Test.** `sizes/refused-rights-end-server`.
