# Bug 116: The Python client prints a token with a second line

**Found by** a model tester of the credentials.

**Fix.** It duplicates [bug 43](bug-43-credential-in-error.md), whose fix was not yet in the tested commit.
