# Bug 1162: A glob for directories also selects files

**Found by** a model tester, as a lead.

**Symptom.** A wrong result. From Python, the input `dir/*/.` also read the files directly in `dir`, which bash and the workers omit. Both clients did the same for `dir/*.d/` and `dir/*//`.

**Cause.** The clients make a location absolute with a path class, which drops a trailing slash, and in Python a trailing dot too. They restored the slash only directly after a wildcard.

**Fix.** Both restore it after any last segment with a wildcard, and Python also for a glob that ends in `/.`.

**Tests.** `DirectoryGlobTest`, and `test_selects_only_directories_by_a_glob_with_a_trailing_slash_or_dot` in `test_listing.py`.
