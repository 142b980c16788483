# An edge's own date judges viewers' tokens

Found by an independent check of connectors.

**Showed.** With wrong dates, one edge refused a good token for 1.2 s, and another served an expired one for as long.

**Cause.** Not traced by us.

**Not mended.** The script of this name is an expected failure.
