# Which files an input has

## Problem

The JDK's globs differ from bash's: `[^1]` matched `^` or `1`, and the workaround for `**/` matching no directory worked for
only one of two. A `latest` link doubled a day. Checksum files and manifests were parsed as parts, and so was a running export.
The JDK's matcher also takes a `Path`, so S3 keys depended on the locale.

## Decisions

- **Globs** are matched on strings, one segment at a time, by the same state for a directory walk and for a flat S3 listing. A
  translation to one regular expression would be shorter, but backtracks on `*a*a*a*b` and cannot prune the walk. Of several thousand
  random globs, 2,027 with matches, all but 5 gave the files of bash with `globstar`. Those 5 named a plain file with a trailing
  slash, which is read here.
- **Links.** Files are identified by their real path. Hard links stay separate parts: deduplicating tools link equal parts, and
  both then belong to the input. The path without links is kept, because partition values come from the path.
- **Other kinds of files.** A list of bad extensions would miss the next one, so the parts must agree in their extension instead.
  Names without one need three exceptions: `README`, `*manifest` and `*SUMS`. Parts named after hosts, such as `a.example.com` and
  `b.example.net`, now need a glob.
- **Input roots.** The refusal named the longest existing prefix of the path. `OUTSIDE/../root/file` and dangling links showed the
  same. Links are now resolved one name at a time, and the check precedes every test for existence.
- **S3 signatures.** The library encodes `~` and `*` in a query wrongly and has no hook for it, so requests are signed here. The
  tests run against S3Proxy, which verifies signatures. Nothing was run against AWS.
- **Throttling** is retried by the driver and not inside the task, which would hold 64 MiB and a slot for the whole wait. A job
  succeeded after 90 s of `503 SlowDown` on every request.
- **zstd under `noexec`.** The build unpacks libzstd beside the jars. The pure-Java stream would put an 8 MiB window on the heap,
  and the data directory may be `noexec` too. Whole Parquet pages fall back to aircompressor's Java decoders by themselves.
