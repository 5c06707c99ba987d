# Bug 90: A response that ends inside its headers is not retried

Found by a model tester.

## Symptom

An S3 input failed with `INPUT_CHANGED`, and the Python client raised `TypeError`.

## Cause

`HttpURLConnection` and `http.client` take the end of the stream for the end of the headers. The Java client would even follow a truncated redirect, from job 71 to job 7.

## Fix

- Python reads responses through a reader that rejects an incomplete line.
- Java has no access to the raw stream. `HttpResponses` requires the first byte of the body, which proves the headers. For responses without a body, an entity tag must have both quotes, and a redirect must have the request's path and query.

## Tests

Without the fix, three of four cases of `S3TruncatedHeaderTest`, two of three of `TruncatedHeaderTest`, and Python's `test_retries_a_response_that_ends_inside_its_headers` failed. The tester's script no longer exists.

## Cost

In Java, a response without a body that ends between two headers still looks complete.
