# U1: an ending block could hand over another arc

**How it showed.** A captured arc's fetched block named a cohort of a second arc. Honest peers then had two holdings over the same keys, and ran the colluders' blocks on real data.

**Cause.** Fetched blocks were run with no check, and each cohort in `Next` became a holding.

**Fix.** `Fetcher.run` stops at a block whose heirs fail `Cohort.CheckHeirs`, which shares its rule with lineages, or that ends an epoch a second time. Heirs then tile their parent, so holdings cannot overlap.

**Test.** `TestACapturedArcCannotWriteInAnother` and the three beside it; `TestHeirsTakeOverTheArcAndItsBytesAndNoMore`.

**Cost.** None.

**What failed.** Nothing else was tried.
