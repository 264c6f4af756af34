# Weekly models on 1,000 cores

## Questions

One machine holds at most four workers of 8 threads, which are one group. So these need many machines:

1. Do groups, parts of the columns and the overlapping root turn 125 workers into gap? Which stage is then the longest?
2. How soon do 1,000 cores reach the gap that 32 cores of the same machines have after 10 minutes, with the previous release and with this code?
