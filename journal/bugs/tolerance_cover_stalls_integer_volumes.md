# A reservoir plan with integer volumes enumerated its ties

Found by the core tester: 6 rows of the form `volume + 3600 flow - previous = inflow` took 266,769 nodes, where 6533434 takes none.
The cause and the fix are those of [integer_share_quantities_never_end](integer_share_quantities_never_end.md).
The test is `test_tolerance_cover_stalls_integer_volumes`.
