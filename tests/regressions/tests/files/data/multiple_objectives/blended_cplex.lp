\ENCODING=ISO-8859-1
\Problem name: 

Maximize multi-objectives
 staffing: Priority=1 Weight=-1 AbsTol=0.000001 RelTol=0.0001
           crews + 4
 tonnes: Priority=5 Weight=1 AbsTol=0 RelTol=0.1
           freight + 10
 seats: Priority=3 Weight=2 AbsTol=1 RelTol=0
           passenger
 wear: Priority=3 Weight=0.5 AbsTol=3 RelTol=0
           - freight
Subject To
 paths: freight + passenger <= 12
 staff: - 2 freight - 1.5 passenger + crews >= 0
Bounds
 0 <= freight <= 10
 0 <= passenger <= 10
 0 <= crews <= 30
Generals
 freight  passenger 
End
