"""Authenticated requests with redirects, retries and coordinator failover."""

from __future__ import annotations

import http.client
import io
import json
import re
import socket
import ssl
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from contextlib import closing, suppress
from functools import lru_cache
from pathlib import Path
from typing import Any, NamedTuple, TypeVar
from urllib.parse import urljoin, urlsplit

from .model import WinnowError

T = TypeVar("T")

MAJOR_VERSION = "5"
INITIAL_TIMEOUT_SECONDS = 3.0
MAX_TIMEOUT_SECONDS = 32.0
RETRY_DELAY_SECONDS = 0.1
MAX_REDIRECTS = 4
MAX_CONCURRENT_UPLOADS = 16
SEND_BLOCK_BYTES = 128 << 10
HOST_LABEL = re.compile(r"(?!-)[A-Za-z0-9-]{1,63}(?<!-)")
NETWORK_ERRORS = (OSError, http.client.HTTPException)


class TransientError(Exception):
    """A failure after which the request may be repeated."""


class TokenRejectedError(TransientError):
    """Status 401. It may be retried, because the node's own credentials may be outdated."""


class RequestPendingError(TransientError):
    """The cluster is still working on the request, and a retry joins that work."""


class LocalInputError(WinnowError):
    """A failure of the client's own input file, which no retry of an upload overcomes."""


class RequestBody(NamedTuple):
    """The timeout of a socket limits each block as a whole. A redirect reads the blocks again."""

    byte_count: int
    read_blocks: Callable[[], Iterable[bytes]]


def _split_body(data: bytes) -> RequestBody:
    offsets = range(0, len(data), SEND_BLOCK_BYTES)
    return RequestBody(len(data), lambda: (data[offset : offset + SEND_BLOCK_BYTES] for offset in offsets))


def encode_json(document: object) -> str:
    """Also encodes the scalars and arrays of NumPy and pandas."""
    return json.dumps(document, default=lambda value: value.tolist() if hasattr(value, "tolist") else json.JSONEncoder().default(value))


class RetrySchedule:
    """Starts with a short timeout, to escape a paused node, and doubles it, to tolerate a slow one."""

    def __init__(self, retry_timeout: float) -> None:
        self.timeout = INITIAL_TIMEOUT_SECONDS
        self._retry_timeout = retry_timeout
        self._deadline: float | None = None
        self._last_reply: TransientError | None = None
        # Until then a pending reply restarts the retry timeout. Slow work may fail every time.
        self._pending_work_failed = False

    def require_accepted_token(self) -> None:
        """Raises UNAUTHENTICATED if the last node that replied rejected the token."""
        if isinstance(self._last_reply, TokenRejectedError):
            raise WinnowError("UNAUTHENTICATED", str(self._last_reply))

    def extend_deadline(self, transfer_seconds: float) -> None:
        """The time in which a response was arriving is no time of failure."""
        if self._deadline is not None:
            self._deadline += max(0.0, transfer_seconds)

    def await_retry(self, error: TransientError) -> None:
        pending = isinstance(error, RequestPendingError)
        if not isinstance(error.__cause__, NETWORK_ERRORS):
            self._pending_work_failed |= isinstance(self._last_reply, RequestPendingError) and not pending
            self._last_reply = error
        if self._deadline is None or (pending and not self._pending_work_failed):
            self._deadline = time.monotonic() + self._retry_timeout
        elif time.monotonic() >= self._deadline:
            self.require_accepted_token()
            message = f"Requests failed for {self._retry_timeout} s; last error: {error}"
            raise WinnowError("CLUSTER_UNAVAILABLE", message) from error
        if isinstance(error.__cause__, TimeoutError):
            self.timeout = min(2 * self.timeout, MAX_TIMEOUT_SECONDS)
        time.sleep(RETRY_DELAY_SECONDS)


class _FairSemaphore:
    """Grants permits in the order of arrival, whereas a thread can take a threading.Semaphore again before any waiter."""

    def __init__(self, permit_count: int) -> None:
        self._lock = threading.Lock()
        self._free_count = permit_count
        self.waiters: deque[threading.Event] = deque()

    def __enter__(self) -> None:
        with self._lock:
            if self._free_count > 0:
                self._free_count -= 1
                return
            self.waiters.append(granted := threading.Event())
        granted.wait()

    def __exit__(self, *_: object) -> None:
        with self._lock:
            if self.waiters:
                self.waiters.popleft().set()
            else:
                self._free_count += 1


class _CompleteLineReader(io.BufferedReader):
    def readline(self, size: int | None = -1) -> bytes:
        line = super().readline(size)
        if not line.endswith(b"\n"):
            raise http.client.IncompleteRead(line)
        return line


class _Response(http.client.HTTPResponse):
    """http.client takes the end of the stream for the end of the headers."""

    def __init__(self, connection: socket.socket, *arguments: Any, **options: Any) -> None:
        super().__init__(connection, *arguments, **options)
        self.fp = _CompleteLineReader(self.fp.detach())


def read_body(response: http.client.HTTPResponse, byte_count: int | None = None) -> bytes:
    try:
        data = response.read(byte_count)
    except NETWORK_ERRORS as error:
        raise TransientError(repr(error)) from error
    # With a byte_count, http.client does not report a body that ends before its Content-Length.
    if not data and response.length:
        raise TransientError(f"The response ended {response.length} bytes early")
    return data


class CredentialFile:
    """Is read on each use, so that a running client follows a rotation."""

    def __init__(self, path: Path, single_line: bool = False) -> None:
        self._path = path
        self._single_line = single_line
        self._text = self._read_file()

    def _read_file(self) -> str:
        text = self._path.read_text(errors="replace").strip()
        # http.client would quote an invalid header value in its exception.
        if self._single_line and not (text.isascii() and text.isprintable()):
            message = f"Credential file {self._path} must have one line of printable ASCII characters"
            raise WinnowError("INVALID_PARAMETER", message)
        return text

    def read_text(self) -> str:
        """Returns the last content while the file is missing, empty or invalid, as during a copy."""
        with suppress(OSError, WinnowError):
            self._text = self._read_file() or self._text
        return self._text


class _ClusterTlsContext(ssl.SSLContext):
    """Omits a server name for which a node would abort the handshake, such as one with an underscore."""

    def wrap_socket(self, *arguments: Any, **options: Any) -> ssl.SSLSocket:
        if not all(map(HOST_LABEL.fullmatch, options["server_hostname"].split("."))):
            options["server_hostname"] = None
        return super().wrap_socket(*arguments, **options)


@lru_cache(maxsize=8)
def _create_tls_context(authorities_pem: str) -> ssl.SSLContext:
    context = _ClusterTlsContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(cadata=authorities_pem)
    # The cluster's authority signs only its nodes' certificate, so any host name is valid.
    context.check_hostname = False
    return context


class Transport:
    """Sends requests to the nodes of one cluster."""

    def __init__(self, urls: Sequence[str], credentials_directory: Path, retry_timeout: float) -> None:
        self.retry_timeout = retry_timeout
        self._urls = [url.rstrip("/") for url in urls]
        self._url_index = 0
        self._token_file = CredentialFile(credentials_directory / "client.token", single_line=True)
        self._token_accepted = False
        self._upload_permits = _FairSemaphore(MAX_CONCURRENT_UPLOADS)
        self._min_upload_timeout = 0.0
        self._authority_file: CredentialFile | None = None
        if urlsplit(urls[0]).scheme == "https":
            self._authority_file = CredentialFile(credentials_directory / "ca.pem")
            _create_tls_context(self._authority_file.read_text())

    def request_json(self, method: str, path: str, document: object = None, wait_seconds: float = 0.0) -> Any:
        """wait_seconds is added to the timeout of each attempt."""
        body = None if document is None else encode_json(document).encode()
        return json.loads(self.call_coordinator(method, path, body, read_body, wait_seconds) or "null")

    def call_coordinator(
        self, method: str, path: str, body: bytes | None, reader: Callable[[http.client.HTTPResponse], T], wait_seconds: float = 0.0
    ) -> T:
        schedule = RetrySchedule(self.retry_timeout)
        index = self._url_index
        attempt_count = 0

        def read_response(response: http.client.HTTPResponse) -> T:
            start = time.monotonic()
            try:
                return reader(response)
            except TransientError:
                # Data arrived until one timeout before the failure, or later.
                schedule.extend_deadline(time.monotonic() - start - schedule.timeout - wait_seconds)
                raise

        while True:
            attempt_count += 1
            try:
                return self.send_request(method, self._urls[index] + path, body, read_response, schedule.timeout + wait_seconds)
            except TransientError as error:
                schedule.await_retry(error)
                if not self._token_accepted and attempt_count >= len(self._urls):
                    schedule.require_accepted_token()
                self._url_index = index = (index + 1) % len(self._urls)

    def upload_chunk(self, url: str, body: RequestBody, timeout: float) -> None:
        with self._upload_permits:
            self._send_chunk(url, body, timeout)

    def _send_chunk(self, url: str, body: RequestBody, timeout: float) -> None:
        """Allows twice the duration of the last upload, for most of which a slow link may show no progress."""
        start = time.monotonic()
        try:
            self.send_request("PUT", url, body, read_body, max(timeout, self._min_upload_timeout))
        except LocalInputError:
            raise
        except WinnowError as error:
            # A new driver has replaced the chunk's URL; the next listing has the current one.
            raise TransientError(str(error)) from error
        finally:
            self._min_upload_timeout = min(2 * (time.monotonic() - start), MAX_TIMEOUT_SECONDS)

    def send_request(
        self,
        method: str,
        url: str,
        body: RequestBody | bytes | None,
        reader: Callable[[http.client.HTTPResponse], T],
        timeout: float,
    ) -> T:
        """Makes one attempt, following redirects."""
        content_type = "application/octet-stream" if method == "PUT" else "application/json"
        headers = {"Authorization": f"Bearer {self._token_file.read_text()}", "Content-Type": content_type}
        if isinstance(body, bytes):
            body = _split_body(body)
        if body:
            headers["Content-Length"] = str(body.byte_count)
        for _ in range(MAX_REDIRECTS + 1):
            with closing(self._create_connection(url, timeout)) as connection:
                connection.response_class = _Response
                target = urlsplit(url)._replace(scheme="", netloc="").geturl()
                try:
                    connection.request(method, target, body.read_blocks() if body else None, headers)
                    response = connection.getresponse()
                except NETWORK_ERRORS as error:
                    raise TransientError(f"{url}: {error!r}") from error
                if response.status != http.client.UNAUTHORIZED:
                    self._token_accepted = True
                if response.status != http.client.TEMPORARY_REDIRECT:
                    if method != "PUT":
                        _require_same_major_version(url, response)
                    _check_status(url, response)
                    return reader(response)
                url = urljoin(url, response.headers["Location"])
        raise TransientError(f"{url}: more than {MAX_REDIRECTS} redirects")

    def _create_connection(self, url: str, timeout: float) -> http.client.HTTPConnection:
        parts = urlsplit(url)
        expected_scheme = "https" if self._authority_file else "http"
        if parts.scheme != expected_scheme:
            raise WinnowError(
                "INVALID_PARAMETER",
                f"URL {url} must use {expected_scheme}, as the first coordinator URL does. Uploads and results go "
                f"directly to the workers, so use {parts.scheme} in every coordinator URL, or change the nodes' TLS setting",
            )
        if self._authority_file:
            try:
                context = _create_tls_context(self._authority_file.read_text())
            except ssl.SSLError as error:
                raise TransientError(f"ca.pem is invalid: {error}") from error
            return http.client.HTTPSConnection(parts.netloc, timeout=timeout, context=context)
        return http.client.HTTPConnection(parts.netloc, timeout=timeout)


def _require_same_major_version(url: str, response: http.client.HTTPResponse) -> None:
    """An earlier release sends no version, but neither does a proxy that reports its own failure."""
    version = response.headers["Winnow-Version"]
    if version.startswith(f"{MAJOR_VERSION}.") if version else response.status not in (http.client.OK, http.client.NO_CONTENT, http.client.BAD_REQUEST):
        return
    found = f"version {version}" if version else "a version before 4.0.0 or a proxy that drops Winnow-Version"
    raise WinnowError(
        "INCOMPATIBLE_VERSION",
        f"The cluster at {urlsplit(url).netloc} has {found}, but this client requires version {MAJOR_VERSION}.x; "
        "upgrade the cluster, or use the client of its release",
    )


def _check_status(url: str, response: http.client.HTTPResponse) -> None:
    if response.status // 100 == 2:
        return
    try:
        reason = json.loads(read_body(response))
        code, message = reason["code"], reason["message"]
    except (ValueError, KeyError, TypeError):
        code, message = "INTERNAL_ERROR", f"HTTP status {response.status} from {url}"
    if response.status == http.client.UNAUTHORIZED:
        raise TokenRejectedError(message)
    if response.status // 100 == 4 and response.status not in (408, 429):
        raise WinnowError(code, message)
    raise (RequestPendingError if response.headers["Winnow-Pending"] else TransientError)(message)
