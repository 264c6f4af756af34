Feasible solution - objective 0.0
0 frozen 1.0 50.0
1 count 2.0 3.0
2 flow 3.0 1.5
