# An input with the feed's pictures under new stamps aired them twice

- **Found by** an independent check of the mended takeover. 0.5.0 did not have it.
- **How it showed.** One encoder reached the standby 8 s late, with other stamps. Both sources died, and the standby returned. The site played 239 pictures twice.
- **Cause.** The standby judged a new input after half the latency, which is 0.6 s. The samples of what has aired are a second apart, so an input that began just after one matched none, and passed for another encoder.
- **Fix.** An input is too new to tell until it spans more than the samples' step.
- **Test.** `tests/cases/sources/restamped-input-airs-twice.py`.
- **Cost.** By calculation, another encoder whose input has only just begun can cut in 0.4 s later. The scripts with two encoders keep their bounds, run once each.
- **Left.** A step between samples can be up to a picture over a second, and longer where pictures are damaged. No script aims at that.
