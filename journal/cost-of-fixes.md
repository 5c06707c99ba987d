# What the fixes of release 3.0.0 cost

`bench/night --seed 5309 --runs 2` alternated with release 2.0.0, three times each, on an otherwise idle machine. Every run's results were valid. Nothing was tuned or profiled.

| Commit | First night, in seconds | 2.0.0 | CPU time of the whole run, by the medians |
|---|---|---|---|
| 0dc95e66 | 10.6, 9.16, 9.33 | 8.84, 9.26, 7.98 | 1.09x |
| 81cb95a9 | 11.0, 11.2, 10.2 | 10.1, 9.23, 8.29 | 1.17x |
| 956aa9e3 | 10.4, 10.4, 9.87 | 9.30, 7.98, 7.58 | 1.19x |

The series ran on different machines, so their differences may be noise. Each bug's file has its own cost.
