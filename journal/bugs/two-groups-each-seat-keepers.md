# Two halves of a set each began a log

- **Found by** an independent check of suspected losses.
- **How it showed.** Five servers that were admitted by hand first started in two groups. A command said `Done` in each, and one was then in no log.
- **Cause.** Once any server had answered, all that neither had met counted as spares.
- **Fix.** A beginning counts every server that any list names, and every source must have been heard. Only the admitting key excuses spares, and once. See [who-may-answer.md](../who-may-answer.md).
- **Tests.** `RandomKeepers`, and the case `two-groups-each-seat-keepers`.
- **Cost.** A first command in such a split is refused on both sides, unless the admitting key is used beside the first source.
