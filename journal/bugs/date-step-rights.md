# A step in the source's date moved timed rights

Found by a review of the code.

The source signed its own host's date. It now does so only while another host bears it out; see [rights.md](../rights.md).
`FeedsTest.ASourcesWrongDateMovesNoRight` holds it.
