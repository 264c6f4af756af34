# Long choice rows blocked the growth of a region

**Found by** the tester of model shapes.

**How it showed.** In a crew model of 84 rows and 440,000 duties, one growth took over 30 s.

**Cause.** For each visited column, the growth scanned each violated row for a column that relieves it. With few rows, a row of 100,000 entries counts
as short.

**Fix.** `BlockingRows` caches that result by row and direction, and the scans of a dense column by column. A growth also takes no further seed once
its seeds have scanned 16 times the entries of the problem and the region.

**Failed attempt.** A test of the whole worker. One thread did not show the bug in 40 s, and two threads only in some runs, since the method is drawn at random.

**Cost.** A hash lookup for rows and columns of over 32 entries.

**Tests.** `long_row_is_scanned_once_for_all_its_columns`, which counts the scanned entries.
