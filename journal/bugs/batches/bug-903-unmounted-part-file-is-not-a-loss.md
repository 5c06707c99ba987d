# Bug 903: a retry drops a part that was itself a mount point

**Found by** a model tester who reviewed the fix of bug 821.

**Symptom.** A bind-mounted `worker://` part was unmounted, and the workers were confirmed. `--retry-failed` then replaced a job of 200 records with one of 100.

**Cause.** The fix of bug 821 assumed that a mount below a directory has none of that directory's own files. If the empty mount point remained, it also passed for the part, because it has the part's name. That second cause is older.

**First fix.** The leader guessed which changed mount points were files, and empty files lost their name hash. A mount point that was not empty still passed for a corrected part, as did old files below an unmounted directory.

**Fix.** A mounted file is a disk of its own in the groups of [bug 757](bug-757-deleted-part-beside-lost-disk.md), so that guess is deleted. Each group has its oldest inode change time and the time of its listing, both by the worker's clock.
A replacement is refused if another mount has taken the place of a lost one, has other parts than before, and one of them predates the earlier listing. A restored or corrected part always has a later change time.

**Tests.** In `DiskChangesTest`, `refusesAReplacementWithoutAnUnmountedPartFile`, `acceptsAFileInPlaceOfAnUnmountedPartOnlyIfItWasWrittenLater` and `explainsOnlyTheUnmountedPartFileOfADirectory`. On real processes, an exposed file and an exposed directory are refused, and a new export is then accepted.

**Cost.** Other old parts of that disk caused wrong refusals until [bug 1284](bug-1284-many-directories-count-as-exposed.md) was fixed.
