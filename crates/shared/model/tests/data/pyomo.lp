\* Source Pyomo model name=plan *\

max 
o:
+7 ONE_VAR_CONSTANT
+3 b
+2 n
-1 f
+0.5 y

s.t.

c_u_cap_:
+2 b
+3 n
+1 y
<= 12.5

r_l_low_:
-1 n
+1 f
>= -4

r_u_low_:
-1 n
+1 f
<= 9

c_e_eq_:
-1 b
+1 y
= 1

bounds
   1 <= ONE_VAR_CONSTANT <= 1
   0 <= b <= 1
   0 <= n <= +inf
   -inf <= f <= +inf
   -2 <= y <= 5.5
general
  n
binary
  b
end
