# Bug 85: wrong plots, rounded totals and leftover content on the web page

**Found by** a model tester of the web page (reports 6 to 10).

| Symptom | Cause | Fix |
|---|---|---|
| An empty page while the workers are paused | The page waited for the centers | They load separately |
| One blob for centers with a constant coordinate | Its magnitude set the scale | Only a coordinate that varies does |
| Repeated tick labels | They had 12 digits | Long labels are differences from an origin in the axis title |
| A plot of three-dimensional centers | `point_count` matched as a prefix | The whole name must match |
| Latitudes up to 200 | The plot had a fixed height | The height follows the data, and ticks end at 90 |
| A rounded total, and one of 199 digits | 15 digits without an exponent | The shortest exact form |
| A reversed heading | U+202E in a name | Bidirectional controls are escaped, and names are isolated |
| A deleted job or an error remains | Errors and signing out did not remove them | They do |

**Cost.** None.

**Tests.** `WebPageIT` has a test for each row, and each failed with the earlier page. The test of the first row delays the request in the browser, and does not pause workers. The reports have no scripts.
