"""The download of a result table, checked against its published digest."""

from __future__ import annotations

import errno
import hashlib
import http.client
import os
import re
import uuid
from collections.abc import Iterable, Iterator
from contextlib import closing
from pathlib import Path
from typing import BinaryIO
from urllib.parse import quote

from .model import Table, WinnowError
from .ranges import RangeDownload
from .transport import Transport, read_body

BUFFER_BYTES = 1 << 20
PARQUET_TRAILER_BYTES = 64
MIN_RANGE_DOWNLOAD_BYTES = 4 << 20
# Damage in transit does not recur, so further mismatches mean that the stored rows differ.
MAX_MISMATCH_COUNT = 3
# One slash is enough, because pathlib collapses the two of a URL.
URL_PREFIX = re.compile(r"([A-Za-z][A-Za-z0-9+.-]+):/")


def resolve_target(output_file: str | Path) -> Path:
    """Returns the file that a write to output_file replaces."""
    if match := URL_PREFIX.match(str(output_file)):
        raise WinnowError(
            "INVALID_PARAMETER", f"output_file {output_file} has the scheme {match[1]}, but must be a local path"
        )
    target = Path(output_file).resolve()
    if target.exists() and not target.is_file():
        raise WinnowError("INVALID_PARAMETER", f"output_file {target} is not a regular file")
    return target


def sync_directory(directory: Path) -> None:
    """Makes the renames in directory durable, unless its platform, file system or permissions do not allow that."""
    try:
        descriptor = os.open(directory, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
    except OSError as error:
        if error.errno not in (errno.EACCES, errno.EINVAL, errno.ENOTSUP):
            raise


def download_table(transport: Transport, job_path: str, table_name: str, table: Table, output_file: str | Path) -> None:
    target = resolve_target(output_file)
    is_parquet = str(output_file).lower().endswith(".parquet")
    query = f"?table={quote(table_name)}"

    def write_table(file: BinaryIO) -> bool:
        if is_parquet or table.byte_count <= MIN_RANGE_DOWNLOAD_BYTES:
            path = f"{job_path}/result{query}" + ("&format=parquet&trailer=true" if is_parquet else "")
            return transport.call_coordinator(
                "GET", path, None, lambda body: _copy_chunks(_read_chunks(body), file, table, is_parquet)
            )
        with closing(RangeDownload(transport, job_path, query).read_ranges()) as ranges:
            return _copy_chunks(ranges, file, table, is_parquet)

    temporary_file = target.with_name(f".winnow-{uuid.uuid4().hex}.tmp")
    try:
        with temporary_file.open("xb") as file:
            if not any(write_table(file) for _ in range(MAX_MISMATCH_COUNT)):
                raise WinnowError(
                    "RESULT_LOST",
                    f"{MAX_MISMATCH_COUNT} downloads of {job_path}/result{query} did not match the published "
                    f"SHA-256 {table.digest}; run the job again",
                )
            file.flush()
            os.fsync(file.fileno())
        temporary_file.replace(target)
        sync_directory(target.parent)
    finally:
        temporary_file.unlink(missing_ok=True)


def _read_chunks(response: http.client.HTTPResponse) -> Iterator[bytes]:
    while data := read_body(response, BUFFER_BYTES):
        yield data


class _TableHash:
    """Computes a table's digest from its CSV text, which may have been hashed in segments."""

    def __init__(self, segment_byte_counts: tuple[int, ...]) -> None:
        # The last segment takes all remaining bytes, so that a longer text has another digest.
        self._missing_byte_counts = list(segment_byte_counts[:-1])
        self._segments = [hashlib.sha256()]

    def update(self, data: bytes) -> None:
        remainder = memoryview(data)
        while self._missing_byte_counts and len(remainder) >= self._missing_byte_counts[0]:
            byte_count = self._missing_byte_counts.pop(0)
            self._segments[-1].update(remainder[:byte_count])
            self._segments.append(hashlib.sha256())
            remainder = remainder[byte_count:]
        self._segments[-1].update(remainder)
        if self._missing_byte_counts:
            self._missing_byte_counts[0] -= len(remainder)

    def hexdigest(self) -> str:
        if len(self._segments) == 1:
            return self._segments[0].hexdigest()
        return hashlib.sha256("".join(segment.hexdigest() + "\n" for segment in self._segments).encode()).hexdigest()


def matches_table(csv_file: Path, table: Table) -> bool:
    if csv_file.stat().st_size != table.byte_count:
        return False
    file_digest = _TableHash(table.segment_byte_counts)
    with csv_file.open("rb") as file:
        while data := file.read(BUFFER_BYTES):
            file_digest.update(data)
    return file_digest.hexdigest() == table.digest


def _copy_chunks(chunks: Iterable[bytes], file: BinaryIO, table: Table, is_parquet: bool) -> bool:
    """Replaces the contents of file, and returns whether they match the digest of table.

    Parquet is followed by a trailer: the SHA-256 of the file and then of the digest of its rows as CSV.
    """
    file.seek(0)
    file.truncate()
    file_digest = _TableHash(() if is_parquet else table.segment_byte_counts)
    trailer = b""
    for data in chunks:
        if is_parquet:
            data = trailer + data
            data, trailer = data[:-PARQUET_TRAILER_BYTES], data[-PARQUET_TRAILER_BYTES:]
        file_digest.update(data)
        file.write(data)
    if not is_parquet:
        return file_digest.hexdigest() == table.digest
    file_digest.update(table.digest.encode())
    return file_digest.hexdigest().encode() == trailer
