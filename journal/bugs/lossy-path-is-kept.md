# An edge kept a relay whose path lost most packets

Found by the simulated test `flapping`, when an unrelated change drew other packets for it.

**Showed.** With 60% loss on the path from its relay alone, an edge stayed for 12 s and missed 218 frames. Release 4bfc606f missed frames
in 42 of 60 seeds, 4,202 in all (simulated).

**Cause.** Heavy loss is taken for a full line, and an edge does not move while its line is full.

**Fix.** It leaves a supplier that loses more than a burst does, if that one's probes are lost far more often than the backup's. One seed
in 40 then missed frames, 44 in all. My first guess was that the change to the feeds' shares had caused it.

**Tests.** `PartialFault.APathWithHeavyLossIsLeftLikeOneThatIsCut`.

**Cost.** Behind lines that really are too thin, frames not played in 20 seeds went from 17,139 to 17,505 with a policer, and from 16,471
to 16,252 with a queue (simulated).
