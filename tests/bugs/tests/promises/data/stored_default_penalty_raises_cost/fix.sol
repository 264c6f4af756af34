share0 0
