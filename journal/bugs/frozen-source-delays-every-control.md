# A frozen source held up each of the API's controls for 10 s

**Found by** an independent check of the API.

**How it showed.** `slate on` took 10.3 s, while the match went out.

**Cause.** The API asks the node beside it for advice first, and waited as long as any command does.

**Fix.** Advice gets 2 s. The plan's check of slates does not need it.

**Tests.** The script of this name: 2.1 s.

**Cost.** A node that stalls for 2 to 10 s no longer gets to refuse a control or remark on it.
