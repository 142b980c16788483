# A revocation that was signed under a slow date missed the key

Found by an independent check of the operator's tools.

**Cause.** It covered keys up to the machine's date. Likewise, a key made under a slow date was revoked from birth.

**Fix.** The latest dates of issue and revocation of each name are kept beside the admitting key, and what is signed next comes
after them. The plan's list and a key file that lies there count too, for keys of the last release.

**Test.** `KeysTest.ADateThatIsBehindMissesNoKeyAndSpoilsNone`.

**Cost.** One more file, `NAME.key-dates`.
