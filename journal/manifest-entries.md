# One parser for manifests

The Python example had its own list of manifest keys, and refused `timeout`, which `batch` accepts. Every new option had to be added twice.

| Option | Decision |
|---|---|
| Complete the Python list | No. It also needs the size and duration syntax, and would fall behind again |
| A JSON parser in `protocol`, used by the API and by `batch` | No. It repeats every option that the command line declares |
| Give the coordinator the command line's own parser | Chosen. A new option is a manifest key, an API key and a Python key at once |

The coordinator loads picocli only when the first entry arrives. After one entry, the three coordinators of a local cluster had a VmHWM of
102, 94 and 93 MiB.
