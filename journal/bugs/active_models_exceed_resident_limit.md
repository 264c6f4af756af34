# The models of active jobs and a request together exceed a coordinator's cgroup

**Found by** following the lead that the budgets of a coordinator add up to more than its memory.

**How it showed.** A coordinator read 256 MiB as its limit, from a mock of `/proc/meminfo`. It ran four jobs of 2.8 million nonzeros, while three clients sent submits, `duals` and reports. Its resident memory peaked at 423 MiB,
and at 350 with submits alone. A cgroup or the kernel would kill it. No real cgroup was used.

**Promise.** O23.

**Cause.** The requests have 84% of the memory, the transfers, the trivial solutions and the verifications 25% each, and the caches 19%, and each of those admits one larger model. Only `ulimit -v` and `ulimit -d`
had room for that sum, since they count half. The peak beside the largest request was about 3.5 times one model.

**Fix.** The coordinator's own budgets and caches are fitted to half of its resident limit. The limit of a request leaves them room: four times the models of the active jobs and of the submit itself, up to the sum of those budgets and the small requests.
So that limit is between 41% and 75% of the memory. The tasks of an admitted job, such as a level switch, keep the earlier limit.

With the same clients and models near the new limit, the peak was 420 and 411 MiB of 512, and 261 of 256, one run each. These figures include the pages of the program, which the kernel can reclaim.

| Rejected | Reason |
|---|---|
| Counting half of the cgroup, as for `ulimit` | The rail model with both penalties would need 7 GB instead of 3.5, although its stored model has only 100 MB |
| One pool for requests and verifications | A slow upload would starve the solutions, or each solution would end the upload |

**Cost.** A plain model near the former limit needs 1.9 times the memory. Many active jobs lower the limit of a request to 41%, and the caches and transfers have half of their former size. Nothing changes under `ulimit`, if that is the lower limit.

**Limits.** The factor is measured, and the estimate of a model assumes short names.

**Tests.** The test of this name, and `active_models_lower_the_limit_to_about_half`.
