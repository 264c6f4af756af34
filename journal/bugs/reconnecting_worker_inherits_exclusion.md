# A worker that reconnected inherited the exclusion of its neighbour

**Found by** the stress tester as a lead, and reproduced in a script of the scheduler, not on real processes.

**How it showed.** A healthy worker without a search, such as a lender, got no job for up to 10 minutes after a broken one with its name had ended.

**Cause.** Any process without a search counted as just started, and so as the restart of an ended one.

**Fix.** A process whose lost connection this leader remembers inherits nothing either.

**Test.** `reconnecting_worker_does_not_inherit_the_exclusion_of_its_neighbour`. **Cost.** None.
