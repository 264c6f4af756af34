\ LP format - for model browsing. Use MPS format to capture full model detail.
Maximize multi-objectives
  staffing: Priority=1 Weight=-1 AbsTol=1e-06 RelTol=0
   crews + 4 Constant0
  tonnes: Priority=5 Weight=1 AbsTol=1e-06 RelTol=0.1
   freight + 10 Constant1
  seats: Priority=3 Weight=2 AbsTol=1 RelTol=0
   passenger
  wear: Priority=3 Weight=0.5 AbsTol=3 RelTol=0
   - freight
Subject To
 paths: freight + passenger <= 12
 staff: - 2 freight - 1.5 passenger + crews >= 0
Bounds
\ Note: variable lower bounds are 0 unless specified otherwise
 freight <= 10
 passenger <= 10
 crews <= 30
 Constant0 = 1
 Constant1 = 1
Generals
 freight passenger
End
