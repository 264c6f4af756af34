objective value:                                   17
b                                                   1 	(obj:3)
n                                                   2 	(obj:2)
f                                                  -2 	(obj:-1)
y                                                   2 	(obj:0.5)
