# fill-freezes-stamps

Found by an independent check of the clients. It has the cause and the fix of [rtp-stamp-freezes](rtp-stamp-freezes.md), for an output with `fill=1`.
