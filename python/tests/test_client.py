"""Runs the client against scripted loopback servers."""

import contextlib
import hashlib
import json
import os
import pickle
import tempfile
import threading
import time
import unittest
from datetime import timedelta
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any, cast
from unittest import mock

from winnow import Client, Job, WinnowError
from winnow.transport import Transport
from winnow.upload import LocalInput, Upload

RESULT = b"source,target\n1,2\n"
TABLE = {
    "name": "result",
    "record_count": 1,
    "byte_count": len(RESULT),
    "digest": hashlib.sha256(RESULT).hexdigest(),
    "segment_byte_counts": [],
    "location": None,
    "immutable_location": None,
}


def encode_job(state: str, **members: object) -> bytes:
    defaults = {"id": "7", "name": "job", "state": state, "reason": None, "progress": None, "result": None}
    input_members: dict[str, object] = {"input": None, "input_location": "s3://bucket/edges", "side_input_locations": {}}
    return json.dumps({**defaults, **input_members, "request_id": "own", "submitted_at_millis": 5, **members}).encode()


def create_chunk(file: Path, offset: int, url: str) -> dict[str, object]:
    offered_files = cast(list[object], Upload([file], {}).offer["files"])
    return {"location": str(file), "offset": offset, "length": 6, "url": url, "file": offered_files[0]}


class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        temporary_directory = tempfile.TemporaryDirectory()
        self.addCleanup(temporary_directory.cleanup)
        self.directory = Path(temporary_directory.name)
        (self.directory / "client.token").write_text("token\n")
        self.request_bodies: list[bytes] = []
        self.request_paths: list[str] = []

    def start_server(self, *responses: tuple[int, bytes]) -> str:
        """Sends the responses in order and repeats the last. The body of a 307 is its location."""
        pending = list(responses)
        request_bodies, request_paths = self.request_bodies, self.request_paths

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                request_bodies.append(self.rfile.read(int(self.headers.get("Content-Length", 0))))
                request_paths.append(self.path)
                status, body = pending.pop(0) if len(pending) > 1 else pending[0]
                self.send_response_only(status)
                self.send_header("Winnow-Version", "5.0.0")
                if status == 307:
                    self.send_header("Location", body.decode())
                self.end_headers()
                if status != 307:
                    self.wfile.write(body)

            do_DELETE = do_POST = do_PUT = do_GET

        return self.serve_requests(Handler)

    def serve_requests(self, handler: type[BaseHTTPRequestHandler]) -> str:
        server = HTTPServer(("127.0.0.1", 0), handler)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def test_retries_a_response_that_ends_inside_its_headers(self) -> None:
        body = encode_job("ACCEPTED")
        responses = [
            b"HTTP/1.1 307 Temporary Redirect\r\nLoc",
            b"HTTP/1.1 200 OK\r\nContent-Le",
            b"HTTP/1.1 200 OK\r\nWinnow-Version: 5.0.0\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body),
        ]

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.wfile.write(responses.pop(0))

        self.assertEqual(Client(self.serve_requests(Handler), self.directory).get_job("7").state, "ACCEPTED")
        self.assertEqual(responses, [])

    def test_repeats_same_submission_until_leader_responds(self) -> None:
        leader = self.start_server((200, encode_job("ACCEPTED")))
        urls = [self.start_server((503, b"")), self.start_server((307, leader.encode()))]
        job = Client(urls, self.directory).submit_job("kmeans", "worker:///points", parameters={"distances": True})
        self.assertEqual(job.state, "ACCEPTED")
        self.assertEqual(self.request_bodies, 3 * self.request_bodies[:1])
        self.assertEqual(json.loads(self.request_bodies[0])["job"]["parameters"], {"distances": "true"})

    def test_submits_keyword_arguments_and_api_members_as_one_manifest_entry(self) -> None:
        client = Client(self.start_server((200, encode_job("ACCEPTED"))), self.directory)
        options = {"input_options": {"header": True}, "timeout_seconds": 60}
        client.submit_job("kmeans", "worker:///a", parameters={"k": 2}, options=options, wait_for_input=timedelta(hours=1))
        self.assertEqual(
            json.loads(self.request_bodies[0])["manifest_entry"],
            {"name": "kmeans", "type": "kmeans", "input": "worker:///a", "parameter": {"k": "2"}}
            | {"header": True, "timeout": 60, "wait_for_input": 3600},
        )

    def test_rejects_job_of_another_request_with_its_id(self) -> None:
        other = (200, encode_job("SUCCEEDED", request_id="other"))
        client = Client(self.start_server((200, encode_job("ACCEPTED")), other), self.directory)
        job = client.submit_job("msf", "worker:///edges", request_id="own")
        for method_name in ("wait_for_job", "get_job", "cancel_job", "delete_job"):
            with self.assertRaisesRegex(WinnowError, "JOB_NOT_FOUND: Job 7 belongs to request 'other'"):
                getattr(client, method_name)(job.id)

    def test_recognizes_its_detached_job_by_the_submission_time(self) -> None:
        responses = [(200, encode_job("FAILED", request_id="", submitted_at_millis=millis)) for millis in (5, 6)]
        client = Client(self.start_server((200, encode_job("ACCEPTED")), *responses), self.directory)
        job = client.submit_job("msf", "worker:///edges", request_id="own")
        self.assertEqual(client.get_job(job.id).document["request_id"], "")
        with self.assertRaisesRegex(WinnowError, "JOB_NOT_FOUND"):
            client.get_job(job.id)

    def test_does_not_retry_rejected_request(self) -> None:
        url = self.start_server((404, b'{"code": "JOB_NOT_FOUND", "message": "No job 7"}'))
        with self.assertRaisesRegex(WinnowError, "JOB_NOT_FOUND: No job 7"):
            Client(url, self.directory).get_job("7")
        self.assertEqual(len(self.request_bodies), 1)

    def test_deletion_succeeds_if_its_retry_finds_no_job(self) -> None:
        absent = (404, b'{"code": "JOB_NOT_FOUND", "message": "No job 7"}')
        client = Client(self.start_server((200, encode_job("FAILED")), (503, b""), absent), self.directory)
        client.delete_job("7")
        self.assertEqual(len(self.request_paths), 3)
        with self.assertRaisesRegex(WinnowError, "JOB_NOT_FOUND"):
            client.delete_job("7")

    def test_error_can_be_pickled(self) -> None:
        error = pickle.loads(pickle.dumps(WinnowError("JOB_NOT_FOUND", "No job 7")))
        self.assertEqual((error.code, str(error)), ("JOB_NOT_FOUND", "JOB_NOT_FOUND: No job 7"))

    def test_waits_until_timeout_or_terminal_state(self) -> None:
        running = (200, encode_job("RUNNING"))
        client = Client(self.start_server(running, running, (200, encode_job("FAILED"))), self.directory)
        self.assertEqual(client.wait_for_job("7", timeout=0).state, "RUNNING")
        self.assertEqual(client.wait_for_job("7").state, "FAILED")

    def test_rejects_another_major_version(self) -> None:
        for status, version, expected_text in ((200, None, "before 4.0.0"), (400, None, "before 4.0.0"), (200, "51.0.0", "51.0.0")):

            class Handler(BaseHTTPRequestHandler):
                def do_GET(self) -> None:
                    self.send_response_only(status)
                    if version:
                        self.send_header("Winnow-Version", version)
                    self.end_headers()

            with self.subTest(status=status, version=version), self.assertRaisesRegex(WinnowError, f"INCOMPATIBLE_VERSION.*{expected_text}"):
                Client(self.serve_requests(Handler), self.directory).list_jobs()

    def test_submits_and_polls_a_batch_together(self) -> None:
        def create_job(job_id: str, state: str) -> object:
            return json.loads(encode_job(state, id=job_id))

        outcomes = [{"job": create_job(job_id, "LOADING"), "error": None} for job_id in "12"]
        outcomes.append({"job": None, "error": {"code": "REQUEST_ID_CONFLICT", "message": "Other parameters"}})
        polls = [{"jobs": [create_job(job_id, "SUCCEEDED")], "absent_job_ids": []} for job_id in "21"]
        url = self.start_server(*((200, json.dumps(reply).encode()) for reply in ({"outcomes": outcomes}, *polls)))
        entries = [{"name": name, "type": "msf", "input": "worker:///links"} for name in "abc"]

        first, second, third = Client(url, self.directory).submit_batch("night", entries, self.directory)

        self.assertEqual([(job.id, job.state) for job in (first.result(), second.result())], [("1", "SUCCEEDED"), ("2", "SUCCEEDED")])
        self.assertRaisesRegex(WinnowError, "REQUEST_ID_CONFLICT", third.result)
        self.assertEqual(self.request_paths, ["/v1/batches/submit", "/v1/jobs/wait", "/v1/jobs/wait"])
        self.assertEqual([json.loads(body)["job_ids"] for body in self.request_bodies[1:]], [["1", "2"], ["1"]])

    def test_submits_a_job_with_a_blocked_listing_after_its_batch(self) -> None:
        url = self.start_server((200, b'{"outcomes": []}'), (200, encode_job("SUCCEEDED")))
        mount_responds = threading.Event()
        with (
            mock.patch("winnow.batch.LISTING_TIMEOUT_SECONDS", 0),
            mock.patch("winnow.upload.LocalInput.find_upload", side_effect=lambda: mount_responds.wait() and None),
        ):
            (job,) = Client(url, self.directory).submit_batch("night", [{"name": "a", "type": "msf", "input": "links"}], self.directory)
            mount_responds.set()
            self.assertEqual(job.result().state, "SUCCEEDED")
        batch, submission = map(json.loads, self.request_bodies)
        self.assertEqual((batch["job_names"], batch["jobs"], batch["run_id"]), (["a"], [], submission["batch_run_id"]))

    def test_uploads_requested_range(self) -> None:
        input_file = self.directory / "input.csv"
        input_file.write_bytes(RESULT)
        chunk = create_chunk(input_file, 7, self.start_server((204, b"")))
        url = self.start_server(
            (200, encode_job("LOADING", progress={"upload_required": True})),
            (200, json.dumps({"chunks": [chunk]}).encode()),
            (200, encode_job("ACCEPTED")),
        )
        Client(url, self.directory).submit_job("msf", input_file)
        self.assertIn(b"target", self.request_bodies)

    def test_offers_the_change_times_of_its_files(self) -> None:
        input_file = self.directory / "input.csv"
        input_file.write_bytes(RESULT)
        Client(self.start_server((200, encode_job("ACCEPTED"))), self.directory).submit_job("msf", input_file)
        offer = json.loads(self.request_bodies[0])["upload"]
        self.assertEqual(offer["change_time_sum"], input_file.stat().st_ctime_ns % 2**53)

    def test_offers_a_file_again_whose_change_time_differs(self) -> None:
        input_file = self.directory / "input.csv"
        input_file.write_bytes(RESULT)
        upload = Upload([input_file], {})
        while Upload([input_file], {}).offer == upload.offer:
            input_file.chmod(0o600)
        chunk = create_chunk(input_file, 7, self.start_server((204, b"")))
        url = self.start_server(
            (200, encode_job("LOADING", progress={"upload_required": True})),
            (200, json.dumps({"chunks": [chunk]}).encode()),
            (200, encode_job("LOADING")),
            (200, encode_job("LOADING")),
            (200, encode_job("ACCEPTED")),
        )
        with mock.patch("winnow.upload.LocalInput.find_upload", return_value=upload):
            Client(url, self.directory).submit_job("msf", input_file)
        self.assertNotIn(b"target", self.request_bodies)
        offers = [json.loads(body)["upload"] for body in self.request_bodies if body]
        self.assertEqual(offers, [upload.offer, Upload([input_file], {}).offer])

    def test_offers_only_the_change_times_of_too_many_files(self) -> None:
        input_file = self.directory / "input.csv"
        input_file.write_bytes(RESULT)
        with mock.patch("winnow.upload.MAX_OFFERED_FILES", 0):
            Client(self.start_server((200, encode_job("ACCEPTED"))), self.directory).submit_job("msf", input_file)
        offer = json.loads(self.request_bodies[0])["upload"]
        self.assertEqual((offer["files"], offer["change_time_sum"]), ([], input_file.stat().st_ctime_ns % 2**53))

    def test_offers_no_files_that_exceed_a_request_or_a_log_entry(self) -> None:
        input_file = self.directory / "input.csv"
        input_file.write_bytes(RESULT)
        for limit_name in ("MAX_OFFER_BYTES", "MAX_COMPRESSED_OFFER_BYTES"):
            with mock.patch(f"winnow.upload.{limit_name}", 10):
                self.assertEqual(Upload([input_file], {}).offer["files"], [])

    def test_uploads_no_chunk_of_another_version(self) -> None:
        input_file = self.directory / "input.csv"
        input_file.write_bytes(RESULT)
        chunk = create_chunk(input_file, 7, self.start_server((204, b"")))
        chunk["file"] = {"location": str(input_file), "size_bytes": len(RESULT), "version": "old"}
        url = self.start_server(
            (200, encode_job("LOADING", progress={"upload_required": True})),
            (200, json.dumps({"chunks": [chunk]}).encode()),
            (200, encode_job("LOADING")),
            (200, encode_job("REFUSED")),
        )
        with self.assertRaisesRegex(WinnowError, "INPUT_CHANGED"):
            Client(url, self.directory).submit_job("msf", input_file)
        self.assertNotIn(b"target", self.request_bodies)
        self.assertEqual(json.loads(self.request_bodies[-1])["upload"]["failure"]["code"], "INPUT_CHANGED")

    def test_reports_a_dangling_link_instead_of_dropping_its_offer(self) -> None:
        export = self.directory / "export"
        export.mkdir()
        (export / "part.csv").symlink_to("absent.csv")
        with self.assertRaisesRegex(WinnowError, "INPUT_UNREADABLE"):
            Client(self.start_server((200, encode_job("ACCEPTED"))), self.directory).submit_job("msf", export)

    def test_refuses_a_complete_export_without_parts(self) -> None:
        export = self.directory / "export"
        export.mkdir()
        (export / "_SUCCESS").touch()
        (export / "region=eu").mkdir()
        with self.assertRaisesRegex(WinnowError, "INPUT_NOT_FOUND"):
            Client(self.start_server((200, encode_job("ACCEPTED"))), self.directory).submit_job("msf", export)

    def test_syncs_the_directory_after_renaming_a_download(self) -> None:
        job = Job.from_json(json.loads(encode_job("SUCCEEDED", result={"tables": [TABLE]})))
        for method_name in ("download_result", "download_tables"):
            output_file = self.directory / f"{method_name}.csv"
            syncs: list[tuple[int, bool]] = []
            client = Client(self.start_server((200, RESULT)), self.directory)
            with mock.patch("os.fsync", lambda descriptor: syncs.append((os.fstat(descriptor).st_ino, output_file.exists()))):
                getattr(client, method_name)(job, output_file)
            self.assertEqual(syncs[-1], (self.directory.stat().st_ino, True))

    def test_replaces_no_file_while_the_input_cannot_be_looked_up(self) -> None:
        (self.directory / "mount").symlink_to("mount")
        document = encode_job("SUCCEEDED", result={"tables": [TABLE]}, input_location=f"{self.directory}/mount/edges")
        output_file = self.directory / "result.csv"
        output_file.write_text("earlier")
        client = Client(self.start_server((200, RESULT)), self.directory)
        with self.assertRaisesRegex(WinnowError, "INPUT_UNRESPONSIVE"):
            client.download_result(Job.from_json(json.loads(document)), output_file)
        self.assertEqual(output_file.read_text(), "earlier")

    def test_uploads_other_chunks_after_one_fails(self) -> None:
        input_file = self.directory / "input.csv"
        input_file.write_bytes(RESULT)
        chunks = [
            create_chunk(input_file, 0, self.start_server((503, b""))),
            create_chunk(input_file, 7, self.start_server((204, b""))),
        ]
        url = self.start_server(
            (200, encode_job("LOADING", progress={"upload_required": True})),
            (200, json.dumps({"chunks": chunks}).encode()),
            (200, encode_job("ACCEPTED")),
        )
        Client(url, self.directory).submit_job("msf", input_file)
        self.assertIn(b"target", self.request_bodies)

    def test_offers_files_only_once_they_have_a_marker(self) -> None:
        export = self.directory / "export"
        (export / "_temporary").mkdir(parents=True)
        (export / "part.csv").write_bytes(RESULT)
        waiting = encode_job("LOADING", progress={"phase": "awaiting input"})
        request_bodies = self.request_bodies

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                request_bodies.append(self.rfile.read(int(self.headers.get("Content-Length", 0))))
                if len(request_bodies) == 3:
                    (export / "_SUCCESS").touch()
                self.send_response_only(200)
                self.send_header("Winnow-Version", "5.0.0")
                self.end_headers()
                self.wfile.write(waiting if len(request_bodies) <= 3 else encode_job("ACCEPTED"))

            do_GET = do_POST

        job = Client(self.serve_requests(Handler), self.directory).submit_job("msf", export, wait_for_input="1m")
        first, second = (json.loads(body) for body in request_bodies if body)
        self.assertEqual((job.state, first["manifest_entry"]["wait_for_input"]), ("ACCEPTED", "1m"))
        self.assertEqual(first, dict(second, upload=None))
        self.assertEqual([file["location"] for file in second["upload"]["files"]], [str(export / "part.csv")])

    def test_names_the_request_id_of_a_submission_without_a_reply(self) -> None:
        client = Client(self.start_server((503, b"")), self.directory, retry_timeout=0)
        with self.assertRaisesRegex(WinnowError, "CLUSTER_UNAVAILABLE: .*may still run; repeat it with the request id 'own'"):
            client.submit_job("msf", "worker:///edges", request_id="own")
        with self.assertRaisesRegex(WinnowError, "request id 'night'"):
            client.submit_batch("night", [{"name": "a", "type": "msf", "input": "worker:///edges"}], self.directory)

    def test_offers_no_file_of_a_table_with_a_transaction_log(self) -> None:
        table_directory = self.directory / "table"
        (table_directory / "_delta_log").mkdir(parents=True)
        (table_directory / "part.csv").write_bytes(RESULT)
        client = Client(self.start_server((200, encode_job("ACCEPTED"))), self.directory)
        with self.assertRaisesRegex(WinnowError, "_delta_log"):
            client.submit_job("msf", table_directory / "*.csv")
        self.assertIsNone(LocalInput(str(table_directory), {"vertex_table": str(table_directory)}, False).find_upload())

    def test_writes_output_only_with_matching_digest(self) -> None:
        job = Job.from_json(json.loads(encode_job("SUCCEEDED", result={"tables": [TABLE]})))
        output_file = self.directory / "result.csv"
        with self.assertRaisesRegex(WinnowError, "SHA-256"):
            Client(self.start_server((200, RESULT[:-1])), self.directory, 0).download_result(job, output_file)
        self.assertEqual([path.name for path in self.directory.iterdir()], ["client.token"])
        Client(self.start_server((200, 2 * RESULT), (200, RESULT)), self.directory).download_result(job, output_file)
        self.assertEqual(output_file.read_bytes(), RESULT)

    def test_writes_parquet_only_if_its_trailer_has_the_published_digest(self) -> None:
        def encode_download(csv_digest: object) -> tuple[int, bytes]:
            return 200, b"PAR1" + hashlib.sha256(f"PAR1{csv_digest}".encode()).hexdigest().encode()

        job = Job.from_json(json.loads(encode_job("SUCCEEDED", result={"tables": [TABLE]})))
        output_file = self.directory / "result.parquet"
        with self.assertRaisesRegex(WinnowError, "RESULT_LOST"):
            Client(self.start_server(encode_download(64 * "0")), self.directory).download_result(job, output_file)
        self.assertFalse(output_file.exists())
        Client(self.start_server(encode_download(TABLE["digest"])), self.directory).download_result(job, output_file)
        self.assertEqual(output_file.read_bytes(), b"PAR1")
        self.assertIn("format=parquet", self.request_paths[-1])

    def test_checks_table_that_was_hashed_in_segments(self) -> None:
        segments = [RESULT[:3], RESULT[3:14], RESULT[14:]]
        lines = "".join(hashlib.sha256(segment).hexdigest() + "\n" for segment in segments)
        table = dict(TABLE, digest=hashlib.sha256(lines.encode()).hexdigest(), segment_byte_counts=[3, 11, 4])
        job = Job.from_json(json.loads(encode_job("SUCCEEDED", result={"tables": [table]})))
        client = Client(self.start_server((200, RESULT + b"3,4\n"), (200, RESULT)), self.directory)
        client.download_result(job, self.directory / "result.csv")
        self.assertEqual((self.directory / "result.csv").read_bytes(), RESULT)

    def test_downloads_ranges_from_the_workers_that_finish_them(self) -> None:
        test_ended = threading.Event()
        self.addCleanup(test_ended.set)

        class EndlessHandler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response_only(200)
                self.send_header("Winnow-Version", "5.0.0")
                self.end_headers()
                with contextlib.suppress(OSError):
                    while not test_ended.wait(0.05):
                        self.wfile.write(bytes(1 << 16))

        slow_worker, failing_worker = self.serve_requests(EndlessHandler), self.start_server((503, b""))
        texts = [RESULT[:14], RESULT[14:], b""]
        first_urls: list[list[str]] = [[slow_worker], [failing_worker], []]
        parts = [
            {"first_row": row, "row_count": 1, "worker_urls": [*urls, self.start_server((200, texts[row]))]}
            for row, urls in enumerate(first_urls)
        ]
        job = Job.from_json(json.loads(encode_job("SUCCEEDED", result={"tables": [dict(TABLE, byte_count=1 << 30)]})))
        client = Client(self.start_server((200, json.dumps({"parts": parts}).encode())), self.directory)
        client.download_result(job, self.directory / "result.csv")
        self.assertEqual((self.directory / "result.csv").read_bytes(), RESULT)

    def test_refuses_output_url(self) -> None:
        job = Job.from_json(json.loads(encode_job("SUCCEEDED", result={"tables": [TABLE]})))
        client = Client(self.start_server((200, RESULT)), self.directory)
        output_files: list[str | Path] = ["s3://results/today.csv", Path("s3://results/today.csv")]
        for output_file in output_files:
            with self.assertRaisesRegex(WinnowError, "scheme s3"):
                client.download_result(job, output_file)

    def test_submits_manifest_entry_unchanged_below_the_path_of_the_url(self) -> None:
        for name in ("points.csv", "centers.csv"):
            (self.directory / name).write_bytes(RESULT)
        entry = {"name": "a", "input": "points.csv", "initial_centers": "centers.csv", "timeout": "10m"}
        client = Client(self.start_server((200, encode_job("ACCEPTED"))) + "/winnow/", self.directory)
        client.submit_manifest_entry(entry, self.directory)
        request = json.loads(self.request_bodies[0])
        self.assertEqual(self.request_paths, ["/winnow/v1/jobs"])
        self.assertEqual((request["manifest_entry"], request["base_directory"]), (entry, str(self.directory)))
        self.assertEqual(request["upload"]["side_files"][0]["location"], str(self.directory / "centers.csv"))

    def test_retry_names_a_deleted_input_before_it_names_the_replaced_job(self) -> None:
        (self.directory / "export").mkdir()
        (self.directory / "export/_SUCCESS").touch()
        (self.directory / "previous.csv").write_bytes(RESULT)
        submissions = []

        def answer_request(method: str, path: str, document: Any = None) -> object:
            if method == "GET":
                return {"jobs": [json.loads(encode_job("RUNNING"))]}
            submissions.append(document)
            raise WinnowError("INPUT_CHANGED", "injected")

        client = Client("http://127.0.0.1:1", self.directory)
        with mock.patch.object(Transport, "request_json", side_effect=answer_request), self.assertRaisesRegex(WinnowError, "no files"):
            client.submit_job("msf", self.directory / "export", request_id="own", retry_failed=True, previous=self.directory / "previous.csv")
        self.assertEqual([request.get("absent_inputs") for request in submissions], [None, ["input"]])
        self.assertEqual(len(submissions[1]["upload"]["side_files"]), 1)

        (self.directory / "export/0.csv").write_bytes(RESULT)
        with mock.patch.object(Transport, "request_json", side_effect=answer_request), self.assertRaisesRegex(WinnowError, "injected"):
            client.submit_job("msf", self.directory / "export", request_id="own", retry_failed=True)
        self.assertEqual([request.get("replaced_job_id") for request in submissions[2:]], [None, "7"])

    def test_retry_names_the_earlier_result_that_a_side_input_contains(self) -> None:
        table = {"record_count": 1, "digest": hashlib.sha256(RESULT).hexdigest(), "byte_count": len(RESULT), "segment_byte_counts": []}
        result = {"job_id": "6", "table": dict(table, location=None, immutable_location=None)}
        owner = encode_job("CANCELLED", reason={"code": "CANCELLED", "message": ""}, earlier_results=[result])
        submissions = []

        def answer_request(method: str, path: str, document: Any = None) -> object:
            if method == "GET":
                return {"jobs": [json.loads(owner)]}
            submissions.append(document)
            raise WinnowError("INPUT_CHANGED", "injected")

        client = Client("http://127.0.0.1:1", self.directory)
        for name, content in (("copy.csv", RESULT), ("other.csv", RESULT[::-1]), ("other.parquet", b"")):
            (self.directory / name).write_bytes(content)
            with (
                mock.patch.object(Transport, "request_json", side_effect=answer_request),
                mock.patch.object(Transport, "call_coordinator", side_effect=WinnowError("JOB_NOT_FOUND", "deleted")),
                self.assertRaisesRegex(WinnowError, "injected"),
            ):
                client.submit_job("msf", "s3://bucket/edges", request_id="own", retry_failed=True, previous=self.directory / name)
        self.assertEqual([request.get("side_input_result_job_id") for request in submissions], ["6", "", "6"])

    def test_retry_names_the_result_of_an_incomplete_export(self) -> None:
        table = {"name": "result", "record_count": 1, "digest": hashlib.sha256(RESULT).hexdigest(), "byte_count": len(RESULT), "segment_byte_counts": []}
        result = {"tables": [dict(table, location=None, immutable_location=None)]}
        previous_file = self.directory / "previous.csv"
        previous_file.write_bytes(RESULT)
        client = Client("http://127.0.0.1:1", self.directory)
        for state in ("EXPORTING", "FAILED", "CANCELLED"):
            owner = Job.from_json(json.loads(encode_job(state, result=result)))
            with (
                self.subTest(state),
                mock.patch.object(Client, "list_jobs", return_value=[owner]),
                mock.patch.object(Transport, "request_json", side_effect=WinnowError("INPUT_CHANGED", "injected")) as request_json,
            ):
                with self.assertRaisesRegex(WinnowError, "injected"):
                    client.submit_job("msf", "s3://bucket/edges", request_id="own", retry_failed=True, previous=previous_file)
                request = request_json.call_args.args[2]
                self.assertEqual((request["replaced_job_id"], request.get("side_input_result_job_id")), ("7", "7"))

    def test_merges_both_forms_of_parameters(self) -> None:
        client = Client(self.start_server((200, encode_job("ACCEPTED"))), self.directory)
        client.submit_job("msf", "worker:///a", parameters={"max_weight": 2}, parameter={"list_components": "true"})
        entry = json.loads(self.request_bodies[0])["manifest_entry"]
        self.assertEqual(entry["parameter"], {"max_weight": "2", "list_components": "true"})
