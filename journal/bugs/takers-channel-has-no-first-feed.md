# The channel of a taker was silent for want of a first feed

Found by an independent check of hubs and one of rights.

**Showed.** 0 of 225 frames once any match was in the plan, and 0 of 80 of a feed that a command had granted.

**Cause.** The default went by the whole plan's matches, and by its rights alone.

**Fix.** It is the first feed that the taker has with no end, or that has no matches, and the hub chooses again if the taker lacks that one. So a standing feed now also plays before a taker's first match.

**Tried first.** Only feeds without matches, and staying with the feed that was on. A check of that found that booking tomorrow's match darkened the channel, and that a restarted hub chose another feed than its twin. Any right to a feed was too wide: `takers/one-address` then billed six frames of a slot as missed. The price of having no memory is that the grant of an earlier feed changes the channel.

**Test.** `hubs/first-match-darkens-other-takers-channel`, `rights/granted-takers-channel-stays-dark`, `sales/booked-match-darkens-standing-takers-channel` and `sales/upgraded-hub-changes-takers-channel`.
