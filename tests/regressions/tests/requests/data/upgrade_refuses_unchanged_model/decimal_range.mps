NAME m
ROWS
 N obj
 L cap0
 L cap1
 L cap2
 L cap3
 L cap4
 L cap5
 L cap6
 L cap7
 G hours
COLUMNS
 M 'MARKER' 'INTORG'
 it0 obj -649
 it0 cap0 147
 it0 cap1 363
 it0 cap2 804
 it0 cap3 987
 it0 cap4 898
 it0 cap5 466
 it0 cap6 898
 it0 cap7 555
 it1 obj -579
 it1 cap0 592
 it1 cap1 246
 it1 cap2 700
 it1 cap3 917
 it1 cap4 27
 it1 cap5 731
 it1 cap6 900
 it1 cap7 250
 it2 obj -696
 it2 cap0 877
 it2 cap1 703
 it2 cap2 765
 it2 cap3 970
 it2 cap4 473
 it2 cap5 528
 it2 cap6 808
 it2 cap7 76
 it3 obj -591
 it3 cap0 831
 it3 cap1 234
 it3 cap2 393
 it3 cap3 768
 it3 cap4 24
 it3 cap5 704
 it3 cap6 730
 it3 cap7 752
 it4 obj -589
 it4 cap0 792
 it4 cap1 789
 it4 cap2 98
 it4 cap3 534
 it4 cap4 782
 it4 cap5 446
 it4 cap6 647
 it4 cap7 51
 it5 obj -546
 it5 cap0 74
 it5 cap1 480
 it5 cap2 459
 it5 cap3 838
 it5 cap4 783
 it5 cap5 567
 it5 cap6 531
 it5 cap7 96
 it6 obj -444
 it6 cap0 271
 it6 cap1 985
 it6 cap2 689
 it6 cap3 142
 it6 cap4 297
 it6 cap5 862
 it6 cap6 48
 it6 cap7 146
 it7 obj -381
 it7 cap0 130
 it7 cap1 306
 it7 cap2 530
 it7 cap3 541
 it7 cap4 265
 it7 cap5 235
 it7 cap6 397
 it7 cap7 183
 it8 obj -502
 it8 cap0 517
 it8 cap1 958
 it8 cap2 120
 it8 cap3 806
 it8 cap4 285
 it8 cap5 655
 it8 cap6 215
 it8 cap7 180
 it9 obj -571
 it9 cap0 789
 it9 cap1 32
 it9 cap2 807
 it9 cap3 584
 it9 cap4 122
 it9 cap5 826
 it9 cap6 365
 it9 cap7 942
 it10 obj -540
 it10 cap0 470
 it10 cap1 436
 it10 cap2 177
 it10 cap3 220
 it10 cap4 826
 it10 cap5 721
 it10 cap6 111
 it10 cap7 561
 it11 obj -503
 it11 cap0 493
 it11 cap1 867
 it11 cap2 543
 it11 cap3 446
 it11 cap4 649
 it11 cap5 538
 it11 cap6 220
 it11 cap7 228
 it12 obj -665
 it12 cap0 677
 it12 cap1 948
 it12 cap2 870
 it12 cap3 982
 it12 cap4 199
 it12 cap5 471
 it12 cap6 597
 it12 cap7 284
 it13 obj -443
 it13 cap0 398
 it13 cap1 579
 it13 cap2 412
 it13 cap3 67
 it13 cap4 362
 it13 cap5 238
 it13 cap6 700
 it13 cap7 787
 it14 obj -677
 it14 cap0 817
 it14 cap1 954
 it14 cap2 389
 it14 cap3 502
 it14 cap4 307
 it14 cap5 546
 it14 cap6 928
 it14 cap7 350
 it15 obj -601
 it15 cap0 224
 it15 cap1 667
 it15 cap2 511
 it15 cap3 900
 it15 cap4 81
 it15 cap5 674
 it15 cap6 453
 it15 cap7 624
 it16 obj -341
 it16 cap0 106
 it16 cap1 112
 it16 cap2 760
 it16 cap3 383
 it16 cap4 181
 it16 cap5 41
 it16 cap6 615
 it16 cap7 528
 it17 obj -387
 it17 cap0 509
 it17 cap1 200
 it17 cap2 40
 it17 cap3 593
 it17 cap4 173
 it17 cap5 414
 it17 cap6 208
 it17 cap7 871
 it18 obj -491
 it18 cap0 39
 it18 cap1 654
 it18 cap2 490
 it18 cap3 577
 it18 cap4 271
 it18 cap5 701
 it18 cap6 514
 it18 cap7 271
 it19 obj -463
 it19 cap0 924
 it19 cap1 751
 it19 cap2 54
 it19 cap3 214
 it19 cap4 550
 it19 cap5 599
 it19 cap6 116
 it19 cap7 386
 it20 obj -779
 it20 cap0 865
 it20 cap1 890
 it20 cap2 325
 it20 cap3 973
 it20 cap4 984
 it20 cap5 832
 it20 cap6 970
 it20 cap7 356
 it21 obj -467
 it21 cap0 409
 it21 cap1 313
 it21 cap2 730
 it21 cap3 526
 it21 cap4 182
 it21 cap5 338
 it21 cap6 691
 it21 cap7 358
 it22 obj -504
 it22 cap0 453
 it22 cap1 133
 it22 cap2 878
 it22 cap3 433
 it22 cap4 682
 it22 cap5 685
 it22 cap6 409
 it22 cap7 126
 it23 obj -614
 it23 cap0 632
 it23 cap1 770
 it23 cap2 639
 it23 cap3 506
 it23 cap4 289
 it23 cap5 656
 it23 cap6 313
 it23 cap7 308
 it24 obj -636
 it24 cap0 790
 it24 cap1 350
 it24 cap2 617
 it24 cap3 842
 it24 cap4 673
 it24 cap5 446
 it24 cap6 526
 it24 cap7 250
 it25 obj -668
 it25 cap0 795
 it25 cap1 927
 it25 cap2 602
 it25 cap3 375
 it25 cap4 738
 it25 cap5 70
 it25 cap6 521
 it25 cap7 898
 it26 obj -480
 it26 cap0 12
 it26 cap1 748
 it26 cap2 413
 it26 cap3 434
 it26 cap4 311
 it26 cap5 765
 it26 cap6 27
 it26 cap7 976
 it27 obj -546
 it27 cap0 722
 it27 cap1 738
 it27 cap2 672
 it27 cap3 364
 it27 cap4 475
 it27 cap5 315
 it27 cap6 343
 it27 cap7 628
 it28 obj -493
 it28 cap0 466
 it28 cap1 522
 it28 cap2 184
 it28 cap3 11
 it28 cap4 729
 it28 cap5 138
 it28 cap6 636
 it28 cap7 808
 it29 obj -577
 it29 cap0 282
 it29 cap1 968
 it29 cap2 182
 it29 cap3 561
 it29 cap4 339
 it29 cap5 227
 it29 cap6 902
 it29 cap7 987
 it30 obj -695
 it30 cap0 748
 it30 cap1 442
 it30 cap2 524
 it30 cap3 563
 it30 cap4 518
 it30 cap5 906
 it30 cap6 421
 it30 cap7 742
 it31 obj -611
 it31 cap0 831
 it31 cap1 529
 it31 cap2 242
 it31 cap3 648
 it31 cap4 495
 it31 cap5 58
 it31 cap6 931
 it31 cap7 918
 it32 obj -419
 it32 cap0 244
 it32 cap1 859
 it32 cap2 22
 it32 cap3 815
 it32 cap4 126
 it32 cap5 323
 it32 cap6 298
 it32 cap7 510
 it33 obj -505
 it33 cap0 615
 it33 cap1 942
 it33 cap2 799
 it33 cap3 637
 it33 cap4 34
 it33 cap5 82
 it33 cap6 28
 it33 cap7 148
 it34 obj -541
 it34 cap0 977
 it34 cap1 696
 it34 cap2 214
 it34 cap3 349
 it34 cap4 329
 it34 cap5 889
 it34 cap6 170
 it34 cap7 603
 it35 obj -385
 it35 cap0 114
 it35 cap1 204
 it35 cap2 562
 it35 cap3 479
 it35 cap4 405
 it35 cap5 88
 it35 cap6 215
 it35 cap7 574
 it36 obj -698
 it36 cap0 933
 it36 cap1 320
 it36 cap2 952
 it36 cap3 624
 it36 cap4 361
 it36 cap5 327
 it36 cap6 888
 it36 cap7 798
 it37 obj -495
 it37 cap0 335
 it37 cap1 300
 it37 cap2 890
 it37 cap3 38
 it37 cap4 441
 it37 cap5 949
 it37 cap6 345
 it37 cap7 116
 it38 obj -665
 it38 cap0 41
 it38 cap1 611
 it38 cap2 571
 it38 cap3 833
 it38 cap4 825
 it38 cap5 971
 it38 cap6 840
 it38 cap7 338
 it39 obj -393
 it39 cap0 32
 it39 cap1 913
 it39 cap2 247
 it39 cap3 245
 it39 cap4 202
 it39 cap5 315
 it39 cap6 586
 it39 cap7 50
 it40 obj -522
 it40 cap0 36
 it40 cap1 521
 it40 cap2 424
 it40 cap3 660
 it40 cap4 274
 it40 cap5 771
 it40 cap6 811
 it40 cap7 426
 it41 obj -441
 it41 cap0 675
 it41 cap1 876
 it41 cap2 536
 it41 cap3 191
 it41 cap4 121
 it41 cap5 172
 it41 cap6 148
 it41 cap7 84
 it42 obj -552
 it42 cap0 564
 it42 cap1 973
 it42 cap2 362
 it42 cap3 573
 it42 cap4 269
 it42 cap5 436
 it42 cap6 357
 it42 cap7 399
 it43 obj -665
 it43 cap0 19
 it43 cap1 527
 it43 cap2 985
 it43 cap3 608
 it43 cap4 931
 it43 cap5 588
 it43 cap6 449
 it43 cap7 896
 it44 obj -577
 it44 cap0 971
 it44 cap1 412
 it44 cap2 877
 it44 cap3 195
 it44 cap4 757
 it44 cap5 268
 it44 cap6 228
 it44 cap7 817
 it45 obj -542
 it45 cap0 912
 it45 cap1 613
 it45 cap2 601
 it45 cap3 891
 it45 cap4 532
 it45 cap5 143
 it45 cap6 282
 it45 cap7 160
 it46 obj -527
 it46 cap0 400
 it46 cap1 883
 it46 cap2 371
 it46 cap3 103
 it46 cap4 224
 it46 cap5 18
 it46 cap6 700
 it46 cap7 858
 it47 obj -526
 it47 cap0 712
 it47 cap1 45
 it47 cap2 480
 it47 cap3 827
 it47 cap4 998
 it47 cap5 584
 it47 cap6 108
 it47 cap7 138
 it48 obj -631
 it48 cap0 231
 it48 cap1 501
 it48 cap2 941
 it48 cap3 574
 it48 cap4 630
 it48 cap5 909
 it48 cap6 867
 it48 cap7 359
 it49 obj -461
 it49 cap0 442
 it49 cap1 258
 it49 cap2 285
 it49 cap3 826
 it49 cap4 452
 it49 cap5 880
 it49 cap6 398
 it49 cap7 127
 it50 obj -699
 it50 cap0 753
 it50 cap1 771
 it50 cap2 685
 it50 cap3 881
 it50 cap4 846
 it50 cap5 48
 it50 cap6 964
 it50 cap7 639
 it51 obj -613
 it51 cap0 39
 it51 cap1 826
 it51 cap2 571
 it51 cap3 846
 it51 cap4 31
 it51 cap5 614
 it51 cap6 570
 it51 cap7 611
 it52 obj -640
 it52 cap0 550
 it52 cap1 423
 it52 cap2 633
 it52 cap3 963
 it52 cap4 240
 it52 cap5 849
 it52 cap6 362
 it52 cap7 810
 it53 obj -604
 it53 cap0 237
 it53 cap1 434
 it53 cap2 990
 it53 cap3 271
 it53 cap4 28
 it53 cap5 232
 it53 cap6 946
 it53 cap7 958
 it54 obj -701
 it54 cap0 792
 it54 cap1 690
 it54 cap2 756
 it54 cap3 43
 it54 cap4 416
 it54 cap5 995
 it54 cap6 913
 it54 cap7 397
 it55 obj -487
 it55 cap0 458
 it55 cap1 187
 it55 cap2 15
 it55 cap3 871
 it55 cap4 159
 it55 cap5 932
 it55 cap6 867
 it55 cap7 88
 it56 obj -642
 it56 cap0 971
 it56 cap1 385
 it56 cap2 402
 it56 cap3 976
 it56 cap4 46
 it56 cap5 593
 it56 cap6 713
 it56 cap7 594
 it57 obj -669
 it57 cap0 517
 it57 cap1 571
 it57 cap2 812
 it57 cap3 699
 it57 cap4 746
 it57 cap5 481
 it57 cap6 557
 it57 cap7 573
 it58 obj -587
 it58 cap0 576
 it58 cap1 913
 it58 cap2 887
 it58 cap3 82
 it58 cap4 992
 it58 cap5 185
 it58 cap6 506
 it58 cap7 239
 it59 obj -593
 it59 cap0 248
 it59 cap1 729
 it59 cap2 850
 it59 cap3 95
 it59 cap4 174
 it59 cap5 857
 it59 cap6 796
 it59 cap7 589
 M 'MARKER' 'INTEND'
 y obj -1 hours 1
RHS
 r cap0 15038
 r cap1 17488
 r cap2 16169
 r cap3 16701
 r cap4 12779
 r cap5 15449
 r cap6 15801
 r cap7 14187
 r hours 7.1
RANGES
 g hours 1.2
BOUNDS
 UP b it0 1
 UP b it1 1
 UP b it2 1
 UP b it3 1
 UP b it4 1
 UP b it5 1
 UP b it6 1
 UP b it7 1
 UP b it8 1
 UP b it9 1
 UP b it10 1
 UP b it11 1
 UP b it12 1
 UP b it13 1
 UP b it14 1
 UP b it15 1
 UP b it16 1
 UP b it17 1
 UP b it18 1
 UP b it19 1
 UP b it20 1
 UP b it21 1
 UP b it22 1
 UP b it23 1
 UP b it24 1
 UP b it25 1
 UP b it26 1
 UP b it27 1
 UP b it28 1
 UP b it29 1
 UP b it30 1
 UP b it31 1
 UP b it32 1
 UP b it33 1
 UP b it34 1
 UP b it35 1
 UP b it36 1
 UP b it37 1
 UP b it38 1
 UP b it39 1
 UP b it40 1
 UP b it41 1
 UP b it42 1
 UP b it43 1
 UP b it44 1
 UP b it45 1
 UP b it46 1
 UP b it47 1
 UP b it48 1
 UP b it49 1
 UP b it50 1
 UP b it51 1
 UP b it52 1
 UP b it53 1
 UP b it54 1
 UP b it55 1
 UP b it56 1
 UP b it57 1
 UP b it58 1
 UP b it59 1
ENDATA
