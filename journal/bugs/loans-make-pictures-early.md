# Pictures that a loan brought left up to 34 ms early

- **Found by** the random worlds with `--input-dropouts --recurring-content`: 51 of 150 `splits` had early frames, at every site alike, for about 300 ms each time.
- **Cause.** Two errors in the time that the splicer gives a borrowed packet, and the capture clock follows the earliest arrival. It was held to the arrival
  of the source's own next packet, but in a still picture the loan runs on past that. And where the lender had a hole too, the packet that the loan
  went on with got the time of one that was skipped.
- **Fix.** The bound is the source's own next picture, and the step is to the packet that is passed on.
- **Then** 36 of 150 `hiccups` with `--input-lag` too still had early frames, up to 350 ms: a loan from an input that is ahead was held to its pace only
  while none of the source's own packets waited. Now only a waiting picture lifts that.
- **Left.** A lender that is far ahead, and whose own packets came in a burst, as after an SRT reconnection, still dates them early (`hiccups` 21).
- **Tests.** `Input.PicturesThatALoanBringsKeepTheirTimes` and `ALoanFromAnInputThatIsAheadKeepsItsPace`.
- **Cost.** None.
