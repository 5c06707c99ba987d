# Downloads under the input-fraction cap

Each download took the cap's whole share for buffers, so n concurrent ones held up to n times that. A Parquet download also held a row group of 1 MiB,
and the CSV writer up to 126 KiB of rows, whatever the cap.

| Option | Outcome |
|---|---|
| Queue a job's downloads | Rejected without building: one stalled client blocks the others |
| Divide the share in at least two, and queue only beyond that | Chosen. A page has up to 1/8 of the share, and a Parquet download needs four pages, so two is the most that always fits. |
| Divide it by the workers of a machine as well | Rejected without building: with three workers, a download would not get four pages. The leader redirects to one worker per machine instead. |
| End a Parquet row group at 1/32 of the cap (e77b332) | Built and replaced. The file then depends on the input fraction, whose default on a local cluster depends on the worker count. That traded an exception to P4 for one to P2. |
| Measure a row group's pages first, then read it again for each column | Chosen. A table of three columns is read four times, but only where a row group exceeds half of a download's share. Its time was not measured. A pass over a wide table [covers several columns](bugs/memory/bug-1401-wide-parquet-download-is-quadratic.md). |

On 20 local workers at fraction 0.5, 6 CSV and 6 Parquet clients started together downloaded a forest of 99,775 edges. Their files equalled those of the old code.
