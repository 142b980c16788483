# A loop that replaced an encoder behind a gateway went dark

**Found** by an independent check of the inputs: `feedin/loop-behind-gateway-goes-dark` played one round, and was then dark for 8 s.

**Cause.** A clip may loop only to a seam, and a leap of the stamps was one only if it went back.

**Fix.** A leap ahead that is a second longer than the time that has passed is a seam too. The script plays 1,200 of 1,200 pictures.

**Test.** `GoingBack.ToWhereTheStampsHadLeaptAheadIsALoop`.
