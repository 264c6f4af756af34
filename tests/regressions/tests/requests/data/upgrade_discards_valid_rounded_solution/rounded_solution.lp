Maximize
profit: 860 item_0 + 762 item_1 + 1037 item_2 + 730 item_3 + 791 item_4 + 846 item_5 + 726 item_6 + 988 item_7 + 575 item_8 + 808 item_9 + 694 item_10 + 839 item_11 + 840 item_12 + 754 item_13 + 612 item_14 + 888 item_15 + 891 item_16 + 670 item_17 + 983 item_18 + 854 item_19 + 734 item_20 + 782 item_21 + 664 item_22 + 536 item_23 + 596 item_24 + 478 item_25 + 616 item_26 + 949 item_27 + 561 item_28 + 684 item_29 + 778 item_30 + 512 item_31 + 471 item_32 + 586 item_33 + 502 item_34 + 678 item_35 + 773 item_36 + 923 item_37 + 444 item_38 + 698 item_39 + 891 item_40 + 812 item_41 + 638 item_42 + 712 item_43 + 666 item_44 + 562 item_45 + 751 item_46 + 868 item_47 + 1092 item_48 + 568 item_49 + 877 item_50 + 571 item_51 + 669 item_52 + 700 item_53 + 672 item_54 + 626 item_55 + 1049 item_56 + 883 item_57 + 1062 item_58 + 1006 item_59 + 611 item_60 + 893 item_61 + 842 item_62 + 911 item_63 + 797 item_64 + 948 item_65 + 879 item_66 + 939 item_67 + 668 item_68 + 662 item_69 + 705 item_70 + 631 item_71 + 537 item_72 + 688 item_73 + 966 item_74 + 988 item_75 + 944 item_76 + 910 item_77 + 484 item_78 + 914 item_79 + 570 item_80 + 858 item_81 + 766 item_82 + 559 item_83 + 959 item_84 + 659 item_85 + 654 item_86 + 793 item_87 + 770 item_88 + 838 item_89 + 798 item_90 + 748 item_91 + 773 item_92 + 977 item_93 + 730 item_94 + 768 item_95 + 934 item_96 + 1072 item_97 + 725 item_98 + 544 item_99 + 605 item_100 + 605 item_101 + 980 item_102 + 1051 item_103 + 825 item_104 + 635 item_105 + 558 item_106 + 833 item_107 + 547 item_108 + 698 item_109 + 852 item_110 + 998 item_111 + 836 item_112 + 670 item_113 + 852 item_114 + 879 item_115 + 790 item_116 + 826 item_117 + 982 item_118 + 876 item_119 - 35 shifts - 0.5 standby
Subject To
row_0: 138 item_0 + 583 item_1 + 868 item_2 + 822 item_3 + 783 item_4 + 65 item_5 + 262 item_6 + 121 item_7 + 508 item_8 + 780 item_9 + 461 item_10 + 484 item_11 + 668 item_12 + 389 item_13 + 808 item_14 + 215 item_15 + 97 item_16 + 500 item_17 + 30 item_18 + 915 item_19 + 856 item_20 + 400 item_21 + 444 item_22 + 623 item_23 + 781 item_24 + 786 item_25 + 3 item_26 + 713 item_27 + 457 item_28 + 273 item_29 + 739 item_30 + 822 item_31 + 235 item_32 + 606 item_33 + 968 item_34 + 105 item_35 + 924 item_36 + 326 item_37 + 32 item_38 + 23 item_39 + 27 item_40 + 666 item_41 + 555 item_42 + 10 item_43 + 962 item_44 + 903 item_45 + 391 item_46 + 703 item_47 + 222 item_48 + 993 item_49 + 433 item_50 + 744 item_51 + 30 item_52 + 541 item_53 + 228 item_54 + 783 item_55 + 449 item_56 + 962 item_57 + 508 item_58 + 567 item_59 + 239 item_60 + 354 item_61 + 237 item_62 + 694 item_63 + 225 item_64 + 780 item_65 + 471 item_66 + 976 item_67 + 297 item_68 + 949 item_69 + 23 item_70 + 427 item_71 + 858 item_72 + 939 item_73 + 570 item_74 + 945 item_75 + 658 item_76 + 103 item_77 + 191 item_78 + 645 item_79 + 742 item_80 + 881 item_81 + 304 item_82 + 124 item_83 + 761 item_84 + 341 item_85 + 918 item_86 + 739 item_87 + 997 item_88 + 729 item_89 + 513 item_90 + 959 item_91 + 991 item_92 + 433 item_93 + 520 item_94 + 850 item_95 + 933 item_96 + 687 item_97 + 195 item_98 + 311 item_99 + 291 item_100 + 602 item_101 + 997 item_102 + 904 item_103 + 512 item_104 + 867 item_105 + 964 item_106 + 518 item_107 + 403 item_108 + 604 item_109 + 874 item_110 + 36 item_111 + 492 item_112 + 249 item_113 + 762 item_114 + 817 item_115 + 414 item_116 + 425 item_117 + 681 item_118 + 178 item_119 <= 16347
row_1: 376 item_0 + 562 item_1 + 904 item_2 + 720 item_3 + 795 item_4 + 691 item_5 + 756 item_6 + 384 item_7 + 89 item_8 + 450 item_9 + 680 item_10 + 521 item_11 + 111 item_12 + 798 item_13 + 168 item_14 + 534 item_15 + 861 item_16 + 403 item_17 + 380 item_18 + 502 item_19 + 751 item_20 + 31 item_21 + 481 item_22 + 45 item_23 + 316 item_24 + 721 item_25 + 869 item_26 + 630 item_27 + 608 item_28 + 593 item_29 + 404 item_30 + 663 item_31 + 175 item_32 + 173 item_33 + 515 item_34 + 233 item_35 + 13 item_36 + 790 item_37 + 205 item_38 + 553 item_39 + 943 item_40 + 881 item_41 + 562 item_42 + 238 item_43 + 415 item_44 + 527 item_45 + 353 item_46 + 976 item_47 + 868 item_48 + 592 item_49 + 362 item_50 + 471 item_51 + 932 item_52 + 276 item_53 + 676 item_54 + 562 item_55 + 624 item_56 + 981 item_57 + 747 item_58 + 6 item_59 + 393 item_60 + 803 item_61 + 878 item_62 + 841 item_63 + 978 item_64 + 908 item_65 + 961 item_66 + 759 item_67 + 525 item_68 + 829 item_69 + 133 item_70 + 532 item_71 + 797 item_72 + 575 item_73 + 211 item_74 + 437 item_75 + 973 item_76 + 58 item_77 + 493 item_78 + 891 item_79 + 374 item_80 + 584 item_81 + 568 item_82 + 205 item_83 + 964 item_84 + 517 item_85 + 424 item_86 + 497 item_87 + 833 item_88 + 366 item_89 + 425 item_90 + 355 item_91 + 2 item_92 + 552 item_93 + 554 item_94 + 639 item_95 + 806 item_96 + 628 item_97 + 340 item_98 + 470 item_99 + 615 item_100 + 29 item_101 + 824 item_102 + 236 item_103 + 651 item_104 + 182 item_105 + 564 item_106 + 599 item_107 + 186 item_108 + 882 item_109 + 94 item_110 + 818 item_111 + 565 item_112 + 817 item_113 + 872 item_114 + 837 item_115 + 954 item_116 + 262 item_117 + 34 item_118 + 862 item_119 <= 16351
row_2: 967 item_0 + 690 item_1 + 73 item_2 + 86 item_3 + 889 item_4 + 18 item_5 + 464 item_6 + 15 item_7 + 773 item_8 + 774 item_9 + 288 item_10 + 256 item_11 + 276 item_12 + 113 item_13 + 817 item_14 + 640 item_15 + 190 item_16 + 353 item_17 + 298 item_18 + 72 item_19 + 172 item_20 + 164 item_21 + 262 item_22 + 541 item_23 + 975 item_24 + 173 item_25 + 673 item_26 + 280 item_27 + 664 item_28 + 729 item_29 + 302 item_30 + 466 item_31 + 720 item_32 + 330 item_33 + 509 item_34 + 486 item_35 + 117 item_36 + 25 item_37 + 320 item_38 + 396 item_39 + 352 item_40 + 432 item_41 + 816 item_42 + 193 item_43 + 265 item_44 + 112 item_45 + 260 item_46 + 922 item_47 + 748 item_48 + 523 item_49 + 215 item_50 + 989 item_51 + 621 item_52 + 443 item_53 + 837 item_54 + 999 item_55 + 22 item_56 + 231 item_57 + 19 item_58 + 407 item_59 + 150 item_60 + 37 item_61 + 737 item_62 + 983 item_63 + 165 item_64 + 457 item_65 + 722 item_66 + 519 item_67 + 695 item_68 + 437 item_69 + 558 item_70 + 853 item_71 + 226 item_72 + 1000 item_73 + 646 item_74 + 817 item_75 + 712 item_76 + 529 item_77 + 462 item_78 + 229 item_79 + 537 item_80 + 665 item_81 + 32 item_82 + 405 item_83 + 692 item_84 + 590 item_85 + 823 item_86 + 329 item_87 + 676 item_88 + 647 item_89 + 437 item_90 + 61 item_91 + 756 item_92 + 306 item_93 + 129 item_94 + 992 item_95 + 218 item_96 + 897 item_97 + 49 item_98 + 314 item_99 + 73 item_100 + 880 item_101 + 79 item_102 + 318 item_103 + 940 item_104 + 962 item_105 + 306 item_106 + 762 item_107 + 163 item_108 + 427 item_109 + 579 item_110 + 259 item_111 + 134 item_112 + 9 item_113 + 575 item_114 + 900 item_115 + 871 item_116 + 39 item_117 + 605 item_118 + 840 item_119 <= 13993
row_3: 223 item_0 + 986 item_1 + 923 item_2 + 584 item_3 + 472 item_4 + 176 item_5 + 848 item_6 + 889 item_7 + 891 item_8 + 998 item_9 + 799 item_10 + 721 item_11 + 638 item_12 + 522 item_13 + 39 item_14 + 388 item_15 + 206 item_16 + 356 item_17 + 102 item_18 + 211 item_19 + 588 item_20 + 691 item_21 + 919 item_22 + 444 item_23 + 606 item_24 + 199 item_25 + 505 item_26 + 107 item_27 + 961 item_28 + 682 item_29 + 400 item_30 + 304 item_31 + 517 item_32 + 512 item_33 + 18 item_34 + 334 item_35 + 627 item_36 + 893 item_37 + 412 item_38 + 922 item_39 + 289 item_40 + 19 item_41 + 161 item_42 + 206 item_43 + 879 item_44 + 336 item_45 + 831 item_46 + 577 item_47 + 802 item_48 + 139 item_49 + 348 item_50 + 440 item_51 + 219 item_52 + 273 item_53 + 691 item_54 + 99 item_55 + 858 item_56 + 389 item_57 + 955 item_58 + 561 item_59 + 353 item_60 + 937 item_61 + 904 item_62 + 858 item_63 + 704 item_64 + 548 item_65 + 497 item_66 + 787 item_67 + 546 item_68 + 241 item_69 + 67 item_70 + 743 item_71 + 42 item_72 + 87 item_73 + 137 item_74 + 174 item_75 + 171 item_76 + 933 item_77 + 552 item_78 + 219 item_79 + 275 item_80 + 778 item_81 + 341 item_82 + 615 item_83 + 519 item_84 + 862 item_85 + 262 item_86 + 377 item_87 + 347 item_88 + 349 item_89 + 117 item_90 + 299 item_91 + 241 item_92 + 889 item_93 + 967 item_94 + 619 item_95 + 799 item_96 + 978 item_97 + 733 item_98 + 909 item_99 + 501 item_100 + 139 item_101 + 594 item_102 + 565 item_103 + 789 item_104 + 107 item_105 + 329 item_106 + 41 item_107 + 417 item_108 + 75 item_109 + 390 item_110 + 887 item_111 + 808 item_112 + 151 item_113 + 849 item_114 + 129 item_115 + 350 item_116 + 118 item_117 + 630 item_118 + 602 item_119 <= 14983
row_4: 801 item_0 + 949 item_1 + 388 item_2 + 79 item_3 + 585 item_4 + 564 item_5 + 230 item_6 + 580 item_7 + 84 item_8 + 976 item_9 + 274 item_10 + 374 item_11 + 913 item_12 + 303 item_13 + 578 item_14 + 548 item_15 + 948 item_16 + 118 item_17 + 469 item_18 + 919 item_19 + 284 item_20 + 111 item_21 + 806 item_22 + 47 item_23 + 848 item_24 + 303 item_25 + 13 item_26 + 629 item_27 + 687 item_28 + 15 item_29 + 94 item_30 + 424 item_31 + 118 item_32 + 846 item_33 + 907 item_34 + 809 item_35 + 41 item_36 + 193 item_37 + 246 item_38 + 805 item_39 + 601 item_40 + 432 item_41 + 166 item_42 + 119 item_43 + 462 item_44 + 172 item_45 + 698 item_46 + 248 item_47 + 163 item_48 + 762 item_49 + 866 item_50 + 106 item_51 + 446 item_52 + 933 item_53 + 988 item_54 + 388 item_55 + 826 item_56 + 994 item_57 + 556 item_58 + 932 item_59 + 838 item_60 + 302 item_61 + 564 item_62 + 260 item_63 + 729 item_64 + 489 item_65 + 323 item_66 + 103 item_67 + 213 item_68 + 668 item_69 + 326 item_70 + 41 item_71 + 28 item_72 + 11 item_73 + 806 item_74 + 948 item_75 + 303 item_76 + 744 item_77 + 611 item_78 + 328 item_79 + 461 item_80 + 401 item_81 + 321 item_82 + 409 item_83 + 65 item_84 + 66 item_85 + 936 item_86 + 325 item_87 + 994 item_88 + 616 item_89 + 994 item_90 + 467 item_91 + 115 item_92 + 257 item_93 + 221 item_94 + 804 item_95 + 633 item_96 + 797 item_97 + 913 item_98 + 556 item_99 + 889 item_100 + 705 item_101 + 481 item_102 + 678 item_103 + 365 item_104 + 266 item_105 + 188 item_106 + 555 item_107 + 213 item_108 + 315 item_109 + 204 item_110 + 253 item_111 + 370 item_112 + 84 item_113 + 840 item_114 + 288 item_115 + 92 item_116 + 772 item_117 + 459 item_118 + 93 item_119 <= 14215
row_5: 668 item_0 + 589 item_1 + 659 item_2 + 348 item_3 + 964 item_4 + 233 item_5 + 400 item_6 + 990 item_7 + 315 item_8 + 43 item_9 + 336 item_10 + 192 item_11 + 325 item_12 + 812 item_13 + 868 item_14 + 593 item_15 + 915 item_16 + 944 item_17 + 311 item_18 + 252 item_19 + 343 item_20 + 104 item_21 + 558 item_22 + 627 item_23 + 593 item_24 + 827 item_25 + 611 item_26 + 95 item_27 + 251 item_28 + 226 item_29 + 21 item_30 + 828 item_31 + 250 item_32 + 412 item_33 + 75 item_34 + 275 item_35 + 565 item_36 + 889 item_37 + 73 item_38 + 747 item_39 + 77 item_40 + 23 item_41 + 651 item_42 + 11 item_43 + 298 item_44 + 769 item_45 + 812 item_46 + 368 item_47 + 506 item_48 + 481 item_49 + 884 item_50 + 880 item_51 + 158 item_52 + 104 item_53 + 514 item_54 + 797 item_55 + 815 item_56 + 336 item_57 + 79 item_58 + 522 item_59 + 973 item_60 + 682 item_61 + 178 item_62 + 184 item_63 + 795 item_64 + 154 item_65 + 145 item_66 + 842 item_67 + 887 item_68 + 328 item_69 + 313 item_70 + 110 item_71 + 727 item_72 + 527 item_73 + 855 item_74 + 942 item_75 + 617 item_76 + 301 item_77 + 130 item_78 + 916 item_79 + 212 item_80 + 146 item_81 + 559 item_82 + 933 item_83 + 740 item_84 + 33 item_85 + 799 item_86 + 324 item_87 + 841 item_88 + 925 item_89 + 639 item_90 + 824 item_91 + 689 item_92 + 929 item_93 + 567 item_94 + 861 item_95 + 967 item_96 + 765 item_97 + 707 item_98 + 211 item_99 + 183 item_100 + 307 item_101 + 444 item_102 + 551 item_103 + 162 item_104 + 50 item_105 + 732 item_106 + 883 item_107 + 684 item_108 + 254 item_109 + 259 item_110 + 797 item_111 + 66 item_112 + 699 item_113 + 987 item_114 + 458 item_115 + 828 item_116 + 441 item_117 + 563 item_118 + 257 item_119 <= 15273
row_6: 555 item_0 + 450 item_1 + 872 item_2 + 551 item_3 + 465 item_4 + 12 item_5 + 406 item_6 + 857 item_7 + 347 item_8 + 176 item_9 + 265 item_10 + 498 item_11 + 25 item_12 + 813 item_13 + 662 item_14 + 956 item_15 + 427 item_16 + 1000 item_17 + 585 item_18 + 20 item_19 + 64 item_20 + 709 item_21 + 364 item_22 + 594 item_23 + 142 item_24 + 608 item_25 + 129 item_26 + 142 item_27 + 266 item_28 + 849 item_29 + 284 item_30 + 408 item_31 + 578 item_32 + 411 item_33 + 177 item_34 + 628 item_35 + 92 item_36 + 240 item_37 + 498 item_38 + 8 item_39 + 182 item_40 + 542 item_41 + 325 item_42 + 513 item_43 + 915 item_44 + 665 item_45 + 943 item_46 + 449 item_47 + 953 item_48 + 703 item_49 + 655 item_50 + 749 item_51 + 232 item_52 + 245 item_53 + 321 item_54 + 507 item_55 + 704 item_56 + 491 item_57 + 980 item_58 + 231 item_59 + 730 item_60 + 423 item_61 + 346 item_62 + 574 item_63 + 626 item_64 + 929 item_65 + 746 item_66 + 940 item_67 + 670 item_68 + 282 item_69 + 996 item_70 + 662 item_71 + 225 item_72 + 50 item_73 + 944 item_74 + 74 item_75 + 782 item_76 + 524 item_77 + 661 item_78 + 899 item_79 + 378 item_80 + 164 item_81 + 524 item_82 + 785 item_83 + 812 item_84 + 905 item_85 + 209 item_86 + 320 item_87 + 306 item_88 + 710 item_89 + 307 item_90 + 870 item_91 + 566 item_92 + 381 item_93 + 170 item_94 + 719 item_95 + 719 item_96 + 755 item_97 + 476 item_98 + 609 item_99 + 88 item_100 + 877 item_101 + 127 item_102 + 919 item_103 + 621 item_104 + 984 item_105 + 527 item_106 + 585 item_107 + 387 item_108 + 181 item_109 + 160 item_110 + 257 item_111 + 437 item_112 + 223 item_113 + 965 item_114 + 584 item_115 + 737 item_116 + 776 item_117 + 802 item_118 + 54 item_119 <= 15374
row_7: 507 item_0 + 698 item_1 + 404 item_2 + 735 item_3 + 653 item_4 + 357 item_5 + 394 item_6 + 528 item_7 + 866 item_8 + 169 item_9 + 558 item_10 + 748 item_11 + 42 item_12 + 537 item_13 + 93 item_14 + 828 item_15 + 262 item_16 + 644 item_17 + 104 item_18 + 274 item_19 + 755 item_20 + 935 item_21 + 86 item_22 + 983 item_23 + 999 item_24 + 143 item_25 + 993 item_26 + 795 item_27 + 632 item_28 + 863 item_29 + 991 item_30 + 676 item_31 + 704 item_32 + 718 item_33 + 84 item_34 + 456 item_35 + 872 item_36 + 947 item_37 + 247 item_38 + 995 item_39 + 872 item_40 + 392 item_41 + 963 item_42 + 822 item_43 + 926 item_44 + 444 item_45 + 407 item_46 + 169 item_47 + 932 item_48 + 334 item_49 + 449 item_50 + 130 item_51 + 638 item_52 + 931 item_53 + 500 item_54 + 983 item_55 + 218 item_56 + 123 item_57 + 442 item_58 + 616 item_59 + 547 item_60 + 419 item_61 + 932 item_62 + 121 item_63 + 677 item_64 + 303 item_65 + 285 item_66 + 255 item_67 + 388 item_68 + 768 item_69 + 573 item_70 + 5 item_71 + 983 item_72 + 195 item_73 + 542 item_74 + 450 item_75 + 593 item_76 + 22 item_77 + 32 item_78 + 643 item_79 + 997 item_80 + 621 item_81 + 249 item_82 + 856 item_83 + 267 item_84 + 212 item_85 + 178 item_86 + 292 item_87 + 152 item_88 + 556 item_89 + 206 item_90 + 280 item_91 + 319 item_92 + 600 item_93 + 776 item_94 + 257 item_95 + 853 item_96 + 700 item_97 + 458 item_98 + 811 item_99 + 882 item_100 + 829 item_101 + 876 item_102 + 997 item_103 + 173 item_104 + 559 item_105 + 366 item_106 + 503 item_107 + 431 item_108 + 877 item_109 + 125 item_110 + 788 item_111 + 214 item_112 + 585 item_113 + 901 item_114 + 393 item_115 + 210 item_116 + 291 item_117 + 831 item_118 + 111 item_119 <= 15970
row_8: 926 item_0 + 827 item_1 + 25 item_2 + 121 item_3 + 583 item_4 + 766 item_5 + 14 item_6 + 559 item_7 + 304 item_8 + 989 item_9 + 691 item_10 + 780 item_11 + 742 item_12 + 997 item_13 + 665 item_14 + 140 item_15 + 77 item_16 + 513 item_17 + 383 item_18 + 587 item_19 + 825 item_20 + 319 item_21 + 448 item_22 + 516 item_23 + 694 item_24 + 366 item_25 + 777 item_26 + 542 item_27 + 332 item_28 + 1 item_29 + 127 item_30 + 453 item_31 + 736 item_32 + 461 item_33 + 359 item_34 + 313 item_35 + 553 item_36 + 409 item_37 + 348 item_38 + 802 item_39 + 749 item_40 + 700 item_41 + 586 item_42 + 505 item_43 + 116 item_44 + 664 item_45 + 940 item_46 + 387 item_47 + 392 item_48 + 209 item_49 + 571 item_50 + 4 item_51 + 285 item_52 + 651 item_53 + 613 item_54 + 740 item_55 + 903 item_56 + 757 item_57 + 850 item_58 + 746 item_59 + 524 item_60 + 204 item_61 + 946 item_62 + 473 item_63 + 616 item_64 + 855 item_65 + 530 item_66 + 419 item_67 + 960 item_68 + 763 item_69 + 730 item_70 + 313 item_71 + 720 item_72 + 175 item_73 + 461 item_74 + 635 item_75 + 685 item_76 + 544 item_77 + 203 item_78 + 369 item_79 + 539 item_80 + 4 item_81 + 695 item_82 + 399 item_83 + 594 item_84 + 437 item_85 + 994 item_86 + 415 item_87 + 345 item_88 + 882 item_89 + 637 item_90 + 599 item_91 + 998 item_92 + 752 item_93 + 717 item_94 + 920 item_95 + 991 item_96 + 767 item_97 + 70 item_98 + 505 item_99 + 764 item_100 + 254 item_101 + 656 item_102 + 991 item_103 + 665 item_104 + 298 item_105 + 645 item_106 + 22 item_107 + 417 item_108 + 739 item_109 + 645 item_110 + 160 item_111 + 649 item_112 + 798 item_113 + 960 item_114 + 407 item_115 + 802 item_116 + 277 item_117 + 867 item_118 + 183 item_119 <= 16505
row_9: 786 item_0 + 76 item_1 + 835 item_2 + 795 item_3 + 620 item_4 + 11 item_5 + 358 item_6 + 935 item_7 + 271 item_8 + 818 item_9 + 726 item_10 + 422 item_11 + 895 item_12 + 702 item_13 + 558 item_14 + 311 item_15 + 156 item_16 + 474 item_17 + 853 item_18 + 266 item_19 + 497 item_20 + 174 item_21 + 479 item_22 + 523 item_23 + 47 item_24 + 278 item_25 + 523 item_26 + 101 item_27 + 763 item_28 + 605 item_29 + 433 item_30 + 72 item_31 + 364 item_32 + 69 item_33 + 673 item_34 + 454 item_35 + 21 item_36 + 169 item_37 + 520 item_38 + 728 item_39 + 969 item_40 + 166 item_41 + 708 item_42 + 96 item_43 + 412 item_44 + 652 item_45 + 706 item_46 + 283 item_47 + 620 item_48 + 312 item_49 + 214 item_50 + 541 item_51 + 213 item_52 + 243 item_53 + 908 item_54 + 342 item_55 + 276 item_56 + 71 item_57 + 77 item_58 + 716 item_59 + 851 item_60 + 933 item_61 + 536 item_62 + 675 item_63 + 378 item_64 + 480 item_65 + 524 item_66 + 572 item_67 + 755 item_68 + 51 item_69 + 173 item_70 + 305 item_71 + 669 item_72 + 753 item_73 + 731 item_74 + 835 item_75 + 570 item_76 + 277 item_77 + 365 item_78 + 625 item_79 + 758 item_80 + 238 item_81 + 402 item_82 + 575 item_83 + 410 item_84 + 177 item_85 + 496 item_86 + 809 item_87 + 266 item_88 + 888 item_89 + 626 item_90 + 338 item_91 + 734 item_92 + 228 item_93 + 265 item_94 + 987 item_95 + 625 item_96 + 724 item_97 + 251 item_98 + 865 item_99 + 677 item_100 + 32 item_101 + 873 item_102 + 921 item_103 + 890 item_104 + 638 item_105 + 413 item_106 + 325 item_107 + 951 item_108 + 443 item_109 + 956 item_110 + 780 item_111 + 255 item_112 + 805 item_113 + 276 item_114 + 195 item_115 + 75 item_116 + 641 item_117 + 750 item_118 + 170 item_119 <= 14918
row_10: 892 item_0 + 997 item_1 + 594 item_2 + 455 item_3 + 596 item_4 + 936 item_5 + 956 item_6 + 746 item_7 + 152 item_8 + 621 item_9 + 969 item_10 + 269 item_11 + 471 item_12 + 540 item_13 + 167 item_14 + 142 item_15 + 798 item_16 + 142 item_17 + 916 item_18 + 733 item_19 + 452 item_20 + 370 item_21 + 318 item_22 + 770 item_23 + 411 item_24 + 247 item_25 + 119 item_26 + 736 item_27 + 212 item_28 + 736 item_29 + 698 item_30 + 313 item_31 + 70 item_32 + 109 item_33 + 234 item_34 + 407 item_35 + 330 item_36 + 505 item_37 + 951 item_38 + 103 item_39 + 979 item_40 + 192 item_41 + 47 item_42 + 57 item_43 + 829 item_44 + 612 item_45 + 24 item_46 + 911 item_47 + 771 item_48 + 222 item_49 + 700 item_50 + 36 item_51 + 507 item_52 + 721 item_53 + 542 item_54 + 835 item_55 + 742 item_56 + 988 item_57 + 909 item_58 + 628 item_59 + 453 item_60 + 351 item_61 + 679 item_62 + 858 item_63 + 282 item_64 + 121 item_65 + 628 item_66 + 710 item_67 + 177 item_68 + 98 item_69 + 228 item_70 + 410 item_71 + 239 item_72 + 507 item_73 + 461 item_74 + 387 item_75 + 769 item_76 + 173 item_77 + 997 item_78 + 238 item_79 + 242 item_80 + 840 item_81 + 291 item_82 + 474 item_83 + 561 item_84 + 594 item_85 + 399 item_86 + 217 item_87 + 463 item_88 + 733 item_89 + 265 item_90 + 339 item_91 + 509 item_92 + 608 item_93 + 114 item_94 + 932 item_95 + 219 item_96 + 81 item_97 + 48 item_98 + 16 item_99 + 817 item_100 + 6 item_101 + 879 item_102 + 492 item_103 + 328 item_104 + 911 item_105 + 393 item_106 + 869 item_107 + 595 item_108 + 295 item_109 + 941 item_110 + 201 item_111 + 410 item_112 + 164 item_113 + 902 item_114 + 845 item_115 + 777 item_116 + 662 item_117 + 156 item_118 + 813 item_119 <= 14900
row_11: 936 item_0 + 32 item_1 + 16 item_2 + 397 item_3 + 149 item_4 + 898 item_5 + 681 item_6 + 556 item_7 + 59 item_8 + 579 item_9 + 389 item_10 + 261 item_11 + 134 item_12 + 82 item_13 + 474 item_14 + 668 item_15 + 861 item_16 + 311 item_17 + 928 item_18 + 15 item_19 + 37 item_20 + 550 item_21 + 63 item_22 + 538 item_23 + 861 item_24 + 133 item_25 + 44 item_26 + 956 item_27 + 281 item_28 + 800 item_29 + 121 item_30 + 443 item_31 + 94 item_32 + 195 item_33 + 29 item_34 + 512 item_35 + 653 item_36 + 134 item_37 + 763 item_38 + 286 item_39 + 704 item_40 + 837 item_41 + 866 item_42 + 197 item_43 + 679 item_44 + 459 item_45 + 400 item_46 + 338 item_47 + 647 item_48 + 275 item_49 + 993 item_50 + 267 item_51 + 658 item_52 + 651 item_53 + 249 item_54 + 252 item_55 + 62 item_56 + 603 item_57 + 958 item_58 + 807 item_59 + 605 item_60 + 180 item_61 + 359 item_62 + 439 item_63 + 620 item_64 + 715 item_65 + 574 item_66 + 654 item_67 + 535 item_68 + 993 item_69 + 63 item_70 + 927 item_71 + 362 item_72 + 561 item_73 + 423 item_74 + 552 item_75 + 205 item_76 + 729 item_77 + 902 item_78 + 550 item_79 + 435 item_80 + 942 item_81 + 679 item_82 + 72 item_83 + 731 item_84 + 274 item_85 + 762 item_86 + 626 item_87 + 739 item_88 + 996 item_89 + 771 item_90 + 75 item_91 + 258 item_92 + 182 item_93 + 1000 item_94 + 99 item_95 + 155 item_96 + 61 item_97 + 941 item_98 + 209 item_99 + 876 item_100 + 439 item_101 + 873 item_102 + 46 item_103 + 55 item_104 + 653 item_105 + 94 item_106 + 935 item_107 + 833 item_108 + 526 item_109 + 481 item_110 + 514 item_111 + 380 item_112 + 102 item_113 + 321 item_114 + 42 item_115 + 130 item_116 + 545 item_117 + 34 item_118 + 454 item_119 <= 14027
row_12: 681 item_0 + 132 item_1 + 917 item_2 + 405 item_3 + 782 item_4 + 725 item_5 + 921 item_6 + 904 item_7 + 457 item_8 + 26 item_9 + 755 item_10 + 538 item_11 + 277 item_12 + 93 item_13 + 257 item_14 + 820 item_15 + 334 item_16 + 88 item_17 + 310 item_18 + 36 item_19 + 881 item_20 + 394 item_21 + 60 item_22 + 751 item_23 + 268 item_24 + 321 item_25 + 753 item_26 + 134 item_27 + 267 item_28 + 814 item_29 + 390 item_30 + 827 item_31 + 120 item_32 + 877 item_33 + 695 item_34 + 312 item_35 + 97 item_36 + 436 item_37 + 862 item_38 + 252 item_39 + 515 item_40 + 571 item_41 + 211 item_42 + 339 item_43 + 946 item_44 + 347 item_45 + 522 item_46 + 803 item_47 + 401 item_48 + 980 item_49 + 918 item_50 + 599 item_51 + 493 item_52 + 108 item_53 + 133 item_54 + 669 item_55 + 835 item_56 + 460 item_57 + 537 item_58 + 573 item_59 + 737 item_60 + 865 item_61 + 855 item_62 + 596 item_63 + 719 item_64 + 533 item_65 + 549 item_66 + 31 item_67 + 919 item_68 + 852 item_69 + 299 item_70 + 762 item_71 + 161 item_72 + 205 item_73 + 380 item_74 + 399 item_75 + 534 item_76 + 333 item_77 + 100 item_78 + 420 item_79 + 354 item_80 + 130 item_81 + 589 item_82 + 67 item_83 + 45 item_84 + 308 item_85 + 835 item_86 + 819 item_87 + 667 item_88 + 547 item_89 + 322 item_90 + 428 item_91 + 306 item_92 + 327 item_93 + 362 item_94 + 280 item_95 + 334 item_96 + 767 item_97 + 767 item_98 + 533 item_99 + 514 item_100 + 9 item_101 + 539 item_102 + 125 item_103 + 153 item_104 + 325 item_105 + 937 item_106 + 745 item_107 + 334 item_108 + 804 item_109 + 336 item_110 + 587 item_111 + 71 item_112 + 463 item_113 + 287 item_114 + 492 item_115 + 466 item_116 + 935 item_117 + 373 item_118 + 950 item_119 <= 14602
row_13: 760 item_0 + 994 item_1 + 390 item_2 + 836 item_3 + 911 item_4 + 948 item_5 + 81 item_6 + 945 item_7 + 593 item_8 + 821 item_9 + 58 item_10 + 138 item_11 + 50 item_12 + 537 item_13 + 504 item_14 + 590 item_15 + 874 item_16 + 258 item_17 + 803 item_18 + 252 item_19 + 720 item_20 + 588 item_21 + 765 item_22 + 347 item_23 + 371 item_24 + 965 item_25 + 817 item_26 + 659 item_27 + 380 item_28 + 413 item_29 + 315 item_30 + 476 item_31 + 613 item_32 + 349 item_33 + 545 item_34 + 520 item_35 + 172 item_36 + 30 item_37 + 152 item_38 + 257 item_39 + 704 item_40 + 227 item_41 + 577 item_42 + 137 item_43 + 929 item_44 + 116 item_45 + 190 item_46 + 785 item_47 + 421 item_48 + 962 item_49 + 746 item_50 + 635 item_51 + 52 item_52 + 832 item_53 + 102 item_54 + 559 item_55 + 698 item_56 + 273 item_57 + 732 item_58 + 110 item_59 + 210 item_60 + 268 item_61 + 69 item_62 + 648 item_63 + 585 item_64 + 540 item_65 + 657 item_66 + 81 item_67 + 876 item_68 + 75 item_69 + 814 item_70 + 872 item_71 + 223 item_72 + 659 item_73 + 859 item_74 + 178 item_75 + 524 item_76 + 883 item_77 + 443 item_78 + 23 item_79 + 605 item_80 + 377 item_81 + 922 item_82 + 868 item_83 + 499 item_84 + 728 item_85 + 827 item_86 + 291 item_87 + 226 item_88 + 913 item_89 + 206 item_90 + 613 item_91 + 506 item_92 + 887 item_93 + 921 item_94 + 915 item_95 + 241 item_96 + 436 item_97 + 464 item_98 + 692 item_99 + 376 item_100 + 558 item_101 + 935 item_102 + 968 item_103 + 194 item_104 + 818 item_105 + 494 item_106 + 744 item_107 + 75 item_108 + 834 item_109 + 861 item_110 + 1000 item_111 + 263 item_112 + 418 item_113 + 207 item_114 + 9 item_115 + 765 item_116 + 545 item_117 + 789 item_118 + 390 item_119 <= 15862
row_14: 527 item_0 + 898 item_1 + 499 item_2 + 79 item_3 + 414 item_4 + 631 item_5 + 904 item_6 + 523 item_7 + 816 item_8 + 593 item_9 + 599 item_10 + 436 item_11 + 42 item_12 + 361 item_13 + 872 item_14 + 470 item_15 + 7 item_16 + 195 item_17 + 984 item_18 + 307 item_19 + 713 item_20 + 708 item_21 + 658 item_22 + 6 item_23 + 554 item_24 + 123 item_25 + 842 item_26 + 310 item_27 + 525 item_28 + 909 item_29 + 765 item_30 + 324 item_31 + 995 item_32 + 796 item_33 + 557 item_34 + 661 item_35 + 586 item_36 + 565 item_37 + 290 item_38 + 539 item_39 + 422 item_40 + 556 item_41 + 963 item_42 + 839 item_43 + 950 item_44 + 977 item_45 + 531 item_46 + 419 item_47 + 618 item_48 + 646 item_49 + 596 item_50 + 316 item_51 + 464 item_52 + 310 item_53 + 135 item_54 + 519 item_55 + 455 item_56 + 601 item_57 + 144 item_58 + 564 item_59 + 792 item_60 + 998 item_61 + 167 item_62 + 259 item_63 + 652 item_64 + 10 item_65 + 435 item_66 + 754 item_67 + 678 item_68 + 580 item_69 + 38 item_70 + 378 item_71 + 431 item_72 + 412 item_73 + 289 item_74 + 959 item_75 + 675 item_76 + 917 item_77 + 770 item_78 + 686 item_79 + 19 item_80 + 921 item_81 + 93 item_82 + 948 item_83 + 93 item_84 + 867 item_85 + 5 item_86 + 393 item_87 + 276 item_88 + 476 item_89 + 279 item_90 + 816 item_91 + 801 item_92 + 382 item_93 + 652 item_94 + 768 item_95 + 873 item_96 + 493 item_97 + 788 item_98 + 345 item_99 + 398 item_100 + 468 item_101 + 823 item_102 + 120 item_103 + 496 item_104 + 364 item_105 + 149 item_106 + 426 item_107 + 152 item_108 + 19 item_109 + 177 item_110 + 834 item_111 + 267 item_112 + 377 item_113 + 879 item_114 + 131 item_115 + 604 item_116 + 806 item_117 + 295 item_118 + 973 item_119 <= 15633
row_15: 7.666667 shifts + 8 standby = 46
Bounds
standby <= 0.5
General
shifts
Binary
item_0
item_1
item_2
item_3
item_4
item_5
item_6
item_7
item_8
item_9
item_10
item_11
item_12
item_13
item_14
item_15
item_16
item_17
item_18
item_19
item_20
item_21
item_22
item_23
item_24
item_25
item_26
item_27
item_28
item_29
item_30
item_31
item_32
item_33
item_34
item_35
item_36
item_37
item_38
item_39
item_40
item_41
item_42
item_43
item_44
item_45
item_46
item_47
item_48
item_49
item_50
item_51
item_52
item_53
item_54
item_55
item_56
item_57
item_58
item_59
item_60
item_61
item_62
item_63
item_64
item_65
item_66
item_67
item_68
item_69
item_70
item_71
item_72
item_73
item_74
item_75
item_76
item_77
item_78
item_79
item_80
item_81
item_82
item_83
item_84
item_85
item_86
item_87
item_88
item_89
item_90
item_91
item_92
item_93
item_94
item_95
item_96
item_97
item_98
item_99
item_100
item_101
item_102
item_103
item_104
item_105
item_106
item_107
item_108
item_109
item_110
item_111
item_112
item_113
item_114
item_115
item_116
item_117
item_118
item_119
End
