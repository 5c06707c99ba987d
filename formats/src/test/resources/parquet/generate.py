"""Writes the Parquet files of this directory, whose layouts only PyArrow produces."""

from decimal import Decimal

import numpy
import pandas
from pyarrow import array, binary, duration, float16, list_, parquet, struct, table

parquet.write_table(table({"source": [], "target": [], "weight": []}), "empty-untyped.parquet")
parquet.write_table(table({}), "empty-without-columns.parquet")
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
pandas.DataFrame({"x": [1.0], "y": [2.0], "région": [7]}).set_index("région").to_parquet("named-index.parquet")
