# Where the time goes

## The question for separate machines

`package` has the tournament's bytes but seven sites, and `whole-tournament` has its 942 hosts only in the simulator, where a source's work is free. One machine cannot run
942 hosts with their feeds' frame rates. So: **with every host, feed and frame of the tournament, but thin frames, is a server's one thread still the limit, and which hosts are last?**
A first run on a dozen machines finds how many packets their network carries.
