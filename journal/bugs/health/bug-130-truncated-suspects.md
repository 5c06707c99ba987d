# Bug 130: Drivers of a large fleet believe a slow leader's suspects

Found by a model's review of the code. It was shown in a unit test, and not on a real cluster.

A driver ignores the suspects if they exceed an eighth of the workers. The leader reports at most 256, so from 2,048 workers on that never applied. A driver now also ignores a list of that length, and relies on its own calls.

`MassSuspicionTest` failed without the fix. With 256 or more late workers in a large fleet, a driver notices each one only when its own call is overdue.
