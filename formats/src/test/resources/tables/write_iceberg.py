"""Writes the Iceberg table of TableStoreTest with PyIceberg 0.11.1. Run it in this directory."""

import datetime
import shutil
import tempfile

import pyarrow as pa
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record


def create_links(sources: range, day: int, region: str, weight_name: str = "latency") -> pa.Table:
    count = len(sources)
    return pa.table({
        "src": list(sources),
        "dst": [source + 100 for source in sources],
        weight_name: [source / 2 for source in sources],
        "probed_at": [datetime.datetime(2027, 1, day, 2)] * count,
        "region": [region] * count,
    })


with tempfile.TemporaryDirectory(dir="/tmp") as warehouse:
    catalog = SqlCatalog("test", uri=f"sqlite:///{warehouse}/catalog.db", warehouse=f"file://{warehouse}")
    catalog.create_namespace("probes")
    first = create_links(range(0, 4), 7, "eu west+1").append_column("cost", [[9.0] * 4])
    table = catalog.create_table("probes.links", first.schema)
    with table.update_spec() as spec:
        spec.add_identity("region")
    table.append(first)
    with table.transaction() as transaction:
        with transaction.update_schema() as schema:
            schema.rename_column("latency", "rtt_ms")
            schema.delete_column("cost")
        transaction.set_properties({"write.avro.compression-codec": "zstd"})
    table.append(create_links(range(4, 8), 8, "us", "rtt_ms"))
    with table.transaction() as transaction:
        transaction.set_properties({"write.avro.compression-codec": "snappy"})
    table.delete("src = 5")
    # PyIceberg writes no delete files, so the last snapshot only lists one, and is then rolled back.
    current_id = table.current_snapshot().snapshot_id
    deletes = DataFile.from_args(
        content=DataFileContent.POSITION_DELETES,
        file_path=f"{table.location()}/data/deletes.parquet",
        file_format=FileFormat.PARQUET,
        partition=Record("us"),
        record_count=1,
        file_size_in_bytes=1,
    )
    deletes.spec_id = table.spec().spec_id
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(deletes)
    table.manage_snapshots().rollback_to_snapshot(current_id).commit()
    shutil.rmtree("iceberg", ignore_errors=True)
    shutil.copytree(table.location().removeprefix("file://"), "iceberg", ignore=shutil.ignore_patterns("0000[0-14-6]-*.json"))
