"""Writes the imported Iceberg table of TableMetadataTest with PyIceberg 0.11.1. Run it in this directory."""

import shutil
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record
from pyiceberg.types import DoubleType

with tempfile.TemporaryDirectory(dir="/tmp") as warehouse:
    catalog = SqlCatalog("test", uri=f"sqlite:///{warehouse}/catalog.db", warehouse=f"file://{warehouse}")
    catalog.create_namespace("probes")
    rows = pa.table({
        "probe_id": [7001],
        "src": [1],
        "dst": [2],
        "rtt": pa.array([0.1], pa.float32()),
        "backup_rtt": [99.0],
        "probe": [{"status": "ok"}],
    })
    table = catalog.create_table("probes.links", rows.append_column("region", [["eu"]]).schema)
    root = Path(table.location().removeprefix("file://"))
    with table.update_spec() as spec:
        spec.add_identity("region")
    # As after add_files, the file has neither field ids nor its partition column.
    path = root / "region=old" / "imported.parquet"
    path.parent.mkdir()
    pq.write_table(rows, path)
    imported = DataFile.from_args(
        content=DataFileContent.DATA,
        file_path=f"file://{path}",
        file_format=FileFormat.PARQUET,
        partition=Record("eu"),
        record_count=1,
        file_size_in_bytes=path.stat().st_size,
    )
    imported.spec_id = table.spec().spec_id
    with table.transaction() as transaction:
        transaction.set_properties({"schema.name-mapping.default": table.schema().name_mapping.model_dump_json()})
        with transaction.update_snapshot().fast_append() as append:
            append.append_data_file(imported)
    with table.update_schema() as schema:
        schema.delete_column("probe_id")
        schema.update_column("rtt", DoubleType())
        schema.rename_column("probe.status", "state")
        schema.move_before("dst", "src")
    assert table.scan(row_filter="region = 'eu'", selected_fields=("src", "region")).to_arrow().num_rows == 1
    shutil.rmtree("iceberg-imported", ignore_errors=True)
    shutil.copytree(root, "iceberg-imported", ignore=shutil.ignore_patterns("*.metadata.json"))
    shutil.copy(table.metadata_location.removeprefix("file://"), "iceberg-imported/metadata/v1.metadata.json")
