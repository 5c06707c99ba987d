"""Job submission, waiting and download."""

from __future__ import annotations

import hashlib
import http.client
import math
import os
import time
import uuid
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import BinaryIO
from urllib.parse import quote

from .model import Job, WinnowError
from .transport import RETRY_DELAY_SECONDS, RetrySchedule, TransientError, Transport, read_body
from .upload import Upload

POLL_SECONDS = 1.0
BUFFER_BYTES = 1 << 20


class Client:
    """A thread-safe client of one cluster.

    Every request is idempotent and is retried on the other coordinators for retry_timeout seconds.
    A rejected request raises WinnowError. A refused or failed job is a Job with a reason.
    """

    def __init__(
        self, urls: str | Sequence[str], credentials_directory: str | Path, retry_timeout: float = 120.0
    ) -> None:
        """urls is a list or is comma-separated; credentials_directory has client.token and ca.pem."""
        url_list = [url.strip() for url in (urls.split(",") if isinstance(urls, str) else urls)]
        self._transport = Transport(url_list, Path(credentials_directory), retry_timeout)

    def submit_job(
        self,
        job_type: str,
        input_location: str | Path,
        *,
        name: str | None = None,
        request_id: str | None = None,
        parameters: Mapping[str, str | int | float | bool] | None = None,
        options: Mapping[str, object] | None = None,
    ) -> Job:
        """Submits a job and returns when it is accepted or refused.

        A local file or flat directory is uploaded if the workers cannot read it. A repeated call
        with the same request_id returns the same job. parameters are the algorithm's, such as k;
        options are further members of the API's job object, such as seed or input_options.
        """
        location = str(input_location)
        upload = None
        if "://" not in location:
            path = Path(location).absolute()
            location, upload = str(path), Upload.from_path(path)
        spec: dict[str, object] = {
            "name": name or job_type,
            "type": job_type,
            "input": location,
            "parameters": {
                key: str(value).lower() if isinstance(value, bool) else str(value)
                for key, value in (parameters or {}).items()
            },
            **(options or {}),
        }
        request = {
            "request_id": request_id or str(uuid.uuid4()),
            "job": spec,
            "upload": upload.create_offer() if upload else None,
        }
        job = self._request_job("POST", "/v1/jobs", request)
        return self._await_acceptance(job, upload)

    def wait_for_job(self, job_id: str, timeout: float = math.inf) -> Job:
        """Returns the job once it is terminal, or as it is after timeout seconds."""
        deadline = time.monotonic() + timeout
        while True:
            job = self._poll_job(job_id, "finished", min(POLL_SECONDS, deadline - time.monotonic()))
            if job.is_terminal or time.monotonic() >= deadline:
                return job

    def get_job(self, job_id: str) -> Job:
        return self._request_job("GET", _get_job_path(job_id))

    def list_jobs(self) -> list[Job]:
        return [Job.from_json(job) for job in self._transport.request_json("GET", "/v1/jobs")["jobs"]]

    def cancel_job(self, job_id: str) -> Job:
        return self._request_job("POST", f"{_get_job_path(job_id)}/cancel")

    def delete_job(self, job_id: str) -> None:
        self._transport.request_json("DELETE", _get_job_path(job_id))

    def download_result(self, job: Job, output_file: str | Path, table: str = "result") -> None:
        """Writes a table as CSV. output_file appears atomically, and only if its digest matches."""
        if table not in job.tables:
            raise WinnowError("INVALID_PARAMETER", f"Job {job.id} is {job.state} and has no table '{table}'")
        target = Path(output_file).resolve()
        if target.exists() and not target.is_file():
            raise WinnowError("INVALID_PARAMETER", f"output_file {target} is not a regular file")
        temporary_file = target.with_name(f".winnow-{uuid.uuid4().hex}.tmp")
        path = f"{_get_job_path(job.id)}/result?table={quote(table)}"
        digest = job.tables[table].digest
        try:
            with temporary_file.open("xb") as file:
                self._transport.call_coordinator("GET", path, None, lambda body: _copy_table(body, file, digest))
                file.flush()
                os.fsync(file.fileno())
            temporary_file.replace(target)
        finally:
            temporary_file.unlink(missing_ok=True)

    def _await_acceptance(self, job: Job, upload: Upload | None) -> Job:
        schedule = RetrySchedule(self._transport.retry_timeout)
        while job.state == "LOADING":
            if upload and (job.document["progress"] or {}).get("upload_required"):
                chunks = self._transport.request_json("GET", f"{_get_job_path(job.id)}/uploads")["chunks"]
                try:
                    for chunk in chunks:
                        upload.send_chunk(self._transport, chunk, schedule.timeout)
                        schedule = RetrySchedule(self._transport.retry_timeout)
                except TransientError as error:
                    schedule.await_retry(error)
                if not chunks:
                    time.sleep(RETRY_DELAY_SECONDS)
            job = self._poll_job(job.id, "accepted", POLL_SECONDS)
        return job

    def _poll_job(self, job_id: str, condition: str, wait_seconds: float) -> Job:
        wait_millis = max(0, math.ceil(1000 * wait_seconds))
        return self._request_job("GET", f"{_get_job_path(job_id)}?until={condition}&wait_millis={wait_millis}")

    def _request_job(self, method: str, path: str, document: object = None) -> Job:
        return Job.from_json(self._transport.request_json(method, path, document))


def _get_job_path(job_id: str) -> str:
    return f"/v1/jobs/{quote(job_id, safe='')}"


def _copy_table(response: http.client.HTTPResponse, file: BinaryIO, expected_digest: str) -> None:
    file.seek(0)
    file.truncate()
    digest = hashlib.sha256()
    while data := read_body(response, BUFFER_BYTES):
        digest.update(data)
        file.write(data)
    if digest.hexdigest() != expected_digest:
        raise TransientError(f"The download has SHA-256 {digest.hexdigest()}, expected {expected_digest}")
