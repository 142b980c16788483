# A plan moved one sold match into another without a word

Found by an independent check of rights.

**Showed.** The final's buyer got 60 of 60 frames of the semi-final.

**Cause.** The warning read only the plan's rights, and the refusal only extra time.

**Fix.** `apply` judges new overlaps on the table that goes into force.

**Test.** `rights/moved-match-gives-granted-sites-another-match`.
