\ File written by HiGHS .lp file handler
min
 obj: +50 c0 -9 c1 +20 c2 +3 c3 +1.5 c4 
st
 auto_c_000000000: +1 c0 +1 c1 +1 c2 >= +1
 auto_c_000000001: +2 c2 +1 c3 +1 c4 >= +5
 auto_c_000000002: +1 c3 -1 c4 >= -1
 auto_c_000000003: +1 c2 +1 c3 >= +0
bounds
 c0 = 1
 c1 = 0
 c2 <= 1
 -2 <= c3 <= 7
 c4 <= 4
 c5 <= 1
bin
 c2
 c5
gen
 c0
 c1
 c3
semi
end
