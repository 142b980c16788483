# One edge could raise the source's load without limit

Found by a review of the code.

A relay passed any child's firm reserve upstream. It now takes most of its children's word, and at least two.
`Lies.AnOverstatedNeedCostsTheSourceLittle` holds it.
