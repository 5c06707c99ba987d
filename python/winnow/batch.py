"""The submission of many jobs with one request, and one poll for all of them."""

from __future__ import annotations

import json
import math
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager
from typing import Any

from .model import Job, WinnowError
from .transport import Transport, encode_json
from .upload import describe_failure

POLL_SECONDS = 1.0
MAX_JOB_COUNT = 512
# One unresponsive file system delays the other jobs by at most this.
LISTING_TIMEOUT_SECONDS = 3.0
# Keeps the request within the API's limits on bytes and JSON values.
MAX_REQUEST_BYTES = 4 << 20
# The coordinator parses a job's options into a tree, which takes more heap than an offer.
OPTION_BYTE_WEIGHT = 8
# The coordinator may take this long to parse a large request and to compare earlier inputs.
REPLY_WAIT_SECONDS = 3.0


class BatchPoll:
    """Follows many jobs with one request at a time.

    A job leaves the poll when it ends, is absent or requires an upload, because it would then end every wait at once.
    """

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._condition = threading.Condition()
        self._polled_ids: set[str] = set()
        self._unread_jobs_by_id: dict[str, Job] = {}
        self._failure: Exception | None = None

    def start_poll(self, job_ids: set[str]) -> None:
        self._polled_ids = job_ids
        threading.Thread(target=self._run_poll, daemon=True).start()

    def _run_poll(self) -> None:
        next_report = time.monotonic() + POLL_SECONDS
        try:
            while job_ids := self._list_polled_ids():
                # A reply omits the running jobs if others have ended, unless the wait is 0.
                wait_millis = max(0, math.floor(1000 * (next_report - time.monotonic())))
                reply = self._transport.request_json("POST", "/v1/jobs/wait", {"job_ids": job_ids, "wait_millis": wait_millis})
                if len(reply["jobs"]) + len(reply["absent_job_ids"]) == len(job_ids):
                    next_report = time.monotonic() + POLL_SECONDS
                with self._condition:
                    self._polled_ids.difference_update(reply["absent_job_ids"])
                    for job in map(Job.from_json, reply["jobs"]):
                        self._unread_jobs_by_id[job.id] = job
                        if job.is_terminal or is_upload_required(job):
                            self._polled_ids.discard(job.id)
                    self._condition.notify_all()
        except Exception as error:
            with self._condition:
                self._failure = error
                self._condition.notify_all()

    def _list_polled_ids(self) -> list[str]:
        with self._condition:
            return sorted(self._polled_ids)

    def remove_job(self, job_id: str) -> None:
        with self._condition:
            self._polled_ids.discard(job_id)

    def take_status(self, job_id: str) -> Job | None:
        """Waits for the job's next status. Returns None if the caller must poll that job itself."""
        with self._condition:
            while job_id in self._polled_ids and job_id not in self._unread_jobs_by_id:
                if self._failure:
                    raise self._failure
                self._condition.wait()
            return self._unread_jobs_by_id.pop(job_id, None)


class BatchRequest:
    """Collects the submissions of a batch's jobs, each of which runs on a thread, and sends them together."""

    def __init__(self, transport: Transport, batch_id: str, run_id: str, job_names: Sequence[str]) -> None:
        self.poll = BatchPoll(transport)
        self._transport = transport
        self._run: dict[str, object] = {"batch_id": batch_id, "run_id": run_id, "job_names": list(job_names)}
        self._condition = threading.Condition()
        self._listing_indexes: set[int] = set()
        self._requests_by_index: dict[int, dict[str, object]] = {}
        self._outcomes_by_index: Future[dict[int, dict[str, Any]]] = Future()

    def run_jobs(self, job_count: int, run_job: Callable[[int], Job]) -> list[Future[Job]]:
        """Calls run_job with each index, and returns once the request has been answered."""
        futures: list[Future[Job]] = [Future() for _ in range(job_count)]
        pending = deque(enumerate(futures))
        self._listing_indexes = set(range(min(job_count, MAX_JOB_COUNT)))

        def run_pending_jobs() -> None:
            while not self._outcomes_by_index.cancelled():
                try:
                    index, future = pending.popleft()
                except IndexError:
                    return
                try:
                    future.set_result(run_job(index))
                except Exception as error:
                    future.set_exception(error)
                finally:
                    self._end_listing(index)

        for _ in range(min(job_count, MAX_JOB_COUNT)):
            threading.Thread(target=run_pending_jobs, daemon=True).start()
        try:
            self._outcomes_by_index.set_result(self._send_request())
        finally:
            self._outcomes_by_index.cancel()
        return futures

    def _end_listing(self, index: int) -> None:
        with self._condition:
            self._listing_indexes.discard(index)
            self._condition.notify_all()

    def add_submission(self, index: int, request: dict[str, object]) -> dict[str, Any] | None:
        """Waits for the reply, and returns the submission's outcome, or None if it must be sent separately."""
        with self._condition:
            if index in self._listing_indexes:
                self._requests_by_index[index] = request
        self._end_listing(index)
        return self._outcomes_by_index.result().pop(index, None)

    def _send_request(self) -> dict[int, dict[str, Any]]:
        with self._condition:
            self._condition.wait_for(lambda: not self._listing_indexes, LISTING_TIMEOUT_SECONDS)
            self._listing_indexes.clear()
            listed, self._requests_by_index = sorted(self._requests_by_index.items()), {}
        free_bytes = MAX_REQUEST_BYTES - OPTION_BYTE_WEIGHT * len(json.dumps(self._run))
        requests_by_index = {}
        for index, request in listed:
            byte_count = OPTION_BYTE_WEIGHT * len(encode_json(dict(request, upload=None))) + len(json.dumps(request["upload"]))
            if byte_count <= free_bytes:
                free_bytes -= byte_count
                requests_by_index[index] = request
        body = dict(self._run, jobs=list(requests_by_index.values()))
        with add_request_id(str(self._run["batch_id"])):
            outcomes = self._transport.request_json("POST", "/v1/batches/submit", body, REPLY_WAIT_SECONDS)["outcomes"]
        jobs = [Job.from_json(outcome["job"]) for outcome in outcomes if outcome["job"]]
        job_ids = [job.id for job in jobs if not job.is_terminal]
        # The poll delivers each status once, so a job that is listed twice polls separately.
        self.poll.start_poll({job_id for job_id in job_ids if job_ids.count(job_id) == 1})
        return dict(zip(requests_by_index, outcomes))


@contextmanager
def add_request_id(request_id: str) -> Iterator[None]:
    """A submission without a reply may have been committed, so its error names the way to it."""
    try:
        yield
    except WinnowError as error:
        if error.code != "CLUSTER_UNAVAILABLE":
            raise
        remedy = f"If a coordinator received the submission, it may still run; repeat it with the request id '{request_id}'"
        raise WinnowError(error.code, f"{describe_failure(error)['message']}. {remedy}") from error


def is_upload_required(job: Job) -> bool:
    return bool((job.document["progress"] or {}).get("upload_required"))
