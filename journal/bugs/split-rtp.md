# RTP and HLS numbers after a split

Found by an independent review: after a split with unequal input the RTP sequence stepped back, and a restart inside one gave segments two numbers (`split-hls`).
Mended by [numbering at signing](../numbers-at-signing.md). `Numbers.NeverStepBackOrNameTwoContentsWhenSourcesAreParted` holds it.
