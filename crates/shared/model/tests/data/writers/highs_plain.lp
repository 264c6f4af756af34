\ File written by HiGHS .lp file handler
min
 obj: +50 frozen -9 banned +20 open +3 count +1.5 flow 
st
 auto_c_000000000: +1 frozen +1 banned +1 open >= +1
 auto_c_000000001: +2 open +1 count +1 flow >= +5
 auto_c_000000002: +1 count -1 flow >= -1
 auto_c_000000003: +1 open +1 count >= +0
bounds
 frozen = 1
 banned = 0
 open <= 1
 -2 <= count <= 7
 flow <= 4
 spare <= 1
bin
 open
 spare
gen
 frozen
 banned
 count
semi
end
