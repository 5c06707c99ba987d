# Bug 1028: Python cannot reach a TLS host with an underscore

**Found by** a model tester.

**Symptom.** Each request to `https://node_1:7400` failed with `SSLV3_ALERT_ILLEGAL_PARAMETER`, while the `winnow` command worked.

**Cause.** Python sent the host as the TLS server name, and the JDK aborts the handshake for a name that `SNIHostName` rejects.

**Fix.** The client's TLS context omits such a name, as the JDK's client does. It still sends a valid one, by which a proxy may route.

**Test.** `test_sends_only_a_valid_host_name_as_the_tls_server_name` in `test_transport.py`.
