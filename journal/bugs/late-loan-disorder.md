# A late loan took a source's input back

- **Found by** an independent check of the record. With two sources and input dropouts of 60 ms, edges played 116 to 198 pictures twice in 65 s.
- **Cause.** The splicer gave up on a loan, and at the next silence took it after all, without asking whether the output was past it.
  A first mend remembered the last hole that was given up. It still let one equal packet prove a place.
- **Fix.** One rule for loans and legs (`ts::Anchors`): only a picture's first packet names a place. A packet's *trail* hashes all from there
  on, so equal trails are one place, even in padding. Across a hole, a place is carried only forward, within one picture, by a video packet
  that is unique, or by an exact count. A copy that is not placed goes on only with what is proven new, and the framer is told of a loss.
  `ts::RepeatGuard` then drops any picture that has passed before, ahead of numbering and signing.
- **Tests.** `InputLoansTest.NoLossAnywhereMakesTheOutputGoBack` and `GoingBack`.
- **Cost.** Loan messages are 9 bytes longer. Where both inputs break at once, the wait is for proof and no longer ends when counters fit.
- **Wrong guesses.** That a packet which is absent from what a copy lacks must be later: not if that stretch has a hole. That a picture later
  than the last one passed is ahead: not if a headless scrap has followed. That fitting counters show which copy goes first: one time in 16 they
  fit by chance. The first test, on 81 patterns of loss, raw and RTP, showed each of these, and none at the end.
