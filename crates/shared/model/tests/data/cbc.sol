Optimal - objective value 10.00000000
      0 b                      1                     3.5
      1 f                     -2                       0
      2 n                      2                       1
      3 y                      2                       0
