# Model readers

## Problem

Read 130 MB of MPS in under 1.5 s from a stream (a file, gzip or an upload), without misreading any
dialect. Times below are for `generate rail --variables 400000 --seed 1` (153 MB, 3.3 million lines),
on one core of a loaded machine, versions alternating, five runs each.

## Free or fixed MPS

Parsing as free and starting again as fixed on failure needs a seekable input. The reader instead splits
each line at whitespace, and retries a rejected line by column positions. The first such success makes the
rest of the file fixed. The switch must be permanent: in ` FR BND       X 1`, a free split finds a valid
column `X` and an ignored value.

## Speed

| Version | Median | Range |
|---|---:|---:|
| `IndexSet<Box<[u8]>>` for names | 1.49 s | 1.30 to 1.72 s |
| Names packed in one buffer, with the hash slot pointing at the bytes | 1.29 s | 1.07 to 1.34 s |
| And the duplicate-entry marker in its own `u32` array | 1.23 s | 1.20 to 1.32 s |
| And word splitting 8 bytes at a time | 1.24 s | 1.11 to 1.33 s |

The profile of the first version had 38% in name lookup and comparison: four dependent cache misses per
nonzero, which the packed table cuts to three in about half the memory. The last two steps are within the
noise. I expected more from the word splitting, since the line loop had 14% of the profile.

A later series, with less interference, gave 0.92 to 1.17 s for the last version. Guessing that a `BOUNDS`
line names the next column gave 0.81 to 1.29 s in that series, so it was removed again.

At 10 times the size the time is 16.3 to 18.5 s (measured with that guess), and row lookup is 30 to 38% of
it.

The reader therefore looks 64 lines ahead. It hashes the names that those lines will look up, and then touches their
slots and their bytes in two loops without an unpredictable branch, so that the misses overlap. Each name is split and
hashed twice, but the line handlers are unchanged. Three alternating runs under a load average of 50:

| Version | 153 MB | 1,593 MB | Time per byte, large over small |
|---|---:|---:|---:|
| Single lookups | 1.25 to 1.42 s | 19.3 to 20.5 s | 1.42 |
| With the lookahead | 1.18 to 1.22 s | 14.2 to 14.9 s | 1.12 |

[Parsing on several threads](serial-path.md) came later.

## How the readers were checked

- For the 154 MPS and LP files of the corpus, HiGHS read both the original and our conversion. Costs,
  bounds, types and matrices were equal in 153; HiGHS rejects the other original.
- The benchmark runner's Python readers agree with ours on those files and on the numeric formats
  (a sample of the `mknap` and `scp` files).
- Files written by real tools need two things that the format descriptions omit. PuLP states a
  maximization only in a comment, `*SENSE:Maximize`; ignoring it would minimize silently. The sparse
  HiGHS solution has a word after its column count.
- The LP parser has one token of lookahead, so an error in a finished statement first named the next line.
  Errors now carry the line of the last consumed token unless they are about the lookahead itself.

## Verifier

One pass over the nonzero columns gives each row's activity and a rounding error bound. Only a row that
this cannot accept is evaluated again, in `i128` if it is all-integer and as a compensated dot product
otherwise. A plain absolute tolerance of 1e-6 could be unsatisfiable for continuous terms above 4.5e9,
where adjacent doubles are further apart than that, so the tolerance grows with their magnitude there.

## Random models from the makers' packages

We wrote 200 random models with unusual names and bounds through each of Gurobi, CPLEX, Xpress, SCIP, HiGHS, OR-Tools, PuLP and
Pyomo, and 300 with logical constraints through the first four, and compared the optimum with the package's own.

| Finding | Decision |
|---|---|
| OR-Tools omits an infinite lower bound in LP files, against the format: 35 wrong results | Read as meant, by its header. It writes every finite lower bound |
| Xpress writes a fixed binary as continuous, also if it is an indicator: 61 refusals | Accepted |
| CPLEX negates a maximization in MPS, and OR-Tools rounds to 6 digits | The file has no trace of either, so `docs/user/formats.md` says it |
