objective value:                                 60.5
ICE-1                                               1 	(obj:50)
Köln(3)                                            2 	(obj:3)
t.1                                                 3 	(obj:1.5)
