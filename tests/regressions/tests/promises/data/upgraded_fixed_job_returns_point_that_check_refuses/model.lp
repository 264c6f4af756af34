min
 obj: 50 open
st
 demand: flow = 1
 limit: flow - 1e7 share <= 0
 link: share - open <= 0
bin
 open
end
