# A takeover by another encoder in a feed's first 10 s darkened every site

**Found** by an independent check of sources, legs and slates. `tests/cases/sources/early-takeover-by-other-encoder-dark.py` shows it.

**How it showed.** The site was dark for 8.0 s.

**Cause and fix.** As in [restart-with-few-stamps-dark.md](restart-with-few-stamps-dark.md). The first entry was the tables that open the stream.

**Test.** `Darkness.EndsAtTheNextKeyframeWhenAnotherEncoderTakesOverEarly`.

**Cost.** None is known.
