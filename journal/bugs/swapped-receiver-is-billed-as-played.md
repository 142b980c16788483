# What a swapped receiver still held was billed as played

**Found by** an independent check of hubs.

**Showed.** Two receivers together got 427 frames, and the statement had 493 played and no gap.

**Cause.** An output kept one account for all its receivers, and saw a hang-up only when the last had gone.

**Fix.** Each connection has its own `Confirmations`, and a frame is played if one that was sent it lasted until it was due there. That replaced the SRT writer's count of who might still get a frame.
The same mistake was in two more places. An output that calls never told of its connection's end. And a hub that was frozen across a hang-up counted all that fell due meanwhile, which is now unknown.

**Test.** `Connections.AFrameIsPlayedIfOneThatWasSentItLastedUntilItWasDueThere`, on 200 seeds. The script now has 427 played for 428 got.

**Cost.** A frame's fate is told up to 28 ms later.
