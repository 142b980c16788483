# A host at its limit of threads lost its node

An independent review found that a reload then threw. A worker that gets no thread now fails and tries again, which
`Outputs.OneThatGetsNoThreadSaysSoAndStartsOnceItCan` holds.
