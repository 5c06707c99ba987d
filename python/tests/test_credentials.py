"""Runs the client with rejected and malformed tokens."""

import tempfile
import threading
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from winnow import Client, WinnowError


class CredentialsTest(unittest.TestCase):
    def setUp(self) -> None:
        temporary_directory = tempfile.TemporaryDirectory()
        self.addCleanup(temporary_directory.cleanup)
        self.directory = Path(temporary_directory.name)
        self.token_path = self.directory / "client.token"
        self.token_path.write_text("first-secret\n")
        self.sent_statuses: list[int] = []

    def start_server(self, *statuses: int) -> str:
        """Sends the statuses in order and repeats the last."""
        pending, sent_statuses = list(statuses), self.sent_statuses

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                sent_statuses.append(pending.pop(0) if len(pending) > 1 else pending[0])
                self.send_response_only(sent_statuses[-1])
                self.send_header("Winnow-Version", "5.0.0")
                self.end_headers()
                self.wfile.write(b'{"jobs": [], "code": "UNAUTHENTICATED", "message": "Wrong token"}')

        server = HTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def test_skips_a_coordinator_that_missed_a_rotation(self) -> None:
        Client([self.start_server(401), self.start_server(200)], self.directory).list_jobs()
        self.assertEqual(self.sent_statuses, [401, 200])

    def test_retries_a_token_that_was_accepted_before(self) -> None:
        client = Client(self.start_server(200, 401, 401, 200), self.directory)
        client.list_jobs()
        client.list_jobs()
        self.assertEqual(self.sent_statuses, [200, 401, 401, 200])

    def test_reports_a_revoked_token_after_the_retry_timeout(self) -> None:
        client = Client(self.start_server(200, 401), self.directory, retry_timeout=0)
        client.list_jobs()
        with self.assertRaisesRegex(WinnowError, "UNAUTHENTICATED: Wrong token"):
            client.list_jobs()

    def test_reports_a_wrong_token_once_every_coordinator_was_tried(self) -> None:
        with self.assertRaisesRegex(WinnowError, "UNAUTHENTICATED: Wrong token"):
            Client([self.start_server(401), self.start_server(401)], self.directory).list_jobs()
        self.assertEqual(self.sent_statuses, [401, 401])

    def test_quotes_no_token_with_a_line_break(self) -> None:
        url = self.start_server(200)
        client = Client(url, self.directory)
        self.token_path.write_text("first-secret\nsecond-secret\n")
        self.assertEqual(client.list_jobs(), [])
        with self.assertRaisesRegex(WinnowError, "one line") as caught:
            Client(url, self.directory)
        self.assertNotIn("secret", str(caught.exception))
