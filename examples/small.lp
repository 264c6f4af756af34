\ The optimum is 18, with express, freight and overtime at 1.
Maximize
 profit: 10 express + 7 freight + 4 local - 2 overtime + 3
Subject To
 hours: 5 express + 4 freight + 3 local - overtime <= 8
Bounds
 overtime <= 2
Binary
 express freight local
End
