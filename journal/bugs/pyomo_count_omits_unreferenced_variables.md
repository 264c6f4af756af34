# A count omitted the variables that have no coefficient

**Found by** the history tester.

**How it showed.** The count of a Pyomo model fell from 6 to 3 when a cost became 0.

**Cause.** Pyomo's writer omits such variables, and so does PuLP 4.

**Fix.** Under `count`, both plugins write every integer variable of the model. PuLP 3 does not record a variable without a coefficient in its problem.

**Cost.** A model that declares more integer variables than it uses has a larger count.

**Test.** `test_pyomo_count_omits_unreferenced_variables.py`.
