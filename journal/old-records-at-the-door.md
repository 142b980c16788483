# Converting old records as they are read

A review of the design found rules for record format 3 all over `core/account`, and proposed to convert old entries in `app/record`, so that the account would know one format.
Stored records must give the figures that they always gave. It was tried, and [the patch](trials/convert-old-records.patch) was not kept.

## What can be converted

| old rule | from one line? | why not |
| --- | --- | --- |
| `owed`, `excluded` and `readmitted` in place of terms | yes | |
| A stall of no frames is a pause | yes | |
| The edge's own guess of what a stall cost | no | It counts only after the last frame of that start, and only outside the time that the report finds unsettled |
| A list of outputs' tags | no | A tag is a hash, so it needs every name that the host ever had |
| An absence of under 250 ms does not count | no | It is a rule of the report, for dates that erred. No entry can say it |
| The time between two timelines is unrecorded | no | The same |

The last four would stay in the account under other names, or need a second account in the reader. Neither was built.

## The trial

It converts the first two. Lines are without tests.

| | before | with the patch |
| --- | --- | --- |
| `core/account` | 2,938 | 2,929 |
| `app/record` | 3,399 | 3,426 |
| files of `core/account` that name the old format | 11 | 10 |

Two other places had to ask for the format where they had asked for a kind of entry. The records in `testdata` gave the same reports, but 4 of the 119 tests in `record` failed.
The first guess was that a claim makes a row where terms do not. Putting that rule back mended none of them, and the cause was not traced, since the code was already 18 lines larger and still knew both formats.
