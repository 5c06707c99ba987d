"""Uploads chunks to slow loopback workers."""

import os
import queue
import tempfile
import threading
import time
import tracemalloc
import unittest
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import cast

from winnow import WinnowError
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
        self.missing_byte_counts: queue.Queue[int] = queue.Queue()
        test = self

        class Handler(BaseHTTPRequestHandler):
            def do_PUT(self) -> None:
                missing_byte_count = int(self.headers["Content-Length"])
                while missing_byte_count and (block := self.rfile.read(min(missing_byte_count, 1 << 16))):
                    missing_byte_count -= len(block)
                    if self.path == "/touch":
                        os.utime(test.file, (0, 0))
                test.missing_byte_counts.put(missing_byte_count)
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
        upload = Upload([self.file], {})
        (file,) = cast(list[object], upload.offer["files"])
        chunk = {"location": str(self.file), "offset": 0, "length": self.file.stat().st_size, "url": self.url, "file": file}
        try:
            upload.send_chunks(self.transport, [chunk], timeout)
        except TransientError:
            return False
        return True

    def test_adapts_the_timeout_to_a_slow_link(self) -> None:
        self.assertTrue(any(self.send_chunk(0.05) for _ in range(10)))

    def test_limits_the_requests_of_all_jobs(self) -> None:
        with ThreadPoolExecutor(40) as executor:
            self.assertTrue(all(executor.map(self.send_chunk, [60] * 40)))
        self.assertLessEqual(self.peak_request_count, 16)

    def test_streams_a_large_chunk(self) -> None:
        os.truncate(self.file, 64 << 20)
        tracemalloc.start()
        self.addCleanup(tracemalloc.stop)
        self.assertTrue(self.send_chunk(60))
        self.assertEqual(self.missing_byte_counts.get(timeout=60), 0)
        self.assertLess(tracemalloc.get_traced_memory()[1], 8 << 20)

    def test_does_not_complete_a_chunk_whose_file_changes(self) -> None:
        os.truncate(self.file, 64 << 20)
        self.url += "/touch"
        with self.assertRaisesRegex(WinnowError, "INPUT_CHANGED"):
            self.send_chunk(60)
        self.assertGreater(self.missing_byte_counts.get(timeout=60), 0)
