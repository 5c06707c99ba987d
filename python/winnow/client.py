"""Job submission, waiting and download."""

from __future__ import annotations

import filecmp
import math
import os
import tempfile
import time
import uuid
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import replace
from datetime import timedelta
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, cast
from urllib.parse import quote, urlencode

from .batch import POLL_SECONDS, BatchPoll, BatchRequest, add_request_id, is_upload_required
from .download import download_table, matches_table
from .listing import list_parts
from .model import EARLIER_RESULT_KEYS, SIDE_INPUT_KEYS, Job, Table, WinnowError
from .tables import replace_tables, require_outside_inputs
from .transport import RetrySchedule, TransientError, Transport
from .upload import LocalInput, Upload, describe_failure, resolve_location

MANIFEST_KEYS_BY_MEMBER = {
    "parameters": "parameter",
    "side_input": "initial_centers",
    "task_memory_bytes": "task_memory",
    "timeout_seconds": "timeout",
    "wait_for_input_seconds": "wait_for_input",
}
UPLOAD_POLL_SECONDS = 0.02


class _JobIdentity(NamedTuple):
    """Distinguishes a job from the jobs with its id in other catalogs."""

    request_id: str
    submitted_at_millis: int

    def matches_job(self, job: Job) -> bool:
        """A detached job and a pending replacement have no request id, but keep their submission time."""
        other = _get_identity(job)
        return other.request_id == self.request_id if other.request_id and self.request_id else other.submitted_at_millis == self.submitted_at_millis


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
        # The jobs that this client has submitted. Another catalog may have other jobs with their ids.
        self._identities_by_job_id: dict[str, _JobIdentity] = {}
        self._run_ids_by_request_id: dict[str, str] = {}

    def start_batch(self, batch_id: str, job_names: Sequence[str]) -> None:
        """Declares the jobs that this client will submit with the request ids BATCH_ID/NAME.

        The batch's totals then count them all, and its cancellation also rejects the later submissions.
        """
        run_id = self._create_run(batch_id, job_names)
        self._transport.request_json("POST", "/v1/batches", {"batch_id": batch_id, "run_id": run_id, "job_names": list(job_names)})

    def _create_run(self, batch_id: str, job_names: Sequence[str]) -> str:
        run_id = str(uuid.uuid4())
        self._run_ids_by_request_id.update({f"{batch_id}/{name}": run_id for name in job_names})
        return run_id

    def submit_job(
        self,
        job_type: str,
        input_location: str | Path,
        *,
        name: str | None = None,
        request_id: str | None = None,
        retry_failed: bool = False,
        parameters: Mapping[str, str | int | float | bool] | None = None,
        options: Mapping[str, object] | None = None,
        **manifest_keys: object,
    ) -> Job:
        """Submits a job and returns when it is accepted or refused.

        A local file, directory or glob is uploaded if the workers cannot read it. A repeated call
        with the same request_id returns the same job, or raises INPUT_CHANGED if its input has changed.
        retry_failed replaces such a job, and one that did not succeed, once the new job is accepted; a result stays downloadable.
        Any key of a manifest is a keyword argument,
        such as k=5000 or wait_for_input="2h". parameters and options set the same values by their
        API names: the algorithm's parameters, and the other members of the job object.
        """
        location = resolve_location(input_location, Path())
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
        if manifest_keys:
            entry = _convert_to_entry(spec) | {key: _encode_value(value) for key, value in manifest_keys.items()}
            further_parameters = manifest_keys.get("parameter") or {}
            if isinstance(spec["parameters"], Mapping) and isinstance(further_parameters, Mapping):
                entry["parameter"] = {**spec["parameters"], **further_parameters}
            return self.submit_manifest_entry(entry, Path(), request_id=request_id, retry_failed=retry_failed)
        side_inputs = {"initial_centers": spec.pop("side_input", None), **cast(Mapping[str, object], spec.pop("side_inputs", None) or {})}
        side_locations = {key: resolve_location(value, Path()) for key, value in side_inputs.items() if value is not None}
        if side_locations:
            spec["side_inputs"] = side_locations
        waiting = spec.get("wait_for_input_seconds") is not None
        input_options = spec.get("input_options")
        has_conditions = isinstance(input_options, Mapping) and bool(input_options.get("where"))
        local_input = LocalInput(location, side_locations, waiting, _format_version(spec.get("input_version")), has_conditions)
        return self._submit_single_job({"job": spec}, request_id, local_input, retry_failed)

    def submit_manifest_entry(
        self, entry: Mapping[str, object], base_directory: str | Path, *, request_id: str | None = None, retry_failed: bool = False
    ) -> Job:
        """Submits an element of a manifest's jobs, with paths relative to base_directory; see submit_job."""
        members, local_input = _parse_entry(entry, base_directory)
        return self._submit_single_job(members, request_id, local_input, retry_failed)

    def submit_batch(
        self,
        batch_id: str,
        entries: Sequence[Mapping[str, object]],
        base_directory: str | Path,
        *,
        retry_failed: bool = False,
        further_job_names: Sequence[str] = (),
    ) -> list[Future[Job]]:
        """Submits a manifest's jobs with one request, which creates them atomically with the request ids BATCH_ID/NAME.

        Background threads then upload their inputs and follow them all with one poll. Each future has the terminal
        job, or the error that submit_manifest_entry would raise. A job that exceeds the request's limits, or whose
        local files take over 3 s to list, is only declared by that request, as further_job_names are, and is
        submitted separately.
        """
        names = [str(entry["name"]) for entry in entries if entry.get("name")] + list(further_job_names)
        batch = BatchRequest(self._transport, batch_id, self._create_run(batch_id, names), names)
        earlier_jobs = {job.document["request_id"]: job for job in self.list_jobs(batch_id)} if retry_failed else {}

        def run_job(index: int) -> Job:
            request_id = f"{batch_id}/{entries[index].get('name')}"
            members, local_input = _parse_entry(entries[index], base_directory)
            submit = partial(self._run_batch_job, batch, index, members, request_id, local_input)
            return self._submit_or_replace(earlier_jobs.get(request_id), submit)

        return batch.run_jobs(len(entries), run_job)

    def _run_batch_job(self, batch: BatchRequest, index: int, members: dict[str, object], request_id: str, local_input: LocalInput, replaced_job: Job | None) -> Job:
        request, upload = self._create_request(members, request_id, local_input, replaced_job)
        outcome = batch.add_submission(index, request)
        job = self._send_first_submission(request, outcome, local_input)
        poll = batch.poll if outcome and outcome["job"] else None
        try:
            job = self._finish_submission(job, request, upload, local_input, poll)
            while not job.is_terminal:
                job = self._poll_next_status(job, "finished", poll)
            return job
        finally:
            if poll:
                poll.remove_job(job.id)

    def wait_for_job(self, job_id: str, timeout: float = math.inf) -> Job:
        """Returns the job once it is terminal, or as it is after timeout seconds."""
        deadline = time.monotonic() + timeout
        identity = self._identities_by_job_id.get(job_id)
        while True:
            job = self._poll_job(job_id, identity, "finished", min(POLL_SECONDS, deadline - time.monotonic()))
            identity = _get_identity(job)
            if job.is_terminal or time.monotonic() >= deadline:
                return job

    def get_job(self, job_id: str) -> Job:
        return self._request_status(_get_job_path(job_id), self._identities_by_job_id.get(job_id))

    def list_jobs(self, request_id: str | None = None) -> list[Job]:
        """Returns all retained jobs, or those of one request or batch."""
        query = "" if request_id is None else "?" + urlencode({"request_id": request_id})
        return [Job.from_json(job) for job in self._transport.request_json("GET", "/v1/jobs" + query)["jobs"]]

    def cancel_job(self, job_id: str) -> Job:
        if job_id in self._identities_by_job_id:
            self.get_job(job_id)
        return self._request_job("POST", f"{_get_job_path(job_id)}/cancel")

    def delete_job(self, job_id: str) -> None:
        # This reports an unknown job, which a retried DELETE cannot tell from its own effect.
        self.get_job(job_id)
        try:
            self._transport.request_json("DELETE", _get_job_path(job_id))
        except WinnowError as error:
            if error.code != "JOB_NOT_FOUND":
                raise

    def download_result(self, job: Job, output_file: str | Path, table: str = "result") -> None:
        """Writes a table as Parquet if output_file ends in .parquet, else as CSV.

        output_file appears atomically, and only if it matches the published digest. It must be outside the job's inputs.
        """
        require_outside_inputs(job, [Path(output_file)], primary=table == "result")
        self._download_table(job, output_file, table)

    def download_tables(self, job: Job, output_file: str | Path) -> None:
        """Writes the primary table to NAME.csv, last, and any other to NAME.TABLE.csv, as the commands do."""
        replace_tables(job, Path(output_file), lambda file, table: self._download_table(job, file, table))

    def _download_table(self, job: Job, output_file: str | Path, table: str) -> None:
        if table not in job.tables:
            raise WinnowError("INVALID_PARAMETER", f"Job {job.id} is {job.state} and has no table '{table}'")
        download_table(self._transport, _get_job_path(job.id), table, job.tables[table], output_file)

    def _find_job(self, request_id: str | None) -> Job | None:
        jobs = self.list_jobs(request_id) if request_id else []
        return next((job for job in jobs if job.document["request_id"] == request_id), None)

    def _submit_single_job(self, members: dict[str, object], request_id: str | None, local_input: LocalInput, retry_failed: bool) -> Job:
        def submit(replaced_job: Job | None) -> Job:
            request, upload = self._create_request(members, request_id, local_input, replaced_job)
            return self._finish_submission(self._send_first_submission(request, None, local_input), request, upload, local_input, None)

        return self._submit_or_replace(self._find_job(request_id) if retry_failed else None, submit)

    def _submit_or_replace(self, earlier_job: Job | None, submit: Callable[[Job | None], Job]) -> Job:
        if earlier_job and (not earlier_job.is_terminal or earlier_job.state == "SUCCEEDED"):
            try:
                job = submit(None)
                # An offer of other files ends a job that is still uploading.
                if job.id != earlier_job.id or not job.reason or job.reason.code != "INPUT_CHANGED":
                    return job
            except WinnowError as error:
                # With other options, the cluster compares the input when it is asked for the replacement.
                if error.code not in ("INPUT_CHANGED", "REQUEST_ID_CONFLICT"):
                    raise
        return submit(earlier_job)

    def _send_first_submission(self, request: dict[str, object], outcome: Mapping[str, Any] | None, local_input: LocalInput) -> Job:
        """outcome is the reply to request, if a batch has sent it."""
        try:
            if outcome and outcome["job"]:
                return Job.from_json(outcome["job"])
            if outcome and outcome["error"]["code"] != "CLUSTER_UNAVAILABLE":
                raise WinnowError(outcome["error"]["code"], outcome["error"]["message"])
            with add_request_id(str(request["request_id"])):
                return self._request_job("POST", "/v1/jobs", request)
        except WinnowError as error:
            # An input may only be gone, or a job that starts from its own result may have overwritten it.
            job = self._find_job(str(request["request_id"])) if error.code == "INPUT_CHANGED" and "replaced_job_id" not in request else None
            # The cluster does not compare an overwritten side input, so it must have no other file.
            evidence = self._describe_overwritten_inputs(job, local_input) | _describe_absent_inputs(request, local_input) if job and job.state != "LOADING" else {}
            if not evidence:
                raise
        return self._request_job("POST", "/v1/jobs", request | evidence)

    def _describe_overwritten_inputs(self, job: Job, local_input: LocalInput) -> dict[str, object]:
        """Names the side inputs whose only file has the bytes of the result of job."""
        if not job.tables:
            return {}
        files = _list_side_files(local_input)
        names = [name for name, paths in files.items() if len(paths) == 1 and self._contains_table(job.id, job.tables["result"], paths)]
        return _describe_evidence(job.id, names)

    def _describe_discarded_result(self, job: Job, local_input: LocalInput) -> dict[str, object]:
        """Names the side inputs that contain the result of job, or that of an earlier job of its request id."""
        files = _list_side_files(local_input)
        tables_by_job_id = {result["job_id"]: Table.from_json(result["table"]) for result in job.document.get("earlier_results", [])}
        # A result is downloadable before its export ends, and after that export has failed.
        if job.tables:
            tables_by_job_id[job.id] = job.tables["result"]
        for job_id, table in tables_by_job_id.items():
            try:
                names = [name for name, paths in files.items() if self._contains_table(job_id, table, paths)]
            except WinnowError as error:
                if error.code not in ("JOB_NOT_FOUND", "RESULT_LOST"):
                    raise
                # A Parquet file may be the result that can no longer be downloaded.
                names = list(files)
            if names:
                return _describe_evidence(job_id, names)
        return {"side_input_result_job_id": ""}

    def _contains_table(self, job_id: str, table: Table, side_files: list[Path]) -> bool:
        """The digest of table is that of its CSV form, so only Parquet needs a download."""
        parquet_files = [file for file in side_files if file.resolve().name.lower().endswith(".parquet")]
        if any(matches_table(file, table) for file in side_files if file not in parquet_files):
            return True
        if not parquet_files:
            return False
        with tempfile.TemporaryDirectory() as directory:
            result_file = Path(directory, "result.parquet")
            download_table(self._transport, _get_job_path(job_id), "result", table, result_file)
            return any(filecmp.cmp(result_file, file, shallow=False) for file in parquet_files)

    def _create_request(
        self, members: dict[str, object], request_id: str | None, local_input: LocalInput, replaced_job: Job | None
    ) -> tuple[dict[str, object], Upload | None]:
        """Lists the local files, which blocks while their file system does not respond."""
        request = dict(members, request_id=request_id or str(uuid.uuid4()), submission_id=str(uuid.uuid4()))
        if request_id in self._run_ids_by_request_id:
            request["batch_run_id"] = self._run_ids_by_request_id[request_id]
        try:
            upload = local_input.find_upload()
            offer = upload.offer if upload else None
        except WinnowError as error:
            # Once a job has left LOADING, the cluster decides whether its input is gone or changed.
            earlier_job = self._find_job(request_id)
            if not earlier_job or earlier_job.state == "LOADING" or replaced_job:
                raise
            upload, offer = None, {"files": [], "failure": describe_failure(error)}
        request["files_withheld"] = (not (offer and offer["files"]) and _has_local_files(local_input.location)) or bool(
            offer and "failure" in offer and any(map(_has_local_files, local_input.side_locations.values()))
        )
        if replaced_job:
            # After the listing, so that the cluster detects any later change of a side file.
            request.update(self._describe_discarded_result(replaced_job, local_input), replaced_job_id=replaced_job.id)
        return dict(request, upload=offer), upload

    def _finish_submission(self, job: Job, request: dict[str, object], upload: Upload | None, local_input: LocalInput, poll: BatchPoll | None) -> Job:
        """Offers and uploads the input as required, and returns the job once it has left LOADING."""
        self._identities_by_job_id[job.id] = _get_identity(job)
        # An offer after which the job still waits has no files, or a marker that another batch consumed.
        waiting_offer = request["upload"] if job.is_waiting_for_input else None
        while job.state == "LOADING":
            if not job.is_waiting_for_input:
                if upload and upload.failure and upload.offer != waiting_offer:
                    # The job is loading another listing.
                    raise upload.failure
                job = self._await_acceptance(job, request, upload, poll)
                if job.is_waiting_for_input and upload:
                    # A load that has returned the job to its wait would do so again for the same files.
                    waiting_offer = upload.offer
                continue
            job = self._poll_next_status(job, "accepted", poll)
            # The workers may have found the marker first, and the side files may have changed before it.
            if job.is_waiting_for_input or (job.state == "LOADING" and local_input.side_locations):
                try:
                    upload = local_input.find_upload()
                except WinnowError as error:
                    return self._report_failure(job, request, {"files": []}, error)
                if upload and upload.offer != waiting_offer:
                    job = self._request_job("POST", "/v1/jobs", dict(request, upload=upload.offer))
                    waiting_offer = upload.offer if job.is_waiting_for_input else None
        if job.state == "REFUSED" and upload and upload.failure and upload.offer != waiting_offer:
            raise upload.failure
        return job

    def _report_failure(self, job: Job, request: dict[str, object], offer: Mapping[str, object], error: WinnowError) -> Job:
        """Refuses a LOADING job and raises error. Returns a job whose upload another client has finished, or that waits for its sealed export again."""
        job = self._poll_job(job.id, _get_identity(job), "accepted", 0)
        if job.state == "LOADING":
            job = self._request_job("POST", "/v1/jobs", dict(request, upload=dict(offer, failure=describe_failure(error))))
        if job.state in ("LOADING", "REFUSED") and not (offer["files"] and job.is_waiting_for_input):
            raise error
        return job

    def _await_acceptance(self, job: Job, request: dict[str, object], upload: Upload | None, poll: BatchPoll | None) -> Job:
        """Also returns a job that a listing has returned to its wait for input."""
        schedule = RetrySchedule(self._transport.retry_timeout)
        while job.state == "LOADING" and not job.is_waiting_for_input:
            if upload and is_upload_required(job):
                chunks = self._transport.request_json("GET", f"{_get_job_path(job.id)}/uploads")["chunks"]
                if not chunks:
                    time.sleep(UPLOAD_POLL_SECONDS)
                else:
                    try:
                        upload.send_chunks(self._transport, chunks, schedule.timeout)
                        schedule = RetrySchedule(self._transport.retry_timeout)
                    except TransientError as error:
                        schedule.await_retry(error)
                    except WinnowError as error:
                        if error.code not in ("INPUT_CHANGED", "INPUT_UNREADABLE"):
                            raise
                        renewed_upload = upload.renew_offer()
                        if renewed_upload is None:
                            return self._report_failure(job, request, upload.offer, error)
                        upload = renewed_upload
                        if self._poll_job(job.id, _get_identity(job), "accepted", 0).state == "LOADING":
                            self._request_job("POST", "/v1/jobs", dict(request, upload=upload.offer))
            job = self._poll_next_status(job, "accepted", poll)
        return job

    def _poll_next_status(self, previous: Job, condition: str, poll: BatchPoll | None) -> Job:
        job = poll.take_status(previous.id) if poll else None
        if job is None:
            return self._poll_job(previous.id, _get_identity(previous), condition, POLL_SECONDS)
        return _require_identity(job, _get_identity(previous))

    def _poll_job(self, job_id: str, expected: _JobIdentity | None, condition: str, wait_seconds: float) -> Job:
        wait_millis = max(0, math.ceil(1000 * wait_seconds))
        return self._request_status(f"{_get_job_path(job_id)}?until={condition}&wait_millis={wait_millis}", expected)

    def _request_status(self, path: str, expected: _JobIdentity | None) -> Job:
        return _require_identity(self._request_job("GET", path), expected)

    def _request_job(self, method: str, path: str, document: object = None) -> Job:
        return Job.from_json(self._transport.request_json(method, path, document))


def _parse_entry(entry: Mapping[str, object], base_directory: str | Path) -> tuple[dict[str, object], LocalInput]:
    """Returns the members of the entry's submission, and its locations."""
    directory = Path(base_directory).absolute()
    values = {key.replace("-", "_"): value for key, value in entry.items() if value is not None}
    local_input = LocalInput(
        resolve_location(values.get("input", ""), directory),
        {key: resolve_location(values[key], directory) for key in SIDE_INPUT_KEYS if key in values},
        "wait_for_input" in values,
        _format_version(values.get("input_version")),
        "where" in values,
    )
    return {"manifest_entry": entry, "base_directory": str(directory)}, local_input


def _convert_to_entry(spec: Mapping[str, object]) -> dict[str, object]:
    """Returns the manifest entry that equals an API job object."""
    entry = {MANIFEST_KEYS_BY_MEMBER.get(member, member): _encode_value(value) for member, value in spec.items()}
    input_options = cast(Mapping[str, object], entry.pop("input_options", None) or {})
    side_inputs = cast(Mapping[str, object], entry.pop("side_inputs", None) or {})
    return {**entry, **input_options, **{key: _encode_value(location) for key, location in side_inputs.items()}}


def _describe_absent_inputs(request: Mapping[str, Any], local_input: LocalInput) -> dict[str, object]:
    """Names the local inputs without any part, if request may make them appear changed, and adds the other inputs' files."""
    failure = (request["upload"] or {}).get("failure")
    locations = {"input": local_input.location, **local_input.side_locations}
    names = [name for name, location in locations.items() if _is_absent(location)] if failure or request["files_withheld"] else []
    evidence: dict[str, object] = {"absent_inputs": names} if names else {}
    if failure and "input" in names:
        with suppress(WinnowError):
            if side_files := replace(local_input, location="").find_upload():
                # The failure still refuses a new job, in case the earlier one is deleted meanwhile.
                evidence["upload"] = dict(side_files.offer, failure=failure)
    return evidence


def _describe_evidence(job_id: str, overwritten_names: list[str]) -> dict[str, object]:
    return {"side_input_result_job_id": job_id, "overwritten_side_inputs": overwritten_names} if overwritten_names else {}


def _list_side_files(local_input: LocalInput) -> dict[str, list[Path]]:
    """Returns the local files of each side input that is the result of a job."""
    return {name: _list_readable_files(location) for name, location in local_input.side_locations.items() if name in EARLIER_RESULT_KEYS}


def _list_readable_files(location: str) -> list[Path]:
    try:
        return [path for path in list_parts(location) if path.is_file() and os.access(path, os.R_OK)] if location.startswith("/") else []
    except (WinnowError, OSError):
        # The offer or the workers' listing reports the failure.
        return []


def _is_absent(location: str) -> bool:
    try:
        return location.startswith("/") and not list_parts(location)
    except (WinnowError, OSError):
        return False


def _has_local_files(location: str) -> bool:
    try:
        return location.startswith("/") and bool(list_parts(location))
    except WinnowError as error:
        return error.code == "INPUT_INCOMPLETE"
    except OSError:
        return False


def _encode_value(value: object) -> object:
    if isinstance(value, timedelta):
        return value.total_seconds()
    return str(value) if isinstance(value, Path) else value


def _format_version(input_version: object) -> str | None:
    return None if input_version is None else str(input_version)


def _get_identity(job: Job) -> _JobIdentity:
    return _JobIdentity(job.document["request_id"], job.document["submitted_at_millis"])


def _require_identity(job: Job, expected: _JobIdentity | None) -> Job:
    """Raises JOB_NOT_FOUND if the job has another identity than expected."""
    if expected is not None and not expected.matches_job(job):
        raise WinnowError(
            "JOB_NOT_FOUND",
            f"Job {job.id} belongs to request '{job.document['request_id']}' instead of '{expected.request_id}', "
            "because the coordinators now have another catalog; submit the job again",
        )
    return job


def _get_job_path(job_id: str) -> str:
    return f"/v1/jobs/{quote(job_id, safe='')}"
