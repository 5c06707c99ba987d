# Release 4.0.0 on separate machines

## Questions that one machine cannot answer

On one machine a byte costs almost nothing to send, all workers share one disk and its page cache, and no machine is slower than another. The disk also has no room for a fifth of the production forest.

1. A fifth of the production night on 32 machines, which gives each the production load. The rebuilt engine copies blocks while it parses, over one bulk connection per peer and within cells of four.
   Do those copies delay the load, as they did in [loading](loading.md), and can three connections carry them? Do sorted runs pay once the first scan reads from the disk? Which step decides the night?
