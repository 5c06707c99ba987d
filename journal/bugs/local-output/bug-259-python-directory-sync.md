# Bug 259: a finished Python download does not survive a power loss

**Found by** a model tester who recorded a cluster's requests.

**Symptom.** Two seconds after the download, the client's file system lost its unsynced writes, and the previous night's file was back.

**Cause.** Python synced the file but not its directory.

**Fix.** Both download methods sync the directory after their renames, as Java does.

**Tests.** `test_syncs_the_directory_after_renaming_a_download` failed first. The tester's script exits with 0, also with `--single-table`.

**Cost.** One or two more syncs per table.
