"""The values that the API returns."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Any, Literal

JobState = Literal["LOADING", "REFUSED", "ACCEPTED", "RUNNING", "EXPORTING", "SUCCEEDED", "FAILED", "CANCELLED"]

# The side inputs that the job's own primary table may replace.
EARLIER_RESULT_KEYS = ("initial_centers", "previous")
SIDE_INPUT_KEYS = ("candidates", "vertex_table", *EARLIER_RESULT_KEYS)


class WinnowError(Exception):
    """A rejected request or, with code CLUSTER_UNAVAILABLE, one whose retries timed out."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self._message = message

    def __reduce__(self) -> tuple[type[WinnowError], tuple[str, str], dict[str, Any]]:
        return type(self), (self.code, self._message), self.__dict__


@dataclass(frozen=True)
class Reason:
    """Why a job was refused or failed."""

    code: str
    message: str


@dataclass(frozen=True)
class Table:
    """A result table; digest and byte_count are the SHA-256 and the size of its CSV form.

    location is the object that the workers have written, if the job has an output.
    immutable_location is the object of an extra table that only this job writes, until another job replaces the result.
    If the table has segment_byte_counts, digest is the SHA-256 of its segments' digests as lines.
    """

    record_count: int
    digest: str
    byte_count: int = 0
    location: str | None = None
    segment_byte_counts: tuple[int, ...] = ()
    immutable_location: str | None = None

    @classmethod
    def from_json(cls, document: dict[str, Any]) -> Table:
        return cls(
            document["record_count"],
            document["digest"],
            document["byte_count"],
            document["location"],
            tuple(document["segment_byte_counts"]),
            document["immutable_location"],
        )


@dataclass(frozen=True)
class Job:
    """The status of a job. document is the whole JSON, with the rounds and the result's metrics."""

    id: str
    name: str
    state: JobState
    reason: Reason | None
    tables: dict[str, Table]
    document: dict[str, Any] = field(repr=False)

    @property
    def side_inputs(self) -> dict[str, str]:
        """The locations of the side inputs by name."""
        return dict(self.document["side_input_locations"])

    @classmethod
    def from_json(cls, document: dict[str, Any]) -> Job:
        reason = document["reason"]
        tables = document["result"]["tables"] if document["result"] else []
        return cls(
            id=document["id"],
            name=document["name"],
            state=document["state"],
            reason=Reason(reason["code"], reason["message"]) if reason else None,
            tables={table["name"]: Table.from_json(table) for table in tables},
            document=document,
        )

    @property
    def is_waiting_for_input(self) -> bool:
        return (self.document.get("progress") or {}).get("phase") == "awaiting input"

    @property
    def is_terminal(self) -> bool:
        return self.state not in ("LOADING", "ACCEPTED", "RUNNING", "EXPORTING")
