# Slow downloads must not lock out other clients

A download held one of a worker's few slots until its client had read everything. Fifty slow clients made others wait for a minute.

| Option | Decision |
|---|---|
| More slots | No. A download held about 1 MiB, of a heap of 36 MiB, and the input-fraction cap may allow only two per result |
| Disconnect the slowest client when another waits | No. curl cannot resume, so several slow clients would never finish |
| Spool to disk | No. The copy would count against the cap |
| Acquire a slot per batch | No. Every batch would lose its prefetch, also without contention |
| Let a waiting download take the slot of one that is blocked in a write | Chosen |

A download holds a lock except while it writes to its client. A waiter that gets this lock closes the download's readers and frees its buffer
and formatter. The download keeps one batch, and reopens its readers at the next row. The same readers serve CSV, pages and Parquet.

With 50 clients reading 160 KB/s on each of three 256 MiB workers, half of them as Parquet, all 150 got status 200. `winnow result` of a
3M-row forest took 0.81-1.05 s beside them, and 0.82 s alone. VmHWM was 189 MiB.
