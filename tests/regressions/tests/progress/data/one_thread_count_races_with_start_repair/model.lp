Maximize
 cost: + 57 duty_a0q + 93 duty_b0q + 72 duty_c0q + 59 duty_d0q + 44 duty_e0q + 49 duty_f0q + 90 duty_g0q + 93 duty_h0q + 33 duty_i0q + 69 duty_j0q + 84 duty_k0q + 22 duty_l0q + 50 duty_m0q + 33 duty_n0q + 50 duty_o0q + 26 duty_p0q + 66 duty_q0q + 31 duty_r0q + 55 duty_s0q + 59 duty_t0q + 80 duty_u0q + 1000
Subject To
 split0: + 27 duty_a0q + 2 duty_b0q + 37 duty_c0q + 56 duty_d0q + 59 duty_e0q + 58 duty_f0q + 95 duty_g0q + 79 duty_h0q + 83 duty_i0q + 15 duty_j0q + 57 duty_k0q + 9 duty_l0q + 67 duty_m0q + 56 duty_n0q + 10 duty_o0q + 56 duty_p0q + 39 duty_q0q + 55 duty_r0q + 77 duty_s0q + 70 duty_t0q + 62 duty_u0q = 571
 split1: + 20 duty_a0q + 79 duty_b0q + 95 duty_c0q + 55 duty_d0q + 64 duty_e0q + 73 duty_f0q + 9 duty_g0q + 72 duty_h0q + 19 duty_i0q + 10 duty_j0q + 44 duty_k0q + 14 duty_l0q + 73 duty_m0q + 18 duty_n0q + 8 duty_o0q + 26 duty_p0q + 90 duty_q0q + 36 duty_r0q + 25 duty_s0q + 45 duty_t0q + 83 duty_u0q = 574
 side0: + 1 duty_a0q + 2 duty_b0q - 1 duty_g0q - 3 duty_m0q + 9 duty_n0q + 1 duty_o0q - 3 duty_q0q - 3 duty_r0q - 2 duty_s0q + 4 duty_t0q + 7 duty_u0q >= 10
Bounds
 0 <= duty_a0q <= 1
 0 <= duty_b0q <= 1
 0 <= duty_c0q <= 3
 0 <= duty_d0q <= 1
 0 <= duty_e0q <= 1
 0 <= duty_f0q <= 1
 0 <= duty_g0q <= 1
 0 <= duty_h0q <= 1
 0 <= duty_i0q <= 1
 0 <= duty_j0q <= 1
 0 <= duty_k0q <= 1
 0 <= duty_l0q <= 1
 0 <= duty_m0q <= 1
 0 <= duty_n0q <= 1
 0 <= duty_o0q <= 1
 0 <= duty_p0q <= 1
 0 <= duty_q0q <= 1
 0 <= duty_r0q <= 1
 0 <= duty_s0q <= 1
 0 <= duty_t0q <= 1
 0 <= duty_u0q <= 1
Generals
 duty_a0q
 duty_b0q
 duty_c0q
 duty_d0q
 duty_e0q
 duty_f0q
 duty_g0q
 duty_h0q
 duty_i0q
 duty_j0q
 duty_k0q
 duty_l0q
 duty_m0q
 duty_n0q
 duty_o0q
 duty_p0q
 duty_q0q
 duty_r0q
 duty_s0q
 duty_t0q
 duty_u0q
End
