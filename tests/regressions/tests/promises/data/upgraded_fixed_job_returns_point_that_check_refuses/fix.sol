open 0
