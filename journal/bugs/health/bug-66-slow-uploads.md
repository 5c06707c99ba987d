# Bug 66: uploads over a slow link abort their own requests

**Found by** the model testers of the history and clients areas.

**Symptom.** Most of a batch's 40 uploads over 20 Mbit/s failed, and Python could not upload 256 MiB over 16 Mbit/s.

**Cause.** Each job had its own requests, so 320 shared the link. Every success reset the timeout to 2 s. Python's timeout also limited the sending of a whole chunk.

**Fix.** A client has at most 16 requests for all its jobs. Their timeout is at least twice the duration of the last one, up to 32 s. Python sends blocks of 128 KiB.

**Tests.** Two cases each in `ChunkUploaderTest` and `test_upload.py` failed before the fix. Both scripts exit with 0.

**Cost.** A batch uploads with 16 connections instead of 8 per job; this was not timed. On a link so slow that one chunk of every waiting job takes over `wait-timeout`, a job still ends with `UPLOAD_TIMEOUT`.
