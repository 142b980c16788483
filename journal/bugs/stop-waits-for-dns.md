# A stop waited for silent name servers

- **Found by** an independent review: 15 s of dark, until the service's SIGKILL.
- **Cause.** Each input's and output's thread was joined, and one sat in `getaddrinfo`.
- **Fix.** A look-up has a thread of its own, which nothing waits for. The stop now takes 0.1 s.
- **Test.** `EachTransport.KeepsItsLastAddressAndStopsWhileNameServersAreSilent`.
