# After a cut, a caller went to its name's other address first

- **Found by** an independent check of the clients: a cut of 6.3 s cost a RIST decoder 12.1 s.
- **Cause.** Each call went to the next address, even from the one that had worked, and RIST waited 6 s at each.
- **Fix.** The address that last answered gets the first call and every second one. RIST gives the others a second each.
- **Test.** `EachTransport.ACallerGoesBackFirstToTheAddressThatAnswered`.
