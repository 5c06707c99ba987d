"""Writes the Delta tables of TableStoreTest with delta-rs (deltalake 1.5.0). Run it in this directory."""

import datetime
import shutil

import pyarrow as pa
from deltalake import DeltaTable, write_deltalake


def create_links(sources: range, day: int, region: str) -> pa.Table:
    count = len(sources)
    return pa.table({
        "src": list(sources),
        "dst": [source + 100 for source in sources],
        "rtt_ms": [source / 2 for source in sources],
        "day": [datetime.date(2027, 1, day)] * count,
        "region": [region] * count,
    })


shutil.rmtree("delta", ignore_errors=True)
write_deltalake("delta", create_links(range(0, 4), 7, "eu west+1"), partition_by=["day", "region"])
write_deltalake("delta", create_links(range(4, 8), 8, "us"), mode="append")
DeltaTable("delta").delete("src = 1")
DeltaTable("delta").create_checkpoint()
write_deltalake("delta", create_links(range(8, 10), 9, "us"), mode="append")
write_deltalake("delta", create_links(range(20, 22), 8, "us"), mode="overwrite", predicate="day = '2027-01-08'")
