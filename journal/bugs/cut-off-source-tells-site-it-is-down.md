# A source that was cut off told a playing site that it was down

**Found by** an independent check of billing and the API.

**Showed.** Oslo played from the standby, and its page said `silent` in 5 of 5 calls.

**Cause.** Both sources led, and of two equals the first port won.

**Fix.** Of two leaders, the overview takes the one at which more sites play, and then the one that has lost fewer. In a split each has sites of its own, so the page of a site takes any leader that hears that site. A standby is not asked, since it hears of sites at second hand.

**Test.** `billing/cut-off-source-tells-site-it-is-down`, `Overview.OfTwoSourcesThatLeadItBelievesTheOneThatHearsTheSites`. No test has sites on both sides of a split.

**Cost.** None was seen.
