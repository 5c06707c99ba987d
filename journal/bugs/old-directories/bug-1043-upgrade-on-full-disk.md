# Bug 1043: a worker with a full disk exits at the upgrade

**Found by** a model tester of the operator's procedures.

**Symptom.** Another program had filled the workers' file systems. After the upgrade from 4.0.0 they exited, and their results were `RESULT_LOST` until space was freed.

**Cause.** The conversion of the file `identity` wrote a new file. The tester also noticed that `disk-probe` grew to 16 MiB however little space was left.

**Fix.** If the new file cannot be written, the old one is overwritten in place. Only one digit differs from 4.0.0; the directory id that earlier releases lack is appended and fsynced first.
The probe file exceeds 1 MiB only if 64 MiB stay free.

**Rejected.** Deleting the probe file to make room. The program that filled the disk can take that space first.

**Tests.** `DataDirectoryDurabilityTest.convertsTheIdentityOnAFullDisk` and `ProbeFileTest.enlargesTheFileOnlyOnADiskWithFreeSpace` failed before the fix.

**Cost.** A nearly full disk is probed with less data, so a low read rate shows less clearly. A full copy-on-write file system may refuse the overwrite too.
