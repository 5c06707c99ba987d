# Bugs 1365 to 1367: `--where` on Parquet times and durations

Found by a model that applied a condition to each logical type that PyArrow writes.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| 1365 | `t >= 09:30` was refused on a `TIME` column, although the manual allows it | The type had no predicate | Its integers are compared with an ISO 8601 time of day, also in statistics |
| 1366 | `x > 2027-01-01` rejected an `INT96` that was 500 ns later | Values were truncated to microseconds | The nanoseconds decide within the literal's microsecond |
| 1367 | `rtt > 4` meant milliseconds in one part and nanoseconds in another | Only the units of selected columns were compared | The layout has the unit of each condition's column, and another unit is refused unless the limit is 0 |

A duration is still compared as its stored integer, as it is when it is a weight. Refusing that would break conditions that release 4.0.0 accepts.
If the inspected part declares no unit, then those of the other parts are not compared.

**Tests.** `RowConditionTest.comparesParquetTimesInTheirPrecision` and `refusesALimitOnDurationsOfDifferentUnits`, and the column `clock` in its comparison with DuckDB.

**Cost.** One appended component in the stored layout.

**Report 1415.** A model tester found that a part with another unit also refuses the job if another condition rejects all its rows. That stays, because the manual requires the parts to agree, and a row group's statistics would otherwise decide the refusal.
