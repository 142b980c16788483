# A thread of normal priority could stop both playout threads

An independent review found it by reading. The locks that they share now lend their priority, which
`InheritingMutex.ItsHolderRunsAtThePriorityOfAPlayoutThreadThatWaits` holds.
