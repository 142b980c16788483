# A slower raw leg stopped filling a lossy one's holes

**Found** by an independent check of sources and legs. `tests/cases/sources/raw-legs-holes-stay-unfilled.py` shows it.

**How it showed.** One raw leg lost 3%, and another was whole and 200 ms behind. 53 of 1,150 pictures were lost, in runs.

**Cause.** A lost datagram with no video in it leaves no mark at once. The next then went on air under its number, and the slower leg was untied for differing. With that
leg untied, the stream went straight on at each later hole, which wiped the datagrams by which it could have been tied again.

**Fix.** The stream waits at a hole for any slower leg that the ledger has placed and that keeps its times, tied or not. A raw leg that has shown a loss in the last 10 s
also waits for a second copy of each datagram from further behind: up to half the slack, where it was 170 ms.

**Test.** `TwoLegs.ASlowerRawLegFillsTheHolesOfALossyOne`.

**Cost.** While a raw leg is lossy, frames leave the source later by the other's lag, which comes out of the time for repair. 3 of the test's 600 frames still do not come
through whole.

**What failed.** The wait at holes alone ended the runs, but frames still lost their sound to hidden losses.
The wait also let a slower leg take over after a loss that all legs shared, and a picture that had taken in another's tail then played. An existing scenario caught it.
A change of leg now spoils the open picture if only the old leg's next stamp had shown a loss.
