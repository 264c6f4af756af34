Minimize
 cost: 2 buy_c + 0 c_to_a + 107 open_ca + supply_d + 77 open_d + 2 sell + 177 open_sell + 3 d_to_b + 4 c_to_hub + 61 open_hub + 3 buy_e
  + 5 hub_to_f + 4 supply_a + 105 open_a + hub_to_b + 2 buy_d + 3 a_to_b + 0 e_to_hub + 29 open_e + 5 split
Subject To
 limit_ca: c_to_a - 50 open_ca <= 0
 limit_d: supply_d - 50 open_d <= 0
 limit_sell: sell - 50 open_sell <= 0
 limit_hub: c_to_hub - 50 open_hub <= 0
 limit_a: supply_a - 50 open_a <= 0
 closed_ab: a_to_b <= 0
 limit_e: e_to_hub - 50 open_e <= 0
 site_c: buy_c - c_to_a - sell - c_to_hub = 0
 site_a: c_to_a + supply_a - a_to_b + 5 split >= 5
 site_d: supply_d - d_to_b + buy_d = 0
 site_b: d_to_b + hub_to_b + a_to_b + 5 split >= 5
 hub: c_to_hub - hub_to_f - hub_to_b + e_to_hub - 5 split = 0
 site_e: buy_e - e_to_hub >= 7.5
 site_f: hub_to_f >= 10
Binaries
 open_ca open_d open_sell open_hub open_a open_e split
End
