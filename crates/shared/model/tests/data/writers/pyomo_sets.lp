\* Source Pyomo model name=sets *\

min 
cost:
-3 x(0)
-1 x(1)
-4 x(2)
-5 y(0)
-1 y(1)
-6 y(2)

s.t.

c_u_total_:
+1 x(0)
+1 x(1)
+1 x(2)
+1 y(0)
+1 y(1)
+1 y(2)
<= 20

bounds
   0 <= x(0) <= 2
   0 <= x(1) <= 2
   0 <= x(2) <= 2
   0 <= y(0) <= 2
   0 <= y(1) <= 2
   0 <= y(2) <= 2
SOS

one: S1::
  x(0):1
  x(1):2
  x(2):3

two: S2::
  y(0):1
  y(1):2
  y(2):3

end
