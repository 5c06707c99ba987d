# The scripts of known bugs after the last fixes

The scripts that showed bugs 1 to 85 on release 2.0.0 and bugs 501 to 568 on 4.0.0 ran once on commit 2cf522e6, eleven at a time on 15 cores of a busy machine.

| Bugs | Scripts | Passed | Cannot set up | Showed their bug |
|---|---|---|---|---|
| 1 to 85 | 157 | 146 | 11 | 0 |
| 501 to 568 | 130 | 126 | 2 | 2 |

Those two are crashes on overloaded cores, and are open: [543](bugs/memory/bug-543-small-driver-host.md) and [544](bugs/memory/bug-544-large-table-metadata.md).
An earlier run on a2a81b1b had found [1401](bugs/memory/bug-1401-wide-parquet-download-is-quadratic.md) and the rest of [69](bugs/replicas/bug-69-stale-fences-after-recovery.md).

## Adapted copies

A fix made the set-up of each remaining script impossible. A model that wrote none of the fixes adapted them. Each copy shows its bug on the release that had it, and passed on 42ccf715.
Another model compared them with the originals. It found them as strict, except that 551's pauses the holder at another moment, and that one of 24's would also pass without a download; its run had 30.

| Bug | Why the original cannot set up | The copy |
|---|---|---|
| 14 | A submission needs half of the workers | Has a further worker |
| 21, 551 | A count alone skips no silent worker | Passes `--worker-parts copies`. Release 4.0.0 lacks that option, so 551's copy takes the original's path there |
| 24, twice | Workers that show a rollback stop the cluster | Recovers it, and then checks ids and downloads |
| 32 | The second job waits for the first one's export | Delays that export for longer |
| 40, 73 | A rotation's check fails while a node is down | Passes `--without` |
| 68 | The third night waits for a new marker | Writes a new export |
| 69 | `cluster check` waits for retired workers, which the original reports as its bug | Removes them, as the manual says |
| 71, twice | A retry no longer sends `DELETE` | Drops the reply to the replacement |
| 544 | Its checkpoint lacks `partitionValues` | Adds them |
