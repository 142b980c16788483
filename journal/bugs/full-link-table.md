# A full link table refused its own members

Found by a review of the core: at 8,192 links, a restarted child waited 30 s. The limit was checked before the member was looked up, and is now checked only for a new one.
`GuardTest.AFullTableRefusesStrangersButNotItsOwnMembers` holds it.
