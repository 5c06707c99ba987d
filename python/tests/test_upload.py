"""Uploads chunks to slow loopback workers."""

import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from winnow.transport import TransientError, Transport
from winnow.upload import Upload


class UploadTest(unittest.TestCase):
    def setUp(self) -> None:
        temporary_directory = tempfile.TemporaryDirectory()
        self.addCleanup(temporary_directory.cleanup)
        directory = Path(temporary_directory.name)
        (directory / "client.token").write_text("token\n")
        self.file = directory / "input.csv"
        self.file.write_bytes(b"1,2\n")
        self.active_requests: list[object] = []
        self.peak_request_count = 0
        test = self

        class Handler(BaseHTTPRequestHandler):
            def do_PUT(self) -> None:
                self.rfile.read(4)
                test.active_requests.append(self)
                test.peak_request_count = max(test.peak_request_count, len(test.active_requests))
                time.sleep(0.3)
                test.active_requests.remove(self)
                self.send_response_only(204)
                self.end_headers()

        class Server(ThreadingHTTPServer):
            request_queue_size = 128

            def handle_error(self, request: object, client_address: object) -> None:
                """The client closes the connections that it takes for stalled."""

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        self.url = f"http://127.0.0.1:{server.server_port}"
        self.transport = Transport([self.url], directory, 60)

    def send_chunk(self, timeout: float) -> bool:
        chunk = {"location": str(self.file), "offset": 0, "length": 4, "url": self.url}
        try:
            Upload([self.file], []).send_chunks(self.transport, [chunk], timeout)
        except TransientError:
            return False
        return True

    def test_adapts_the_timeout_to_a_slow_link(self) -> None:
        self.assertTrue(any(self.send_chunk(0.05) for _ in range(10)))

    def test_limits_the_requests_of_all_jobs(self) -> None:
        with ThreadPoolExecutor(40) as executor:
            self.assertTrue(all(executor.map(self.send_chunk, [60] * 40)))
        self.assertLessEqual(self.peak_request_count, 16)
