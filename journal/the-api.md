# The API is a process of its own, and a visitor like any operator

## The problem

Reports and match-day controls needed a shell on a node. A booking system could not give a right, and a taker could not see its own report without
seeing everyone's. Each rival that we looked at has an API with logins.

## Where it runs

| option | for | against |
| --- | --- | --- |
| In the node, as an `[api]` table | Nothing more to start | A port that faces the internet would share its memory, its locks and its fate with playout. A report's memory has no bound. The node's own HTTP server has no TLS, and one thread that may not block |
| Behind nginx | No TLS to link | Tokens would cross a plain port, and "never open" would rest on someone else's file |
| **A process of its own** | It can be killed, starved or upgraded on air. It can stand on another machine | One more unit |

Only the third was built. It reaches the log as `lockstep grant HOST:PORT` does, over UDP with an operator's key. The node's local socket was the first
idea, but the API would then die with one source, and whoever took it over could have the source sign. So `node` is optional.

Beast and OpenSSL were already in use. cpp-httplib would have been fewer lines, but it holds a thread for each connection, so a few silent
ones shut everybody out.

## The same code as the commands

Running the command for every request would have been the simplest. But a command fetches and checks the whole log each time, which a server's own
thread has to send, and it has no place to check a token's feeds against the change that is really made. So changes are drafted in the API's process,
by the functions that the commands use (`console/orders.h`, `console/rights_edits.h`), on a copy of the log that it keeps.

Reports, `apply` and the doctor go the other way, and run as commands. They can take any time and memory, and a process can be ended.

A copy of the log that lives for months meets what no command does: a set that has lost every disk and begun again at a lower position. The client would have
kept its own, higher log for good. A server's answer now names its head.

## Tokens

- One file for each, named after it, and read for each request. One table would have needed a cache, and a way to tell the server of the command's changes.
- They are not in the log. That would let several API servers share them, but every relay would hold the hashes, a revocation would need a vote,
  and a token could not be checked while no server answers.
- Signed tokens need no store until one is revoked, and then need the same one.
- An operator's limit to some feeds is checked on the facts that a change edits. Checking only the request's names was the first plan. It misses that
  withdrawing one feed of a match turns the holder's right to the other into one that no longer follows the match.

## The shape of the calls

Paths are the commands' names, with fields in the body, and not resources such as `/matches/final`. The manual then describes both, and one table gives
the routing, roles, checks and OpenAPI description. The schemas of the answers are written by hand, so a case holds each real answer to them.

`extend` by a length is the only change that does harm if it is repeated after "unknown", so it also takes the new end. Keys for idempotency would have needed a store.

## Measured
