# The Pyomo plugin takes a large computed number as typed

**Found by** the clients tester, as a regression from [the fix for timestamps](pyomo_microsecond_quotient_keeps_binary_error.md).

**How it showed.** An integer `x <= (206591085044.63998 - 206591084748.24) / 12.35`, with mutable parameters, gets the side 23.9999984, and the maximum 23 instead of 24.

**Cause.** A number with at most 6 decimal places counts as typed, and every double above about 9e9 is one. The quotient is therefore repeated in decimal, with the error
of the first number. Pyomo's binary quotient happens to be near enough to 24 to be rounded.

**Failed attempts.** Each narrower rule trades wrong sides for others. On 12,000 such quotients of typed and computed numbers from 1e9 to 1e13, of which 1,802 have an inexact side:

| A number with over 13 digits counts as typed | Sides corrected | Sides made inexact |
|---|---:|---:|
| Never, as before that fix | 94 | 703 |
| With at most 6 places, and 15 digits or a spacing of doubles below 1e-6 | 94 | 245 |
| With at most 6 places and 16 digits | 41 | 1 |

All three correct this row. The last turns the typed `(2113970391582.7957 - 2113970389736.4707) / 12.35` from 149.5 into 149.499996.

**Still open.** Round a computed parameter to its decimal places.

**Test.** The test of this name, which is expected to fail.

**Later.** The open case is now [refused as ambiguous](../decisions/ambiguous-input.md).
