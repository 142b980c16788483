# A reload of the input waited for silent name servers

- **Found by** an independent review: every site dark for 15.5 s after a dead leg was taken out.
- **Cause.** All legs were closed before any was opened, and one of them sat in `getaddrinfo`.
- **Fix.** A leg that stays is not closed, and a new one waits only for an old one whose port it needs. Look-ups run on threads that
  nothing waits for, and a name keeps its last address meanwhile, so a caller also finds a restarted peer without name servers.
- **Test.** `Reload.ALegThatStaysIsNotClosed`.
- **Cost.** A change of legs still counts as a restart of the encoder.
