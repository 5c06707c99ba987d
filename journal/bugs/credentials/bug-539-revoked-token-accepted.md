# Bug 539: A node that is cut off or restarted accepts a revoked token

Found by a model tester. It is K26.

## Symptom

`credentials check` exited with 0 while a running worker without a link to the coordinators accepted the old token. A worker that had refused that token accepted it again after a restart.

## Cause

The check ignored nodes that were down, and a promotion changed only memory.

## Fix

A node records the promoted id in `promoted-credentials` in its data directory, and applies it before it opens a port. After a promotion, the check fails for a node that is down and has not reported the new credentials, unless `--without` names it.
The first version passed its test but not the script: the watcher of the files restored the old token 3 s after the start. Loading files now keeps a promotion.
Refusing the old token whenever no coordinator answers was rejected, because clients may still use it between steps 2 and 3 of a rotation.

## Tests

`ClusterCredentialsTest.refusesARevokedTokenAfterARestartWithOutdatedFiles` and `CredentialsCommandTest`.

## Cost

One option, and one small file.
