# New rights in a large plan ended every server, again at each start

Found by an independent check of the stated sizes.

**Showed.** With 450 sites and 64 matches, one moved kick-off and a reload ended each server as `stuck`, 20 times in 25 s.

**Cause.** For a rights file, each server works out what every edge's channel has carried, so that the change alters no past.
It built each edge's offers twice before it looked whether an edge like it was done, and each build was quadratic in matches.

**Fix.** Edges are grouped first, by a digest of their grants, feeds, switches and stored past. Matches that are yet to be drawn are left out.
An edge whose grants stay the same is first judged by the matches that are on or that the change alters. The builds are linear.

**Wrong guess.** An edge that the change does not touch cannot simply be skipped. A timed right that is running has a past stored all the same, and every release must come to the same bytes.

**Test.** `Past.*`, which count offers, and `sizes/new-rights-end-every-server`. `Past.RandomChangesStoreTheBytesThatTheyAlwaysHave` compares 18,000 random changes with
the digest that 0.5.0 gives; 360,000 agreed too.
