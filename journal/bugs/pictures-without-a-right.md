# The status port gave pictures to hosts with no right

**Found** by reading, and listed as a known issue.

**Showed.** Any host on a private network got thumbnails, as did any that sent a name of `status.names`. So they also got the monitors' URLs, whose tokens open the whole feed.

**Cause.** An address and a name stood in for a login.

**Fix.** Only loopback goes by those. Any other host needs one of `status.tokens`, which the wall keeps in a cookie.

**Tests.** `StatusSite.GivesNoPictureToAStranger`, which used to expect both of those answers, and `ShowsAnotherHostPicturesOnceItHasOpenedTheWallWithAToken`.
The guide's test opens its wall with a token.

**Cost.** A wall on another machine shows no pictures until it has a token, and says so. A proxy on the source's host still passes pictures to whoever it lets in.
