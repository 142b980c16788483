# A very deep key crashed a node at its reload

- **Found by** an independent review: SIGSEGV for a key of 100,000 parts.
- **Cause.** toml++ bounds the nesting of values, but recurses by a key's parts.
- **Fix.** Every node's file and plan is scanned first, and a key of over 12 parts is a mistake like any other.
- **Test.** `ConfigTest.RefusesAKeyThatIsTooDeepToParse`.
