\ File written by HiGHS .lp file handler
max
 obj: +3 b -1 f +2 n +0.5 y  +7
st
 cap: +2 b +3 n +1 y <= +12.5
 eq: -1 b +1 y = +1
 lowlo: +1 f -1 n >= -4
 lowup: +1 f -1 n <= +9
bounds
 b <= 1
 f free
 -2 <= y <= 5.5
bin
 b
gen
 n
semi
end
