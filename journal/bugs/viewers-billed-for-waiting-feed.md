# A channel with only viewers was billed for a match that waited

**Found** as a lead by two independent checks, of channels and of connectors.

**Showed.** A viewer watched one of two overlapping matches. The other had 300 frames played and no standby.

**Cause.** The channel told the record which feeds waited only if it had an output.

**Fix.** It also does within 10 s of a viewer. With neither, every feed is still on offer to viewers, and counts as before.

**Tests.** The script of this name, and `SiteChannel.ItsViewersAreBilledForOneFeedThoughItHasNoOutput`.

**Cost**, by reading. Such a channel is now billed as one with outputs is. So if it is watched as it starts during a match, its wait for a keyframe counts as missed.
