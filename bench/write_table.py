"""Writes a Parquet edge list as a Delta or Iceberg table with the format's own library, and prints the input's path.

The table has the further columns `day`, by which it is partitioned, and `status`, which is `lost` in every tenth
row. Its first snapshot, which the second overwrites, has only an edge lighter than all others.
"""

import sys
from collections.abc import Iterator
from pathlib import Path

import numpy
import pyarrow
import pyarrow.parquet

DAY_COUNT = 10


def read_days(graph: Path) -> Iterator[pyarrow.Table]:
    file = pyarrow.parquet.ParquetFile(graph)
    day_row_count = file.metadata.num_rows // DAY_COUNT
    for day, batch in enumerate(file.iter_batches(day_row_count)):
        status = pyarrow.array(["ok", "lost"]).take((numpy.arange(batch.num_rows) % 10 == 0).astype("int8"))
        columns = dict(zip(batch.schema.names, batch.columns))
        yield pyarrow.table(columns | {"status": status, "day": numpy.full(batch.num_rows, day)})


def write_table(table_format: str, graph: Path, directory: Path) -> str:
    stale = pyarrow.table({"source": [0], "target": [1], "weight": [0.0], "status": ["ok"], "day": [0]})
    if table_format == "delta":
        from deltalake import write_deltalake

        write_deltalake(directory, stale, partition_by=["day"])
        for day, rows in enumerate(read_days(graph)):
            write_deltalake(directory, rows, mode="append" if day else "overwrite")
        return str(directory)
    from pyiceberg.catalog.sql import SqlCatalog

    directory.mkdir()
    catalog = SqlCatalog("bench", uri=f"sqlite:///{directory}.db", warehouse=f"file://{directory}")
    catalog.create_namespace("probes")
    table = catalog.create_table("probes.links", stale.schema)
    with table.update_spec() as spec:
        spec.add_identity("day")
    table.append(stale)
    for day, rows in enumerate(read_days(graph)):
        (table.append if day else table.overwrite)(rows)
    return str(table.metadata_location).removeprefix("file://")


if __name__ == "__main__":
    print(write_table(sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3])))
