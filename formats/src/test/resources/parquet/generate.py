"""Writes the Parquet files of this directory, whose layouts only PyArrow produces."""

from decimal import Decimal

import numpy
import pandas
from pyarrow import ListArray, array, binary, duration, float16, list_, parquet, struct, table, time32, time64, timestamp

parquet.write_table(table({"source": [], "target": [], "weight": []}), "empty-untyped.parquet")
parquet.write_table(table({}), "empty-without-columns.parquet")
parquet.write_table(table({"src": ["c"], "dst": [None], "status": [None]}), "null-type.parquet")
edges = table({"source": [1, 2], "target": [2, 3], "weight": [Decimal("1234.5"), Decimal("-0.25")]})
parquet.write_table(edges, "byte-stream-split.parquet", use_dictionary=False, use_byte_stream_split=True)

halves = array(numpy.array([0.1, -65504, 0.1], "float16"), float16())
parquet.write_table(
    table({"plain": halves, "dictionary": halves, "split": halves}),
    "float16.parquet",
    use_dictionary=["dictionary"],
    use_byte_stream_split=["split"],
)
ids = array([b"\x00\xff", b"ab"], binary(2))
parquet.write_table(table({"source": ids, "target": ids[::-1]}), "fixed-binary.parquet")
for unit in ["ms", "ns"]:
    columns = {"tags": array([[]], list_(duration("s"))), "source": [1], "target": [2]}
    probe = array([{"rtt": 5}], struct({"rtt": duration(unit)}))
    parquet.write_table(table({**columns, "probe": probe}), f"duration-{unit}.parquet")
times = {
    "src": [1, 2, 3, 4],
    "dst": [5, 6, 7, 8],
    "millis": array([3_600_000, 34_200_000, 34_200_001, None], time32("ms")),
    "nanos": array([3_600 * 10**9, 34_200 * 10**9, 34_200 * 10**9 + 1, None], time64("ns")),
    "int96": array([-1, 0, 500, None], timestamp("ns")),
}
parquet.write_table(table(times), "times.parquet", row_group_size=2, use_deprecated_int96_timestamps=True)
pandas.DataFrame({"x": [1.0], "y": [2.0], "région": [7]}).set_index("région").to_parquet("named-index.parquet")
pandas.DataFrame({"b": [5, 6, 8], "c": [7, 9, 4]}, index=pandas.RangeIndex(1, 4, name="source")).to_parquet("range-index.parquet")

# Only `patient` ascends across the row groups.
visits = {"height": [170, 180, 190] * 4, "patient": range(100, 136, 3), "dose": [0.5] * 12}
parquet.write_table(table(visits), "small-row-groups.parquet", row_group_size=3)
for part in range(2):
    parquet.write_table(table(visits).slice(6 * part, 6), f"short-part-{part}.parquet", row_group_size=3)
# Each page decompresses to 10 MB, and only `patient` ascends in the sample.
for name, modulus in [("patient", 1000), ("height", 100)]:
    values = numpy.arange(1_300_000).clip(max=300) * 3 % modulus
    parquet.write_table(
        table({name: values, "dose": numpy.full(len(values), 0.5)}),
        f"large-page-{name}.parquet",
        row_group_size=len(values),
        max_rows_per_page=len(values),
        data_page_size=1 << 30,
        use_dictionary=False,
        compression="brotli",
    )
# The lists of 1 and 3 values come after the rows that one window of the reader holds.
rows = numpy.arange(5_000_000)
offsets = numpy.arange(len(rows) + 1, dtype="int32") * 2
offsets[4_500_002] -= 1
lists = ListArray.from_arrays(offsets, numpy.repeat(rows // 500_000, 2).astype("float64"))
parquet.write_table(
    table({"x": lists, "ok": rows % 500_000 == 0}),
    "late-irregular-lists.parquet",
    row_group_size=len(rows),
    max_rows_per_page=500_000,
    compression="zstd",
)
parquet.write_table(table({"point": [[1.5, 2.5], [3.5, 4.5]], "source": ["a", "b"]}), "point-list.parquet", store_schema=False)
