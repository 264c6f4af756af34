Model status
Optimal

# Primal solution values
Feasible
Objective 17
Objective_bound 17
MIP_rel_gap 0
# Columns 4
b 1
f -2
n 2
y 2
# Rows 3
cap 10
eq 1
low -4

# Dual solution values
None

# Basis
HiGHS_basis_file v2
None
