# The cost of TLS

## Problem

TLS made the local 10 GB night 1.42 times slower, against 1.16 before the pre-shared-key record layer (node-transport.md).

## Roofline

On one core, the JDK's AES-128-GCM processes records of 16 KiB at 4.5-5.1 GB/s with AVX-512, and at 1.9-2.5 GB/s with AVX2. About 11 GB in both
directions therefore take 4.7 core-seconds. The cipher works on arrays, so each byte is also copied five times in user space, which takes 1 to 2 s
at 30-60 GB/s. A plaintext night takes about 105 core-seconds, so the bound is near 1.06, before the kernel copies that replace `sendfile`.

## Profile

Core-seconds from `perf record` on the night's 16 cores, with `jcmd Compiler.perfmap`. Each cell has a new cluster's first and second night, in one run.
The last two columns precede the JIT changes in worker-memory.md.

| | TLS before | Plaintext | TLS after | Plaintext |
|---|---|---|---|---|
| Workers, total | 201, 143 | 126, 105 | 136, 120 | 114, 99 |
| Cipher, in Java | 26.0, 2.3 | 0.1, 0.1 | 1.5, 1.3 | 0.1, 0.0 |
| Cipher, intrinsics | 14.5, 4.2 | 0.1, 0.1 | 2.4, 2.2 | 0.1, 0.1 |
| Garbage collection | 4.4, 4.9 | 0.7, 0.7 | 1.4, 1.4 | 0.7, 0.7 |
| Array copies | 6.0, 5.7 | 2.6, 2.4 | 5.0, 4.8 | 2.3, 2.3 |
| JIT compilers | 16.4, 9.7 | 12.3, 6.4 | 14.7, 8.4 | 11.3, 5.9 |
| Coordinators, total | 15.8, 10.2 | 6.6, 4.3 | 10.5, 6.9 | 5.8, 3.9 |
| Client, total | | | 6.3, 6.5 | 2.2, 2.0 |

The main cause was not Bouncy Castle. The JDK uses an intrinsic only from a caller that C2 has compiled, and workers had raised that threshold to
100,000 calls (worker-overhead.md), which is 1.6 GB of records. The warm-up did not reach it, so much of the first night was encrypted one block at a time.

## Changes

`TransportBenchmark` ran with a worker's options and both ends on one core. Ranges are of three runs; plaintext reached 1.34-1.91 GB/s.

| Change | Measurement | Before | After |
|---|---|---|---|
| `CipherCompilerOptions`: low thresholds and no inlining for the four callers of intrinsics | GB/s, about the first 100 MB | 0.024-0.027 | 0.26-0.28 |
| | GB/s, first GB | 0.26-0.27 | 0.58-0.63 |
| `RecordCipher`: encrypt into the output buffer, not into a new array per record | GB/s, second GB | 0.68-0.75 | 0.79-0.87 |
| Writes of 64 KiB for large bodies | GB/s, second GB | 0.80-0.86 | 0.83-1.02 |
| Coordinators use C2 only for cryptography | Core-seconds, first night | 15.8 | 10.5 |
| | Highest VmHWM, MiB | 176 | 151 |
| The client keeps the JDK's handshake code out of C2 | User CPU s of a 40-job batch | 6.25-6.47 | 5.46-6.10 |
| The class archive is trained over HTTPS | Median ms of 7 `winnow run` with TLS | 565 | 477 |
| | The same in plaintext | 269 | 279 |

The wire format is unchanged. Bouncy Castle still derives every key and nonce, and its decoder authenticates every record that `RecordCipher` writes.

## Result

`bench/night --tls` at commits a8ef8e0 and d7aaea1, alternately on an otherwise idle machine. The later commit has unrelated changes too.
Each cell has the seconds of one cluster's three nights. All digests equal those of a verified run.

| Commit | Plaintext | TLS | Ratio of the sums | Ratio of the medians |
|---|---|---|---|---|
| Before | 11.35, 7.05, 6.74 | 13.04, 8.82, 9.87 | 1.26 | 1.40 |
| | 8.85, 8.39, 7.24 | 13.12, 10.05, 9.28 | 1.33 | 1.20 |
| | 8.03, 7.38, 6.61 | 12.17, 8.97, 8.65 | 1.35 | 1.22 |
| After | 11.44, 8.31, 18.26 | 11.96, 11.58, 14.93 | 1.01 | 1.05 |
| | 9.02, 6.94, 7.74 | 10.29, 9.13, 8.61 | 1.18 | 1.18 |
| | 7.99, 7.27, 7.51 | 9.59, 9.12, 8.72 | 1.20 | 1.21 |

The fourth run took twice as long as the others, and its CPUs waited 3 s for the host, against at most 0.5 s. I suspect the host, but did not establish it.
The first night gains over 2 s; the gain on later nights is within the noise. TLS still costs about 1.2, which misses the roofline. The remainder is spread over the
rows of the profile. The largest parts are the client's HTTPS in a new JVM, the coordinators, and the workers' compilers and copies.

## What did not work

- **Decrypting in place** saves a copy, but the JDK then makes two passes: 2.8 GB/s against 4.5-4.9.
- **Buffers of 66 KiB everywhere** reached 0.91-1.03 GB/s, but would double the heap of a leader whose 1,000 replies are blocked. Only a large body's
  output uses one, and its sender no longer holds a second buffer while it waits.
- **One key share in the client** (`jdk.tls.namedGroups=x25519`) gave 6.09-6.55 s, which is no gain.
- **Low thresholds for the client's intrinsics** gave 5.79-6.41 s alone, and 4.85-4.98 s with the other two client options. They would repeat
  `CipherCompilerOptions` in the launcher for under 1% of a night, and were left out.

## Back to the library's record encoder

`RecordCipher` built each record's header and associated data itself, which is protocol code that the library already has. Commit 283902b removed it and left only
the adapter to the JDK's cipher. Bouncy Castle allocates an array per record, which is then copied to the output buffer.

`TransportBenchmark` with both ends on one core of an idle machine, second GB, three alternating runs, in GB/s:

| Young generation | `RecordCipher` | Library |
|---|---|---|
| 128 MiB, as on a worker of 6 GiB | 0.619, 0.785, 0.773 | 0.602, 0.609, 0.588 |
| 9 MiB, as on a worker of 256 MiB | 0.522, 0.616, 0.701 | 0.418, 0.628, 0.628 |

By the medians of the first row it costs 0.37 CPU-s per GB sent. That is 0.7 of a production machine's 46 CPU-s, mostly in copies that wait for idle cores (derived).
