"""The order of uploads and the deadline of retries, without sockets."""

import socket
import ssl
import tempfile
import threading
import unittest
from array import array
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock

from winnow import WinnowError
from winnow.transport import RequestBody, RequestPendingError, RetrySchedule, TransientError, Transport, _ClusterTlsContext


class TransportTest(unittest.TestCase):
    def create_transport(self) -> Transport:
        with tempfile.TemporaryDirectory() as directory:
            Path(directory, "client.token").write_text("token\n")
            return Transport(["http://127.0.0.1:1"], Path(directory), retry_timeout=120)

    def test_sends_only_a_valid_host_name_as_the_tls_server_name(self) -> None:
        context = _ClusterTlsContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        for host, expected_name in (("Node-1.example", "Node-1.example"), ("node_1", None), ("node-1.", None), ("a-.b", None)):
            with self.subTest(host), socket.socket() as plain_socket:
                with context.wrap_socket(plain_socket, server_hostname=host) as tls_socket:
                    self.assertEqual(tls_socket.server_hostname, expected_name)

    def test_restarts_the_retry_timeout_until_pending_work_fails(self) -> None:
        schedule = RetrySchedule(120)
        with mock.patch("winnow.transport.time") as clock:
            clock.monotonic.side_effect = [0, 500, 1000, 1001, 1500]
            for error_type in (TransientError, RequestPendingError, RequestPendingError, TransientError):
                schedule.await_retry(error_type("listing"))
            with self.assertRaisesRegex(WinnowError, "CLUSTER_UNAVAILABLE"):
                schedule.await_retry(RequestPendingError("listing"))

    def test_sends_a_numpy_value_as_its_python_value(self) -> None:
        transport = self.create_transport()
        with mock.patch.object(transport, "call_coordinator", return_value=b"") as call:
            # An array has the same tolist method as NumPy's scalars and arrays.
            transport.request_json("POST", "/", {"columns": array("q", [1, 2])})
            with self.assertRaises(TypeError):
                transport.request_json("POST", "/", {"columns": object()})
        self.assertEqual(call.call_args[0][2], b'{"columns": [1, 2]}')

    def test_serves_a_waiting_upload_before_the_next_chunk_of_a_running_one(self) -> None:
        with mock.patch("winnow.transport.MAX_CONCURRENT_UPLOADS", 1):
            transport = self.create_transport()
        body = RequestBody(0, list)
        urls: list[str] = []
        waiter = threading.Thread(target=transport.upload_chunk, args=("waiting", body, 1))

        def send_request(_method: str, url: str, *_: object) -> None:
            urls.append(url)
            if url == "first":
                waiter.start()
                while not transport._upload_permits.waiters:
                    waiter.join(0.001)

        with mock.patch.object(transport, "send_request", send_request):
            transport.upload_chunk("first", body, 1)
            transport.upload_chunk("second", body, 1)
            waiter.join()
        self.assertEqual(urls, ["first", "waiting", "second"])

    def test_uploads_on_the_calling_thread_which_a_forked_process_keeps(self) -> None:
        transport = self.create_transport()
        threads: list[threading.Thread] = []
        with mock.patch.object(transport, "send_request", lambda *_: threads.append(threading.current_thread())):
            transport.upload_chunk("chunk", RequestBody(0, list), 1)
        self.assertEqual(threads, [threading.current_thread()])

    def test_does_not_count_the_transfer_of_a_response_as_time_of_failure(self) -> None:
        transport = self.create_transport()
        transfer_count = 0

        def read_slowly(_: object) -> str:
            nonlocal transfer_count
            transfer_count += 1
            if transfer_count < 3:
                raise TransientError("The connection was reset")
            return "complete"

        def send_request(_method: str, _url: str, _body: object, reader: Callable[[Any], str], _timeout: float) -> str:
            return reader(None)

        with mock.patch.object(transport, "send_request", send_request), mock.patch("winnow.transport.time") as clock:
            clock.monotonic = lambda: 500.0 * transfer_count
            self.assertEqual(transport.call_coordinator("GET", "/", None, read_slowly), "complete")
