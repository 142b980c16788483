# Two outputs that differed only in options were counted as one

An independent check of the record found 1,200 of 600 frames played. Outputs were named by their URL without its options. They are numbered now
(`#2`), which `EachTransport.EachLegAndOutputHasANameOfItsOwn` holds.
