# A RIST output grew without bound

An independent review found it, in librist. The sender is now our own and keeps only its buffer, which
`Flow.TheSenderKeepsOnlyItsBufferAndNoRequestMultipliesTheFeed` holds.
