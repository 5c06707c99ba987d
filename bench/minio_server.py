"""A MinIO server on loopback that holds a generated night, and counts the requests that it answers."""

import os
import re
import secrets
import shutil
import socket
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from harness import PIN_COMMAND, read_jobs, run_command, write_manifest

BUCKET = "night"
ACCESS_KEY = "winnow"
START_TIMEOUT_SECONDS = 30
# MinIO caches its counters for 10 seconds.
METRICS_CACHE_SECONDS = 11
REQUEST_COUNTER_PATTERN = re.compile(r'^minio_s3_requests_total\{api="(\w+)".*\} (\S+)$', re.MULTILINE)


@dataclass(frozen=True)
class MinioServer:
    endpoint: str
    secret_key: str

    def get_environment(self) -> dict[str, str]:
        return {
            "AWS_ENDPOINT_URL_S3": self.endpoint,
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": self.secret_key,
            "AWS_SESSION_TOKEN": "",
        }

    def read_page(self, path: str) -> str:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(self.endpoint + path) as response:
            return str(response.read().decode())

    def send_put(self, path: str, *curl_options: object) -> None:
        signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{self.secret_key}"]
        options = ["-sSf", "--noproxy", "*", "-X", "PUT", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        run_command("curl", *signing, *options, *curl_options, f"{self.endpoint}/{path}")

    def upload_night(self, manifest: Path, prefix: str, s3_manifest: Path) -> int:
        """Uploads the inputs of `manifest`, writes a manifest that reads them, and returns their byte count."""
        jobs = read_jobs(manifest)
        byte_count = 0
        for job in jobs:
            path = Path(job["input"])
            for file in sorted(path.iterdir()) if path.is_dir() else [path]:
                self.send_put(f"{BUCKET}/{prefix}/{file.relative_to(path.parent)}", "--upload-file", file)
                byte_count += file.stat().st_size
            job["input"] = f"s3://{BUCKET}/{prefix}/{path.name}"
        write_manifest(s3_manifest, jobs)
        return byte_count

    def count_requests(self) -> dict[str, float]:
        """Returns the requests since the start, by lower-case API name."""
        time.sleep(METRICS_CACHE_SECONDS)
        page = self.read_page("/minio/v2/metrics/cluster")
        return {name: float(count) for name, count in REQUEST_COUNTER_PATTERN.findall(page)}

    def wait_until_ready(self) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with suppress(OSError):
                self.read_page("/minio/health/cluster")
                return
            time.sleep(0.1)
        sys.exit(f"MinIO was not ready at {self.endpoint} after {START_TIMEOUT_SECONDS} s")


@contextmanager
def start_minio(directory: Path) -> Iterator[MinioServer]:
    """Yields a new server that shares the cluster's cores."""
    if not shutil.which("minio"):
        sys.exit("minio is not on the PATH; install conda-forge's package minio-server")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    server = MinioServer(f"http://{address}", secrets.token_hex(16))
    environment = os.environ | {
        "MINIO_ROOT_USER": ACCESS_KEY,
        "MINIO_ROOT_PASSWORD": server.secret_key,
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
        "MINIO_PROMETHEUS_AUTH_TYPE": "public",
    }
    options = ["--quiet", "--address", address, "--certs-dir", str(directory / "certificates")]
    command = [*PIN_COMMAND, "minio", "server", *options, str(directory / "data")]
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as process:
        try:
            server.wait_until_ready()
            server.send_put(BUCKET)
            yield server
        finally:
            process.terminate()
