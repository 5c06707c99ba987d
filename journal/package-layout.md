# Package layout

## Problem

`coordinator.leader` had 35 files and five jobs. `core.job` mixed specifications, statistics and file listing. The multi-process tests were in `bench`, and only the driver's packages
had an enforced order. A scan of the sources found cycles between packages in `core`, `algorithms`, `server.worker` and `cli`.

## Decision

About 300 files moved in one commit, into the packages that `LayeringTest` lists in their order. A script made the move, so that it could be repeated on top of the fixes that landed meanwhile.
It used the compiler's symbol tables to make public exactly the declarations that the move separated from a user: over 400. That is the cost, and it is highest in `server.storage`.

Five dependencies pointed upwards, and needed a method or constant moved first: the queue order of jobs, the reply to a rejected append, a listing's size, the marker's name and one distance loop.

| Proposed | Outcome |
|---|---|
| All listing code above `protocol` | Messages carry `InputFile`, marker identities and change times, so those are in `core.input` |
| `coordinator.raft` renamed to `log` | Kept. The package wraps Ratis, and `log` also means logging |
| `HeaderDetector` in `formats.detection` | It stays in `text`, because the reader uses it for every part |
| `client` divided into API, batch and output | Batches and outputs are in `cli`, and were divided there. `client` has `http`, `upload` and `download` |
| All conversions in `server.migration` | Those that read or rewrite stored data are. Old parsing rules stay in `formats`, and `RecountProgram` in `algorithms`, which cannot depend on `server` |
| A package `policy` | It starts with its first pure class (engine-interfaces.md) |

The documented classes of the Java client keep their packages. Stored records name their subtypes without the package, so no format changed. `CompilerOptions` names packages in
strings, which no compiler checks, and one pattern had to follow the S3 client.

## Fallbacks for older coordinators

They stayed at first, because without one of them `cancel --request-id` cancelled every job of a 1.0.0 cluster. Both clients now reject other major versions, and the fallbacks are deleted.
What remains reads stored data: an old `_MANIFEST.json`, old S3 objects, and the duplicate column names of old centers. The API still accepts and ignores an offer's `unfinished_export`,
because that component keeps its index in the stored record.
