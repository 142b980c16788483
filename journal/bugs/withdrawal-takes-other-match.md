# withdrawal-takes-other-match (open)

**Found** by an independent check of the rights' fixes, which caused it. A withdrawal of one match and a grant of another, given at once, both say Done, and the site stays dark.

**Cause.** A removal's subject leaves out the period, so it beats every crossing grant of that feed. It was made so to stop a failed grant from undoing a withdrawal, which was a leak, and worse.

**No fix has been tried.** `cases/withdrawal-takes-other-match.py` shows it, as an expected failure.
