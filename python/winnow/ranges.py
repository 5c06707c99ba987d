"""The download of a CSV table as row ranges, from several workers at once."""

from __future__ import annotations

import http.client
import statistics
import time
from collections import deque
from collections.abc import Generator
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import Any

from .transport import RetrySchedule, TransientError, Transport, read_body

# More threads contend for the interpreter lock.
MAX_CONCURRENT_RANGES = 4
READ_BYTES = 64 << 10
# A request is slow after this multiple of the median time of recent ones, and at least the minimum.
SLOW_REQUEST_FACTOR = 4
MIN_SLOW_REQUEST_SECONDS = 1.0
RECENT_REQUEST_COUNT = 15


class RangeDownload:
    """Repeats a range on another worker if its request fails or is slow, and then avoids the first worker."""

    def __init__(self, transport: Transport, job_path: str, table_query: str) -> None:
        self._transport = transport
        self._job_path = job_path
        self._table_query = table_query
        self._request_seconds: list[float] = []
        self._failure_times: dict[str, float] = {}

    def read_ranges(self) -> Generator[bytes, None, None]:
        """Yields the table's text in order."""
        with ThreadPoolExecutor(MAX_CONCURRENT_RANGES) as executor:
            futures: deque[Future[bytes]] = deque()
            for part in self._list_parts():
                if len(futures) == MAX_CONCURRENT_RANGES:
                    yield futures.popleft().result()
                futures.append(executor.submit(self._fetch_range, part))
            while futures:
                yield futures.popleft().result()

    def _list_parts(self) -> list[dict[str, Any]]:
        return list(self._transport.request_json("GET", f"{self._job_path}/parts{self._table_query}")["parts"])

    def _fetch_range(self, part: dict[str, Any]) -> bytes:
        path = f"{self._job_path}/result{self._table_query}&first_row={part['first_row']}&row_count={part['row_count']}"
        schedule = RetrySchedule(self._transport.retry_timeout)
        worker_urls = list(part["worker_urls"])
        while True:
            url = min(worker_urls, key=lambda url: self._failure_times.get(url, -float("inf")))
            worker_urls.remove(url)
            start_time = time.monotonic()
            try:
                reader = partial(self._read_range, start_time=start_time, has_alternative=bool(worker_urls))
                text = self._transport.send_request("GET", url + path, None, reader, schedule.timeout)
                self._request_seconds.append(time.monotonic() - start_time)
                return text
            except TransientError as error:
                self._failure_times[url] = time.monotonic()
                if not worker_urls:
                    schedule.await_retry(error)
                    parts = [listed for listed in self._list_parts() if listed["first_row"] <= part["first_row"]]
                    worker_urls = list(parts[-1]["worker_urls"])

    def _read_range(self, response: http.client.HTTPResponse, start_time: float, has_alternative: bool) -> bytes:
        """Until some range has arrived, the client's own link may be the cause, so no request counts as slow."""
        chunks = []
        while data := read_body(response, READ_BYTES):
            chunks.append(data)
            seconds = time.monotonic() - start_time
            if has_alternative and seconds > MIN_SLOW_REQUEST_SECONDS and self._request_seconds:
                if seconds > SLOW_REQUEST_FACTOR * statistics.median(self._request_seconds[-RECENT_REQUEST_COUNT:]):
                    raise TransientError(f"A range was incomplete after {seconds:.1f} s")
        return b"".join(chunks)
