Minimize
 6.91352 share0 + 3.36182 share1 + 3.71552 share2 + 2.74211 share3 + 2.73126 share4 + 2.95998 share5
Subject To
 d0: share0 + share1 + share2 + share3 + share4 + share5 = 1
 r0: 0.558998 share0 + 0.0230809 share1 + 0.630906 share2 + 0.183157 share3 + 0.212725 share4 + 0.546341 share5 = 0.344207
 r1: 0.371167 share0 + 0.639885 share1 + 0.037501 share2 + 0.396441 share3 + 0.766435 share4 + 0.221929 share5 = 0.397581
 r2: 0.0698346 share0 + 0.337034 share1 + 0.331593 share2 + 0.420401 share3 + 0.0208399 share4 + 0.23173 share5 = 0.258212
End
