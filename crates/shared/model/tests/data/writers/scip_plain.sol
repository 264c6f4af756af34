objective value:                                 60.5
frozen                                              1 	(obj:50)
count                                               2 	(obj:3)
flow                                                3 	(obj:1.5)
