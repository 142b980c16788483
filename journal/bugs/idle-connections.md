# Idle connections made /health time out

An independent review found it. The connection that has stood idle longest now makes room, which
`HttpServerTest.NoCrowdOfIdleClientsKeepsAnotherOut` holds.
