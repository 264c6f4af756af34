stock 3
