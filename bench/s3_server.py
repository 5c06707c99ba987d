"""A read-only S3 bucket on loopback that delays each response and counts what it sends."""

import os
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

ENTITY_TAG = '"1"'


class S3Server(ThreadingHTTPServer):
    """Serves the files of `directory` under any bucket name. It does not verify signatures."""

    request_queue_size = 1024

    def __init__(self, directory: Path, delay_seconds: float) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.directory = directory
        self.delay_seconds = delay_seconds
        self.response_sizes: list[int] = []

    def get_environment(self) -> dict[str, str]:
        url = f"http://127.0.0.1:{self.server_port}"
        return {"AWS_ENDPOINT_URL_S3": url, "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}


class RequestHandler(BaseHTTPRequestHandler):
    server: S3Server
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self) -> None:
        # A reader closes the responses that it no longer needs.
        with suppress(ConnectionError):
            super().handle()

    def do_GET(self) -> None:
        time.sleep(self.server.delay_seconds)
        url = urlsplit(self.path)
        if key := url.path.partition("/")[2].partition("/")[2]:
            self.send_range(self.server.directory / Path(key).name)
        else:
            self.send_listing(parse_qs(url.query, keep_blank_values=True)["prefix"][0])

    def send_listing(self, prefix: str) -> None:
        entries = "".join(
            f"<Contents><Key>{file.name}</Key><Size>{file.stat().st_size}</Size><ETag>{ENTITY_TAG}</ETag></Contents>"
            for file in sorted(self.server.directory.iterdir())
            if file.name.startswith(prefix)
        )
        body = f"<ListBucketResult>{entries}<IsTruncated>false</IsTruncated></ListBucketResult>".encode()
        self.send_headers(200, {"Content-Length": len(body)})
        self.wfile.write(body)
        self.server.response_sizes.append(len(body))

    def send_range(self, path: Path) -> None:
        first_byte, last_byte = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        content_range = f"bytes {first_byte}-{last_byte}/{path.stat().st_size}"
        position = first_byte
        try:
            byte_count = last_byte + 1 - first_byte
            self.send_headers(206, {"ETag": ENTITY_TAG, "Content-Range": content_range, "Content-Length": byte_count})
            with path.open("rb") as file:
                while position <= last_byte:
                    position += os.sendfile(self.connection.fileno(), file.fileno(), position, last_byte + 1 - position)
        finally:
            self.server.response_sizes.append(position - first_byte)

    def send_headers(self, status: int, headers: dict[str, object]) -> None:
        self.send_response_only(status)
        for name, value in headers.items():
            self.send_header(name, str(value))
        self.end_headers()


@contextmanager
def start_s3_server(directory: Path, delay_seconds: float) -> Iterator[S3Server]:
    with S3Server(directory, delay_seconds) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
