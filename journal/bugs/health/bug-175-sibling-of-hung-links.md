# Bug 175: A hung mount refuses jobs on a healthy sibling directory

**Found by** a model tester of the limits.

**Symptom.** With 12 links to a hung FUSE mount in one directory, a job on a local directory beside them was refused with `INPUT_UNRESPONSIVE`.

**Cause.** `BlockedInputCalls` rejected everything below a directory with 8 blocked entries, by name and whatever its file system.

**Fix.** The rule uses resolved paths, and counts only the calls on the same mount. Resolving a link can hang, so `LocalInputStore` reports each link's target from within the call, before it accesses that target.
`MountTable` reads `/proc/self/mounts`, which calls no file system.

**Tests.** `InputCallExecutorTest.listsAHealthyDirectoryBesideLinksToAHungMount` failed without the fix, for links at and below the location. `BlockedInputCallsTest.acceptsAnotherMountInAHungDirectory` covers mount points.
The tester's script exits with 0.

**Cost.** The bound on blocked threads holds per mount, no longer per directory of mounts.
