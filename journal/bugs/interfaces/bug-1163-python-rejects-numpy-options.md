# Bug 1163: Python rejects NumPy values as options

**Found by** a model tester, as a lead.

**Symptom.** `submit_job(..., k=numpy.int64(5))` raised a `TypeError` from `json.dumps`.

**Cause.** NumPy's integers are no subclass of `int`.

**Fix.** Requests encode a value that has `tolist` as that method's result. The client still does not import NumPy.

**Test.** `test_sends_a_numpy_value_as_its_python_value` in `test_transport.py`.
