# `live.ts` goes on between keyframes after a change of sender

**Found** by an independent check of the clients: 66 to 76 pictures of a second encoder came without their keyframe or parameter sets.

**Cause.** A discontinuity broke the stream only if the epoch changed too.

**Fix.** `StreamGate` takes any discontinuity for a break. Looking for the same mistake showed another: across two epochs, consecutive numbers can hide a picture. There the stamps now decide, as they do for HLS.

**Tests.** `StreamGateTest.WaitsForAKeyframeWhereTheInputStartsAfreshInOneEpoch` and `...WhereANewLeadersNumbersHideAPicture`.

**Cost.** An encoder that jumps its time base in mid-group, and goes on with the same pictures, now costs `live.ts` the rest of that group, as it already did HLS.
