shunter up --data-dir cluster --workers 2 &
up=$!
until [ -e cluster/processes.json ]; do sleep 0.1; done
export SHUNTER_CLUSTER=cluster/cluster.toml
shunter generate rail --variables 2000 --seed 1 --output week12.mps
shunter inspect week12.mps
job=$(shunter submit week12.mps --name "week 12" --request-id week12 \
    --gap 0.03 --deadline "$(date --iso-8601=seconds --date '1 hour')")
leader=$(shunter status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["leader_id"])')
kill -KILL "$(python3 -c "import json; print(json.load(open('cluster/processes.json'))[$leader - 1]['pid'])")"
shunter status
shunter wait "$job" --solution week12.sol --require-solution
shunter check week12.mps week12.sol
shunter generate rail --variables 2000 --seed 1 --week 1 --changed-percent 2 --output changed.mps
grep -m 5 '^d_' week12.sol > published.sol
job=$(shunter submit changed.mps --name "week 12, changed" --gap 0.03 \
    --start-job "$job" --replace --fix published.sol --change-penalty 100)
shunter wait "$job" --solution changed.sol --require-solution
shunter report "$job" --output changed.html
shunter generate rail --variables 2000 --seed 1 --week 2 --changed-percent 2 --output week13.mps
shunter solve week13.mps --cluster cluster/cluster.toml --name "week 13" --gap 0.03 \
    --start changed.sol --solution week13.sol --require-solution
shunter check week13.mps week13.sol
printf '%s\n' name,value lease_{E42,E64,D22,D33},0 > no-leases.csv
shunter solve week13.mps --fix no-leases.csv --conflict conflict.txt
cat conflict.txt
shunter solve week13.mps --fix no-leases.csv --relax-rows 'power_*' --gap 0.03 \
    --solution reduced.sol --violations violations.txt
shunter jobs
kill "$up" && wait
