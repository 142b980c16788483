# A restarted twin stepped back, and aired a frame under a slate

**Found by** an independent record of 32 faults and 31 commands, at a load average of over 100. It was seen once, with no control.

**How it showed.** A twin was down across a cut. Just after its restart, the channel's RTP number stepped back by 2,232. That frame was the match's, 0.25 s after the edge had logged that the slate was on. One source had been cut off at the command.

**Not reproduced, traced or fixed.**
