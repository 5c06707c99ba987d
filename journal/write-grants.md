# Grants, write streams and the size of blocks

This builds [engine-cap](engine-cap.md), and the write side of [engine-streams](engine-streams.md). Its measurements follow.
