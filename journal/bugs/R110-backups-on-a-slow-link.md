# R110: large values could not be exported or imported over a home link

**How it showed.** With the client's link shaped to 10 Mbit/s, an import of 24 values of 1 MB stopped after three or four, and an export failed twice running. Both blamed the arc.

**Cause.** 32 requests went at once, whatever their size. Together they took 20 s, and each had 5.

**Fix.** At most 1 MiB of values is under way, and a scan sizes its pages by the last one's values. The same import then took 41 s, and the export 61.

**Test.** `TestLargeValuesAndListsCrossASlowLink`.

**Cost.** Values of over 32 KiB go fewer at a time, and the largest singly, on a fast link too. A page can still hold 3 MiB, so a link below 5 Mbit/s may need a longer `--timeout`.

**What failed.** On paper, retrying with fewer workers: what timed out is still on the link.
