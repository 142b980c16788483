# Two copies of the API with one key failed each other's calls

**Found by** an independent check of the API.

**How it showed.** 8 of 58 grants gave 503 or 504.

**Cause.** That of [one-operators-commands-swap-answers](one-operators-commands-swap-answers.md).

**Fix.** The same.

**Tests.** The script of this name: 200 of 200 grants are done and in force.
