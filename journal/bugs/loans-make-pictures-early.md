# Pictures that a loan brought left up to 34 ms early

- **Found by** the random worlds with `--input-dropouts --recurring-content`: 51 of 150 `splits` had early frames, at every site alike, for about 300 ms each time.
- **Cause.** Two errors in the time that the splicer gives a borrowed packet, and the capture clock follows the earliest arrival. It was held to the arrival
  of the source's own next packet, but in a still picture the loan runs on past that. And where the lender had a hole too, the packet that the loan
  went on with got the time of one that was skipped.
- **Fix.** The bound is the source's own next picture, and the step is to the packet that is passed on.
- **Test.** `Input.PicturesThatALoanBringsKeepTheirTimes`.
- **Cost.** None.
