NAME          crew_1200_seed1_week0
ROWS
 N  obj
 E  crew_L1a1mon
 G  crew_L1a2mon
 G  crew_L1a3mon
 E  crew_L1a4mon
 G  crew_L1a5mon
 G  crew_L1a6mon
 E  crew_L1a7mon
 G  crew_L1a8mon
 E  crew_L1a9mon
 E  crew_L1a10mon
 G  crew_L1a11mon
 E  crew_L1a12mon
 G  crew_L1a13mon
 E  crew_L1a14mon
 G  crew_L1a15mon
 G  crew_L1a16mon
 G  crew_L1a17mon
 G  crew_L1b1mon
 G  crew_L1b2mon
 G  crew_L1b3mon
 G  crew_L1b4mon
 E  crew_L1b5mon
 G  crew_L1b6mon
 G  crew_L1b7mon
 G  crew_L1b8mon
 G  crew_L1b9mon
 E  crew_L1b10mon
 G  crew_L1b11mon
 G  crew_L1b12mon
 G  crew_L1b13mon
 G  crew_L1b14mon
 E  crew_L1b15mon
 G  crew_L1b16mon
 G  crew_L1b17mon
 G  crew_L2a1mon
 G  crew_L2a2mon
 G  crew_L2a3mon
 E  crew_L2a4mon
 E  crew_L2a5mon
 G  crew_L2a6mon
 G  crew_L2a7mon
 G  crew_L2a8mon
 E  crew_L2a9mon
 E  crew_L2b1mon
 G  crew_L2b2mon
 G  crew_L2b3mon
 G  crew_L2b4mon
 G  crew_L2b5mon
 G  crew_L2b6mon
 G  crew_L2b7mon
 G  crew_L2b8mon
 G  crew_L2b9mon
 E  crew_L3a1mon
 E  crew_L3a2mon
 E  crew_L3a3mon
 E  crew_L3a4mon
 G  crew_L3a5mon
 G  crew_L3a6mon
 G  crew_L3a7mon
 G  crew_L3a8mon
 E  crew_L3a9mon
 E  crew_L3a10mon
 E  crew_L3a11mon
 G  crew_L3a12mon
 E  crew_L3a13mon
 E  crew_L3a14mon
 G  crew_L3b1mon
 G  crew_L3b2mon
 G  crew_L3b3mon
 E  crew_L3b4mon
 G  crew_L3b5mon
 G  crew_L3b6mon
 E  crew_L3b7mon
 E  crew_L3b8mon
 G  crew_L3b9mon
 G  crew_L3b10mon
 G  crew_L3b11mon
 G  crew_L3b12mon
 G  crew_L3b13mon
 G  crew_L3b14mon
 L  depot_hub1_mon
 L  depot_hub2_mon
COLUMNS
    MARKER    'MARKER'                 'INTORG'
    d_L1a10mon_03b99e37  obj       833
    d_L1a10mon_03b99e37  crew_L1a10mon  1
    d_L1a10mon_03b99e37  crew_L1a12mon  1
    d_L1a10mon_03b99e37  crew_L1b11mon  1
    d_L1a10mon_03b99e37  crew_L2a8mon  1
    d_L1a10mon_03b99e37  crew_L2b9mon  1
    d_L1a10mon_03b99e37  depot_hub2_mon  1
    d_L1a10mon_13f75d76  obj       819
    d_L1a10mon_13f75d76  crew_L1a10mon  1
    d_L1a10mon_13f75d76  crew_L1a14mon  1
    d_L1a10mon_13f75d76  crew_L1b12mon  1
    d_L1a10mon_13f75d76  crew_L2a9mon  1
    d_L1a10mon_13f75d76  depot_hub2_mon  1
    d_L1a10mon_141f486b  obj       742
    d_L1a10mon_141f486b  crew_L1a10mon  1
    d_L1a10mon_141f486b  crew_L1a13mon  1
    d_L1a10mon_141f486b  crew_L1a16mon  1
    d_L1a10mon_141f486b  crew_L1b11mon  1
    d_L1a10mon_141f486b  crew_L1b14mon  1
    d_L1a10mon_141f486b  depot_hub2_mon  1
    d_L1a10mon_18e8c572  obj       876
    d_L1a10mon_18e8c572  crew_L1a10mon  1
    d_L1a10mon_18e8c572  crew_L1a14mon  1
    d_L1a10mon_18e8c572  crew_L1a17mon  1
    d_L1a10mon_18e8c572  crew_L1b12mon  1
    d_L1a10mon_18e8c572  crew_L1b15mon  1
    d_L1a10mon_18e8c572  depot_hub1_mon  1
    d_L1a10mon_198d9f28  obj       796
    d_L1a10mon_198d9f28  crew_L1a10mon  1
    d_L1a10mon_198d9f28  crew_L1b11mon  1
    d_L1a10mon_198d9f28  crew_L3a10mon  1
    d_L1a10mon_198d9f28  crew_L3a13mon  1
    d_L1a10mon_198d9f28  crew_L3b12mon  1
    d_L1a10mon_198d9f28  crew_L3b14mon  1
    d_L1a10mon_198d9f28  depot_hub1_mon  1
    d_L1a10mon_34f81ec6  obj       833
    d_L1a10mon_34f81ec6  crew_L1a10mon  1
    d_L1a10mon_34f81ec6  crew_L1a13mon  1
    d_L1a10mon_34f81ec6  crew_L1b12mon  1
    d_L1a10mon_34f81ec6  crew_L2a8mon  1
    d_L1a10mon_34f81ec6  crew_L2b9mon  1
    d_L1a10mon_34f81ec6  depot_hub1_mon  1
    d_L1a10mon_38814796  obj       833
    d_L1a10mon_38814796  crew_L1a10mon  1
    d_L1a10mon_38814796  crew_L1a12mon  1
    d_L1a10mon_38814796  crew_L1b11mon  1
    d_L1a10mon_38814796  crew_L2a8mon  1
    d_L1a10mon_38814796  crew_L2b9mon  1
    d_L1a10mon_38814796  depot_hub1_mon  1
    d_L1a10mon_38d22cfa  obj       661
    d_L1a10mon_38d22cfa  crew_L1a10mon  1
    d_L1a10mon_38d22cfa  crew_L2a6mon  1
    d_L1a10mon_38d22cfa  depot_hub2_mon  1
    d_L1a10mon_48fd4371  obj       796
    d_L1a10mon_48fd4371  crew_L1a10mon  1
    d_L1a10mon_48fd4371  crew_L1b13mon  1
    d_L1a10mon_48fd4371  crew_L3a12mon  1
    d_L1a10mon_48fd4371  crew_L3b14mon  1
    d_L1a10mon_48fd4371  depot_hub1_mon  1
    d_L1a10mon_5a2376da  obj       629
    d_L1a10mon_5a2376da  crew_L1a10mon  1
    d_L1a10mon_5a2376da  crew_L2a6mon  1
    d_L1a10mon_5a2376da  crew_L2b7mon  1
    d_L1a10mon_5a2376da  depot_hub1_mon  1
    d_L1a10mon_67d9111c  obj       808
    d_L1a10mon_67d9111c  crew_L1a10mon  1
    d_L1a10mon_67d9111c  crew_L1a12mon  1
    d_L1a10mon_67d9111c  crew_L1a16mon  1
    d_L1a10mon_67d9111c  crew_L1b11mon  1
    d_L1a10mon_67d9111c  crew_L1b14mon  1
    d_L1a10mon_67d9111c  crew_L1b17mon  1
    d_L1a10mon_67d9111c  depot_hub1_mon  1
    d_L1a10mon_6ac31e55  obj       713
    d_L1a10mon_6ac31e55  crew_L1a10mon  1
    d_L1a10mon_6ac31e55  crew_L1a13mon  1
    d_L1a10mon_6ac31e55  crew_L1b12mon  1
    d_L1a10mon_6ac31e55  crew_L2a8mon  1
    d_L1a10mon_6ac31e55  depot_hub1_mon  1
    d_L1a10mon_6aeede2c  obj       876
    d_L1a10mon_6aeede2c  crew_L1a10mon  1
    d_L1a10mon_6aeede2c  crew_L1a12mon  1
    d_L1a10mon_6aeede2c  crew_L1a17mon  1
    d_L1a10mon_6aeede2c  crew_L1b11mon  1
    d_L1a10mon_6aeede2c  crew_L1b16mon  1
    d_L1a10mon_6aeede2c  depot_hub1_mon  1
    d_L1a10mon_6e5d5d5b  obj       808
    d_L1a10mon_6e5d5d5b  crew_L1a10mon  1
    d_L1a10mon_6e5d5d5b  crew_L1a13mon  1
    d_L1a10mon_6e5d5d5b  crew_L1a16mon  1
    d_L1a10mon_6e5d5d5b  crew_L1b11mon  1
    d_L1a10mon_6e5d5d5b  crew_L1b14mon  1
    d_L1a10mon_6e5d5d5b  crew_L1b17mon  1
    d_L1a10mon_6e5d5d5b  depot_hub1_mon  1
    d_L1a10mon_7be4f43a  obj       808
    d_L1a10mon_7be4f43a  crew_L1a10mon  1
    d_L1a10mon_7be4f43a  crew_L1a16mon  1
    d_L1a10mon_7be4f43a  crew_L1b14mon  1
    d_L1a10mon_7be4f43a  crew_L1b17mon  1
    d_L1a10mon_7be4f43a  crew_L2a6mon  1
    d_L1a10mon_7be4f43a  crew_L2b7mon  1
    d_L1a10mon_7be4f43a  depot_hub1_mon  1
    d_L1a10mon_9371939c  obj       629
    d_L1a10mon_9371939c  crew_L1a10mon  1
    d_L1a10mon_9371939c  crew_L1a12mon  1
    d_L1a10mon_9371939c  crew_L1b11mon  1
    d_L1a10mon_9371939c  depot_hub1_mon  1
    d_L1a10mon_a6ccd086  obj       924
    d_L1a10mon_a6ccd086  crew_L1a10mon  1
    d_L1a10mon_a6ccd086  crew_L1b17mon  1
    d_L1a10mon_a6ccd086  crew_L2a7mon  1
    d_L1a10mon_a6ccd086  crew_L2b8mon  1
    d_L1a10mon_a6ccd086  depot_hub2_mon  1
    d_L1a10mon_b40751d7  obj       600
    d_L1a10mon_b40751d7  crew_L1a10mon  1
    d_L1a10mon_b40751d7  crew_L1b11mon  1
    d_L1a10mon_b40751d7  depot_hub1_mon  1
    d_L1a10mon_c46fed60  obj       876
    d_L1a10mon_c46fed60  crew_L1a10mon  1
    d_L1a10mon_c46fed60  crew_L1a17mon  1
    d_L1a10mon_c46fed60  crew_L1b12mon  1
    d_L1a10mon_c46fed60  crew_L3a11mon  1
    d_L1a10mon_c46fed60  crew_L3b13mon  1
    d_L1a10mon_c46fed60  depot_hub1_mon  1
    d_L1a10mon_d2fdd771  obj       600
    d_L1a10mon_d2fdd771  crew_L1a10mon  1
    d_L1a10mon_d2fdd771  crew_L1b13mon  1
    d_L1a10mon_d2fdd771  depot_hub1_mon  1
    d_L1a10mon_d822baf9  obj       876
    d_L1a10mon_d822baf9  crew_L1a10mon  1
    d_L1a10mon_d822baf9  crew_L1a17mon  1
    d_L1a10mon_d822baf9  crew_L1b16mon  1
    d_L1a10mon_d822baf9  crew_L2a6mon  1
    d_L1a10mon_d822baf9  crew_L2b8mon  1
    d_L1a10mon_d822baf9  depot_hub1_mon  1
    d_L1a10mon_e801f56c  obj       925
    d_L1a10mon_e801f56c  crew_L1a10mon  1
    d_L1a10mon_e801f56c  crew_L1a14mon  1
    d_L1a10mon_e801f56c  crew_L1b12mon  1
    d_L1a10mon_e801f56c  crew_L1b16mon  1
    d_L1a10mon_e801f56c  crew_L3a14mon  1
    d_L1a10mon_e801f56c  depot_hub1_mon  1
    d_L1a10mon_f1f45d0b  obj       636
    d_L1a10mon_f1f45d0b  crew_L1a10mon  1
    d_L1a10mon_f1f45d0b  crew_L2a6mon  1
    d_L1a10mon_f1f45d0b  depot_hub1_mon  1
    d_L1a10mon_fb2dab87  obj       819
    d_L1a10mon_fb2dab87  crew_L1a10mon  1
    d_L1a10mon_fb2dab87  crew_L1a14mon  1
    d_L1a10mon_fb2dab87  crew_L1b13mon  1
    d_L1a10mon_fb2dab87  crew_L2a9mon  1
    d_L1a10mon_fb2dab87  depot_hub2_mon  1
    d_L1a11mon_0b33641f  obj       933
    d_L1a11mon_0b33641f  crew_L1a11mon  1
    d_L1a11mon_0b33641f  crew_L1a14mon  1
    d_L1a11mon_0b33641f  crew_L1b13mon  1
    d_L1a11mon_0b33641f  crew_L1b16mon  1
    d_L1a11mon_0b33641f  crew_L3a14mon  1
    d_L1a11mon_0b33641f  depot_hub2_mon  1
    d_L1a11mon_0ef0157d  obj       832
    d_L1a11mon_0ef0157d  crew_L1a11mon  1
    d_L1a11mon_0ef0157d  crew_L1a16mon  1
    d_L1a11mon_0ef0157d  crew_L1b13mon  1
    d_L1a11mon_0ef0157d  crew_L1b17mon  1
    d_L1a11mon_0ef0157d  depot_hub2_mon  1
    d_L1a11mon_297f564c  obj       716
    d_L1a11mon_297f564c  crew_L1a11mon  1
    d_L1a11mon_297f564c  crew_L1a16mon  1
    d_L1a11mon_297f564c  crew_L1b13mon  1
    d_L1a11mon_297f564c  crew_L1b17mon  1
    d_L1a11mon_297f564c  depot_hub1_mon  1
    d_L1a11mon_3168eae5  obj       784
    d_L1a11mon_3168eae5  crew_L1a11mon  1
    d_L1a11mon_3168eae5  crew_L1a17mon  1
    d_L1a11mon_3168eae5  crew_L1b16mon  1
    d_L1a11mon_3168eae5  crew_L2a7mon  1
    d_L1a11mon_3168eae5  crew_L2b8mon  1
    d_L1a11mon_3168eae5  depot_hub1_mon  1
    d_L1a11mon_3d4116f7  obj       671
    d_L1a11mon_3d4116f7  crew_L1a11mon  1
    d_L1a11mon_3d4116f7  crew_L1a14mon  1
    d_L1a11mon_3d4116f7  crew_L1b13mon  1
    d_L1a11mon_3d4116f7  crew_L2a8mon  1
    d_L1a11mon_3d4116f7  depot_hub2_mon  1
    d_L1a11mon_3f9cbf04  obj       741
    d_L1a11mon_3f9cbf04  crew_L1a11mon  1
    d_L1a11mon_3f9cbf04  crew_L1a14mon  1
    d_L1a11mon_3f9cbf04  crew_L1b13mon  1
    d_L1a11mon_3f9cbf04  crew_L2a8mon  1
    d_L1a11mon_3f9cbf04  crew_L2b9mon  1
    d_L1a11mon_3f9cbf04  depot_hub2_mon  1
    d_L1a11mon_505158d2  obj       600
    d_L1a11mon_505158d2  crew_L1a11mon  1
    d_L1a11mon_505158d2  crew_L1b13mon  1
    d_L1a11mon_505158d2  depot_hub1_mon  1
    d_L1a11mon_60150a9c  obj       641
    d_L1a11mon_60150a9c  crew_L1a11mon  1
    d_L1a11mon_60150a9c  crew_L1a15mon  1
    d_L1a11mon_60150a9c  crew_L1b13mon  1
    d_L1a11mon_60150a9c  depot_hub1_mon  1
    d_L1a11mon_6b1b7385  obj       741
    d_L1a11mon_6b1b7385  crew_L1a11mon  1
    d_L1a11mon_6b1b7385  crew_L2a7mon  1
    d_L1a11mon_6b1b7385  crew_L2b9mon  1
    d_L1a11mon_6b1b7385  depot_hub2_mon  1
    d_L1a11mon_6bc49774  obj       716
    d_L1a11mon_6bc49774  crew_L1a11mon  1
    d_L1a11mon_6bc49774  crew_L1b17mon  1
    d_L1a11mon_6bc49774  crew_L2a7mon  1
    d_L1a11mon_6bc49774  crew_L2b8mon  1
    d_L1a11mon_6bc49774  depot_hub1_mon  1
    d_L1a11mon_6e17037e  obj       716
    d_L1a11mon_6e17037e  crew_L1a11mon  1
    d_L1a11mon_6e17037e  crew_L1a15mon  1
    d_L1a11mon_6e17037e  crew_L1b14mon  1
    d_L1a11mon_6e17037e  crew_L1b17mon  1
    d_L1a11mon_6e17037e  depot_hub1_mon  1
    d_L1a11mon_7786398d  obj       716
    d_L1a11mon_7786398d  crew_L1a11mon  1
    d_L1a11mon_7786398d  crew_L1a15mon  1
    d_L1a11mon_7786398d  crew_L1b13mon  1
    d_L1a11mon_7786398d  crew_L1b17mon  1
    d_L1a11mon_7786398d  depot_hub1_mon  1
    d_L1a11mon_7946b2c5  obj       741
    d_L1a11mon_7946b2c5  crew_L1a11mon  1
    d_L1a11mon_7946b2c5  crew_L1a14mon  1
    d_L1a11mon_7946b2c5  crew_L1b13mon  1
    d_L1a11mon_7946b2c5  crew_L2a8mon  1
    d_L1a11mon_7946b2c5  crew_L2b9mon  1
    d_L1a11mon_7946b2c5  depot_hub1_mon  1
    d_L1a11mon_88b681e6  obj       636
    d_L1a11mon_88b681e6  crew_L1a11mon  1
    d_L1a11mon_88b681e6  crew_L2a8mon  1
    d_L1a11mon_88b681e6  depot_hub1_mon  1
    d_L1a11mon_8b238faf  obj       629
    d_L1a11mon_8b238faf  crew_L1a11mon  1
    d_L1a11mon_8b238faf  depot_hub1_mon  1
    d_L1a11mon_9250f9c4  obj       784
    d_L1a11mon_9250f9c4  crew_L1a11mon  1
    d_L1a11mon_9250f9c4  crew_L1a17mon  1
    d_L1a11mon_9250f9c4  crew_L1b16mon  1
    d_L1a11mon_9250f9c4  crew_L2a7mon  1
    d_L1a11mon_9250f9c4  crew_L2b8mon  1
    d_L1a11mon_9250f9c4  depot_hub2_mon  1
    d_L1a11mon_962f0904  obj       741
    d_L1a11mon_962f0904  crew_L1a11mon  1
    d_L1a11mon_962f0904  crew_L2a7mon  1
    d_L1a11mon_962f0904  crew_L2b9mon  1
    d_L1a11mon_962f0904  depot_hub1_mon  1
    d_L1a11mon_9e9bdabc  obj       693
    d_L1a11mon_9e9bdabc  crew_L1a11mon  1
    d_L1a11mon_9e9bdabc  crew_L1b13mon  1
    d_L1a11mon_9e9bdabc  crew_L3a12mon  1
    d_L1a11mon_9e9bdabc  depot_hub2_mon  1
    d_L1a11mon_ae57737e  obj       833
    d_L1a11mon_ae57737e  crew_L1a11mon  1
    d_L1a11mon_ae57737e  crew_L1a14mon  1
    d_L1a11mon_ae57737e  crew_L1b13mon  1
    d_L1a11mon_ae57737e  crew_L1b16mon  1
    d_L1a11mon_ae57737e  crew_L3a14mon  1
    d_L1a11mon_ae57737e  depot_hub1_mon  1
    d_L1a11mon_aff8dab0  obj       600
    d_L1a11mon_aff8dab0  crew_L1a11mon  1
    d_L1a11mon_aff8dab0  crew_L1b15mon  1
    d_L1a11mon_aff8dab0  depot_hub1_mon  1
    d_L1a11mon_b10e227f  obj       716
    d_L1a11mon_b10e227f  crew_L1a11mon  1
    d_L1a11mon_b10e227f  crew_L1a16mon  1
    d_L1a11mon_b10e227f  crew_L1b14mon  1
    d_L1a11mon_b10e227f  crew_L1b17mon  1
    d_L1a11mon_b10e227f  depot_hub1_mon  1
    d_L1a11mon_b3053abd  obj       637
    d_L1a11mon_b3053abd  crew_L1a11mon  1
    d_L1a11mon_b3053abd  crew_L1b13mon  1
    d_L1a11mon_b3053abd  crew_L3a12mon  1
    d_L1a11mon_b3053abd  depot_hub1_mon  1
    d_L1a11mon_b9b20bb3  obj       769
    d_L1a11mon_b9b20bb3  crew_L1a11mon  1
    d_L1a11mon_b9b20bb3  crew_L1b13mon  1
    d_L1a11mon_b9b20bb3  crew_L3a13mon  1
    d_L1a11mon_b9b20bb3  depot_hub2_mon  1
    d_L1a11mon_cbf8f67c  obj       832
    d_L1a11mon_cbf8f67c  crew_L1a11mon  1
    d_L1a11mon_cbf8f67c  crew_L1a15mon  1
    d_L1a11mon_cbf8f67c  crew_L1b13mon  1
    d_L1a11mon_cbf8f67c  crew_L1b17mon  1
    d_L1a11mon_cbf8f67c  depot_hub2_mon  1
    d_L1a11mon_d8e2c0f7  obj       636
    d_L1a11mon_d8e2c0f7  crew_L1a11mon  1
    d_L1a11mon_d8e2c0f7  crew_L2a7mon  1
    d_L1a11mon_d8e2c0f7  depot_hub1_mon  1
    d_L1a11mon_ddab4d2f  obj       677
    d_L1a11mon_ddab4d2f  crew_L1a11mon  1
    d_L1a11mon_ddab4d2f  crew_L2a7mon  1
    d_L1a11mon_ddab4d2f  crew_L2a9mon  1
    d_L1a11mon_ddab4d2f  crew_L2b8mon  1
    d_L1a11mon_ddab4d2f  depot_hub1_mon  1
    d_L1a11mon_deae0a25  obj       741
    d_L1a11mon_deae0a25  crew_L1a11mon  1
    d_L1a11mon_deae0a25  crew_L2a8mon  1
    d_L1a11mon_deae0a25  crew_L2b9mon  1
    d_L1a11mon_deae0a25  depot_hub1_mon  1
    d_L1a11mon_ded3d901  obj       833
    d_L1a11mon_ded3d901  crew_L1a11mon  1
    d_L1a11mon_ded3d901  crew_L1b15mon  1
    d_L1a11mon_ded3d901  crew_L3a14mon  1
    d_L1a11mon_ded3d901  depot_hub1_mon  1
    d_L1a11mon_e6332594  obj       717
    d_L1a11mon_e6332594  crew_L1a11mon  1
    d_L1a11mon_e6332594  crew_L1b16mon  1
    d_L1a11mon_e6332594  crew_L2a7mon  1
    d_L1a11mon_e6332594  crew_L2b8mon  1
    d_L1a11mon_e6332594  depot_hub2_mon  1
    d_L1a11mon_e65b4815  obj       629
    d_L1a11mon_e65b4815  crew_L1a11mon  1
    d_L1a11mon_e65b4815  crew_L2a7mon  1
    d_L1a11mon_e65b4815  crew_L2b8mon  1
    d_L1a11mon_e65b4815  depot_hub1_mon  1
    d_L1a11mon_e67c469d  obj       641
    d_L1a11mon_e67c469d  crew_L1a11mon  1
    d_L1a11mon_e67c469d  crew_L1a15mon  1
    d_L1a11mon_e67c469d  crew_L1b13mon  1
    d_L1a11mon_e67c469d  depot_hub2_mon  1
    d_L1a11mon_e9887f04  obj       833
    d_L1a11mon_e9887f04  crew_L1a11mon  1
    d_L1a11mon_e9887f04  crew_L1b16mon  1
    d_L1a11mon_e9887f04  crew_L2a7mon  1
    d_L1a11mon_e9887f04  crew_L2b8mon  1
    d_L1a11mon_e9887f04  crew_L3a14mon  1
    d_L1a11mon_e9887f04  depot_hub1_mon  1
    d_L1a11mon_ee727812  obj       704
    d_L1a11mon_ee727812  crew_L1a11mon  1
    d_L1a11mon_ee727812  crew_L1b13mon  1
    d_L1a11mon_ee727812  crew_L3a12mon  1
    d_L1a11mon_ee727812  crew_L3b14mon  1
    d_L1a11mon_ee727812  depot_hub1_mon  1
    d_L1a11mon_ffe56ca1  obj       833
    d_L1a11mon_ffe56ca1  crew_L1a11mon  1
    d_L1a11mon_ffe56ca1  crew_L1a14mon  1
    d_L1a11mon_ffe56ca1  crew_L1b13mon  1
    d_L1a11mon_ffe56ca1  crew_L1b15mon  1
    d_L1a11mon_ffe56ca1  crew_L3a14mon  1
    d_L1a11mon_ffe56ca1  depot_hub1_mon  1
    d_L1a12mon_026e1e7f  obj       638
    d_L1a12mon_026e1e7f  crew_L1a12mon  1
    d_L1a12mon_026e1e7f  crew_L1b14mon  1
    d_L1a12mon_026e1e7f  crew_L3a13mon  1
    d_L1a12mon_026e1e7f  crew_L3b14mon  1
    d_L1a12mon_026e1e7f  depot_hub1_mon  1
    d_L1a12mon_2c76cdce  obj       867
    d_L1a12mon_2c76cdce  crew_L1a12mon  1
    d_L1a12mon_2c76cdce  crew_L1b16mon  1
    d_L1a12mon_2c76cdce  crew_L3a14mon  1
    d_L1a12mon_2c76cdce  depot_hub2_mon  1
    d_L1a12mon_3445e780  obj       658
    d_L1a12mon_3445e780  crew_L1a12mon  1
    d_L1a12mon_3445e780  crew_L1b15mon  1
    d_L1a12mon_3445e780  depot_hub2_mon  1
    d_L1a12mon_3af7509e  obj       629
    d_L1a12mon_3af7509e  crew_L1a12mon  1
    d_L1a12mon_3af7509e  depot_hub1_mon  1
    d_L1a12mon_6404d190  obj       718
    d_L1a12mon_6404d190  crew_L1a12mon  1
    d_L1a12mon_6404d190  crew_L1a17mon  1
    d_L1a12mon_6404d190  crew_L1b14mon  1
    d_L1a12mon_6404d190  depot_hub1_mon  1
    d_L1a12mon_6885f93f  obj       650
    d_L1a12mon_6885f93f  crew_L1a12mon  1
    d_L1a12mon_6885f93f  crew_L1a15mon  1
    d_L1a12mon_6885f93f  crew_L1b14mon  1
    d_L1a12mon_6885f93f  crew_L1b17mon  1
    d_L1a12mon_6885f93f  depot_hub1_mon  1
    d_L1a12mon_7985c4d0  obj       767
    d_L1a12mon_7985c4d0  crew_L1a12mon  1
    d_L1a12mon_7985c4d0  crew_L1b15mon  1
    d_L1a12mon_7985c4d0  crew_L3a14mon  1
    d_L1a12mon_7985c4d0  depot_hub1_mon  1
    d_L1a12mon_7de3a254  obj       675
    d_L1a12mon_7de3a254  crew_L1a12mon  1
    d_L1a12mon_7de3a254  crew_L2a8mon  1
    d_L1a12mon_7de3a254  crew_L2b9mon  1
    d_L1a12mon_7de3a254  depot_hub1_mon  1
    d_L1a12mon_bbde4e91  obj       718
    d_L1a12mon_bbde4e91  crew_L1a12mon  1
    d_L1a12mon_bbde4e91  crew_L1a17mon  1
    d_L1a12mon_bbde4e91  crew_L1b15mon  1
    d_L1a12mon_bbde4e91  depot_hub1_mon  1
    d_L1a12mon_bc7ce3d1  obj       767
    d_L1a12mon_bc7ce3d1  crew_L1a12mon  1
    d_L1a12mon_bc7ce3d1  crew_L1b14mon  1
    d_L1a12mon_bc7ce3d1  crew_L3a14mon  1
    d_L1a12mon_bc7ce3d1  depot_hub1_mon  1
    d_L1a12mon_c3ac536e  obj       629
    d_L1a12mon_c3ac536e  crew_L1a12mon  1
    d_L1a12mon_c3ac536e  crew_L1a15mon  1
    d_L1a12mon_c3ac536e  crew_L1b14mon  1
    d_L1a12mon_c3ac536e  depot_hub1_mon  1
    d_L1a12mon_cd6ef605  obj       662
    d_L1a12mon_cd6ef605  crew_L1a12mon  1
    d_L1a12mon_cd6ef605  crew_L2a9mon  1
    d_L1a12mon_cd6ef605  depot_hub2_mon  1
    d_L1a12mon_d1d8e2d1  obj       867
    d_L1a12mon_d1d8e2d1  crew_L1a12mon  1
    d_L1a12mon_d1d8e2d1  crew_L1b15mon  1
    d_L1a12mon_d1d8e2d1  crew_L3a14mon  1
    d_L1a12mon_d1d8e2d1  depot_hub2_mon  1
    d_L1a12mon_dbbea275  obj       675
    d_L1a12mon_dbbea275  crew_L1a12mon  1
    d_L1a12mon_dbbea275  crew_L2a8mon  1
    d_L1a12mon_dbbea275  crew_L2b9mon  1
    d_L1a12mon_dbbea275  depot_hub2_mon  1
    d_L1a12mon_e638a7f4  obj       637
    d_L1a12mon_e638a7f4  crew_L1a12mon  1
    d_L1a12mon_e638a7f4  crew_L2a9mon  1
    d_L1a12mon_e638a7f4  depot_hub1_mon  1
    d_L1a13mon_350c42f9  obj       600
    d_L1a13mon_350c42f9  crew_L1a13mon  1
    d_L1a13mon_350c42f9  crew_L1b16mon  1
    d_L1a13mon_350c42f9  depot_hub1_mon  1
    d_L1a13mon_4f02fa47  obj       696
    d_L1a13mon_4f02fa47  crew_L1a13mon  1
    d_L1a13mon_4f02fa47  crew_L1a17mon  1
    d_L1a13mon_4f02fa47  crew_L1b14mon  1
    d_L1a13mon_4f02fa47  depot_hub1_mon  1
    d_L1a13mon_5402c893  obj       637
    d_L1a13mon_5402c893  crew_L1a13mon  1
    d_L1a13mon_5402c893  crew_L2a9mon  1
    d_L1a13mon_5402c893  depot_hub1_mon  1
    d_L1a13mon_637e0b60  obj       636
    d_L1a13mon_637e0b60  crew_L1a13mon  1
    d_L1a13mon_637e0b60  crew_L2a8mon  1
    d_L1a13mon_637e0b60  depot_hub1_mon  1
    d_L1a13mon_826c2d83  obj       656
    d_L1a13mon_826c2d83  crew_L1a13mon  1
    d_L1a13mon_826c2d83  crew_L2a8mon  1
    d_L1a13mon_826c2d83  crew_L2b9mon  1
    d_L1a13mon_826c2d83  depot_hub1_mon  1
    d_L1a13mon_ec19b906  obj       696
    d_L1a13mon_ec19b906  crew_L1a13mon  1
    d_L1a13mon_ec19b906  crew_L1a17mon  1
    d_L1a13mon_ec19b906  crew_L1b15mon  1
    d_L1a13mon_ec19b906  depot_hub1_mon  1
    d_L1a13mon_f10305e6  obj       745
    d_L1a13mon_f10305e6  crew_L1a13mon  1
    d_L1a13mon_f10305e6  crew_L1b14mon  1
    d_L1a13mon_f10305e6  crew_L3a14mon  1
    d_L1a13mon_f10305e6  depot_hub1_mon  1
    d_L1a14mon_1cc75ea9  obj       638
    d_L1a14mon_1cc75ea9  crew_L1a14mon  1
    d_L1a14mon_1cc75ea9  crew_L1b17mon  1
    d_L1a14mon_1cc75ea9  depot_hub1_mon  1
    d_L1a14mon_272422f7  obj       670
    d_L1a14mon_272422f7  crew_L1a14mon  1
    d_L1a14mon_272422f7  crew_L1a17mon  1
    d_L1a14mon_272422f7  crew_L1b15mon  1
    d_L1a14mon_272422f7  depot_hub1_mon  1
    d_L1a14mon_59edd638  obj       629
    d_L1a14mon_59edd638  crew_L1a14mon  1
    d_L1a14mon_59edd638  depot_hub1_mon  1
    d_L1a14mon_70f23532  obj       656
    d_L1a14mon_70f23532  crew_L1a14mon  1
    d_L1a14mon_70f23532  crew_L2a8mon  1
    d_L1a14mon_70f23532  crew_L2b9mon  1
    d_L1a14mon_70f23532  depot_hub1_mon  1
    d_L1a14mon_7f32d197  obj       600
    d_L1a14mon_7f32d197  crew_L1a14mon  1
    d_L1a14mon_7f32d197  crew_L1b15mon  1
    d_L1a14mon_7f32d197  depot_hub1_mon  1
    d_L1a14mon_9b656621  obj       636
    d_L1a14mon_9b656621  crew_L1a14mon  1
    d_L1a14mon_9b656621  crew_L2a8mon  1
    d_L1a14mon_9b656621  depot_hub1_mon  1
    d_L1a14mon_c610a186  obj       658
    d_L1a14mon_c610a186  crew_L1a14mon  1
    d_L1a14mon_c610a186  crew_L1b15mon  1
    d_L1a14mon_c610a186  depot_hub2_mon  1
    d_L1a14mon_cc9b1f98  obj       600
    d_L1a14mon_cc9b1f98  crew_L1a14mon  1
    d_L1a14mon_cc9b1f98  crew_L1b16mon  1
    d_L1a14mon_cc9b1f98  depot_hub1_mon  1
    d_L1a14mon_d2c7f343  obj       662
    d_L1a14mon_d2c7f343  crew_L1a14mon  1
    d_L1a14mon_d2c7f343  crew_L2a9mon  1
    d_L1a14mon_d2c7f343  depot_hub2_mon  1
    d_L1a14mon_e4cb9936  obj       689
    d_L1a14mon_e4cb9936  crew_L1a14mon  1
    d_L1a14mon_e4cb9936  crew_L1b15mon  1
    d_L1a14mon_e4cb9936  crew_L3a14mon  1
    d_L1a14mon_e4cb9936  depot_hub1_mon  1
    d_L1a14mon_eb91a532  obj       637
    d_L1a14mon_eb91a532  crew_L1a14mon  1
    d_L1a14mon_eb91a532  crew_L2a9mon  1
    d_L1a14mon_eb91a532  depot_hub1_mon  1
    d_L1a15mon_4a72936b  obj       629
    d_L1a15mon_4a72936b  crew_L1a15mon  1
    d_L1a15mon_4a72936b  depot_hub1_mon  1
    d_L1a15mon_6c6ed01b  obj       696
    d_L1a15mon_6c6ed01b  crew_L1a15mon  1
    d_L1a15mon_6c6ed01b  crew_L1b17mon  1
    d_L1a15mon_6c6ed01b  depot_hub2_mon  1
    d_L1a15mon_9492fdea  obj       638
    d_L1a15mon_9492fdea  crew_L1a15mon  1
    d_L1a15mon_9492fdea  crew_L1b17mon  1
    d_L1a15mon_9492fdea  depot_hub1_mon  1
    d_L1a15mon_ed11344a  obj       629
    d_L1a15mon_ed11344a  crew_L1a15mon  1
    d_L1a15mon_ed11344a  depot_hub2_mon  1
    d_L1a16mon_2977b11a  obj       696
    d_L1a16mon_2977b11a  crew_L1a16mon  1
    d_L1a16mon_2977b11a  crew_L1b17mon  1
    d_L1a16mon_2977b11a  depot_hub2_mon  1
    d_L1a16mon_3d3d735b  obj       629
    d_L1a16mon_3d3d735b  crew_L1a16mon  1
    d_L1a16mon_3d3d735b  depot_hub2_mon  1
    d_L1a16mon_e299e12b  obj       638
    d_L1a16mon_e299e12b  crew_L1a16mon  1
    d_L1a16mon_e299e12b  crew_L1b17mon  1
    d_L1a16mon_e299e12b  depot_hub1_mon  1
    d_L1a16mon_fa46545a  obj       629
    d_L1a16mon_fa46545a  crew_L1a16mon  1
    d_L1a16mon_fa46545a  depot_hub1_mon  1
    d_L1a1mon_01cfa02a  obj       876
    d_L1a1mon_01cfa02a  crew_L1a1mon  1
    d_L1a1mon_01cfa02a  crew_L1a5mon  1
    d_L1a1mon_01cfa02a  crew_L1b1mon  1
    d_L1a1mon_01cfa02a  crew_L2a4mon  1
    d_L1a1mon_01cfa02a  crew_L2b5mon  1
    d_L1a1mon_01cfa02a  crew_L3a2mon  1
    d_L1a1mon_01cfa02a  crew_L3b4mon  1
    d_L1a1mon_01cfa02a  depot_hub1_mon  1
    d_L1a1mon_046cdeaa  obj       863
    d_L1a1mon_046cdeaa  crew_L1a1mon  1
    d_L1a1mon_046cdeaa  crew_L1a3mon  1
    d_L1a1mon_046cdeaa  crew_L1a6mon  1
    d_L1a1mon_046cdeaa  crew_L1b2mon  1
    d_L1a1mon_046cdeaa  crew_L1b4mon  1
    d_L1a1mon_046cdeaa  crew_L1b7mon  1
    d_L1a1mon_046cdeaa  crew_L3a6mon  1
    d_L1a1mon_046cdeaa  depot_hub1_mon  1
    d_L1a1mon_0c07b9e4  obj       654
    d_L1a1mon_0c07b9e4  crew_L1a1mon  1
    d_L1a1mon_0c07b9e4  depot_hub2_mon  1
    d_L1a1mon_0ccf498e  obj       835
    d_L1a1mon_0ccf498e  crew_L1a1mon  1
    d_L1a1mon_0ccf498e  crew_L1a4mon  1
    d_L1a1mon_0ccf498e  crew_L1b3mon  1
    d_L1a1mon_0ccf498e  crew_L2a3mon  1
    d_L1a1mon_0ccf498e  crew_L2b4mon  1
    d_L1a1mon_0ccf498e  depot_hub2_mon  1
    d_L1a1mon_0cef1476  obj       625
    d_L1a1mon_0cef1476  crew_L1a1mon  1
    d_L1a1mon_0cef1476  crew_L1b3mon  1
    d_L1a1mon_0cef1476  depot_hub1_mon  1
    d_L1a1mon_15db9581  obj       876
    d_L1a1mon_15db9581  crew_L1a1mon  1
    d_L1a1mon_15db9581  crew_L2a2mon  1
    d_L1a1mon_15db9581  crew_L2a4mon  1
    d_L1a1mon_15db9581  crew_L2b3mon  1
    d_L1a1mon_15db9581  crew_L2b5mon  1
    d_L1a1mon_15db9581  depot_hub1_mon  1
    d_L1a1mon_1968b4e0  obj       793
    d_L1a1mon_1968b4e0  crew_L1a1mon  1
    d_L1a1mon_1968b4e0  crew_L1a4mon  1
    d_L1a1mon_1968b4e0  crew_L1b3mon  1
    d_L1a1mon_1968b4e0  crew_L2a4mon  1
    d_L1a1mon_1968b4e0  depot_hub1_mon  1
    d_L1a1mon_1b938e1f  obj       876
    d_L1a1mon_1b938e1f  crew_L1a1mon  1
    d_L1a1mon_1b938e1f  crew_L1a3mon  1
    d_L1a1mon_1b938e1f  crew_L1a5mon  1
    d_L1a1mon_1b938e1f  crew_L1b2mon  1
    d_L1a1mon_1b938e1f  crew_L1b4mon  1
    d_L1a1mon_1b938e1f  crew_L2a4mon  1
    d_L1a1mon_1b938e1f  crew_L2b5mon  1
    d_L1a1mon_1b938e1f  depot_hub1_mon  1
    d_L1a1mon_1f528e9d  obj       873
    d_L1a1mon_1f528e9d  crew_L1a1mon  1
    d_L1a1mon_1f528e9d  crew_L1b2mon  1
    d_L1a1mon_1f528e9d  crew_L3a3mon  1
    d_L1a1mon_1f528e9d  crew_L3a7mon  1
    d_L1a1mon_1f528e9d  crew_L3b5mon  1
    d_L1a1mon_1f528e9d  depot_hub1_mon  1
    d_L1a1mon_238a547b  obj       863
    d_L1a1mon_238a547b  crew_L1a1mon  1
    d_L1a1mon_238a547b  crew_L1a4mon  1
    d_L1a1mon_238a547b  crew_L1b2mon  1
    d_L1a1mon_238a547b  crew_L1b6mon  1
    d_L1a1mon_238a547b  crew_L3a6mon  1
    d_L1a1mon_238a547b  depot_hub1_mon  1
    d_L1a1mon_2e2cd132  obj       874
    d_L1a1mon_2e2cd132  crew_L1a1mon  1
    d_L1a1mon_2e2cd132  crew_L1a8mon  1
    d_L1a1mon_2e2cd132  crew_L1b1mon  1
    d_L1a1mon_2e2cd132  crew_L3a3mon  1
    d_L1a1mon_2e2cd132  crew_L3b6mon  1
    d_L1a1mon_2e2cd132  depot_hub1_mon  1
    d_L1a1mon_35d34673  obj       814
    d_L1a1mon_35d34673  crew_L1a1mon  1
    d_L1a1mon_35d34673  crew_L1b8mon  1
    d_L1a1mon_35d34673  crew_L2a2mon  1
    d_L1a1mon_35d34673  crew_L2b3mon  1
    d_L1a1mon_35d34673  depot_hub1_mon  1
    d_L1a1mon_3806f2bf  obj       876
    d_L1a1mon_3806f2bf  crew_L1a1mon  1
    d_L1a1mon_3806f2bf  crew_L1a4mon  1
    d_L1a1mon_3806f2bf  crew_L1b3mon  1
    d_L1a1mon_3806f2bf  crew_L2a4mon  1
    d_L1a1mon_3806f2bf  crew_L2b5mon  1
    d_L1a1mon_3806f2bf  depot_hub1_mon  1
    d_L1a1mon_41fd7b73  obj       698
    d_L1a1mon_41fd7b73  crew_L1a1mon  1
    d_L1a1mon_41fd7b73  crew_L1b1mon  1
    d_L1a1mon_41fd7b73  crew_L3a2mon  1
    d_L1a1mon_41fd7b73  crew_L3a4mon  1
    d_L1a1mon_41fd7b73  crew_L3b4mon  1
    d_L1a1mon_41fd7b73  depot_hub1_mon  1
    d_L1a1mon_43b0a980  obj       874
    d_L1a1mon_43b0a980  crew_L1a1mon  1
    d_L1a1mon_43b0a980  crew_L1a8mon  1
    d_L1a1mon_43b0a980  crew_L1b3mon  1
    d_L1a1mon_43b0a980  crew_L3a4mon  1
    d_L1a1mon_43b0a980  crew_L3b6mon  1
    d_L1a1mon_43b0a980  depot_hub2_mon  1
    d_L1a1mon_453c12cf  obj       835
    d_L1a1mon_453c12cf  crew_L1a1mon  1
    d_L1a1mon_453c12cf  crew_L1a4mon  1
    d_L1a1mon_453c12cf  crew_L1b3mon  1
    d_L1a1mon_453c12cf  crew_L2a3mon  1
    d_L1a1mon_453c12cf  crew_L2b4mon  1
    d_L1a1mon_453c12cf  depot_hub1_mon  1
    d_L1a1mon_4e79d263  obj       813
    d_L1a1mon_4e79d263  crew_L1a1mon  1
    d_L1a1mon_4e79d263  crew_L1a7mon  1
    d_L1a1mon_4e79d263  crew_L1b1mon  1
    d_L1a1mon_4e79d263  crew_L3a3mon  1
    d_L1a1mon_4e79d263  crew_L3b5mon  1
    d_L1a1mon_4e79d263  depot_hub2_mon  1
    d_L1a1mon_53994641  obj       732
    d_L1a1mon_53994641  crew_L1a1mon  1
    d_L1a1mon_53994641  crew_L1a3mon  1
    d_L1a1mon_53994641  crew_L1a5mon  1
    d_L1a1mon_53994641  crew_L1b1mon  1
    d_L1a1mon_53994641  crew_L1b4mon  1
    d_L1a1mon_53994641  crew_L1b7mon  1
    d_L1a1mon_53994641  depot_hub1_mon  1
    d_L1a1mon_546f9d90  obj       874
    d_L1a1mon_546f9d90  crew_L1a1mon  1
    d_L1a1mon_546f9d90  crew_L1a8mon  1
    d_L1a1mon_546f9d90  crew_L1b2mon  1
    d_L1a1mon_546f9d90  crew_L3a3mon  1
    d_L1a1mon_546f9d90  crew_L3b6mon  1
    d_L1a1mon_546f9d90  depot_hub2_mon  1
    d_L1a1mon_58564cf1  obj       874
    d_L1a1mon_58564cf1  crew_L1a1mon  1
    d_L1a1mon_58564cf1  crew_L1a8mon  1
    d_L1a1mon_58564cf1  crew_L1b2mon  1
    d_L1a1mon_58564cf1  crew_L3a3mon  1
    d_L1a1mon_58564cf1  crew_L3b6mon  1
    d_L1a1mon_58564cf1  depot_hub1_mon  1
    d_L1a1mon_5cfb889f  obj       876
    d_L1a1mon_5cfb889f  crew_L1a1mon  1
    d_L1a1mon_5cfb889f  crew_L1a4mon  1
    d_L1a1mon_5cfb889f  crew_L1b3mon  1
    d_L1a1mon_5cfb889f  crew_L2a3mon  1
    d_L1a1mon_5cfb889f  crew_L2b5mon  1
    d_L1a1mon_5cfb889f  depot_hub2_mon  1
    d_L1a1mon_5d1b5387  obj       625
    d_L1a1mon_5d1b5387  crew_L1a1mon  1
    d_L1a1mon_5d1b5387  crew_L1b2mon  1
    d_L1a1mon_5d1b5387  depot_hub1_mon  1
    d_L1a1mon_60eeaa0e  obj       876
    d_L1a1mon_60eeaa0e  crew_L1a1mon  1
    d_L1a1mon_60eeaa0e  crew_L1a3mon  1
    d_L1a1mon_60eeaa0e  crew_L1b2mon  1
    d_L1a1mon_60eeaa0e  crew_L2a3mon  1
    d_L1a1mon_60eeaa0e  crew_L2b5mon  1
    d_L1a1mon_60eeaa0e  depot_hub1_mon  1
    d_L1a1mon_618e4e59  obj       876
    d_L1a1mon_618e4e59  crew_L1a1mon  1
    d_L1a1mon_618e4e59  crew_L1a6mon  1
    d_L1a1mon_618e4e59  crew_L1b3mon  1
    d_L1a1mon_618e4e59  crew_L2a4mon  1
    d_L1a1mon_618e4e59  crew_L2b5mon  1
    d_L1a1mon_618e4e59  depot_hub1_mon  1
    d_L1a1mon_664d16ed  obj       876
    d_L1a1mon_664d16ed  crew_L1a1mon  1
    d_L1a1mon_664d16ed  crew_L1a3mon  1
    d_L1a1mon_664d16ed  crew_L1a6mon  1
    d_L1a1mon_664d16ed  crew_L1b1mon  1
    d_L1a1mon_664d16ed  crew_L1b4mon  1
    d_L1a1mon_664d16ed  crew_L2a4mon  1
    d_L1a1mon_664d16ed  crew_L2b5mon  1
    d_L1a1mon_664d16ed  depot_hub1_mon  1
    d_L1a1mon_69691905  obj       654
    d_L1a1mon_69691905  crew_L1a1mon  1
    d_L1a1mon_69691905  depot_hub1_mon  1
    d_L1a1mon_6c969654  obj       625
    d_L1a1mon_6c969654  crew_L1a1mon  1
    d_L1a1mon_6c969654  crew_L1b1mon  1
    d_L1a1mon_6c969654  depot_hub1_mon  1
    d_L1a1mon_7123f033  obj       874
    d_L1a1mon_7123f033  crew_L1a1mon  1
    d_L1a1mon_7123f033  crew_L1a8mon  1
    d_L1a1mon_7123f033  crew_L1b1mon  1
    d_L1a1mon_7123f033  crew_L3a3mon  1
    d_L1a1mon_7123f033  crew_L3b5mon  1
    d_L1a1mon_7123f033  depot_hub1_mon  1
    d_L1a1mon_7d085751  obj       698
    d_L1a1mon_7d085751  crew_L1a1mon  1
    d_L1a1mon_7d085751  crew_L1b3mon  1
    d_L1a1mon_7d085751  crew_L3a4mon  1
    d_L1a1mon_7d085751  depot_hub1_mon  1
    d_L1a1mon_830e07c4  obj       654
    d_L1a1mon_830e07c4  crew_L1a1mon  1
    d_L1a1mon_830e07c4  crew_L1a4mon  1
    d_L1a1mon_830e07c4  crew_L1b2mon  1
    d_L1a1mon_830e07c4  depot_hub1_mon  1
    d_L1a1mon_9227b828  obj       835
    d_L1a1mon_9227b828  crew_L1a1mon  1
    d_L1a1mon_9227b828  crew_L2a2mon  1
    d_L1a1mon_9227b828  crew_L2b4mon  1
    d_L1a1mon_9227b828  depot_hub1_mon  1
    d_L1a1mon_9289af1e  obj       814
    d_L1a1mon_9289af1e  crew_L1a1mon  1
    d_L1a1mon_9289af1e  crew_L1a3mon  1
    d_L1a1mon_9289af1e  crew_L1a7mon  1
    d_L1a1mon_9289af1e  crew_L1b2mon  1
    d_L1a1mon_9289af1e  crew_L1b5mon  1
    d_L1a1mon_9289af1e  crew_L1b8mon  1
    d_L1a1mon_9289af1e  depot_hub1_mon  1
    d_L1a1mon_9df7ad19  obj       818
    d_L1a1mon_9df7ad19  crew_L1a1mon  1
    d_L1a1mon_9df7ad19  crew_L1b2mon  1
    d_L1a1mon_9df7ad19  crew_L3a3mon  1
    d_L1a1mon_9df7ad19  crew_L3b7mon  1
    d_L1a1mon_9df7ad19  depot_hub1_mon  1
    d_L1a1mon_9e6765a9  obj       814
    d_L1a1mon_9e6765a9  crew_L1a1mon  1
    d_L1a1mon_9e6765a9  crew_L1a7mon  1
    d_L1a1mon_9e6765a9  crew_L1b2mon  1
    d_L1a1mon_9e6765a9  crew_L1b8mon  1
    d_L1a1mon_9e6765a9  crew_L3a3mon  1
    d_L1a1mon_9e6765a9  crew_L3b5mon  1
    d_L1a1mon_9e6765a9  depot_hub1_mon  1
    d_L1a1mon_a2dd2881  obj       874
    d_L1a1mon_a2dd2881  crew_L1a1mon  1
    d_L1a1mon_a2dd2881  crew_L1a8mon  1
    d_L1a1mon_a2dd2881  crew_L1b3mon  1
    d_L1a1mon_a2dd2881  crew_L3a4mon  1
    d_L1a1mon_a2dd2881  crew_L3b6mon  1
    d_L1a1mon_a2dd2881  depot_hub1_mon  1
    d_L1a1mon_ad2ae6dc  obj       876
    d_L1a1mon_ad2ae6dc  crew_L1a1mon  1
    d_L1a1mon_ad2ae6dc  crew_L1a3mon  1
    d_L1a1mon_ad2ae6dc  crew_L1a5mon  1
    d_L1a1mon_ad2ae6dc  crew_L1b1mon  1
    d_L1a1mon_ad2ae6dc  crew_L1b4mon  1
    d_L1a1mon_ad2ae6dc  crew_L2a4mon  1
    d_L1a1mon_ad2ae6dc  crew_L2b5mon  1
    d_L1a1mon_ad2ae6dc  depot_hub1_mon  1
    d_L1a1mon_b11ae91f  obj       835
    d_L1a1mon_b11ae91f  crew_L1a1mon  1
    d_L1a1mon_b11ae91f  crew_L1a3mon  1
    d_L1a1mon_b11ae91f  crew_L1b2mon  1
    d_L1a1mon_b11ae91f  crew_L2a3mon  1
    d_L1a1mon_b11ae91f  crew_L2b4mon  1
    d_L1a1mon_b11ae91f  depot_hub1_mon  1
    d_L1a1mon_b65a9bc9  obj       873
    d_L1a1mon_b65a9bc9  crew_L1a1mon  1
    d_L1a1mon_b65a9bc9  crew_L1a4mon  1
    d_L1a1mon_b65a9bc9  crew_L1b3mon  1
    d_L1a1mon_b65a9bc9  crew_L1b6mon  1
    d_L1a1mon_b65a9bc9  crew_L3a7mon  1
    d_L1a1mon_b65a9bc9  depot_hub1_mon  1
    d_L1a1mon_bb080ada  obj       814
    d_L1a1mon_bb080ada  crew_L1a1mon  1
    d_L1a1mon_bb080ada  crew_L1a7mon  1
    d_L1a1mon_bb080ada  crew_L1b1mon  1
    d_L1a1mon_bb080ada  crew_L1b8mon  1
    d_L1a1mon_bb080ada  crew_L3a3mon  1
    d_L1a1mon_bb080ada  crew_L3b5mon  1
    d_L1a1mon_bb080ada  depot_hub1_mon  1
    d_L1a1mon_c60526c5  obj       654
    d_L1a1mon_c60526c5  crew_L1a1mon  1
    d_L1a1mon_c60526c5  crew_L1a4mon  1
    d_L1a1mon_c60526c5  crew_L1b3mon  1
    d_L1a1mon_c60526c5  depot_hub1_mon  1
    d_L1a1mon_d16f4f37  obj       686
    d_L1a1mon_d16f4f37  crew_L1a1mon  1
    d_L1a1mon_d16f4f37  crew_L2a2mon  1
    d_L1a1mon_d16f4f37  depot_hub2_mon  1
    d_L1a1mon_d2545dc2  obj       625
    d_L1a1mon_d2545dc2  crew_L1a1mon  1
    d_L1a1mon_d2545dc2  crew_L1a3mon  1
    d_L1a1mon_d2545dc2  crew_L1b1mon  1
    d_L1a1mon_d2545dc2  crew_L1b4mon  1
    d_L1a1mon_d2545dc2  depot_hub1_mon  1
    d_L1a1mon_d33a46d5  obj       654
    d_L1a1mon_d33a46d5  crew_L1a1mon  1
    d_L1a1mon_d33a46d5  crew_L1a3mon  1
    d_L1a1mon_d33a46d5  crew_L1b2mon  1
    d_L1a1mon_d33a46d5  depot_hub1_mon  1
    d_L1a1mon_d4eceea3  obj       874
    d_L1a1mon_d4eceea3  crew_L1a1mon  1
    d_L1a1mon_d4eceea3  crew_L1a8mon  1
    d_L1a1mon_d4eceea3  crew_L1b1mon  1
    d_L1a1mon_d4eceea3  crew_L3a2mon  1
    d_L1a1mon_d4eceea3  crew_L3a4mon  1
    d_L1a1mon_d4eceea3  crew_L3b4mon  1
    d_L1a1mon_d4eceea3  crew_L3b6mon  1
    d_L1a1mon_d4eceea3  depot_hub1_mon  1
    d_L1a1mon_dfb3d4be  obj       876
    d_L1a1mon_dfb3d4be  crew_L1a1mon  1
    d_L1a1mon_dfb3d4be  crew_L1a4mon  1
    d_L1a1mon_dfb3d4be  crew_L1b2mon  1
    d_L1a1mon_dfb3d4be  crew_L2a4mon  1
    d_L1a1mon_dfb3d4be  crew_L2b5mon  1
    d_L1a1mon_dfb3d4be  depot_hub1_mon  1
    d_L1a1mon_e06d91a5  obj       793
    d_L1a1mon_e06d91a5  crew_L1a1mon  1
    d_L1a1mon_e06d91a5  crew_L1a5mon  1
    d_L1a1mon_e06d91a5  crew_L1b1mon  1
    d_L1a1mon_e06d91a5  crew_L2a4mon  1
    d_L1a1mon_e06d91a5  crew_L3a2mon  1
    d_L1a1mon_e06d91a5  crew_L3b4mon  1
    d_L1a1mon_e06d91a5  depot_hub1_mon  1
    d_L1a1mon_e10b737e  obj       863
    d_L1a1mon_e10b737e  crew_L1a1mon  1
    d_L1a1mon_e10b737e  crew_L1b1mon  1
    d_L1a1mon_e10b737e  crew_L3a2mon  1
    d_L1a1mon_e10b737e  crew_L3a6mon  1
    d_L1a1mon_e10b737e  crew_L3b5mon  1
    d_L1a1mon_e10b737e  depot_hub1_mon  1
    d_L1a1mon_eef217a7  obj       676
    d_L1a1mon_eef217a7  crew_L1a1mon  1
    d_L1a1mon_eef217a7  crew_L1b1mon  1
    d_L1a1mon_eef217a7  crew_L3a2mon  1
    d_L1a1mon_eef217a7  crew_L3b5mon  1
    d_L1a1mon_eef217a7  depot_hub1_mon  1
    d_L1a1mon_f515970d  obj       835
    d_L1a1mon_f515970d  crew_L1a1mon  1
    d_L1a1mon_f515970d  crew_L1a4mon  1
    d_L1a1mon_f515970d  crew_L1b1mon  1
    d_L1a1mon_f515970d  crew_L2a3mon  1
    d_L1a1mon_f515970d  crew_L2b4mon  1
    d_L1a1mon_f515970d  depot_hub1_mon  1
    d_L1a1mon_fbaa1d39  obj       871
    d_L1a1mon_fbaa1d39  crew_L1a1mon  1
    d_L1a1mon_fbaa1d39  crew_L1a3mon  1
    d_L1a1mon_fbaa1d39  crew_L1b2mon  1
    d_L1a1mon_fbaa1d39  crew_L1b5mon  1
    d_L1a1mon_fbaa1d39  crew_L3a5mon  1
    d_L1a1mon_fbaa1d39  depot_hub2_mon  1
    d_L1a1mon_fc460375  obj       874
    d_L1a1mon_fc460375  crew_L1a1mon  1
    d_L1a1mon_fc460375  crew_L1a3mon  1
    d_L1a1mon_fc460375  crew_L1a8mon  1
    d_L1a1mon_fc460375  crew_L1b1mon  1
    d_L1a1mon_fc460375  crew_L1b4mon  1
    d_L1a1mon_fc460375  crew_L3a4mon  1
    d_L1a1mon_fc460375  crew_L3b6mon  1
    d_L1a1mon_fc460375  depot_hub1_mon  1
    d_L1a2mon_002dccc1  obj       703
    d_L1a2mon_002dccc1  crew_L1a2mon  1
    d_L1a2mon_002dccc1  crew_L1a4mon  1
    d_L1a2mon_002dccc1  crew_L1b3mon  1
    d_L1a2mon_002dccc1  crew_L2a4mon  1
    d_L1a2mon_002dccc1  depot_hub1_mon  1
    d_L1a2mon_0182b682  obj       865
    d_L1a2mon_0182b682  crew_L1a2mon  1
    d_L1a2mon_0182b682  crew_L1a7mon  1
    d_L1a2mon_0182b682  crew_L1b6mon  1
    d_L1a2mon_0182b682  crew_L2a5mon  1
    d_L1a2mon_0182b682  depot_hub1_mon  1
    d_L1a2mon_070034f8  obj       787
    d_L1a2mon_070034f8  crew_L1a2mon  1
    d_L1a2mon_070034f8  crew_L1a7mon  1
    d_L1a2mon_070034f8  crew_L1b3mon  1
    d_L1a2mon_070034f8  crew_L1b9mon  1
    d_L1a2mon_070034f8  depot_hub1_mon  1
    d_L1a2mon_1039bc32  obj       724
    d_L1a2mon_1039bc32  crew_L1a2mon  1
    d_L1a2mon_1039bc32  crew_L1b8mon  1
    d_L1a2mon_1039bc32  crew_L2a2mon  1
    d_L1a2mon_1039bc32  crew_L2b3mon  1
    d_L1a2mon_1039bc32  depot_hub1_mon  1
    d_L1a2mon_108ad383  obj       629
    d_L1a2mon_108ad383  crew_L1a2mon  1
    d_L1a2mon_108ad383  crew_L1a5mon  1
    d_L1a2mon_108ad383  crew_L1b3mon  1
    d_L1a2mon_108ad383  depot_hub1_mon  1
    d_L1a2mon_123990b9  obj       812
    d_L1a2mon_123990b9  crew_L1a2mon  1
    d_L1a2mon_123990b9  crew_L1b3mon  1
    d_L1a2mon_123990b9  crew_L3a4mon  1
    d_L1a2mon_123990b9  crew_L3b8mon  1
    d_L1a2mon_123990b9  depot_hub1_mon  1
    d_L1a2mon_13273d21  obj       812
    d_L1a2mon_13273d21  crew_L1a2mon  1
    d_L1a2mon_13273d21  crew_L1b4mon  1
    d_L1a2mon_13273d21  crew_L3a5mon  1
    d_L1a2mon_13273d21  crew_L3b8mon  1
    d_L1a2mon_13273d21  depot_hub1_mon  1
    d_L1a2mon_1664a6d0  obj       636
    d_L1a2mon_1664a6d0  crew_L1a2mon  1
    d_L1a2mon_1664a6d0  crew_L2a3mon  1
    d_L1a2mon_1664a6d0  depot_hub1_mon  1
    d_L1a2mon_17c4bc8f  obj       865
    d_L1a2mon_17c4bc8f  crew_L1a2mon  1
    d_L1a2mon_17c4bc8f  crew_L1a5mon  1
    d_L1a2mon_17c4bc8f  crew_L1b3mon  1
    d_L1a2mon_17c4bc8f  crew_L2a4mon  1
    d_L1a2mon_17c4bc8f  crew_L2a5mon  1
    d_L1a2mon_17c4bc8f  crew_L2b5mon  1
    d_L1a2mon_17c4bc8f  depot_hub1_mon  1
    d_L1a2mon_18b1b273  obj       634
    d_L1a2mon_18b1b273  crew_L1a2mon  1
    d_L1a2mon_18b1b273  crew_L1a6mon  1
    d_L1a2mon_18b1b273  crew_L1b3mon  1
    d_L1a2mon_18b1b273  depot_hub2_mon  1
    d_L1a2mon_193cd9f4  obj       629
    d_L1a2mon_193cd9f4  crew_L1a2mon  1
    d_L1a2mon_193cd9f4  depot_hub1_mon  1
    d_L1a2mon_20793c1c  obj       724
    d_L1a2mon_20793c1c  crew_L1a2mon  1
    d_L1a2mon_20793c1c  crew_L1a7mon  1
    d_L1a2mon_20793c1c  crew_L1b6mon  1
    d_L1a2mon_20793c1c  crew_L1b8mon  1
    d_L1a2mon_20793c1c  depot_hub1_mon  1
    d_L1a2mon_2169b4f1  obj       786
    d_L1a2mon_2169b4f1  crew_L1a2mon  1
    d_L1a2mon_2169b4f1  crew_L2a2mon  1
    d_L1a2mon_2169b4f1  crew_L2a4mon  1
    d_L1a2mon_2169b4f1  crew_L2b3mon  1
    d_L1a2mon_2169b4f1  crew_L2b5mon  1
    d_L1a2mon_2169b4f1  depot_hub2_mon  1
    d_L1a2mon_22869218  obj       786
    d_L1a2mon_22869218  crew_L1a2mon  1
    d_L1a2mon_22869218  crew_L1a5mon  1
    d_L1a2mon_22869218  crew_L1b3mon  1
    d_L1a2mon_22869218  crew_L2a4mon  1
    d_L1a2mon_22869218  crew_L2b5mon  1
    d_L1a2mon_22869218  depot_hub2_mon  1
    d_L1a2mon_282cf540  obj       723
    d_L1a2mon_282cf540  crew_L1a2mon  1
    d_L1a2mon_282cf540  crew_L1a7mon  1
    d_L1a2mon_282cf540  crew_L1b3mon  1
    d_L1a2mon_282cf540  depot_hub2_mon  1
    d_L1a2mon_33a9a8f5  obj       865
    d_L1a2mon_33a9a8f5  crew_L1a2mon  1
    d_L1a2mon_33a9a8f5  crew_L1a5mon  1
    d_L1a2mon_33a9a8f5  crew_L1b3mon  1
    d_L1a2mon_33a9a8f5  crew_L2a5mon  1
    d_L1a2mon_33a9a8f5  depot_hub1_mon  1
    d_L1a2mon_342319fc  obj       724
    d_L1a2mon_342319fc  crew_L1a2mon  1
    d_L1a2mon_342319fc  crew_L1a5mon  1
    d_L1a2mon_342319fc  crew_L1b4mon  1
    d_L1a2mon_342319fc  crew_L1b8mon  1
    d_L1a2mon_342319fc  depot_hub1_mon  1
    d_L1a2mon_34b823ec  obj       865
    d_L1a2mon_34b823ec  crew_L1a2mon  1
    d_L1a2mon_34b823ec  crew_L2a2mon  1
    d_L1a2mon_34b823ec  crew_L2a5mon  1
    d_L1a2mon_34b823ec  crew_L2b3mon  1
    d_L1a2mon_34b823ec  depot_hub1_mon  1
    d_L1a2mon_35093b3d  obj       783
    d_L1a2mon_35093b3d  crew_L1a2mon  1
    d_L1a2mon_35093b3d  crew_L1b3mon  1
    d_L1a2mon_35093b3d  crew_L3a7mon  1
    d_L1a2mon_35093b3d  depot_hub1_mon  1
    d_L1a2mon_432e7eb4  obj       812
    d_L1a2mon_432e7eb4  crew_L1a2mon  1
    d_L1a2mon_432e7eb4  crew_L1b3mon  1
    d_L1a2mon_432e7eb4  crew_L3a7mon  1
    d_L1a2mon_432e7eb4  crew_L3b8mon  1
    d_L1a2mon_432e7eb4  depot_hub1_mon  1
    d_L1a2mon_479a6047  obj       636
    d_L1a2mon_479a6047  crew_L1a2mon  1
    d_L1a2mon_479a6047  crew_L2a2mon  1
    d_L1a2mon_479a6047  depot_hub1_mon  1
    d_L1a2mon_546f7135  obj       634
    d_L1a2mon_546f7135  crew_L1a2mon  1
    d_L1a2mon_546f7135  crew_L1a6mon  1
    d_L1a2mon_546f7135  crew_L1b4mon  1
    d_L1a2mon_546f7135  depot_hub1_mon  1
    d_L1a2mon_54f20952  obj       812
    d_L1a2mon_54f20952  crew_L1a2mon  1
    d_L1a2mon_54f20952  crew_L1b5mon  1
    d_L1a2mon_54f20952  crew_L3a7mon  1
    d_L1a2mon_54f20952  crew_L3b8mon  1
    d_L1a2mon_54f20952  depot_hub1_mon  1
    d_L1a2mon_5d243be0  obj       787
    d_L1a2mon_5d243be0  crew_L1a2mon  1
    d_L1a2mon_5d243be0  crew_L1b9mon  1
    d_L1a2mon_5d243be0  crew_L2a2mon  1
    d_L1a2mon_5d243be0  crew_L2b4mon  1
    d_L1a2mon_5d243be0  depot_hub1_mon  1
    d_L1a2mon_60b71294  obj       629
    d_L1a2mon_60b71294  crew_L1a2mon  1
    d_L1a2mon_60b71294  crew_L1a4mon  1
    d_L1a2mon_60b71294  crew_L1b3mon  1
    d_L1a2mon_60b71294  depot_hub1_mon  1
    d_L1a2mon_677e2f43  obj       865
    d_L1a2mon_677e2f43  crew_L1a2mon  1
    d_L1a2mon_677e2f43  crew_L1a6mon  1
    d_L1a2mon_677e2f43  crew_L1b4mon  1
    d_L1a2mon_677e2f43  crew_L2a5mon  1
    d_L1a2mon_677e2f43  depot_hub1_mon  1
    d_L1a2mon_6954d6f1  obj       600
    d_L1a2mon_6954d6f1  crew_L1a2mon  1
    d_L1a2mon_6954d6f1  crew_L1b5mon  1
    d_L1a2mon_6954d6f1  depot_hub1_mon  1
    d_L1a2mon_6ed68df5  obj       873
    d_L1a2mon_6ed68df5  crew_L1a2mon  1
    d_L1a2mon_6ed68df5  crew_L1b7mon  1
    d_L1a2mon_6ed68df5  crew_L2a2mon  1
    d_L1a2mon_6ed68df5  crew_L2b3mon  1
    d_L1a2mon_6ed68df5  crew_L3a6mon  1
    d_L1a2mon_6ed68df5  depot_hub2_mon  1
    d_L1a2mon_71327d0a  obj       629
    d_L1a2mon_71327d0a  crew_L1a2mon  1
    d_L1a2mon_71327d0a  crew_L2a2mon  1
    d_L1a2mon_71327d0a  crew_L2b3mon  1
    d_L1a2mon_71327d0a  depot_hub1_mon  1
    d_L1a2mon_73083116  obj       865
    d_L1a2mon_73083116  crew_L1a2mon  1
    d_L1a2mon_73083116  crew_L1a8mon  1
    d_L1a2mon_73083116  crew_L1b3mon  1
    d_L1a2mon_73083116  crew_L2a5mon  1
    d_L1a2mon_73083116  crew_L3a4mon  1
    d_L1a2mon_73083116  crew_L3b6mon  1
    d_L1a2mon_73083116  depot_hub1_mon  1
    d_L1a2mon_8047e132  obj       865
    d_L1a2mon_8047e132  crew_L1a2mon  1
    d_L1a2mon_8047e132  crew_L1a6mon  1
    d_L1a2mon_8047e132  crew_L1b5mon  1
    d_L1a2mon_8047e132  crew_L2a5mon  1
    d_L1a2mon_8047e132  depot_hub1_mon  1
    d_L1a2mon_8bfc96fd  obj       724
    d_L1a2mon_8bfc96fd  crew_L1a2mon  1
    d_L1a2mon_8bfc96fd  crew_L1a6mon  1
    d_L1a2mon_8bfc96fd  crew_L1b4mon  1
    d_L1a2mon_8bfc96fd  crew_L1b8mon  1
    d_L1a2mon_8bfc96fd  depot_hub1_mon  1
    d_L1a2mon_913c2146  obj       658
    d_L1a2mon_913c2146  crew_L1a2mon  1
    d_L1a2mon_913c2146  crew_L1b3mon  1
    d_L1a2mon_913c2146  depot_hub2_mon  1
    d_L1a2mon_986d1077  obj       787
    d_L1a2mon_986d1077  crew_L1a2mon  1
    d_L1a2mon_986d1077  crew_L1a5mon  1
    d_L1a2mon_986d1077  crew_L1b4mon  1
    d_L1a2mon_986d1077  crew_L1b9mon  1
    d_L1a2mon_986d1077  crew_L2a4mon  1
    d_L1a2mon_986d1077  crew_L2b5mon  1
    d_L1a2mon_986d1077  depot_hub1_mon  1
    d_L1a2mon_9a2f4b10  obj       812
    d_L1a2mon_9a2f4b10  crew_L1a2mon  1
    d_L1a2mon_9a2f4b10  crew_L1b5mon  1
    d_L1a2mon_9a2f4b10  crew_L3a5mon  1
    d_L1a2mon_9a2f4b10  crew_L3b8mon  1
    d_L1a2mon_9a2f4b10  depot_hub1_mon  1
    d_L1a2mon_9b4fcc50  obj       812
    d_L1a2mon_9b4fcc50  crew_L1a2mon  1
    d_L1a2mon_9b4fcc50  crew_L1a4mon  1
    d_L1a2mon_9b4fcc50  crew_L1b3mon  1
    d_L1a2mon_9b4fcc50  crew_L1b7mon  1
    d_L1a2mon_9b4fcc50  crew_L3a7mon  1
    d_L1a2mon_9b4fcc50  crew_L3b8mon  1
    d_L1a2mon_9b4fcc50  depot_hub1_mon  1
    d_L1a2mon_a0fbdb61  obj       865
    d_L1a2mon_a0fbdb61  crew_L1a2mon  1
    d_L1a2mon_a0fbdb61  crew_L1a8mon  1
    d_L1a2mon_a0fbdb61  crew_L1b4mon  1
    d_L1a2mon_a0fbdb61  crew_L2a5mon  1
    d_L1a2mon_a0fbdb61  crew_L3a4mon  1
    d_L1a2mon_a0fbdb61  crew_L3b6mon  1
    d_L1a2mon_a0fbdb61  depot_hub1_mon  1
    d_L1a2mon_a54f376f  obj       840
    d_L1a2mon_a54f376f  crew_L1a2mon  1
    d_L1a2mon_a54f376f  crew_L1a7mon  1
    d_L1a2mon_a54f376f  crew_L1b4mon  1
    d_L1a2mon_a54f376f  crew_L1b8mon  1
    d_L1a2mon_a54f376f  depot_hub2_mon  1
    d_L1a2mon_a5d7ed10  obj       844
    d_L1a2mon_a5d7ed10  crew_L1a2mon  1
    d_L1a2mon_a5d7ed10  crew_L1b5mon  1
    d_L1a2mon_a5d7ed10  crew_L3a5mon  1
    d_L1a2mon_a5d7ed10  crew_L3b7mon  1
    d_L1a2mon_a5d7ed10  depot_hub2_mon  1
    d_L1a2mon_b0018db0  obj       636
    d_L1a2mon_b0018db0  crew_L1a2mon  1
    d_L1a2mon_b0018db0  crew_L1a4mon  1
    d_L1a2mon_b0018db0  crew_L1b3mon  1
    d_L1a2mon_b0018db0  crew_L2a3mon  1
    d_L1a2mon_b0018db0  depot_hub1_mon  1
    d_L1a2mon_bc9c13ee  obj       786
    d_L1a2mon_bc9c13ee  crew_L1a2mon  1
    d_L1a2mon_bc9c13ee  crew_L1a6mon  1
    d_L1a2mon_bc9c13ee  crew_L1b4mon  1
    d_L1a2mon_bc9c13ee  crew_L2a4mon  1
    d_L1a2mon_bc9c13ee  crew_L2b5mon  1
    d_L1a2mon_bc9c13ee  depot_hub2_mon  1
    d_L1a2mon_bf02cd06  obj       883
    d_L1a2mon_bf02cd06  crew_L1a2mon  1
    d_L1a2mon_bf02cd06  crew_L1b7mon  1
    d_L1a2mon_bf02cd06  crew_L2a2mon  1
    d_L1a2mon_bf02cd06  crew_L2b3mon  1
    d_L1a2mon_bf02cd06  crew_L3a7mon  1
    d_L1a2mon_bf02cd06  depot_hub2_mon  1
    d_L1a2mon_c20d51a8  obj       728
    d_L1a2mon_c20d51a8  crew_L1a2mon  1
    d_L1a2mon_c20d51a8  crew_L1b3mon  1
    d_L1a2mon_c20d51a8  crew_L3a4mon  1
    d_L1a2mon_c20d51a8  crew_L3b7mon  1
    d_L1a2mon_c20d51a8  depot_hub1_mon  1
    d_L1a2mon_c272486f  obj       724
    d_L1a2mon_c272486f  crew_L1a2mon  1
    d_L1a2mon_c272486f  crew_L1a7mon  1
    d_L1a2mon_c272486f  crew_L1b5mon  1
    d_L1a2mon_c272486f  crew_L1b8mon  1
    d_L1a2mon_c272486f  depot_hub1_mon  1
    d_L1a2mon_cdacbcc3  obj       787
    d_L1a2mon_cdacbcc3  crew_L1a2mon  1
    d_L1a2mon_cdacbcc3  crew_L1a8mon  1
    d_L1a2mon_cdacbcc3  crew_L1b7mon  1
    d_L1a2mon_cdacbcc3  crew_L1b9mon  1
    d_L1a2mon_cdacbcc3  crew_L2a2mon  1
    d_L1a2mon_cdacbcc3  crew_L2b3mon  1
    d_L1a2mon_cdacbcc3  depot_hub1_mon  1
    d_L1a2mon_cde9fb63  obj       812
    d_L1a2mon_cde9fb63  crew_L1a2mon  1
    d_L1a2mon_cde9fb63  crew_L1b4mon  1
    d_L1a2mon_cde9fb63  crew_L3a7mon  1
    d_L1a2mon_cde9fb63  crew_L3b8mon  1
    d_L1a2mon_cde9fb63  depot_hub1_mon  1
    d_L1a2mon_cdf11998  obj       745
    d_L1a2mon_cdf11998  crew_L1a2mon  1
    d_L1a2mon_cdf11998  crew_L2a2mon  1
    d_L1a2mon_cdf11998  crew_L2b4mon  1
    d_L1a2mon_cdf11998  depot_hub2_mon  1
    d_L1a2mon_cfa0c6c2  obj       812
    d_L1a2mon_cfa0c6c2  crew_L1a2mon  1
    d_L1a2mon_cfa0c6c2  crew_L1b6mon  1
    d_L1a2mon_cfa0c6c2  crew_L3a6mon  1
    d_L1a2mon_cfa0c6c2  crew_L3b8mon  1
    d_L1a2mon_cfa0c6c2  depot_hub1_mon  1
    d_L1a2mon_d0301e20  obj       812
    d_L1a2mon_d0301e20  crew_L1a2mon  1
    d_L1a2mon_d0301e20  crew_L1b4mon  1
    d_L1a2mon_d0301e20  crew_L3a6mon  1
    d_L1a2mon_d0301e20  crew_L3b8mon  1
    d_L1a2mon_d0301e20  depot_hub1_mon  1
    d_L1a2mon_d25e542d  obj       812
    d_L1a2mon_d25e542d  crew_L1a2mon  1
    d_L1a2mon_d25e542d  crew_L1b7mon  1
    d_L1a2mon_d25e542d  crew_L2a2mon  1
    d_L1a2mon_d25e542d  crew_L2b3mon  1
    d_L1a2mon_d25e542d  crew_L3a6mon  1
    d_L1a2mon_d25e542d  crew_L3b8mon  1
    d_L1a2mon_d25e542d  depot_hub1_mon  1
    d_L1a2mon_d39b4282  obj       812
    d_L1a2mon_d39b4282  crew_L1a2mon  1
    d_L1a2mon_d39b4282  crew_L1a6mon  1
    d_L1a2mon_d39b4282  crew_L1b4mon  1
    d_L1a2mon_d39b4282  crew_L1b7mon  1
    d_L1a2mon_d39b4282  crew_L3a6mon  1
    d_L1a2mon_d39b4282  crew_L3b8mon  1
    d_L1a2mon_d39b4282  depot_hub1_mon  1
    d_L1a2mon_e7d1b476  obj       812
    d_L1a2mon_e7d1b476  crew_L1a2mon  1
    d_L1a2mon_e7d1b476  crew_L1b3mon  1
    d_L1a2mon_e7d1b476  crew_L3a5mon  1
    d_L1a2mon_e7d1b476  crew_L3b8mon  1
    d_L1a2mon_e7d1b476  depot_hub1_mon  1
    d_L1a2mon_ea5b8a21  obj       728
    d_L1a2mon_ea5b8a21  crew_L1a2mon  1
    d_L1a2mon_ea5b8a21  crew_L1b5mon  1
    d_L1a2mon_ea5b8a21  crew_L3a5mon  1
    d_L1a2mon_ea5b8a21  crew_L3b7mon  1
    d_L1a2mon_ea5b8a21  depot_hub1_mon  1
    d_L1a2mon_edae3078  obj       865
    d_L1a2mon_edae3078  crew_L1a2mon  1
    d_L1a2mon_edae3078  crew_L2a3mon  1
    d_L1a2mon_edae3078  crew_L2a5mon  1
    d_L1a2mon_edae3078  crew_L2b4mon  1
    d_L1a2mon_edae3078  depot_hub1_mon  1
    d_L1a2mon_eee5d83e  obj       724
    d_L1a2mon_eee5d83e  crew_L1a2mon  1
    d_L1a2mon_eee5d83e  crew_L1a7mon  1
    d_L1a2mon_eee5d83e  crew_L1b4mon  1
    d_L1a2mon_eee5d83e  crew_L1b8mon  1
    d_L1a2mon_eee5d83e  depot_hub1_mon  1
    d_L1a2mon_f0171634  obj       812
    d_L1a2mon_f0171634  crew_L1a2mon  1
    d_L1a2mon_f0171634  crew_L1a5mon  1
    d_L1a2mon_f0171634  crew_L1b3mon  1
    d_L1a2mon_f0171634  crew_L1b7mon  1
    d_L1a2mon_f0171634  crew_L3a6mon  1
    d_L1a2mon_f0171634  crew_L3b8mon  1
    d_L1a2mon_f0171634  depot_hub1_mon  1
    d_L1a2mon_f4f287fd  obj       787
    d_L1a2mon_f4f287fd  crew_L1a2mon  1
    d_L1a2mon_f4f287fd  crew_L1a6mon  1
    d_L1a2mon_f4f287fd  crew_L1b5mon  1
    d_L1a2mon_f4f287fd  crew_L1b9mon  1
    d_L1a2mon_f4f287fd  depot_hub1_mon  1
    d_L1a2mon_f6641db9  obj       787
    d_L1a2mon_f6641db9  crew_L1a2mon  1
    d_L1a2mon_f6641db9  crew_L1b9mon  1
    d_L1a2mon_f6641db9  crew_L2a2mon  1
    d_L1a2mon_f6641db9  crew_L2a4mon  1
    d_L1a2mon_f6641db9  crew_L2b3mon  1
    d_L1a2mon_f6641db9  crew_L2b5mon  1
    d_L1a2mon_f6641db9  depot_hub1_mon  1
    d_L1a2mon_f7e4ba7a  obj       883
    d_L1a2mon_f7e4ba7a  crew_L1a2mon  1
    d_L1a2mon_f7e4ba7a  crew_L1b5mon  1
    d_L1a2mon_f7e4ba7a  crew_L3a7mon  1
    d_L1a2mon_f7e4ba7a  depot_hub2_mon  1
    d_L1a2mon_ff32301b  obj       787
    d_L1a2mon_ff32301b  crew_L1a2mon  1
    d_L1a2mon_ff32301b  crew_L1a6mon  1
    d_L1a2mon_ff32301b  crew_L1b3mon  1
    d_L1a2mon_ff32301b  crew_L1b9mon  1
    d_L1a2mon_ff32301b  depot_hub1_mon  1
    d_L1a3mon_09c19727  obj       629
    d_L1a3mon_09c19727  crew_L1a3mon  1
    d_L1a3mon_09c19727  depot_hub1_mon  1
    d_L1a3mon_0b054391  obj       823
    d_L1a3mon_0b054391  crew_L1a3mon  1
    d_L1a3mon_0b054391  crew_L1a8mon  1
    d_L1a3mon_0b054391  crew_L1b6mon  1
    d_L1a3mon_0b054391  crew_L2a5mon  1
    d_L1a3mon_0b054391  crew_L2b6mon  1
    d_L1a3mon_0b054391  depot_hub2_mon  1
    d_L1a3mon_1ddf46c7  obj       629
    d_L1a3mon_1ddf46c7  crew_L1a3mon  1
    d_L1a3mon_1ddf46c7  crew_L1a6mon  1
    d_L1a3mon_1ddf46c7  crew_L1b5mon  1
    d_L1a3mon_1ddf46c7  depot_hub1_mon  1
    d_L1a3mon_2e88c433  obj       636
    d_L1a3mon_2e88c433  crew_L1a3mon  1
    d_L1a3mon_2e88c433  crew_L2a3mon  1
    d_L1a3mon_2e88c433  depot_hub1_mon  1
    d_L1a3mon_36d49763  obj       600
    d_L1a3mon_36d49763  crew_L1a3mon  1
    d_L1a3mon_36d49763  crew_L1b4mon  1
    d_L1a3mon_36d49763  depot_hub1_mon  1
    d_L1a3mon_8fd0bec2  obj       816
    d_L1a3mon_8fd0bec2  crew_L1a3mon  1
    d_L1a3mon_8fd0bec2  crew_L1b5mon  1
    d_L1a3mon_8fd0bec2  crew_L3a7mon  1
    d_L1a3mon_8fd0bec2  crew_L3b9mon  1
    d_L1a3mon_8fd0bec2  depot_hub1_mon  1
    d_L1a3mon_ba1f8167  obj       788
    d_L1a3mon_ba1f8167  crew_L1a3mon  1
    d_L1a3mon_ba1f8167  crew_L1b10mon  1
    d_L1a3mon_ba1f8167  crew_L2a3mon  1
    d_L1a3mon_ba1f8167  crew_L2b4mon  1
    d_L1a3mon_ba1f8167  depot_hub1_mon  1
    d_L1a3mon_d2a5458e  obj       813
    d_L1a3mon_d2a5458e  crew_L1a3mon  1
    d_L1a3mon_d2a5458e  crew_L1a7mon  1
    d_L1a3mon_d2a5458e  crew_L1b4mon  1
    d_L1a3mon_d2a5458e  crew_L1b11mon  1
    d_L1a3mon_d2a5458e  depot_hub1_mon  1
    d_L1a3mon_e13f730d  obj       813
    d_L1a3mon_e13f730d  crew_L1a3mon  1
    d_L1a3mon_e13f730d  crew_L1a6mon  1
    d_L1a3mon_e13f730d  crew_L1a10mon  1
    d_L1a3mon_e13f730d  crew_L1b5mon  1
    d_L1a3mon_e13f730d  crew_L1b8mon  1
    d_L1a3mon_e13f730d  crew_L1b11mon  1
    d_L1a3mon_e13f730d  depot_hub1_mon  1
    d_L1a3mon_f284aa7b  obj       776
    d_L1a3mon_f284aa7b  crew_L1a3mon  1
    d_L1a3mon_f284aa7b  crew_L2a3mon  1
    d_L1a3mon_f284aa7b  crew_L2a5mon  1
    d_L1a3mon_f284aa7b  crew_L2b4mon  1
    d_L1a3mon_f284aa7b  depot_hub1_mon  1
    d_L1a3mon_fcbe9509  obj       794
    d_L1a3mon_fcbe9509  crew_L1a3mon  1
    d_L1a3mon_fcbe9509  crew_L1b5mon  1
    d_L1a3mon_fcbe9509  crew_L3a7mon  1
    d_L1a3mon_fcbe9509  depot_hub2_mon  1
    d_L1a4mon_2c3a9edd  obj       813
    d_L1a4mon_2c3a9edd  crew_L1a4mon  1
    d_L1a4mon_2c3a9edd  crew_L2a3mon  1
    d_L1a4mon_2c3a9edd  crew_L2a5mon  1
    d_L1a4mon_2c3a9edd  crew_L2a6mon  1
    d_L1a4mon_2c3a9edd  crew_L2b4mon  1
    d_L1a4mon_2c3a9edd  crew_L2b6mon  1
    d_L1a4mon_2c3a9edd  depot_hub1_mon  1
    d_L1a4mon_47241ddb  obj       707
    d_L1a4mon_47241ddb  crew_L1a4mon  1
    d_L1a4mon_47241ddb  crew_L1b6mon  1
    d_L1a4mon_47241ddb  crew_L3a7mon  1
    d_L1a4mon_47241ddb  depot_hub2_mon  1
    d_L1a4mon_bbaff186  obj       701
    d_L1a4mon_bbaff186  crew_L1a4mon  1
    d_L1a4mon_bbaff186  crew_L1b10mon  1
    d_L1a4mon_bbaff186  crew_L2a3mon  1
    d_L1a4mon_bbaff186  crew_L2b4mon  1
    d_L1a4mon_bbaff186  depot_hub1_mon  1
    d_L1a4mon_dc372952  obj       636
    d_L1a4mon_dc372952  crew_L1a4mon  1
    d_L1a4mon_dc372952  crew_L2a3mon  1
    d_L1a4mon_dc372952  depot_hub1_mon  1
    d_L1a4mon_f334ebc7  obj       813
    d_L1a4mon_f334ebc7  crew_L1a4mon  1
    d_L1a4mon_f334ebc7  crew_L1a7mon  1
    d_L1a4mon_f334ebc7  crew_L1b6mon  1
    d_L1a4mon_f334ebc7  crew_L2a5mon  1
    d_L1a4mon_f334ebc7  crew_L2a6mon  1
    d_L1a4mon_f334ebc7  crew_L2b6mon  1
    d_L1a4mon_f334ebc7  depot_hub1_mon  1
    d_L1a5mon_28b81cc1  obj       629
    d_L1a5mon_28b81cc1  crew_L1a5mon  1
    d_L1a5mon_28b81cc1  depot_hub1_mon  1
    d_L1a5mon_4ccc1a1e  obj       800
    d_L1a5mon_4ccc1a1e  crew_L1a5mon  1
    d_L1a5mon_4ccc1a1e  crew_L1b8mon  1
    d_L1a5mon_4ccc1a1e  crew_L3a8mon  1
    d_L1a5mon_4ccc1a1e  crew_L3b11mon  1
    d_L1a5mon_4ccc1a1e  depot_hub1_mon  1
    d_L1a5mon_6ffda7e3  obj       810
    d_L1a5mon_6ffda7e3  crew_L1a5mon  1
    d_L1a5mon_6ffda7e3  crew_L1a12mon  1
    d_L1a5mon_6ffda7e3  crew_L1b8mon  1
    d_L1a5mon_6ffda7e3  crew_L3a8mon  1
    d_L1a5mon_6ffda7e3  crew_L3b9mon  1
    d_L1a5mon_6ffda7e3  depot_hub1_mon  1
    d_L1a5mon_a6b35dd1  obj       839
    d_L1a5mon_a6b35dd1  crew_L1a5mon  1
    d_L1a5mon_a6b35dd1  crew_L2a5mon  1
    d_L1a5mon_a6b35dd1  crew_L2a6mon  1
    d_L1a5mon_a6b35dd1  crew_L2b6mon  1
    d_L1a5mon_a6b35dd1  crew_L2b7mon  1
    d_L1a5mon_a6b35dd1  depot_hub1_mon  1
    d_L1a5mon_cb56bda0  obj       629
    d_L1a5mon_cb56bda0  crew_L1a5mon  1
    d_L1a5mon_cb56bda0  depot_hub2_mon  1
    d_L1a6mon_1b82fcb1  obj       629
    d_L1a6mon_1b82fcb1  crew_L1a6mon  1
    d_L1a6mon_1b82fcb1  depot_hub2_mon  1
    d_L1a6mon_39001cb2  obj       779
    d_L1a6mon_39001cb2  crew_L1a6mon  1
    d_L1a6mon_39001cb2  crew_L1a12mon  1
    d_L1a6mon_39001cb2  crew_L1b8mon  1
    d_L1a6mon_39001cb2  crew_L3a8mon  1
    d_L1a6mon_39001cb2  crew_L3b9mon  1
    d_L1a6mon_39001cb2  depot_hub1_mon  1
    d_L1a6mon_838819e6  obj       818
    d_L1a6mon_838819e6  crew_L1a6mon  1
    d_L1a6mon_838819e6  crew_L1a8mon  1
    d_L1a6mon_838819e6  crew_L1b7mon  1
    d_L1a6mon_838819e6  crew_L1b11mon  1
    d_L1a6mon_838819e6  crew_L3a10mon  1
    d_L1a6mon_838819e6  depot_hub1_mon  1
    d_L1a7mon_505a364a  obj       765
    d_L1a7mon_505a364a  crew_L1a7mon  1
    d_L1a7mon_505a364a  crew_L1a13mon  1
    d_L1a7mon_505a364a  crew_L1b11mon  1
    d_L1a7mon_505a364a  crew_L1b14mon  1
    d_L1a7mon_505a364a  depot_hub1_mon  1
    d_L1a7mon_f04f0b49  obj       795
    d_L1a7mon_f04f0b49  crew_L1a7mon  1
    d_L1a7mon_f04f0b49  crew_L1b10mon  1
    d_L1a7mon_f04f0b49  crew_L3a10mon  1
    d_L1a7mon_f04f0b49  crew_L3b12mon  1
    d_L1a7mon_f04f0b49  depot_hub1_mon  1
    d_L1a8mon_6ecd18d6  obj       846
    d_L1a8mon_6ecd18d6  crew_L1a8mon  1
    d_L1a8mon_6ecd18d6  crew_L1a16mon  1
    d_L1a8mon_6ecd18d6  crew_L1b11mon  1
    d_L1a8mon_6ecd18d6  crew_L3a10mon  1
    d_L1a8mon_6ecd18d6  crew_L3b12mon  1
    d_L1a8mon_6ecd18d6  depot_hub1_mon  1
    d_L1a8mon_78e45bd2  obj       629
    d_L1a8mon_78e45bd2  crew_L1a8mon  1
    d_L1a8mon_78e45bd2  depot_hub1_mon  1
    d_L1a8mon_7c697c37  obj       797
    d_L1a8mon_7c697c37  crew_L1a8mon  1
    d_L1a8mon_7c697c37  crew_L1b16mon  1
    d_L1a8mon_7c697c37  crew_L2a6mon  1
    d_L1a8mon_7c697c37  crew_L2b8mon  1
    d_L1a8mon_7c697c37  depot_hub1_mon  1
    d_L1a8mon_918f21a4  obj       668
    d_L1a8mon_918f21a4  crew_L1a8mon  1
    d_L1a8mon_918f21a4  crew_L1b11mon  1
    d_L1a8mon_918f21a4  crew_L3a10mon  1
    d_L1a8mon_918f21a4  depot_hub1_mon  1
    d_L1a8mon_97e76645  obj       636
    d_L1a8mon_97e76645  crew_L1a8mon  1
    d_L1a8mon_97e76645  crew_L2a6mon  1
    d_L1a8mon_97e76645  depot_hub1_mon  1
    d_L1a8mon_dc8d329b  obj       817
    d_L1a8mon_dc8d329b  crew_L1a8mon  1
    d_L1a8mon_dc8d329b  crew_L2a5mon  1
    d_L1a8mon_dc8d329b  crew_L2a6mon  1
    d_L1a8mon_dc8d329b  crew_L2a8mon  1
    d_L1a8mon_dc8d329b  crew_L2b6mon  1
    d_L1a8mon_dc8d329b  crew_L2b7mon  1
    d_L1a8mon_dc8d329b  depot_hub1_mon  1
    d_L1a9mon_1a0cb28b  obj       869
    d_L1a9mon_1a0cb28b  crew_L1a9mon  1
    d_L1a9mon_1a0cb28b  crew_L1a16mon  1
    d_L1a9mon_1a0cb28b  crew_L1b11mon  1
    d_L1a9mon_1a0cb28b  crew_L1b17mon  1
    d_L1a9mon_1a0cb28b  crew_L3a11mon  1
    d_L1a9mon_1a0cb28b  crew_L3b12mon  1
    d_L1a9mon_1a0cb28b  depot_hub1_mon  1
    d_L1a9mon_1af55596  obj       870
    d_L1a9mon_1af55596  crew_L1a9mon  1
    d_L1a9mon_1af55596  crew_L1b16mon  1
    d_L1a9mon_1af55596  crew_L2a7mon  1
    d_L1a9mon_1af55596  crew_L2b8mon  1
    d_L1a9mon_1af55596  depot_hub2_mon  1
    d_L1a9mon_1b0f384a  obj       870
    d_L1a9mon_1b0f384a  crew_L1a9mon  1
    d_L1a9mon_1b0f384a  crew_L1a14mon  1
    d_L1a9mon_1b0f384a  crew_L1b11mon  1
    d_L1a9mon_1b0f384a  crew_L1b16mon  1
    d_L1a9mon_1b0f384a  depot_hub2_mon  1
    d_L1a9mon_509f5776  obj       869
    d_L1a9mon_509f5776  crew_L1a9mon  1
    d_L1a9mon_509f5776  crew_L1b17mon  1
    d_L1a9mon_509f5776  crew_L2a7mon  1
    d_L1a9mon_509f5776  crew_L2b8mon  1
    d_L1a9mon_509f5776  depot_hub1_mon  1
    d_L1a9mon_5187f758  obj       754
    d_L1a9mon_5187f758  crew_L1a9mon  1
    d_L1a9mon_5187f758  crew_L1b16mon  1
    d_L1a9mon_5187f758  crew_L2a6mon  1
    d_L1a9mon_5187f758  crew_L2b8mon  1
    d_L1a9mon_5187f758  depot_hub1_mon  1
    d_L1a9mon_584bcc17  obj       894
    d_L1a9mon_584bcc17  crew_L1a9mon  1
    d_L1a9mon_584bcc17  crew_L1a13mon  1
    d_L1a9mon_584bcc17  crew_L1b12mon  1
    d_L1a9mon_584bcc17  crew_L2a8mon  1
    d_L1a9mon_584bcc17  crew_L2b9mon  1
    d_L1a9mon_584bcc17  depot_hub1_mon  1
    d_L1a9mon_60d8e5c7  obj       830
    d_L1a9mon_60d8e5c7  crew_L1a9mon  1
    d_L1a9mon_60d8e5c7  crew_L1a13mon  1
    d_L1a9mon_60d8e5c7  crew_L1b12mon  1
    d_L1a9mon_60d8e5c7  crew_L2a9mon  1
    d_L1a9mon_60d8e5c7  depot_hub1_mon  1
    d_L1a9mon_6dc0bff7  obj       721
    d_L1a9mon_6dc0bff7  crew_L1a9mon  1
    d_L1a9mon_6dc0bff7  crew_L1b10mon  1
    d_L1a9mon_6dc0bff7  crew_L3a11mon  1
    d_L1a9mon_6dc0bff7  crew_L3b13mon  1
    d_L1a9mon_6dc0bff7  depot_hub1_mon  1
    d_L1a9mon_769814f6  obj       600
    d_L1a9mon_769814f6  crew_L1a9mon  1
    d_L1a9mon_769814f6  crew_L1b11mon  1
    d_L1a9mon_769814f6  depot_hub1_mon  1
    d_L1a9mon_76ab2867  obj       857
    d_L1a9mon_76ab2867  crew_L1a9mon  1
    d_L1a9mon_76ab2867  crew_L1b10mon  1
    d_L1a9mon_76ab2867  crew_L3a12mon  1
    d_L1a9mon_76ab2867  crew_L3b14mon  1
    d_L1a9mon_76ab2867  depot_hub1_mon  1
    d_L1a9mon_7944ed4f  obj       869
    d_L1a9mon_7944ed4f  crew_L1a9mon  1
    d_L1a9mon_7944ed4f  crew_L1a15mon  1
    d_L1a9mon_7944ed4f  crew_L1b13mon  1
    d_L1a9mon_7944ed4f  crew_L1b17mon  1
    d_L1a9mon_7944ed4f  depot_hub1_mon  1
    d_L1a9mon_7af5e007  obj       680
    d_L1a9mon_7af5e007  crew_L1a9mon  1
    d_L1a9mon_7af5e007  crew_L1b10mon  1
    d_L1a9mon_7af5e007  crew_L3a10mon  1
    d_L1a9mon_7af5e007  crew_L3b12mon  1
    d_L1a9mon_7af5e007  depot_hub1_mon  1
    d_L1a9mon_881eed26  obj       894
    d_L1a9mon_881eed26  crew_L1a9mon  1
    d_L1a9mon_881eed26  crew_L2a7mon  1
    d_L1a9mon_881eed26  crew_L2b9mon  1
    d_L1a9mon_881eed26  depot_hub1_mon  1
    d_L1a9mon_8f50500c  obj       869
    d_L1a9mon_8f50500c  crew_L1a9mon  1
    d_L1a9mon_8f50500c  crew_L1a13mon  1
    d_L1a9mon_8f50500c  crew_L1a15mon  1
    d_L1a9mon_8f50500c  crew_L1b12mon  1
    d_L1a9mon_8f50500c  crew_L1b14mon  1
    d_L1a9mon_8f50500c  crew_L1b17mon  1
    d_L1a9mon_8f50500c  depot_hub1_mon  1
    d_L1a9mon_954cbcf1  obj       894
    d_L1a9mon_954cbcf1  crew_L1a9mon  1
    d_L1a9mon_954cbcf1  crew_L1a13mon  1
    d_L1a9mon_954cbcf1  crew_L1b11mon  1
    d_L1a9mon_954cbcf1  crew_L2a8mon  1
    d_L1a9mon_954cbcf1  crew_L2b9mon  1
    d_L1a9mon_954cbcf1  depot_hub2_mon  1
    d_L1a9mon_95b0a366  obj       721
    d_L1a9mon_95b0a366  crew_L1a9mon  1
    d_L1a9mon_95b0a366  crew_L1b11mon  1
    d_L1a9mon_95b0a366  crew_L3a11mon  1
    d_L1a9mon_95b0a366  crew_L3b13mon  1
    d_L1a9mon_95b0a366  depot_hub1_mon  1
    d_L1a9mon_9889dce3  obj       766
    d_L1a9mon_9889dce3  crew_L1a9mon  1
    d_L1a9mon_9889dce3  crew_L1a12mon  1
    d_L1a9mon_9889dce3  crew_L1b10mon  1
    d_L1a9mon_9889dce3  crew_L1b14mon  1
    d_L1a9mon_9889dce3  depot_hub2_mon  1
    d_L1a9mon_aa4c9791  obj       894
    d_L1a9mon_aa4c9791  crew_L1a9mon  1
    d_L1a9mon_aa4c9791  crew_L1a13mon  1
    d_L1a9mon_aa4c9791  crew_L1b10mon  1
    d_L1a9mon_aa4c9791  crew_L2a8mon  1
    d_L1a9mon_aa4c9791  crew_L2b9mon  1
    d_L1a9mon_aa4c9791  depot_hub1_mon  1
    d_L1a9mon_b166b741  obj       857
    d_L1a9mon_b166b741  crew_L1a9mon  1
    d_L1a9mon_b166b741  crew_L1b12mon  1
    d_L1a9mon_b166b741  crew_L3a12mon  1
    d_L1a9mon_b166b741  crew_L3b14mon  1
    d_L1a9mon_b166b741  depot_hub1_mon  1
    d_L1a9mon_b4eb1c88  obj       869
    d_L1a9mon_b4eb1c88  crew_L1a9mon  1
    d_L1a9mon_b4eb1c88  crew_L1a16mon  1
    d_L1a9mon_b4eb1c88  crew_L1b11mon  1
    d_L1a9mon_b4eb1c88  crew_L1b17mon  1
    d_L1a9mon_b4eb1c88  crew_L3a10mon  1
    d_L1a9mon_b4eb1c88  crew_L3b12mon  1
    d_L1a9mon_b4eb1c88  depot_hub1_mon  1
    d_L1a9mon_ba0d024a  obj       636
    d_L1a9mon_ba0d024a  crew_L1a9mon  1
    d_L1a9mon_ba0d024a  crew_L2a6mon  1
    d_L1a9mon_ba0d024a  depot_hub1_mon  1
    d_L1a9mon_c24edd21  obj       894
    d_L1a9mon_c24edd21  crew_L1a9mon  1
    d_L1a9mon_c24edd21  crew_L2a6mon  1
    d_L1a9mon_c24edd21  crew_L2a8mon  1
    d_L1a9mon_c24edd21  crew_L2b7mon  1
    d_L1a9mon_c24edd21  crew_L2b9mon  1
    d_L1a9mon_c24edd21  depot_hub1_mon  1
    d_L1a9mon_c6c45407  obj       600
    d_L1a9mon_c6c45407  crew_L1a9mon  1
    d_L1a9mon_c6c45407  crew_L1b10mon  1
    d_L1a9mon_c6c45407  depot_hub1_mon  1
    d_L1a9mon_d45992ba  obj       869
    d_L1a9mon_d45992ba  crew_L1a9mon  1
    d_L1a9mon_d45992ba  crew_L1a15mon  1
    d_L1a9mon_d45992ba  crew_L1b14mon  1
    d_L1a9mon_d45992ba  crew_L1b17mon  1
    d_L1a9mon_d45992ba  crew_L2a6mon  1
    d_L1a9mon_d45992ba  crew_L2b7mon  1
    d_L1a9mon_d45992ba  depot_hub1_mon  1
    d_L1a9mon_eacb118d  obj       629
    d_L1a9mon_eacb118d  crew_L1a9mon  1
    d_L1a9mon_eacb118d  depot_hub1_mon  1
    d_L1a9mon_f8bfa7cd  obj       629
    d_L1a9mon_f8bfa7cd  crew_L1a9mon  1
    d_L1a9mon_f8bfa7cd  crew_L1a12mon  1
    d_L1a9mon_f8bfa7cd  crew_L1b11mon  1
    d_L1a9mon_f8bfa7cd  depot_hub1_mon  1
    d_L1b10mon_06c1a04d  obj       782
    d_L1b10mon_06c1a04d  crew_L1a17mon  1
    d_L1b10mon_06c1a04d  crew_L1b10mon  1
    d_L1b10mon_06c1a04d  crew_L3a10mon  1
    d_L1b10mon_06c1a04d  crew_L3b13mon  1
    d_L1b10mon_06c1a04d  depot_hub2_mon  1
    d_L1b10mon_1433856d  obj       682
    d_L1b10mon_1433856d  crew_L1b10mon  1
    d_L1b10mon_1433856d  crew_L3a10mon  1
    d_L1b10mon_1433856d  crew_L3b13mon  1
    d_L1b10mon_1433856d  depot_hub2_mon  1
    d_L1b10mon_2b3adcd3  obj       755
    d_L1b10mon_2b3adcd3  crew_L1a13mon  1
    d_L1b10mon_2b3adcd3  crew_L1a15mon  1
    d_L1b10mon_2b3adcd3  crew_L1b10mon  1
    d_L1b10mon_2b3adcd3  crew_L1b14mon  1
    d_L1b10mon_2b3adcd3  depot_hub1_mon  1
    d_L1b10mon_3086219e  obj       629
    d_L1b10mon_3086219e  crew_L1b10mon  1
    d_L1b10mon_3086219e  depot_hub2_mon  1
    d_L1b10mon_4f1fda81  obj       648
    d_L1b10mon_4f1fda81  crew_L1a16mon  1
    d_L1b10mon_4f1fda81  crew_L1b10mon  1
    d_L1b10mon_4f1fda81  crew_L3a10mon  1
    d_L1b10mon_4f1fda81  crew_L3b12mon  1
    d_L1b10mon_4f1fda81  depot_hub2_mon  1
    d_L1b10mon_5479de61  obj       818
    d_L1b10mon_5479de61  crew_L1b10mon  1
    d_L1b10mon_5479de61  crew_L3a10mon  1
    d_L1b10mon_5479de61  crew_L3a13mon  1
    d_L1b10mon_5479de61  crew_L3b12mon  1
    d_L1b10mon_5479de61  crew_L3b14mon  1
    d_L1b10mon_5479de61  depot_hub2_mon  1
    d_L1b10mon_5e307c8a  obj       669
    d_L1b10mon_5e307c8a  crew_L1a14mon  1
    d_L1b10mon_5e307c8a  crew_L1b10mon  1
    d_L1b10mon_5e307c8a  crew_L2a8mon  1
    d_L1b10mon_5e307c8a  depot_hub2_mon  1
    d_L1b10mon_5e9b1d4e  obj       782
    d_L1b10mon_5e9b1d4e  crew_L1a17mon  1
    d_L1b10mon_5e9b1d4e  crew_L1b10mon  1
    d_L1b10mon_5e9b1d4e  crew_L3a10mon  1
    d_L1b10mon_5e9b1d4e  crew_L3b12mon  1
    d_L1b10mon_5e9b1d4e  depot_hub2_mon  1
    d_L1b10mon_6fb5cf49  obj       739
    d_L1b10mon_6fb5cf49  crew_L1a14mon  1
    d_L1b10mon_6fb5cf49  crew_L1b10mon  1
    d_L1b10mon_6fb5cf49  crew_L2a8mon  1
    d_L1b10mon_6fb5cf49  crew_L2b9mon  1
    d_L1b10mon_6fb5cf49  depot_hub2_mon  1
    d_L1b10mon_73705a79  obj       791
    d_L1b10mon_73705a79  crew_L1a13mon  1
    d_L1b10mon_73705a79  crew_L1b10mon  1
    d_L1b10mon_73705a79  crew_L2a9mon  1
    d_L1b10mon_73705a79  depot_hub1_mon  1
    d_L1b10mon_75e9c855  obj       782
    d_L1b10mon_75e9c855  crew_L1a12mon  1
    d_L1b10mon_75e9c855  crew_L1a17mon  1
    d_L1b10mon_75e9c855  crew_L1b10mon  1
    d_L1b10mon_75e9c855  crew_L1b16mon  1
    d_L1b10mon_75e9c855  depot_hub2_mon  1
    d_L1b10mon_7b2ec58e  obj       947
    d_L1b10mon_7b2ec58e  crew_L1b10mon  1
    d_L1b10mon_7b2ec58e  crew_L3a11mon  1
    d_L1b10mon_7b2ec58e  crew_L3a14mon  1
    d_L1b10mon_7b2ec58e  crew_L3b13mon  1
    d_L1b10mon_7b2ec58e  depot_hub1_mon  1
    d_L1b10mon_90c7e5e5  obj       600
    d_L1b10mon_90c7e5e5  crew_L1a12mon  1
    d_L1b10mon_90c7e5e5  crew_L1b10mon  1
    d_L1b10mon_90c7e5e5  depot_hub2_mon  1
    d_L1b10mon_9922585f  obj       898
    d_L1b10mon_9922585f  crew_L1a17mon  1
    d_L1b10mon_9922585f  crew_L1b10mon  1
    d_L1b10mon_9922585f  crew_L3a10mon  1
    d_L1b10mon_9922585f  crew_L3b12mon  1
    d_L1b10mon_9922585f  depot_hub1_mon  1
    d_L1b10mon_a30c2bdf  obj       818
    d_L1b10mon_a30c2bdf  crew_L1b10mon  1
    d_L1b10mon_a30c2bdf  crew_L3a11mon  1
    d_L1b10mon_a30c2bdf  crew_L3b14mon  1
    d_L1b10mon_a30c2bdf  depot_hub2_mon  1
    d_L1b10mon_ab6ae4a0  obj       830
    d_L1b10mon_ab6ae4a0  crew_L1a16mon  1
    d_L1b10mon_ab6ae4a0  crew_L1b10mon  1
    d_L1b10mon_ab6ae4a0  crew_L1b17mon  1
    d_L1b10mon_ab6ae4a0  crew_L3a10mon  1
    d_L1b10mon_ab6ae4a0  crew_L3b12mon  1
    d_L1b10mon_ab6ae4a0  depot_hub2_mon  1
    d_L1b10mon_cb127a2a  obj       782
    d_L1b10mon_cb127a2a  crew_L1a12mon  1
    d_L1b10mon_cb127a2a  crew_L1a17mon  1
    d_L1b10mon_cb127a2a  crew_L1b10mon  1
    d_L1b10mon_cb127a2a  crew_L1b15mon  1
    d_L1b10mon_cb127a2a  depot_hub2_mon  1
    d_L1b10mon_f33358d3  obj       658
    d_L1b10mon_f33358d3  crew_L1b10mon  1
    d_L1b10mon_f33358d3  crew_L3a10mon  1
    d_L1b10mon_f33358d3  depot_hub2_mon  1
    d_L1b10mon_f4e03a12  obj       830
    d_L1b10mon_f4e03a12  crew_L1a13mon  1
    d_L1b10mon_f4e03a12  crew_L1a15mon  1
    d_L1b10mon_f4e03a12  crew_L1b10mon  1
    d_L1b10mon_f4e03a12  crew_L1b14mon  1
    d_L1b10mon_f4e03a12  crew_L1b17mon  1
    d_L1b10mon_f4e03a12  depot_hub1_mon  1
    d_L1b11mon_0a78f4c3  obj       794
    d_L1b11mon_0a78f4c3  crew_L1a13mon  1
    d_L1b11mon_0a78f4c3  crew_L1a16mon  1
    d_L1b11mon_0a78f4c3  crew_L1b11mon  1
    d_L1b11mon_0a78f4c3  crew_L1b14mon  1
    d_L1b11mon_0a78f4c3  crew_L1b17mon  1
    d_L1b11mon_0a78f4c3  depot_hub2_mon  1
    d_L1b11mon_11dacf28  obj       703
    d_L1b11mon_11dacf28  crew_L1a14mon  1
    d_L1b11mon_11dacf28  crew_L1b11mon  1
    d_L1b11mon_11dacf28  crew_L2a8mon  1
    d_L1b11mon_11dacf28  crew_L2b9mon  1
    d_L1b11mon_11dacf28  depot_hub2_mon  1
    d_L1b11mon_189fbc6b  obj       746
    d_L1b11mon_189fbc6b  crew_L1a12mon  1
    d_L1b11mon_189fbc6b  crew_L1a17mon  1
    d_L1b11mon_189fbc6b  crew_L1b11mon  1
    d_L1b11mon_189fbc6b  crew_L1b15mon  1
    d_L1b11mon_189fbc6b  depot_hub2_mon  1
    d_L1b11mon_2b9ddecd  obj       895
    d_L1b11mon_2b9ddecd  crew_L1b11mon  1
    d_L1b11mon_2b9ddecd  crew_L3a10mon  1
    d_L1b11mon_2b9ddecd  crew_L3a14mon  1
    d_L1b11mon_2b9ddecd  crew_L3b13mon  1
    d_L1b11mon_2b9ddecd  depot_hub2_mon  1
    d_L1b11mon_38335f8e  obj       629
    d_L1b11mon_38335f8e  crew_L1b11mon  1
    d_L1b11mon_38335f8e  depot_hub1_mon  1
    d_L1b11mon_40260b88  obj       819
    d_L1b11mon_40260b88  crew_L1a13mon  1
    d_L1b11mon_40260b88  crew_L1b11mon  1
    d_L1b11mon_40260b88  crew_L2a8mon  1
    d_L1b11mon_40260b88  crew_L2b9mon  1
    d_L1b11mon_40260b88  depot_hub1_mon  1
    d_L1b11mon_405807b4  obj       728
    d_L1b11mon_405807b4  crew_L1a12mon  1
    d_L1b11mon_405807b4  crew_L1a16mon  1
    d_L1b11mon_405807b4  crew_L1b11mon  1
    d_L1b11mon_405807b4  crew_L1b14mon  1
    d_L1b11mon_405807b4  depot_hub1_mon  1
    d_L1b11mon_415a50f1  obj       782
    d_L1b11mon_415a50f1  crew_L1b11mon  1
    d_L1b11mon_415a50f1  crew_L3a10mon  1
    d_L1b11mon_415a50f1  crew_L3a13mon  1
    d_L1b11mon_415a50f1  crew_L3b12mon  1
    d_L1b11mon_415a50f1  crew_L3b14mon  1
    d_L1b11mon_415a50f1  depot_hub1_mon  1
    d_L1b11mon_53aa265c  obj       746
    d_L1b11mon_53aa265c  crew_L1a13mon  1
    d_L1b11mon_53aa265c  crew_L1a17mon  1
    d_L1b11mon_53aa265c  crew_L1b11mon  1
    d_L1b11mon_53aa265c  crew_L1b15mon  1
    d_L1b11mon_53aa265c  depot_hub2_mon  1
    d_L1b11mon_5cfabb7c  obj       746
    d_L1b11mon_5cfabb7c  crew_L1a17mon  1
    d_L1b11mon_5cfabb7c  crew_L1b11mon  1
    d_L1b11mon_5cfabb7c  crew_L3a11mon  1
    d_L1b11mon_5cfabb7c  crew_L3b12mon  1
    d_L1b11mon_5cfabb7c  depot_hub2_mon  1
    d_L1b11mon_8d49f58e  obj       895
    d_L1b11mon_8d49f58e  crew_L1b11mon  1
    d_L1b11mon_8d49f58e  crew_L3a10mon  1
    d_L1b11mon_8d49f58e  crew_L3a14mon  1
    d_L1b11mon_8d49f58e  crew_L3b12mon  1
    d_L1b11mon_8d49f58e  depot_hub2_mon  1
    d_L1b11mon_908446c5  obj       719
    d_L1b11mon_908446c5  crew_L1a12mon  1
    d_L1b11mon_908446c5  crew_L1a15mon  1
    d_L1b11mon_908446c5  crew_L1b11mon  1
    d_L1b11mon_908446c5  crew_L1b14mon  1
    d_L1b11mon_908446c5  depot_hub1_mon  1
    d_L1b11mon_ab83a35d  obj       746
    d_L1b11mon_ab83a35d  crew_L1a13mon  1
    d_L1b11mon_ab83a35d  crew_L1a17mon  1
    d_L1b11mon_ab83a35d  crew_L1b11mon  1
    d_L1b11mon_ab83a35d  crew_L1b14mon  1
    d_L1b11mon_ab83a35d  depot_hub2_mon  1
    d_L1b11mon_b16831d1  obj       794
    d_L1b11mon_b16831d1  crew_L1a16mon  1
    d_L1b11mon_b16831d1  crew_L1b11mon  1
    d_L1b11mon_b16831d1  crew_L1b17mon  1
    d_L1b11mon_b16831d1  crew_L3a10mon  1
    d_L1b11mon_b16831d1  crew_L3b12mon  1
    d_L1b11mon_b16831d1  depot_hub2_mon  1
    d_L1b11mon_b4848502  obj       782
    d_L1b11mon_b4848502  crew_L1a13mon  1
    d_L1b11mon_b4848502  crew_L1b11mon  1
    d_L1b11mon_b4848502  crew_L1b14mon  1
    d_L1b11mon_b4848502  crew_L3a13mon  1
    d_L1b11mon_b4848502  crew_L3b14mon  1
    d_L1b11mon_b4848502  depot_hub2_mon  1
    d_L1b11mon_ba6e94b3  obj       658
    d_L1b11mon_ba6e94b3  crew_L1a14mon  1
    d_L1b11mon_ba6e94b3  crew_L1b11mon  1
    d_L1b11mon_ba6e94b3  depot_hub1_mon  1
    d_L1b11mon_cd9dea6c  obj       746
    d_L1b11mon_cd9dea6c  crew_L1a17mon  1
    d_L1b11mon_cd9dea6c  crew_L1b11mon  1
    d_L1b11mon_cd9dea6c  crew_L3a10mon  1
    d_L1b11mon_cd9dea6c  crew_L3b13mon  1
    d_L1b11mon_cd9dea6c  depot_hub2_mon  1
    d_L1b11mon_d07eb3ae  obj       747
    d_L1b11mon_d07eb3ae  crew_L1b11mon  1
    d_L1b11mon_d07eb3ae  crew_L3a10mon  1
    d_L1b11mon_d07eb3ae  crew_L3a13mon  1
    d_L1b11mon_d07eb3ae  crew_L3b12mon  1
    d_L1b11mon_d07eb3ae  depot_hub1_mon  1
    d_L1b11mon_e70c588d  obj       746
    d_L1b11mon_e70c588d  crew_L1a14mon  1
    d_L1b11mon_e70c588d  crew_L1a17mon  1
    d_L1b11mon_e70c588d  crew_L1b11mon  1
    d_L1b11mon_e70c588d  crew_L1b15mon  1
    d_L1b11mon_e70c588d  depot_hub2_mon  1
    d_L1b11mon_e71d1acd  obj       782
    d_L1b11mon_e71d1acd  crew_L1b11mon  1
    d_L1b11mon_e71d1acd  crew_L3a10mon  1
    d_L1b11mon_e71d1acd  crew_L3b14mon  1
    d_L1b11mon_e71d1acd  depot_hub2_mon  1
    d_L1b12mon_07957b4f  obj       662
    d_L1b12mon_07957b4f  crew_L1a14mon  1
    d_L1b12mon_07957b4f  crew_L1b12mon  1
    d_L1b12mon_07957b4f  crew_L2a8mon  1
    d_L1b12mon_07957b4f  crew_L2b9mon  1
    d_L1b12mon_07957b4f  depot_hub2_mon  1
    d_L1b12mon_3742e808  obj       870
    d_L1b12mon_3742e808  crew_L1b12mon  1
    d_L1b12mon_3742e808  crew_L3a11mon  1
    d_L1b12mon_3742e808  crew_L3a14mon  1
    d_L1b12mon_3742e808  crew_L3b13mon  1
    d_L1b12mon_3742e808  depot_hub1_mon  1
    d_L1b12mon_3d1da6f8  obj       690
    d_L1b12mon_3d1da6f8  crew_L1b12mon  1
    d_L1b12mon_3d1da6f8  crew_L3a13mon  1
    d_L1b12mon_3d1da6f8  depot_hub2_mon  1
    d_L1b12mon_4333d7b9  obj       741
    d_L1b12mon_4333d7b9  crew_L1b12mon  1
    d_L1b12mon_4333d7b9  crew_L3a12mon  1
    d_L1b12mon_4333d7b9  crew_L3b14mon  1
    d_L1b12mon_4333d7b9  depot_hub1_mon  1
    d_L1b12mon_4f7ca738  obj       629
    d_L1b12mon_4f7ca738  crew_L1b12mon  1
    d_L1b12mon_4f7ca738  depot_hub2_mon  1
    d_L1b12mon_528ff214  obj       600
    d_L1b12mon_528ff214  crew_L1a16mon  1
    d_L1b12mon_528ff214  crew_L1b12mon  1
    d_L1b12mon_528ff214  crew_L3a11mon  1
    d_L1b12mon_528ff214  crew_L3b12mon  1
    d_L1b12mon_528ff214  depot_hub2_mon  1
    d_L1b12mon_53afbf1b  obj       629
    d_L1b12mon_53afbf1b  crew_L1a14mon  1
    d_L1b12mon_53afbf1b  crew_L1b12mon  1
    d_L1b12mon_53afbf1b  crew_L1b15mon  1
    d_L1b12mon_53afbf1b  depot_hub1_mon  1
    d_L1b12mon_53f0d46c  obj       632
    d_L1b12mon_53f0d46c  crew_L1a14mon  1
    d_L1b12mon_53f0d46c  crew_L1b12mon  1
    d_L1b12mon_53f0d46c  crew_L2a8mon  1
    d_L1b12mon_53f0d46c  depot_hub2_mon  1
    d_L1b12mon_5cfa60b5  obj       753
    d_L1b12mon_5cfa60b5  crew_L1a13mon  1
    d_L1b12mon_5cfa60b5  crew_L1a15mon  1
    d_L1b12mon_5cfa60b5  crew_L1b12mon  1
    d_L1b12mon_5cfa60b5  crew_L1b14mon  1
    d_L1b12mon_5cfa60b5  crew_L1b17mon  1
    d_L1b12mon_5cfa60b5  depot_hub2_mon  1
    d_L1b12mon_5d82ebc4  obj       705
    d_L1b12mon_5d82ebc4  crew_L1a13mon  1
    d_L1b12mon_5d82ebc4  crew_L1a17mon  1
    d_L1b12mon_5d82ebc4  crew_L1b12mon  1
    d_L1b12mon_5d82ebc4  crew_L1b16mon  1
    d_L1b12mon_5d82ebc4  depot_hub2_mon  1
    d_L1b12mon_6e657f38  obj       705
    d_L1b12mon_6e657f38  crew_L1a17mon  1
    d_L1b12mon_6e657f38  crew_L1b12mon  1
    d_L1b12mon_6e657f38  crew_L3a11mon  1
    d_L1b12mon_6e657f38  crew_L3b13mon  1
    d_L1b12mon_6e657f38  depot_hub2_mon  1
    d_L1b12mon_78b5e74b  obj       690
    d_L1b12mon_78b5e74b  crew_L1b12mon  1
    d_L1b12mon_78b5e74b  crew_L3a11mon  1
    d_L1b12mon_78b5e74b  crew_L3a13mon  1
    d_L1b12mon_78b5e74b  crew_L3b12mon  1
    d_L1b12mon_78b5e74b  depot_hub2_mon  1
    d_L1b12mon_86380dca  obj       705
    d_L1b12mon_86380dca  crew_L1a14mon  1
    d_L1b12mon_86380dca  crew_L1a17mon  1
    d_L1b12mon_86380dca  crew_L1b12mon  1
    d_L1b12mon_86380dca  crew_L1b15mon  1
    d_L1b12mon_86380dca  depot_hub2_mon  1
    d_L1b12mon_89699166  obj       658
    d_L1b12mon_89699166  crew_L1b12mon  1
    d_L1b12mon_89699166  crew_L3a11mon  1
    d_L1b12mon_89699166  depot_hub2_mon  1
    d_L1b12mon_8bd82f2d  obj       632
    d_L1b12mon_8bd82f2d  crew_L1a13mon  1
    d_L1b12mon_8bd82f2d  crew_L1b12mon  1
    d_L1b12mon_8bd82f2d  crew_L2a8mon  1
    d_L1b12mon_8bd82f2d  depot_hub2_mon  1
    d_L1b12mon_91b56496  obj       600
    d_L1b12mon_91b56496  crew_L1a15mon  1
    d_L1b12mon_91b56496  crew_L1b12mon  1
    d_L1b12mon_91b56496  depot_hub2_mon  1
    d_L1b12mon_9ad09bb8  obj       741
    d_L1b12mon_9ad09bb8  crew_L1b12mon  1
    d_L1b12mon_9ad09bb8  crew_L3a12mon  1
    d_L1b12mon_9ad09bb8  crew_L3b14mon  1
    d_L1b12mon_9ad09bb8  depot_hub2_mon  1
    d_L1b12mon_b0d3d8c4  obj       821
    d_L1b12mon_b0d3d8c4  crew_L1a14mon  1
    d_L1b12mon_b0d3d8c4  crew_L1a17mon  1
    d_L1b12mon_b0d3d8c4  crew_L1b12mon  1
    d_L1b12mon_b0d3d8c4  crew_L1b16mon  1
    d_L1b12mon_b0d3d8c4  depot_hub1_mon  1
    d_L1b12mon_b0d4653a  obj       629
    d_L1b12mon_b0d4653a  crew_L1a14mon  1
    d_L1b12mon_b0d4653a  crew_L1b12mon  1
    d_L1b12mon_b0d4653a  crew_L1b15mon  1
    d_L1b12mon_b0d4653a  depot_hub2_mon  1
    d_L1b12mon_bc9e5344  obj       741
    d_L1b12mon_bc9e5344  crew_L1b12mon  1
    d_L1b12mon_bc9e5344  crew_L3a11mon  1
    d_L1b12mon_bc9e5344  crew_L3a13mon  1
    d_L1b12mon_bc9e5344  crew_L3b12mon  1
    d_L1b12mon_bc9e5344  crew_L3b14mon  1
    d_L1b12mon_bc9e5344  depot_hub2_mon  1
    d_L1b12mon_c6dd9179  obj       854
    d_L1b12mon_c6dd9179  crew_L1b12mon  1
    d_L1b12mon_c6dd9179  crew_L3a11mon  1
    d_L1b12mon_c6dd9179  crew_L3a14mon  1
    d_L1b12mon_c6dd9179  crew_L3b13mon  1
    d_L1b12mon_c6dd9179  depot_hub2_mon  1
    d_L1b12mon_d048b927  obj       753
    d_L1b12mon_d048b927  crew_L1a15mon  1
    d_L1b12mon_d048b927  crew_L1b12mon  1
    d_L1b12mon_d048b927  crew_L1b17mon  1
    d_L1b12mon_d048b927  depot_hub2_mon  1
    d_L1b12mon_d995d077  obj       658
    d_L1b12mon_d995d077  crew_L1b12mon  1
    d_L1b12mon_d995d077  crew_L3a12mon  1
    d_L1b12mon_d995d077  depot_hub2_mon  1
    d_L1b12mon_ddc7bab9  obj       741
    d_L1b12mon_ddc7bab9  crew_L1b12mon  1
    d_L1b12mon_ddc7bab9  crew_L3a11mon  1
    d_L1b12mon_ddc7bab9  crew_L3b14mon  1
    d_L1b12mon_ddc7bab9  depot_hub2_mon  1
    d_L1b12mon_e1e1a3a7  obj       600
    d_L1b12mon_e1e1a3a7  crew_L1a16mon  1
    d_L1b12mon_e1e1a3a7  crew_L1b12mon  1
    d_L1b12mon_e1e1a3a7  depot_hub2_mon  1
    d_L1b12mon_f61b82fe  obj       662
    d_L1b12mon_f61b82fe  crew_L1a13mon  1
    d_L1b12mon_f61b82fe  crew_L1b12mon  1
    d_L1b12mon_f61b82fe  crew_L2a8mon  1
    d_L1b12mon_f61b82fe  crew_L2b9mon  1
    d_L1b12mon_f61b82fe  depot_hub2_mon  1
    d_L1b13mon_071cd3e8  obj       666
    d_L1b13mon_071cd3e8  crew_L1b13mon  1
    d_L1b13mon_071cd3e8  crew_L3a13mon  1
    d_L1b13mon_071cd3e8  depot_hub1_mon  1
    d_L1b13mon_28a6d94f  obj       666
    d_L1b13mon_28a6d94f  crew_L1a14mon  1
    d_L1b13mon_28a6d94f  crew_L1b13mon  1
    d_L1b13mon_28a6d94f  crew_L2a9mon  1
    d_L1b13mon_28a6d94f  depot_hub1_mon  1
    d_L1b13mon_3b6405f7  obj       681
    d_L1b13mon_3b6405f7  crew_L1a16mon  1
    d_L1b13mon_3b6405f7  crew_L1b13mon  1
    d_L1b13mon_3b6405f7  crew_L1b17mon  1
    d_L1b13mon_3b6405f7  depot_hub2_mon  1
    d_L1b13mon_4c5d1448  obj       669
    d_L1b13mon_4c5d1448  crew_L1b13mon  1
    d_L1b13mon_4c5d1448  crew_L3a12mon  1
    d_L1b13mon_4c5d1448  crew_L3b14mon  1
    d_L1b13mon_4c5d1448  depot_hub1_mon  1
    d_L1b13mon_5729e528  obj       629
    d_L1b13mon_5729e528  crew_L1b13mon  1
    d_L1b13mon_5729e528  depot_hub1_mon  1
    d_L1b13mon_58767829  obj       669
    d_L1b13mon_58767829  crew_L1b13mon  1
    d_L1b13mon_58767829  crew_L3a12mon  1
    d_L1b13mon_58767829  crew_L3b14mon  1
    d_L1b13mon_58767829  depot_hub2_mon  1
    d_L1b13mon_5bb49186  obj       658
    d_L1b13mon_5bb49186  crew_L1a15mon  1
    d_L1b13mon_5bb49186  crew_L1b13mon  1
    d_L1b13mon_5bb49186  depot_hub1_mon  1
    d_L1b13mon_5d3f438e  obj       633
    d_L1b13mon_5d3f438e  crew_L1a14mon  1
    d_L1b13mon_5d3f438e  crew_L1b13mon  1
    d_L1b13mon_5d3f438e  crew_L2a9mon  1
    d_L1b13mon_5d3f438e  depot_hub2_mon  1
    d_L1b13mon_845f7d99  obj       658
    d_L1b13mon_845f7d99  crew_L1b13mon  1
    d_L1b13mon_845f7d99  crew_L3a13mon  1
    d_L1b13mon_845f7d99  depot_hub2_mon  1
    d_L1b13mon_923332e9  obj       641
    d_L1b13mon_923332e9  crew_L1a17mon  1
    d_L1b13mon_923332e9  crew_L1b13mon  1
    d_L1b13mon_923332e9  depot_hub2_mon  1
    d_L1b13mon_9eea84a6  obj       600
    d_L1b13mon_9eea84a6  crew_L1a16mon  1
    d_L1b13mon_9eea84a6  crew_L1b13mon  1
    d_L1b13mon_9eea84a6  depot_hub2_mon  1
    d_L1b13mon_9fa8e649  obj       629
    d_L1b13mon_9fa8e649  crew_L1b13mon  1
    d_L1b13mon_9fa8e649  depot_hub2_mon  1
    d_L1b13mon_a73657d6  obj       658
    d_L1b13mon_a73657d6  crew_L1b13mon  1
    d_L1b13mon_a73657d6  crew_L3a12mon  1
    d_L1b13mon_a73657d6  depot_hub2_mon  1
    d_L1b13mon_a91cdf87  obj       666
    d_L1b13mon_a91cdf87  crew_L1b13mon  1
    d_L1b13mon_a91cdf87  crew_L3a12mon  1
    d_L1b13mon_a91cdf87  depot_hub1_mon  1
    d_L1b13mon_a9ba7b2e  obj       627
    d_L1b13mon_a9ba7b2e  crew_L1a14mon  1
    d_L1b13mon_a9ba7b2e  crew_L1b13mon  1
    d_L1b13mon_a9ba7b2e  crew_L2a8mon  1
    d_L1b13mon_a9ba7b2e  crew_L2b9mon  1
    d_L1b13mon_a9ba7b2e  depot_hub2_mon  1
    d_L1b13mon_cb170536  obj       669
    d_L1b13mon_cb170536  crew_L1b13mon  1
    d_L1b13mon_cb170536  crew_L3a13mon  1
    d_L1b13mon_cb170536  crew_L3b14mon  1
    d_L1b13mon_cb170536  depot_hub2_mon  1
    d_L1b13mon_d215e6ba  obj       749
    d_L1b13mon_d215e6ba  crew_L1a14mon  1
    d_L1b13mon_d215e6ba  crew_L1a17mon  1
    d_L1b13mon_d215e6ba  crew_L1b13mon  1
    d_L1b13mon_d215e6ba  crew_L1b15mon  1
    d_L1b13mon_d215e6ba  depot_hub1_mon  1
    d_L1b13mon_ef16c3b7  obj       600
    d_L1b13mon_ef16c3b7  crew_L1a15mon  1
    d_L1b13mon_ef16c3b7  crew_L1b13mon  1
    d_L1b13mon_ef16c3b7  depot_hub2_mon  1
    d_L1b13mon_f86ce6f6  obj       681
    d_L1b13mon_f86ce6f6  crew_L1a15mon  1
    d_L1b13mon_f86ce6f6  crew_L1b13mon  1
    d_L1b13mon_f86ce6f6  crew_L1b17mon  1
    d_L1b13mon_f86ce6f6  depot_hub2_mon  1
    d_L1b13mon_fe920684  obj       600
    d_L1b13mon_fe920684  crew_L1a14mon  1
    d_L1b13mon_fe920684  crew_L1b13mon  1
    d_L1b13mon_fe920684  depot_hub2_mon  1
    d_L1b14mon_01dc1d05  obj       667
    d_L1b14mon_01dc1d05  crew_L1a15mon  1
    d_L1b14mon_01dc1d05  crew_L1b14mon  1
    d_L1b14mon_01dc1d05  crew_L1b17mon  1
    d_L1b14mon_01dc1d05  depot_hub2_mon  1
    d_L1b14mon_0bc72694  obj       600
    d_L1b14mon_0bc72694  crew_L1a15mon  1
    d_L1b14mon_0bc72694  crew_L1b14mon  1
    d_L1b14mon_0bc72694  depot_hub2_mon  1
    d_L1b14mon_47aea25b  obj       629
    d_L1b14mon_47aea25b  crew_L1b14mon  1
    d_L1b14mon_47aea25b  depot_hub1_mon  1
    d_L1b14mon_5bf365a5  obj       600
    d_L1b14mon_5bf365a5  crew_L1a16mon  1
    d_L1b14mon_5bf365a5  crew_L1b14mon  1
    d_L1b14mon_5bf365a5  depot_hub2_mon  1
    d_L1b14mon_b3d539c4  obj       667
    d_L1b14mon_b3d539c4  crew_L1a16mon  1
    d_L1b14mon_b3d539c4  crew_L1b14mon  1
    d_L1b14mon_b3d539c4  crew_L1b17mon  1
    d_L1b14mon_b3d539c4  depot_hub2_mon  1
    d_L1b14mon_e1c0dcba  obj       658
    d_L1b14mon_e1c0dcba  crew_L1b14mon  1
    d_L1b14mon_e1c0dcba  crew_L3a13mon  1
    d_L1b14mon_e1c0dcba  depot_hub2_mon  1
    d_L1b14mon_e2fb7394  obj       658
    d_L1b14mon_e2fb7394  crew_L1a16mon  1
    d_L1b14mon_e2fb7394  crew_L1b14mon  1
    d_L1b14mon_e2fb7394  depot_hub1_mon  1
    d_L1b14mon_ea0cafea  obj       641
    d_L1b14mon_ea0cafea  crew_L1a17mon  1
    d_L1b14mon_ea0cafea  crew_L1b14mon  1
    d_L1b14mon_ea0cafea  depot_hub2_mon  1
    d_L1b14mon_efd5255a  obj       629
    d_L1b14mon_efd5255a  crew_L1b14mon  1
    d_L1b14mon_efd5255a  depot_hub2_mon  1
    d_L1b15mon_4001646b  obj       629
    d_L1b15mon_4001646b  crew_L1b15mon  1
    d_L1b15mon_4001646b  depot_hub2_mon  1
    d_L1b15mon_4cf5f12b  obj       641
    d_L1b15mon_4cf5f12b  crew_L1a17mon  1
    d_L1b15mon_4cf5f12b  crew_L1b15mon  1
    d_L1b15mon_4cf5f12b  depot_hub2_mon  1
    d_L1b15mon_eef5fcca  obj       710
    d_L1b15mon_eef5fcca  crew_L1b15mon  1
    d_L1b15mon_eef5fcca  crew_L3a14mon  1
    d_L1b15mon_eef5fcca  depot_hub2_mon  1
    d_L1b15mon_f782634a  obj       629
    d_L1b15mon_f782634a  crew_L1b15mon  1
    d_L1b15mon_f782634a  depot_hub1_mon  1
    d_L1b16mon_067fd7c4  obj       629
    d_L1b16mon_067fd7c4  crew_L1b16mon  1
    d_L1b16mon_067fd7c4  depot_hub2_mon  1
    d_L1b16mon_1096f145  obj       699
    d_L1b16mon_1096f145  crew_L1a17mon  1
    d_L1b16mon_1096f145  crew_L1b16mon  1
    d_L1b16mon_1096f145  depot_hub1_mon  1
    d_L1b16mon_63e136e5  obj       629
    d_L1b16mon_63e136e5  crew_L1b16mon  1
    d_L1b16mon_63e136e5  depot_hub1_mon  1
    d_L1b16mon_b296fce4  obj       718
    d_L1b16mon_b296fce4  crew_L1b16mon  1
    d_L1b16mon_b296fce4  crew_L3a14mon  1
    d_L1b16mon_b296fce4  depot_hub1_mon  1
    d_L1b17mon_56ac16d5  obj       667
    d_L1b17mon_56ac16d5  crew_L1b17mon  1
    d_L1b17mon_56ac16d5  depot_hub2_mon  1
    d_L1b1mon_1678e8e4  obj       630
    d_L1b1mon_1678e8e4  crew_L1b1mon  1
    d_L1b1mon_1678e8e4  depot_hub1_mon  1
    d_L1b1mon_249cd832  obj       804
    d_L1b1mon_249cd832  crew_L1a3mon  1
    d_L1b1mon_249cd832  crew_L1b1mon  1
    d_L1b1mon_249cd832  crew_L1b5mon  1
    d_L1b1mon_249cd832  crew_L3a5mon  1
    d_L1b1mon_249cd832  crew_L3b7mon  1
    d_L1b1mon_249cd832  depot_hub2_mon  1
    d_L1b1mon_27ab5048  obj       800
    d_L1b1mon_27ab5048  crew_L1a7mon  1
    d_L1b1mon_27ab5048  crew_L1b1mon  1
    d_L1b1mon_27ab5048  crew_L1b8mon  1
    d_L1b1mon_27ab5048  crew_L3a2mon  1
    d_L1b1mon_27ab5048  crew_L3b5mon  1
    d_L1b1mon_27ab5048  depot_hub2_mon  1
    d_L1b1mon_31b0db52  obj       668
    d_L1b1mon_31b0db52  crew_L1b1mon  1
    d_L1b1mon_31b0db52  crew_L3a4mon  1
    d_L1b1mon_31b0db52  depot_hub2_mon  1
    d_L1b1mon_39cddb70  obj       651
    d_L1b1mon_39cddb70  crew_L1a4mon  1
    d_L1b1mon_39cddb70  crew_L1b1mon  1
    d_L1b1mon_39cddb70  crew_L1b6mon  1
    d_L1b1mon_39cddb70  depot_hub2_mon  1
    d_L1b1mon_3afb6a4f  obj       833
    d_L1b1mon_3afb6a4f  crew_L1a5mon  1
    d_L1b1mon_3afb6a4f  crew_L1b1mon  1
    d_L1b1mon_3afb6a4f  crew_L1b7mon  1
    d_L1b1mon_3afb6a4f  crew_L3a6mon  1
    d_L1b1mon_3afb6a4f  depot_hub2_mon  1
    d_L1b1mon_3deb9ae1  obj       744
    d_L1b1mon_3deb9ae1  crew_L1a8mon  1
    d_L1b1mon_3deb9ae1  crew_L1b1mon  1
    d_L1b1mon_3deb9ae1  crew_L3a2mon  1
    d_L1b1mon_3deb9ae1  crew_L3b5mon  1
    d_L1b1mon_3deb9ae1  depot_hub2_mon  1
    d_L1b1mon_3eff0c5e  obj       833
    d_L1b1mon_3eff0c5e  crew_L1a6mon  1
    d_L1b1mon_3eff0c5e  crew_L1b1mon  1
    d_L1b1mon_3eff0c5e  crew_L1b7mon  1
    d_L1b1mon_3eff0c5e  crew_L3a2mon  1
    d_L1b1mon_3eff0c5e  crew_L3a6mon  1
    d_L1b1mon_3eff0c5e  crew_L3b4mon  1
    d_L1b1mon_3eff0c5e  depot_hub2_mon  1
    d_L1b1mon_41bbeefb  obj       804
    d_L1b1mon_41bbeefb  crew_L1b1mon  1
    d_L1b1mon_41bbeefb  crew_L3a2mon  1
    d_L1b1mon_41bbeefb  crew_L3a4mon  1
    d_L1b1mon_41bbeefb  crew_L3b4mon  1
    d_L1b1mon_41bbeefb  crew_L3b7mon  1
    d_L1b1mon_41bbeefb  depot_hub1_mon  1
    d_L1b1mon_4739b32c  obj       787
    d_L1b1mon_4739b32c  crew_L1a9mon  1
    d_L1b1mon_4739b32c  crew_L1b1mon  1
    d_L1b1mon_4739b32c  crew_L3a3mon  1
    d_L1b1mon_4739b32c  crew_L3b6mon  1
    d_L1b1mon_4739b32c  depot_hub2_mon  1
    d_L1b1mon_5636ddcd  obj       800
    d_L1b1mon_5636ddcd  crew_L1a3mon  1
    d_L1b1mon_5636ddcd  crew_L1a7mon  1
    d_L1b1mon_5636ddcd  crew_L1b1mon  1
    d_L1b1mon_5636ddcd  crew_L1b4mon  1
    d_L1b1mon_5636ddcd  crew_L1b8mon  1
    d_L1b1mon_5636ddcd  depot_hub2_mon  1
    d_L1b1mon_5ef7ea05  obj       630
    d_L1b1mon_5ef7ea05  crew_L1b1mon  1
    d_L1b1mon_5ef7ea05  depot_hub2_mon  1
    d_L1b1mon_6a160466  obj       601
    d_L1b1mon_6a160466  crew_L1a4mon  1
    d_L1b1mon_6a160466  crew_L1b1mon  1
    d_L1b1mon_6a160466  depot_hub2_mon  1
    d_L1b1mon_6f0b1dde  obj       863
    d_L1b1mon_6f0b1dde  crew_L1a4mon  1
    d_L1b1mon_6f0b1dde  crew_L1a8mon  1
    d_L1b1mon_6f0b1dde  crew_L1b1mon  1
    d_L1b1mon_6f0b1dde  crew_L1b6mon  1
    d_L1b1mon_6f0b1dde  crew_L1b9mon  1
    d_L1b1mon_6f0b1dde  depot_hub2_mon  1
    d_L1b1mon_755bbb65  obj       863
    d_L1b1mon_755bbb65  crew_L1a4mon  1
    d_L1b1mon_755bbb65  crew_L1b1mon  1
    d_L1b1mon_755bbb65  crew_L1b9mon  1
    d_L1b1mon_755bbb65  crew_L2a3mon  1
    d_L1b1mon_755bbb65  crew_L2b4mon  1
    d_L1b1mon_755bbb65  depot_hub2_mon  1
    d_L1b1mon_77bb51fb  obj       843
    d_L1b1mon_77bb51fb  crew_L1a3mon  1
    d_L1b1mon_77bb51fb  crew_L1b1mon  1
    d_L1b1mon_77bb51fb  crew_L1b6mon  1
    d_L1b1mon_77bb51fb  crew_L3a7mon  1
    d_L1b1mon_77bb51fb  depot_hub2_mon  1
    d_L1b1mon_804383f2  obj       713
    d_L1b1mon_804383f2  crew_L1a3mon  1
    d_L1b1mon_804383f2  crew_L1a6mon  1
    d_L1b1mon_804383f2  crew_L1b1mon  1
    d_L1b1mon_804383f2  crew_L1b5mon  1
    d_L1b1mon_804383f2  crew_L2a4mon  1
    d_L1b1mon_804383f2  depot_hub2_mon  1
    d_L1b1mon_87645614  obj       804
    d_L1b1mon_87645614  crew_L1b1mon  1
    d_L1b1mon_87645614  crew_L3a2mon  1
    d_L1b1mon_87645614  crew_L3a5mon  1
    d_L1b1mon_87645614  crew_L3b4mon  1
    d_L1b1mon_87645614  crew_L3b7mon  1
    d_L1b1mon_87645614  depot_hub1_mon  1
    d_L1b1mon_8b9f9f0c  obj       705
    d_L1b1mon_8b9f9f0c  crew_L1a4mon  1
    d_L1b1mon_8b9f9f0c  crew_L1b1mon  1
    d_L1b1mon_8b9f9f0c  crew_L2a3mon  1
    d_L1b1mon_8b9f9f0c  crew_L2b4mon  1
    d_L1b1mon_8b9f9f0c  depot_hub2_mon  1
    d_L1b1mon_8ea7caec  obj       746
    d_L1b1mon_8ea7caec  crew_L1a3mon  1
    d_L1b1mon_8ea7caec  crew_L1a6mon  1
    d_L1b1mon_8ea7caec  crew_L1b1mon  1
    d_L1b1mon_8ea7caec  crew_L1b4mon  1
    d_L1b1mon_8ea7caec  crew_L2a4mon  1
    d_L1b1mon_8ea7caec  crew_L2b5mon  1
    d_L1b1mon_8ea7caec  depot_hub2_mon  1
    d_L1b1mon_91585d30  obj       659
    d_L1b1mon_91585d30  crew_L1b1mon  1
    d_L1b1mon_91585d30  crew_L3a2mon  1
    d_L1b1mon_91585d30  depot_hub2_mon  1
    d_L1b1mon_94dbb7f2  obj       863
    d_L1b1mon_94dbb7f2  crew_L1a5mon  1
    d_L1b1mon_94dbb7f2  crew_L1b1mon  1
    d_L1b1mon_94dbb7f2  crew_L1b9mon  1
    d_L1b1mon_94dbb7f2  crew_L2a4mon  1
    d_L1b1mon_94dbb7f2  crew_L2b5mon  1
    d_L1b1mon_94dbb7f2  crew_L3a2mon  1
    d_L1b1mon_94dbb7f2  crew_L3b4mon  1
    d_L1b1mon_94dbb7f2  depot_hub2_mon  1
    d_L1b1mon_9b21f2ba  obj       804
    d_L1b1mon_9b21f2ba  crew_L1b1mon  1
    d_L1b1mon_9b21f2ba  crew_L3a4mon  1
    d_L1b1mon_9b21f2ba  crew_L3b7mon  1
    d_L1b1mon_9b21f2ba  depot_hub2_mon  1
    d_L1b1mon_a36b963f  obj       863
    d_L1b1mon_a36b963f  crew_L1a3mon  1
    d_L1b1mon_a36b963f  crew_L1a6mon  1
    d_L1b1mon_a36b963f  crew_L1a8mon  1
    d_L1b1mon_a36b963f  crew_L1b1mon  1
    d_L1b1mon_a36b963f  crew_L1b4mon  1
    d_L1b1mon_a36b963f  crew_L1b7mon  1
    d_L1b1mon_a36b963f  crew_L1b9mon  1
    d_L1b1mon_a36b963f  depot_hub2_mon  1
    d_L1b1mon_a8a406e8  obj       863
    d_L1b1mon_a8a406e8  crew_L1a5mon  1
    d_L1b1mon_a8a406e8  crew_L1a8mon  1
    d_L1b1mon_a8a406e8  crew_L1b1mon  1
    d_L1b1mon_a8a406e8  crew_L1b7mon  1
    d_L1b1mon_a8a406e8  crew_L1b9mon  1
    d_L1b1mon_a8a406e8  depot_hub2_mon  1
    d_L1b1mon_aae903bc  obj       833
    d_L1b1mon_aae903bc  crew_L1b1mon  1
    d_L1b1mon_aae903bc  crew_L3a2mon  1
    d_L1b1mon_aae903bc  crew_L3a6mon  1
    d_L1b1mon_aae903bc  crew_L3b4mon  1
    d_L1b1mon_aae903bc  depot_hub2_mon  1
    d_L1b1mon_b7082158  obj       800
    d_L1b1mon_b7082158  crew_L1a6mon  1
    d_L1b1mon_b7082158  crew_L1b1mon  1
    d_L1b1mon_b7082158  crew_L1b8mon  1
    d_L1b1mon_b7082158  crew_L3a2mon  1
    d_L1b1mon_b7082158  crew_L3b4mon  1
    d_L1b1mon_b7082158  depot_hub2_mon  1
    d_L1b1mon_ba424377  obj       601
    d_L1b1mon_ba424377  crew_L1a3mon  1
    d_L1b1mon_ba424377  crew_L1b1mon  1
    d_L1b1mon_ba424377  depot_hub2_mon  1
    d_L1b1mon_c117bb6c  obj       804
    d_L1b1mon_c117bb6c  crew_L1a3mon  1
    d_L1b1mon_c117bb6c  crew_L1b1mon  1
    d_L1b1mon_c117bb6c  crew_L1b4mon  1
    d_L1b1mon_c117bb6c  crew_L3a4mon  1
    d_L1b1mon_c117bb6c  crew_L3b7mon  1
    d_L1b1mon_c117bb6c  depot_hub2_mon  1
    d_L1b1mon_d4f1c8b3  obj       860
    d_L1b1mon_d4f1c8b3  crew_L1a8mon  1
    d_L1b1mon_d4f1c8b3  crew_L1b1mon  1
    d_L1b1mon_d4f1c8b3  crew_L3a4mon  1
    d_L1b1mon_d4f1c8b3  crew_L3b6mon  1
    d_L1b1mon_d4f1c8b3  depot_hub1_mon  1
    d_L1b1mon_d938c911  obj       601
    d_L1b1mon_d938c911  crew_L1a5mon  1
    d_L1b1mon_d938c911  crew_L1b1mon  1
    d_L1b1mon_d938c911  depot_hub2_mon  1
    d_L1b1mon_e1d39782  obj       630
    d_L1b1mon_e1d39782  crew_L1a3mon  1
    d_L1b1mon_e1d39782  crew_L1b1mon  1
    d_L1b1mon_e1d39782  crew_L1b5mon  1
    d_L1b1mon_e1d39782  depot_hub2_mon  1
    d_L1b1mon_e39e06c5  obj       863
    d_L1b1mon_e39e06c5  crew_L1a3mon  1
    d_L1b1mon_e39e06c5  crew_L1b1mon  1
    d_L1b1mon_e39e06c5  crew_L1b9mon  1
    d_L1b1mon_e39e06c5  crew_L2a3mon  1
    d_L1b1mon_e39e06c5  crew_L2b4mon  1
    d_L1b1mon_e39e06c5  depot_hub1_mon  1
    d_L1b1mon_e6a425d5  obj       804
    d_L1b1mon_e6a425d5  crew_L1b1mon  1
    d_L1b1mon_e6a425d5  crew_L3a2mon  1
    d_L1b1mon_e6a425d5  crew_L3a5mon  1
    d_L1b1mon_e6a425d5  crew_L3b4mon  1
    d_L1b1mon_e6a425d5  crew_L3b7mon  1
    d_L1b1mon_e6a425d5  depot_hub2_mon  1
    d_L1b1mon_eed2cd4d  obj       843
    d_L1b1mon_eed2cd4d  crew_L1a6mon  1
    d_L1b1mon_eed2cd4d  crew_L1b1mon  1
    d_L1b1mon_eed2cd4d  crew_L1b7mon  1
    d_L1b1mon_eed2cd4d  crew_L3a2mon  1
    d_L1b1mon_eed2cd4d  crew_L3a7mon  1
    d_L1b1mon_eed2cd4d  crew_L3b4mon  1
    d_L1b1mon_eed2cd4d  depot_hub2_mon  1
    d_L1b1mon_f38a8289  obj       863
    d_L1b1mon_f38a8289  crew_L1a8mon  1
    d_L1b1mon_f38a8289  crew_L1b1mon  1
    d_L1b1mon_f38a8289  crew_L1b9mon  1
    d_L1b1mon_f38a8289  crew_L3a2mon  1
    d_L1b1mon_f38a8289  crew_L3b6mon  1
    d_L1b1mon_f38a8289  depot_hub2_mon  1
    d_L1b1mon_f88351db  obj       804
    d_L1b1mon_f88351db  crew_L1b1mon  1
    d_L1b1mon_f88351db  crew_L3a3mon  1
    d_L1b1mon_f88351db  crew_L3b7mon  1
    d_L1b1mon_f88351db  depot_hub2_mon  1
    d_L1b2mon_05f3089f  obj       801
    d_L1b2mon_05f3089f  crew_L1a10mon  1
    d_L1b2mon_05f3089f  crew_L1b2mon  1
    d_L1b2mon_05f3089f  crew_L3a5mon  1
    d_L1b2mon_05f3089f  crew_L3b7mon  1
    d_L1b2mon_05f3089f  depot_hub2_mon  1
    d_L1b2mon_1919c9f6  obj       801
    d_L1b2mon_1919c9f6  crew_L1a3mon  1
    d_L1b2mon_1919c9f6  crew_L1a10mon  1
    d_L1b2mon_1919c9f6  crew_L1b2mon  1
    d_L1b2mon_1919c9f6  crew_L1b4mon  1
    d_L1b2mon_1919c9f6  crew_L3a4mon  1
    d_L1b2mon_1919c9f6  crew_L3b7mon  1
    d_L1b2mon_1919c9f6  depot_hub2_mon  1
    d_L1b2mon_26fe4e56  obj       883
    d_L1b2mon_26fe4e56  crew_L1a8mon  1
    d_L1b2mon_26fe4e56  crew_L1b2mon  1
    d_L1b2mon_26fe4e56  crew_L2a5mon  1
    d_L1b2mon_26fe4e56  crew_L3a4mon  1
    d_L1b2mon_26fe4e56  crew_L3b6mon  1
    d_L1b2mon_26fe4e56  depot_hub1_mon  1
    d_L1b2mon_27624b48  obj       805
    d_L1b2mon_27624b48  crew_L1a8mon  1
    d_L1b2mon_27624b48  crew_L1b2mon  1
    d_L1b2mon_27624b48  crew_L1b9mon  1
    d_L1b2mon_27624b48  crew_L3a3mon  1
    d_L1b2mon_27624b48  crew_L3b5mon  1
    d_L1b2mon_27624b48  depot_hub2_mon  1
    d_L1b2mon_29396bb7  obj       830
    d_L1b2mon_29396bb7  crew_L1b2mon  1
    d_L1b2mon_29396bb7  crew_L3a5mon  1
    d_L1b2mon_29396bb7  crew_L3b8mon  1
    d_L1b2mon_29396bb7  depot_hub2_mon  1
    d_L1b2mon_2b18ce98  obj       817
    d_L1b2mon_2b18ce98  crew_L1a3mon  1
    d_L1b2mon_2b18ce98  crew_L1b2mon  1
    d_L1b2mon_2b18ce98  crew_L2a3mon  1
    d_L1b2mon_2b18ce98  crew_L2a5mon  1
    d_L1b2mon_2b18ce98  crew_L2b4mon  1
    d_L1b2mon_2b18ce98  depot_hub2_mon  1
    d_L1b2mon_2caf7012  obj       814
    d_L1b2mon_2caf7012  crew_L1a3mon  1
    d_L1b2mon_2caf7012  crew_L1a5mon  1
    d_L1b2mon_2caf7012  crew_L1b2mon  1
    d_L1b2mon_2caf7012  crew_L1b4mon  1
    d_L1b2mon_2caf7012  crew_L2a5mon  1
    d_L1b2mon_2caf7012  crew_L2b6mon  1
    d_L1b2mon_2caf7012  depot_hub2_mon  1
    d_L1b2mon_2db6d27a  obj       805
    d_L1b2mon_2db6d27a  crew_L1a6mon  1
    d_L1b2mon_2db6d27a  crew_L1a8mon  1
    d_L1b2mon_2db6d27a  crew_L1b2mon  1
    d_L1b2mon_2db6d27a  crew_L1b7mon  1
    d_L1b2mon_2db6d27a  crew_L1b9mon  1
    d_L1b2mon_2db6d27a  depot_hub2_mon  1
    d_L1b2mon_55af0060  obj       805
    d_L1b2mon_55af0060  crew_L1a5mon  1
    d_L1b2mon_55af0060  crew_L1b2mon  1
    d_L1b2mon_55af0060  crew_L1b9mon  1
    d_L1b2mon_55af0060  crew_L2a4mon  1
    d_L1b2mon_55af0060  crew_L2b5mon  1
    d_L1b2mon_55af0060  depot_hub1_mon  1
    d_L1b2mon_66dae022  obj       801
    d_L1b2mon_66dae022  crew_L1a6mon  1
    d_L1b2mon_66dae022  crew_L1a10mon  1
    d_L1b2mon_66dae022  crew_L1b2mon  1
    d_L1b2mon_66dae022  crew_L1b8mon  1
    d_L1b2mon_66dae022  depot_hub2_mon  1
    d_L1b2mon_77facac9  obj       814
    d_L1b2mon_77facac9  crew_L1a4mon  1
    d_L1b2mon_77facac9  crew_L1b2mon  1
    d_L1b2mon_77facac9  crew_L2a4mon  1
    d_L1b2mon_77facac9  crew_L2a5mon  1
    d_L1b2mon_77facac9  crew_L2b5mon  1
    d_L1b2mon_77facac9  crew_L2b6mon  1
    d_L1b2mon_77facac9  depot_hub2_mon  1
    d_L1b2mon_7acad900  obj       801
    d_L1b2mon_7acad900  crew_L1a10mon  1
    d_L1b2mon_7acad900  crew_L1b2mon  1
    d_L1b2mon_7acad900  crew_L3a4mon  1
    d_L1b2mon_7acad900  crew_L3b7mon  1
    d_L1b2mon_7acad900  depot_hub2_mon  1
    d_L1b2mon_809cb677  obj       814
    d_L1b2mon_809cb677  crew_L1a8mon  1
    d_L1b2mon_809cb677  crew_L1b2mon  1
    d_L1b2mon_809cb677  crew_L2a5mon  1
    d_L1b2mon_809cb677  crew_L2b6mon  1
    d_L1b2mon_809cb677  crew_L3a4mon  1
    d_L1b2mon_809cb677  crew_L3b6mon  1
    d_L1b2mon_809cb677  depot_hub2_mon  1
    d_L1b2mon_8b8a241b  obj       801
    d_L1b2mon_8b8a241b  crew_L1a3mon  1
    d_L1b2mon_8b8a241b  crew_L1a10mon  1
    d_L1b2mon_8b8a241b  crew_L1b2mon  1
    d_L1b2mon_8b8a241b  crew_L1b6mon  1
    d_L1b2mon_8b8a241b  depot_hub2_mon  1
    d_L1b2mon_8f9819bf  obj       801
    d_L1b2mon_8f9819bf  crew_L1a10mon  1
    d_L1b2mon_8f9819bf  crew_L1b2mon  1
    d_L1b2mon_8f9819bf  crew_L3a3mon  1
    d_L1b2mon_8f9819bf  crew_L3b5mon  1
    d_L1b2mon_8f9819bf  depot_hub2_mon  1
    d_L1b2mon_980d91d6  obj       814
    d_L1b2mon_980d91d6  crew_L1a7mon  1
    d_L1b2mon_980d91d6  crew_L1b2mon  1
    d_L1b2mon_980d91d6  crew_L2a5mon  1
    d_L1b2mon_980d91d6  crew_L2b6mon  1
    d_L1b2mon_980d91d6  crew_L3a3mon  1
    d_L1b2mon_980d91d6  crew_L3b5mon  1
    d_L1b2mon_980d91d6  depot_hub2_mon  1
    d_L1b2mon_98529d70  obj       632
    d_L1b2mon_98529d70  crew_L1a3mon  1
    d_L1b2mon_98529d70  crew_L1b2mon  1
    d_L1b2mon_98529d70  crew_L2a3mon  1
    d_L1b2mon_98529d70  depot_hub2_mon  1
    d_L1b2mon_9902d574  obj       830
    d_L1b2mon_9902d574  crew_L1a6mon  1
    d_L1b2mon_9902d574  crew_L1b2mon  1
    d_L1b2mon_9902d574  crew_L1b7mon  1
    d_L1b2mon_9902d574  crew_L3a6mon  1
    d_L1b2mon_9902d574  crew_L3b8mon  1
    d_L1b2mon_9902d574  depot_hub2_mon  1
    d_L1b2mon_99059b20  obj       658
    d_L1b2mon_99059b20  crew_L1b2mon  1
    d_L1b2mon_99059b20  crew_L3a3mon  1
    d_L1b2mon_99059b20  depot_hub2_mon  1
    d_L1b2mon_9bdaa8c7  obj       746
    d_L1b2mon_9bdaa8c7  crew_L1b2mon  1
    d_L1b2mon_9bdaa8c7  crew_L3a5mon  1
    d_L1b2mon_9bdaa8c7  crew_L3b7mon  1
    d_L1b2mon_9bdaa8c7  depot_hub1_mon  1
    d_L1b2mon_a1bb3741  obj       805
    d_L1b2mon_a1bb3741  crew_L1a5mon  1
    d_L1b2mon_a1bb3741  crew_L1b2mon  1
    d_L1b2mon_a1bb3741  crew_L1b9mon  1
    d_L1b2mon_a1bb3741  crew_L2a4mon  1
    d_L1b2mon_a1bb3741  crew_L2b5mon  1
    d_L1b2mon_a1bb3741  depot_hub2_mon  1
    d_L1b2mon_a75f2fbc  obj       785
    d_L1b2mon_a75f2fbc  crew_L1b2mon  1
    d_L1b2mon_a75f2fbc  crew_L3a3mon  1
    d_L1b2mon_a75f2fbc  crew_L3a7mon  1
    d_L1b2mon_a75f2fbc  crew_L3b5mon  1
    d_L1b2mon_a75f2fbc  depot_hub2_mon  1
    d_L1b2mon_a79a2070  obj       814
    d_L1b2mon_a79a2070  crew_L1a4mon  1
    d_L1b2mon_a79a2070  crew_L1b2mon  1
    d_L1b2mon_a79a2070  crew_L2a4mon  1
    d_L1b2mon_a79a2070  crew_L2b6mon  1
    d_L1b2mon_a79a2070  depot_hub2_mon  1
    d_L1b2mon_acdc3b37  obj       830
    d_L1b2mon_acdc3b37  crew_L1a6mon  1
    d_L1b2mon_acdc3b37  crew_L1b2mon  1
    d_L1b2mon_acdc3b37  crew_L1b7mon  1
    d_L1b2mon_acdc3b37  crew_L3a7mon  1
    d_L1b2mon_acdc3b37  crew_L3b8mon  1
    d_L1b2mon_acdc3b37  depot_hub2_mon  1
    d_L1b2mon_ae26f354  obj       658
    d_L1b2mon_ae26f354  crew_L1a4mon  1
    d_L1b2mon_ae26f354  crew_L1b2mon  1
    d_L1b2mon_ae26f354  depot_hub1_mon  1
    d_L1b2mon_b03d31b0  obj       830
    d_L1b2mon_b03d31b0  crew_L1a3mon  1
    d_L1b2mon_b03d31b0  crew_L1b2mon  1
    d_L1b2mon_b03d31b0  crew_L1b5mon  1
    d_L1b2mon_b03d31b0  crew_L3a5mon  1
    d_L1b2mon_b03d31b0  crew_L3b8mon  1
    d_L1b2mon_b03d31b0  depot_hub2_mon  1
    d_L1b2mon_b55b4cd6  obj       830
    d_L1b2mon_b55b4cd6  crew_L1a5mon  1
    d_L1b2mon_b55b4cd6  crew_L1b2mon  1
    d_L1b2mon_b55b4cd6  crew_L1b7mon  1
    d_L1b2mon_b55b4cd6  crew_L3a7mon  1
    d_L1b2mon_b55b4cd6  crew_L3b8mon  1
    d_L1b2mon_b55b4cd6  depot_hub2_mon  1
    d_L1b2mon_bb16395b  obj       729
    d_L1b2mon_bb16395b  crew_L1a4mon  1
    d_L1b2mon_bb16395b  crew_L1a9mon  1
    d_L1b2mon_bb16395b  crew_L1b2mon  1
    d_L1b2mon_bb16395b  crew_L1b6mon  1
    d_L1b2mon_bb16395b  depot_hub2_mon  1
    d_L1b2mon_c07de9e8  obj       746
    d_L1b2mon_c07de9e8  crew_L1b2mon  1
    d_L1b2mon_c07de9e8  crew_L3a3mon  1
    d_L1b2mon_c07de9e8  crew_L3b7mon  1
    d_L1b2mon_c07de9e8  depot_hub2_mon  1
    d_L1b2mon_c2997324  obj       830
    d_L1b2mon_c2997324  crew_L1b2mon  1
    d_L1b2mon_c2997324  crew_L3a3mon  1
    d_L1b2mon_c2997324  crew_L3a7mon  1
    d_L1b2mon_c2997324  crew_L3b5mon  1
    d_L1b2mon_c2997324  crew_L3b8mon  1
    d_L1b2mon_c2997324  depot_hub1_mon  1
    d_L1b2mon_cf3de58e  obj       785
    d_L1b2mon_cf3de58e  crew_L1a6mon  1
    d_L1b2mon_cf3de58e  crew_L1b2mon  1
    d_L1b2mon_cf3de58e  crew_L1b7mon  1
    d_L1b2mon_cf3de58e  crew_L3a7mon  1
    d_L1b2mon_cf3de58e  depot_hub2_mon  1
    d_L1b2mon_d1437c22  obj       830
    d_L1b2mon_d1437c22  crew_L1a3mon  1
    d_L1b2mon_d1437c22  crew_L1a6mon  1
    d_L1b2mon_d1437c22  crew_L1b2mon  1
    d_L1b2mon_d1437c22  crew_L1b4mon  1
    d_L1b2mon_d1437c22  crew_L1b7mon  1
    d_L1b2mon_d1437c22  crew_L3a6mon  1
    d_L1b2mon_d1437c22  crew_L3b8mon  1
    d_L1b2mon_d1437c22  depot_hub2_mon  1
    d_L1b2mon_d2c28727  obj       814
    d_L1b2mon_d2c28727  crew_L1a5mon  1
    d_L1b2mon_d2c28727  crew_L1b2mon  1
    d_L1b2mon_d2c28727  crew_L2a4mon  1
    d_L1b2mon_d2c28727  crew_L2b6mon  1
    d_L1b2mon_d2c28727  depot_hub2_mon  1
    d_L1b2mon_d2e2b2c2  obj       817
    d_L1b2mon_d2e2b2c2  crew_L1a3mon  1
    d_L1b2mon_d2e2b2c2  crew_L1a5mon  1
    d_L1b2mon_d2e2b2c2  crew_L1b2mon  1
    d_L1b2mon_d2e2b2c2  crew_L1b4mon  1
    d_L1b2mon_d2e2b2c2  crew_L2a5mon  1
    d_L1b2mon_d2e2b2c2  depot_hub2_mon  1
    d_L1b2mon_d8e41060  obj       830
    d_L1b2mon_d8e41060  crew_L1a4mon  1
    d_L1b2mon_d8e41060  crew_L1b2mon  1
    d_L1b2mon_d8e41060  crew_L1b6mon  1
    d_L1b2mon_d8e41060  crew_L3a7mon  1
    d_L1b2mon_d8e41060  crew_L3b8mon  1
    d_L1b2mon_d8e41060  depot_hub2_mon  1
    d_L1b2mon_dc21b548  obj       801
    d_L1b2mon_dc21b548  crew_L1a3mon  1
    d_L1b2mon_dc21b548  crew_L1a10mon  1
    d_L1b2mon_dc21b548  crew_L1b2mon  1
    d_L1b2mon_dc21b548  crew_L1b5mon  1
    d_L1b2mon_dc21b548  crew_L3a5mon  1
    d_L1b2mon_dc21b548  crew_L3b7mon  1
    d_L1b2mon_dc21b548  depot_hub2_mon  1
    d_L1b2mon_ddb08097  obj       805
    d_L1b2mon_ddb08097  crew_L1a3mon  1
    d_L1b2mon_ddb08097  crew_L1b2mon  1
    d_L1b2mon_ddb08097  crew_L1b9mon  1
    d_L1b2mon_ddb08097  crew_L2a3mon  1
    d_L1b2mon_ddb08097  crew_L2b4mon  1
    d_L1b2mon_ddb08097  depot_hub2_mon  1
    d_L1b2mon_e0847b59  obj       805
    d_L1b2mon_e0847b59  crew_L1a8mon  1
    d_L1b2mon_e0847b59  crew_L1b2mon  1
    d_L1b2mon_e0847b59  crew_L1b9mon  1
    d_L1b2mon_e0847b59  crew_L3a3mon  1
    d_L1b2mon_e0847b59  crew_L3b6mon  1
    d_L1b2mon_e0847b59  depot_hub2_mon  1
    d_L1b2mon_e62d37a2  obj       814
    d_L1b2mon_e62d37a2  crew_L1a3mon  1
    d_L1b2mon_e62d37a2  crew_L1a8mon  1
    d_L1b2mon_e62d37a2  crew_L1b2mon  1
    d_L1b2mon_e62d37a2  crew_L1b7mon  1
    d_L1b2mon_e62d37a2  crew_L2a5mon  1
    d_L1b2mon_e62d37a2  crew_L2b6mon  1
    d_L1b2mon_e62d37a2  depot_hub2_mon  1
    d_L1b2mon_f6926118  obj       785
    d_L1b2mon_f6926118  crew_L1a3mon  1
    d_L1b2mon_f6926118  crew_L1a6mon  1
    d_L1b2mon_f6926118  crew_L1b2mon  1
    d_L1b2mon_f6926118  crew_L1b4mon  1
    d_L1b2mon_f6926118  crew_L1b7mon  1
    d_L1b2mon_f6926118  crew_L3a7mon  1
    d_L1b2mon_f6926118  depot_hub2_mon  1
    d_L1b2mon_fb710e0e  obj       683
    d_L1b2mon_fb710e0e  crew_L1b2mon  1
    d_L1b2mon_fb710e0e  crew_L3a5mon  1
    d_L1b2mon_fb710e0e  depot_hub2_mon  1
    d_L1b2mon_fc611128  obj       814
    d_L1b2mon_fc611128  crew_L1a3mon  1
    d_L1b2mon_fc611128  crew_L1b2mon  1
    d_L1b2mon_fc611128  crew_L2a3mon  1
    d_L1b2mon_fc611128  crew_L2a5mon  1
    d_L1b2mon_fc611128  crew_L2b4mon  1
    d_L1b2mon_fc611128  crew_L2b6mon  1
    d_L1b2mon_fc611128  depot_hub2_mon  1
    d_L1b3mon_507930db  obj       826
    d_L1b3mon_507930db  crew_L1a7mon  1
    d_L1b3mon_507930db  crew_L1b3mon  1
    d_L1b3mon_507930db  crew_L1b10mon  1
    d_L1b3mon_507930db  depot_hub2_mon  1
    d_L1b3mon_534a8b0f  obj       658
    d_L1b3mon_534a8b0f  crew_L1b3mon  1
    d_L1b3mon_534a8b0f  crew_L3a5mon  1
    d_L1b3mon_534a8b0f  depot_hub2_mon  1
    d_L1b3mon_72d9bcc0  obj       857
    d_L1b3mon_72d9bcc0  crew_L1a5mon  1
    d_L1b3mon_72d9bcc0  crew_L1b3mon  1
    d_L1b3mon_72d9bcc0  crew_L1b8mon  1
    d_L1b3mon_72d9bcc0  crew_L3a8mon  1
    d_L1b3mon_72d9bcc0  depot_hub2_mon  1
    d_L1b3mon_ebb5c79d  obj       813
    d_L1b3mon_ebb5c79d  crew_L1a11mon  1
    d_L1b3mon_ebb5c79d  crew_L1b3mon  1
    d_L1b3mon_ebb5c79d  crew_L3a4mon  1
    d_L1b3mon_ebb5c79d  crew_L3b6mon  1
    d_L1b3mon_ebb5c79d  depot_hub2_mon  1
    d_L1b3mon_ec9452f4  obj       854
    d_L1b3mon_ec9452f4  crew_L1b3mon  1
    d_L1b3mon_ec9452f4  crew_L3a6mon  1
    d_L1b3mon_ec9452f4  crew_L3b9mon  1
    d_L1b3mon_ec9452f4  depot_hub2_mon  1
    d_L1b3mon_eeaee41b  obj       826
    d_L1b3mon_eeaee41b  crew_L1a8mon  1
    d_L1b3mon_eeaee41b  crew_L1b3mon  1
    d_L1b3mon_eeaee41b  crew_L1b10mon  1
    d_L1b3mon_eeaee41b  crew_L3a4mon  1
    d_L1b3mon_eeaee41b  crew_L3b6mon  1
    d_L1b3mon_eeaee41b  depot_hub1_mon  1
    d_L1b4mon_5225ae2c  obj       895
    d_L1b4mon_5225ae2c  crew_L1b4mon  1
    d_L1b4mon_5225ae2c  crew_L3a6mon  1
    d_L1b4mon_5225ae2c  crew_L3a9mon  1
    d_L1b4mon_5225ae2c  crew_L3b8mon  1
    d_L1b4mon_5225ae2c  depot_hub2_mon  1
    d_L1b4mon_a78198cc  obj       793
    d_L1b4mon_a78198cc  crew_L1a7mon  1
    d_L1b4mon_a78198cc  crew_L1b4mon  1
    d_L1b4mon_a78198cc  crew_L1b10mon  1
    d_L1b4mon_a78198cc  depot_hub2_mon  1
    d_L1b4mon_c0190f08  obj       658
    d_L1b4mon_c0190f08  crew_L1b4mon  1
    d_L1b4mon_c0190f08  crew_L3a5mon  1
    d_L1b4mon_c0190f08  depot_hub2_mon  1
    d_L1b4mon_e074dc9f  obj       895
    d_L1b4mon_e074dc9f  crew_L1b4mon  1
    d_L1b4mon_e074dc9f  crew_L3a7mon  1
    d_L1b4mon_e074dc9f  crew_L3a9mon  1
    d_L1b4mon_e074dc9f  crew_L3b8mon  1
    d_L1b4mon_e074dc9f  depot_hub2_mon  1
    d_L1b4mon_f28375ac  obj       640
    d_L1b4mon_f28375ac  crew_L1a6mon  1
    d_L1b4mon_f28375ac  crew_L1b4mon  1
    d_L1b4mon_f28375ac  crew_L1b8mon  1
    d_L1b4mon_f28375ac  depot_hub1_mon  1
    d_L1b4mon_f7add7dd  obj       818
    d_L1b4mon_f7add7dd  crew_L1a7mon  1
    d_L1b4mon_f7add7dd  crew_L1b4mon  1
    d_L1b4mon_f7add7dd  crew_L1b11mon  1
    d_L1b4mon_f7add7dd  depot_hub2_mon  1
    d_L1b5mon_130681f8  obj       789
    d_L1b5mon_130681f8  crew_L1a9mon  1
    d_L1b5mon_130681f8  crew_L1a12mon  1
    d_L1b5mon_130681f8  crew_L1b5mon  1
    d_L1b5mon_130681f8  crew_L1b10mon  1
    d_L1b5mon_130681f8  depot_hub2_mon  1
    d_L1b5mon_1e46edc1  obj       629
    d_L1b5mon_1e46edc1  crew_L1b5mon  1
    d_L1b5mon_1e46edc1  depot_hub2_mon  1
    d_L1b5mon_42e4027b  obj       789
    d_L1b5mon_42e4027b  crew_L1a12mon  1
    d_L1b5mon_42e4027b  crew_L1b5mon  1
    d_L1b5mon_42e4027b  crew_L3a5mon  1
    d_L1b5mon_42e4027b  crew_L3a8mon  1
    d_L1b5mon_42e4027b  crew_L3b7mon  1
    d_L1b5mon_42e4027b  crew_L3b9mon  1
    d_L1b5mon_42e4027b  depot_hub2_mon  1
    d_L1b5mon_49be8b50  obj       818
    d_L1b5mon_49be8b50  crew_L1a7mon  1
    d_L1b5mon_49be8b50  crew_L1a10mon  1
    d_L1b5mon_49be8b50  crew_L1b5mon  1
    d_L1b5mon_49be8b50  crew_L1b8mon  1
    d_L1b5mon_49be8b50  crew_L2a6mon  1
    d_L1b5mon_49be8b50  crew_L2b7mon  1
    d_L1b5mon_49be8b50  depot_hub2_mon  1
    d_L1b5mon_4e9262cd  obj       811
    d_L1b5mon_4e9262cd  crew_L1a13mon  1
    d_L1b5mon_4e9262cd  crew_L1b5mon  1
    d_L1b5mon_4e9262cd  crew_L3a7mon  1
    d_L1b5mon_4e9262cd  crew_L3b9mon  1
    d_L1b5mon_4e9262cd  depot_hub2_mon  1
    d_L1b5mon_5a8a635f  obj       818
    d_L1b5mon_5a8a635f  crew_L1a9mon  1
    d_L1b5mon_5a8a635f  crew_L1b5mon  1
    d_L1b5mon_5a8a635f  crew_L2a6mon  1
    d_L1b5mon_5a8a635f  crew_L2b7mon  1
    d_L1b5mon_5a8a635f  depot_hub2_mon  1
    d_L1b5mon_5e0da59a  obj       789
    d_L1b5mon_5e0da59a  crew_L1a12mon  1
    d_L1b5mon_5e0da59a  crew_L1b5mon  1
    d_L1b5mon_5e0da59a  crew_L3a7mon  1
    d_L1b5mon_5e0da59a  crew_L3b9mon  1
    d_L1b5mon_5e0da59a  depot_hub2_mon  1
    d_L1b5mon_637adfd1  obj       629
    d_L1b5mon_637adfd1  crew_L1b5mon  1
    d_L1b5mon_637adfd1  crew_L3a5mon  1
    d_L1b5mon_637adfd1  crew_L3b7mon  1
    d_L1b5mon_637adfd1  depot_hub2_mon  1
    d_L1b5mon_650031bd  obj       838
    d_L1b5mon_650031bd  crew_L1b5mon  1
    d_L1b5mon_650031bd  crew_L3a5mon  1
    d_L1b5mon_650031bd  crew_L3a9mon  1
    d_L1b5mon_650031bd  crew_L3b7mon  1
    d_L1b5mon_650031bd  depot_hub2_mon  1
    d_L1b5mon_798de701  obj       811
    d_L1b5mon_798de701  crew_L1a7mon  1
    d_L1b5mon_798de701  crew_L1a13mon  1
    d_L1b5mon_798de701  crew_L1b5mon  1
    d_L1b5mon_798de701  crew_L1b10mon  1
    d_L1b5mon_798de701  depot_hub2_mon  1
    d_L1b5mon_916e3281  obj       816
    d_L1b5mon_916e3281  crew_L1b5mon  1
    d_L1b5mon_916e3281  crew_L3a7mon  1
    d_L1b5mon_916e3281  crew_L3b10mon  1
    d_L1b5mon_916e3281  depot_hub1_mon  1
    d_L1b5mon_94e90604  obj       600
    d_L1b5mon_94e90604  crew_L1a6mon  1
    d_L1b5mon_94e90604  crew_L1b5mon  1
    d_L1b5mon_94e90604  depot_hub2_mon  1
    d_L1b5mon_9c4a86dc  obj       736
    d_L1b5mon_9c4a86dc  crew_L1a7mon  1
    d_L1b5mon_9c4a86dc  crew_L1b5mon  1
    d_L1b5mon_9c4a86dc  crew_L1b10mon  1
    d_L1b5mon_9c4a86dc  depot_hub1_mon  1
    d_L1b5mon_bdfc5046  obj       789
    d_L1b5mon_bdfc5046  crew_L1a6mon  1
    d_L1b5mon_bdfc5046  crew_L1a12mon  1
    d_L1b5mon_bdfc5046  crew_L1b5mon  1
    d_L1b5mon_bdfc5046  crew_L1b8mon  1
    d_L1b5mon_bdfc5046  crew_L3a8mon  1
    d_L1b5mon_bdfc5046  crew_L3b9mon  1
    d_L1b5mon_bdfc5046  depot_hub2_mon  1
    d_L1b5mon_ce115f02  obj       671
    d_L1b5mon_ce115f02  crew_L1b5mon  1
    d_L1b5mon_ce115f02  crew_L3a7mon  1
    d_L1b5mon_ce115f02  crew_L3b8mon  1
    d_L1b5mon_ce115f02  depot_hub2_mon  1
    d_L1b5mon_ce6a92ab  obj       658
    d_L1b5mon_ce6a92ab  crew_L1b5mon  1
    d_L1b5mon_ce6a92ab  crew_L3a7mon  1
    d_L1b5mon_ce6a92ab  depot_hub2_mon  1
    d_L1b5mon_f13103ac  obj       811
    d_L1b5mon_f13103ac  crew_L1a13mon  1
    d_L1b5mon_f13103ac  crew_L1b5mon  1
    d_L1b5mon_f13103ac  crew_L3a7mon  1
    d_L1b5mon_f13103ac  crew_L3b10mon  1
    d_L1b5mon_f13103ac  depot_hub2_mon  1
    d_L1b5mon_fa894531  obj       818
    d_L1b5mon_fa894531  crew_L1a7mon  1
    d_L1b5mon_fa894531  crew_L1b5mon  1
    d_L1b5mon_fa894531  crew_L2a6mon  1
    d_L1b5mon_fa894531  crew_L2b7mon  1
    d_L1b5mon_fa894531  depot_hub2_mon  1
    d_L1b6mon_0224c27b  obj       816
    d_L1b6mon_0224c27b  crew_L1a9mon  1
    d_L1b6mon_0224c27b  crew_L1a14mon  1
    d_L1b6mon_0224c27b  crew_L1b6mon  1
    d_L1b6mon_0224c27b  crew_L1b12mon  1
    d_L1b6mon_0224c27b  depot_hub2_mon  1
    d_L1b6mon_0312412c  obj       744
    d_L1b6mon_0312412c  crew_L1a9mon  1
    d_L1b6mon_0312412c  crew_L1a13mon  1
    d_L1b6mon_0312412c  crew_L1b6mon  1
    d_L1b6mon_0312412c  crew_L1b10mon  1
    d_L1b6mon_0312412c  depot_hub2_mon  1
    d_L1b6mon_03bcffa1  obj       828
    d_L1b6mon_03bcffa1  crew_L1b6mon  1
    d_L1b6mon_03bcffa1  crew_L3a7mon  1
    d_L1b6mon_03bcffa1  crew_L3a9mon  1
    d_L1b6mon_03bcffa1  crew_L3b8mon  1
    d_L1b6mon_03bcffa1  crew_L3b11mon  1
    d_L1b6mon_03bcffa1  depot_hub2_mon  1
    d_L1b6mon_07fb8e0c  obj       861
    d_L1b6mon_07fb8e0c  crew_L1a9mon  1
    d_L1b6mon_07fb8e0c  crew_L1b6mon  1
    d_L1b6mon_07fb8e0c  crew_L1b11mon  1
    d_L1b6mon_07fb8e0c  crew_L3a10mon  1
    d_L1b6mon_07fb8e0c  depot_hub2_mon  1
    d_L1b6mon_1174f5f3  obj       826
    d_L1b6mon_1174f5f3  crew_L1a11mon  1
    d_L1b6mon_1174f5f3  crew_L1b6mon  1
    d_L1b6mon_1174f5f3  crew_L2a7mon  1
    d_L1b6mon_1174f5f3  crew_L3a7mon  1
    d_L1b6mon_1174f5f3  crew_L3b8mon  1
    d_L1b6mon_1174f5f3  depot_hub2_mon  1
    d_L1b6mon_1528985f  obj       826
    d_L1b6mon_1528985f  crew_L1a7mon  1
    d_L1b6mon_1528985f  crew_L1a11mon  1
    d_L1b6mon_1528985f  crew_L1b6mon  1
    d_L1b6mon_1528985f  crew_L1b9mon  1
    d_L1b6mon_1528985f  crew_L2a7mon  1
    d_L1b6mon_1528985f  depot_hub2_mon  1
    d_L1b6mon_1614892d  obj       715
    d_L1b6mon_1614892d  crew_L1a9mon  1
    d_L1b6mon_1614892d  crew_L1b6mon  1
    d_L1b6mon_1614892d  crew_L2a6mon  1
    d_L1b6mon_1614892d  depot_hub2_mon  1
    d_L1b6mon_35bf5279  obj       700
    d_L1b6mon_35bf5279  crew_L1b6mon  1
    d_L1b6mon_35bf5279  crew_L3a8mon  1
    d_L1b6mon_35bf5279  depot_hub2_mon  1
    d_L1b6mon_38b6564f  obj       860
    d_L1b6mon_38b6564f  crew_L1a13mon  1
    d_L1b6mon_38b6564f  crew_L1b6mon  1
    d_L1b6mon_38b6564f  crew_L3a8mon  1
    d_L1b6mon_38b6564f  crew_L3b10mon  1
    d_L1b6mon_38b6564f  depot_hub1_mon  1
    d_L1b6mon_47d0dc3d  obj       897
    d_L1b6mon_47d0dc3d  crew_L1b6mon  1
    d_L1b6mon_47d0dc3d  crew_L3a7mon  1
    d_L1b6mon_47d0dc3d  crew_L3a11mon  1
    d_L1b6mon_47d0dc3d  crew_L3b10mon  1
    d_L1b6mon_47d0dc3d  depot_hub2_mon  1
    d_L1b6mon_4a844a53  obj       861
    d_L1b6mon_4a844a53  crew_L1a8mon  1
    d_L1b6mon_4a844a53  crew_L1b6mon  1
    d_L1b6mon_4a844a53  crew_L1b11mon  1
    d_L1b6mon_4a844a53  crew_L3a10mon  1
    d_L1b6mon_4a844a53  depot_hub2_mon  1
    d_L1b6mon_4d4eb18a  obj       722
    d_L1b6mon_4d4eb18a  crew_L1a12mon  1
    d_L1b6mon_4d4eb18a  crew_L1b6mon  1
    d_L1b6mon_4d4eb18a  crew_L3a6mon  1
    d_L1b6mon_4d4eb18a  crew_L3b9mon  1
    d_L1b6mon_4d4eb18a  depot_hub2_mon  1
    d_L1b6mon_5180083e  obj       860
    d_L1b6mon_5180083e  crew_L1a13mon  1
    d_L1b6mon_5180083e  crew_L1b6mon  1
    d_L1b6mon_5180083e  crew_L3a7mon  1
    d_L1b6mon_5180083e  crew_L3b10mon  1
    d_L1b6mon_5180083e  depot_hub1_mon  1
    d_L1b6mon_580b8085  obj       828
    d_L1b6mon_580b8085  crew_L1b6mon  1
    d_L1b6mon_580b8085  crew_L3a8mon  1
    d_L1b6mon_580b8085  crew_L3b11mon  1
    d_L1b6mon_580b8085  depot_hub2_mon  1
    d_L1b6mon_5b907a5f  obj       744
    d_L1b6mon_5b907a5f  crew_L1a13mon  1
    d_L1b6mon_5b907a5f  crew_L1b6mon  1
    d_L1b6mon_5b907a5f  crew_L3a8mon  1
    d_L1b6mon_5b907a5f  crew_L3b9mon  1
    d_L1b6mon_5b907a5f  depot_hub2_mon  1
    d_L1b6mon_609a8e2c  obj       897
    d_L1b6mon_609a8e2c  crew_L1b6mon  1
    d_L1b6mon_609a8e2c  crew_L3a8mon  1
    d_L1b6mon_609a8e2c  crew_L3a11mon  1
    d_L1b6mon_609a8e2c  crew_L3b10mon  1
    d_L1b6mon_609a8e2c  depot_hub2_mon  1
    d_L1b6mon_6e732cd2  obj       629
    d_L1b6mon_6e732cd2  crew_L1b6mon  1
    d_L1b6mon_6e732cd2  depot_hub2_mon  1
    d_L1b6mon_99a42cc9  obj       897
    d_L1b6mon_99a42cc9  crew_L1a10mon  1
    d_L1b6mon_99a42cc9  crew_L1b6mon  1
    d_L1b6mon_99a42cc9  crew_L1b12mon  1
    d_L1b6mon_99a42cc9  crew_L3a11mon  1
    d_L1b6mon_99a42cc9  depot_hub2_mon  1
    d_L1b6mon_a21e2614  obj       600
    d_L1b6mon_a21e2614  crew_L1a7mon  1
    d_L1b6mon_a21e2614  crew_L1b6mon  1
    d_L1b6mon_a21e2614  depot_hub2_mon  1
    d_L1b6mon_b2e6021b  obj       722
    d_L1b6mon_b2e6021b  crew_L1a9mon  1
    d_L1b6mon_b2e6021b  crew_L1a12mon  1
    d_L1b6mon_b2e6021b  crew_L1b6mon  1
    d_L1b6mon_b2e6021b  crew_L1b10mon  1
    d_L1b6mon_b2e6021b  depot_hub2_mon  1
    d_L1b6mon_e07c1c6f  obj       861
    d_L1b6mon_e07c1c6f  crew_L1b6mon  1
    d_L1b6mon_e07c1c6f  crew_L3a7mon  1
    d_L1b6mon_e07c1c6f  crew_L3a10mon  1
    d_L1b6mon_e07c1c6f  crew_L3b9mon  1
    d_L1b6mon_e07c1c6f  depot_hub2_mon  1
    d_L1b6mon_e565694f  obj       744
    d_L1b6mon_e565694f  crew_L1a13mon  1
    d_L1b6mon_e565694f  crew_L1b6mon  1
    d_L1b6mon_e565694f  crew_L3a7mon  1
    d_L1b6mon_e565694f  crew_L3b10mon  1
    d_L1b6mon_e565694f  depot_hub2_mon  1
    d_L1b6mon_e5931368  obj       658
    d_L1b6mon_e5931368  crew_L1b6mon  1
    d_L1b6mon_e5931368  crew_L3a7mon  1
    d_L1b6mon_e5931368  depot_hub2_mon  1
    d_L1b6mon_f726ced9  obj       722
    d_L1b6mon_f726ced9  crew_L1a12mon  1
    d_L1b6mon_f726ced9  crew_L1b6mon  1
    d_L1b6mon_f726ced9  crew_L3a7mon  1
    d_L1b6mon_f726ced9  crew_L3b9mon  1
    d_L1b6mon_f726ced9  depot_hub2_mon  1
    d_L1b6mon_fe2f1b3e  obj       744
    d_L1b6mon_fe2f1b3e  crew_L1a13mon  1
    d_L1b6mon_fe2f1b3e  crew_L1b6mon  1
    d_L1b6mon_fe2f1b3e  crew_L3a8mon  1
    d_L1b6mon_fe2f1b3e  crew_L3b10mon  1
    d_L1b6mon_fe2f1b3e  depot_hub2_mon  1
    d_L1b7mon_1cc55326  obj       835
    d_L1b7mon_1cc55326  crew_L1a12mon  1
    d_L1b7mon_1cc55326  crew_L1b7mon  1
    d_L1b7mon_1cc55326  crew_L1b14mon  1
    d_L1b7mon_1cc55326  crew_L3a7mon  1
    d_L1b7mon_1cc55326  crew_L3b9mon  1
    d_L1b7mon_1cc55326  depot_hub2_mon  1
    d_L1b7mon_53dbe631  obj       865
    d_L1b7mon_53dbe631  crew_L1a9mon  1
    d_L1b7mon_53dbe631  crew_L1b7mon  1
    d_L1b7mon_53dbe631  crew_L1b10mon  1
    d_L1b7mon_53dbe631  crew_L3a10mon  1
    d_L1b7mon_53dbe631  crew_L3b12mon  1
    d_L1b7mon_53dbe631  depot_hub2_mon  1
    d_L1b7mon_76206ac2  obj       629
    d_L1b7mon_76206ac2  crew_L1b7mon  1
    d_L1b7mon_76206ac2  depot_hub1_mon  1
    d_L1b7mon_9627c69a  obj       749
    d_L1b7mon_9627c69a  crew_L1a9mon  1
    d_L1b7mon_9627c69a  crew_L1a14mon  1
    d_L1b7mon_9627c69a  crew_L1b7mon  1
    d_L1b7mon_9627c69a  crew_L1b12mon  1
    d_L1b7mon_9627c69a  depot_hub2_mon  1
    d_L1b8mon_ca4d64bc  obj       629
    d_L1b8mon_ca4d64bc  crew_L1b8mon  1
    d_L1b8mon_ca4d64bc  crew_L3a8mon  1
    d_L1b8mon_ca4d64bc  crew_L3b10mon  1
    d_L1b8mon_ca4d64bc  depot_hub2_mon  1
    d_L1b8mon_e15a267b  obj       669
    d_L1b8mon_e15a267b  crew_L1a11mon  1
    d_L1b8mon_e15a267b  crew_L1b8mon  1
    d_L1b8mon_e15a267b  crew_L1b13mon  1
    d_L1b8mon_e15a267b  depot_hub2_mon  1
    d_L1b8mon_edea70e7  obj       658
    d_L1b8mon_edea70e7  crew_L1a11mon  1
    d_L1b8mon_edea70e7  crew_L1b8mon  1
    d_L1b8mon_edea70e7  depot_hub1_mon  1
    d_L1b9mon_7eec0e45  obj       727
    d_L1b9mon_7eec0e45  crew_L1a16mon  1
    d_L1b9mon_7eec0e45  crew_L1b9mon  1
    d_L1b9mon_7eec0e45  crew_L3a8mon  1
    d_L1b9mon_7eec0e45  crew_L3b11mon  1
    d_L1b9mon_7eec0e45  depot_hub2_mon  1
    d_L1b9mon_a83da5e6  obj       897
    d_L1b9mon_a83da5e6  crew_L1a11mon  1
    d_L1b9mon_a83da5e6  crew_L1b9mon  1
    d_L1b9mon_a83da5e6  crew_L1b14mon  1
    d_L1b9mon_a83da5e6  crew_L3a13mon  1
    d_L1b9mon_a83da5e6  crew_L3b14mon  1
    d_L1b9mon_a83da5e6  depot_hub2_mon  1
    d_L2a1mon_0086be53  obj       728
    d_L2a1mon_0086be53  crew_L1b7mon  1
    d_L2a1mon_0086be53  crew_L2a1mon  1
    d_L2a1mon_0086be53  crew_L2a2mon  1
    d_L2a1mon_0086be53  crew_L2b2mon  1
    d_L2a1mon_0086be53  crew_L2b3mon  1
    d_L2a1mon_0086be53  depot_hub2_mon  1
    d_L2a1mon_011c5039  obj       873
    d_L2a1mon_011c5039  crew_L1b9mon  1
    d_L2a1mon_011c5039  crew_L2a1mon  1
    d_L2a1mon_011c5039  crew_L2a2mon  1
    d_L2a1mon_011c5039  crew_L2b1mon  1
    d_L2a1mon_011c5039  crew_L2b4mon  1
    d_L2a1mon_011c5039  depot_hub2_mon  1
    d_L2a1mon_0300cc32  obj       810
    d_L2a1mon_0300cc32  crew_L1a5mon  1
    d_L2a1mon_0300cc32  crew_L1b3mon  1
    d_L2a1mon_0300cc32  crew_L1b8mon  1
    d_L2a1mon_0300cc32  crew_L2a1mon  1
    d_L2a1mon_0300cc32  crew_L2b1mon  1
    d_L2a1mon_0300cc32  depot_hub2_mon  1
    d_L2a1mon_035d6cb6  obj       814
    d_L2a1mon_035d6cb6  crew_L1b3mon  1
    d_L2a1mon_035d6cb6  crew_L2a1mon  1
    d_L2a1mon_035d6cb6  crew_L2b2mon  1
    d_L2a1mon_035d6cb6  crew_L3a4mon  1
    d_L2a1mon_035d6cb6  crew_L3b7mon  1
    d_L2a1mon_035d6cb6  depot_hub2_mon  1
    d_L2a1mon_0810b8a6  obj       814
    d_L2a1mon_0810b8a6  crew_L1b4mon  1
    d_L2a1mon_0810b8a6  crew_L2a1mon  1
    d_L2a1mon_0810b8a6  crew_L2b1mon  1
    d_L2a1mon_0810b8a6  crew_L3a4mon  1
    d_L2a1mon_0810b8a6  crew_L3b7mon  1
    d_L2a1mon_0810b8a6  depot_hub2_mon  1
    d_L2a1mon_12cf706e  obj       633
    d_L2a1mon_12cf706e  crew_L1b3mon  1
    d_L2a1mon_12cf706e  crew_L2a1mon  1
    d_L2a1mon_12cf706e  crew_L2b1mon  1
    d_L2a1mon_12cf706e  depot_hub2_mon  1
    d_L2a1mon_1b1b439e  obj       636
    d_L2a1mon_1b1b439e  crew_L2a1mon  1
    d_L2a1mon_1b1b439e  crew_L2a2mon  1
    d_L2a1mon_1b1b439e  crew_L2b1mon  1
    d_L2a1mon_1b1b439e  depot_hub2_mon  1
    d_L2a1mon_1fb48be6  obj       797
    d_L2a1mon_1fb48be6  crew_L1a9mon  1
    d_L2a1mon_1fb48be6  crew_L1b3mon  1
    d_L2a1mon_1fb48be6  crew_L2a1mon  1
    d_L2a1mon_1fb48be6  crew_L2b1mon  1
    d_L2a1mon_1fb48be6  crew_L3a4mon  1
    d_L2a1mon_1fb48be6  crew_L3b6mon  1
    d_L2a1mon_1fb48be6  depot_hub2_mon  1
    d_L2a1mon_20b7259d  obj       604
    d_L2a1mon_20b7259d  crew_L2a1mon  1
    d_L2a1mon_20b7259d  crew_L2b1mon  1
    d_L2a1mon_20b7259d  depot_hub2_mon  1
    d_L2a1mon_224134fd  obj       873
    d_L2a1mon_224134fd  crew_L1b9mon  1
    d_L2a1mon_224134fd  crew_L2a1mon  1
    d_L2a1mon_224134fd  crew_L2a2mon  1
    d_L2a1mon_224134fd  crew_L2b2mon  1
    d_L2a1mon_224134fd  crew_L2b3mon  1
    d_L2a1mon_224134fd  depot_hub2_mon  1
    d_L2a1mon_258248f8  obj       814
    d_L2a1mon_258248f8  crew_L1b5mon  1
    d_L2a1mon_258248f8  crew_L2a1mon  1
    d_L2a1mon_258248f8  crew_L2b1mon  1
    d_L2a1mon_258248f8  crew_L3a5mon  1
    d_L2a1mon_258248f8  crew_L3b7mon  1
    d_L2a1mon_258248f8  depot_hub2_mon  1
    d_L2a1mon_30fd2db9  obj       873
    d_L2a1mon_30fd2db9  crew_L1a5mon  1
    d_L2a1mon_30fd2db9  crew_L1b3mon  1
    d_L2a1mon_30fd2db9  crew_L1b9mon  1
    d_L2a1mon_30fd2db9  crew_L2a1mon  1
    d_L2a1mon_30fd2db9  crew_L2a4mon  1
    d_L2a1mon_30fd2db9  crew_L2b1mon  1
    d_L2a1mon_30fd2db9  crew_L2b5mon  1
    d_L2a1mon_30fd2db9  depot_hub2_mon  1
    d_L2a1mon_33bdcb52  obj       873
    d_L2a1mon_33bdcb52  crew_L1a4mon  1
    d_L2a1mon_33bdcb52  crew_L1a8mon  1
    d_L2a1mon_33bdcb52  crew_L1b3mon  1
    d_L2a1mon_33bdcb52  crew_L1b6mon  1
    d_L2a1mon_33bdcb52  crew_L1b9mon  1
    d_L2a1mon_33bdcb52  crew_L2a1mon  1
    d_L2a1mon_33bdcb52  crew_L2b2mon  1
    d_L2a1mon_33bdcb52  depot_hub2_mon  1
    d_L2a1mon_404544ce  obj       873
    d_L2a1mon_404544ce  crew_L1a4mon  1
    d_L2a1mon_404544ce  crew_L1b3mon  1
    d_L2a1mon_404544ce  crew_L1b9mon  1
    d_L2a1mon_404544ce  crew_L2a1mon  1
    d_L2a1mon_404544ce  crew_L2a3mon  1
    d_L2a1mon_404544ce  crew_L2b1mon  1
    d_L2a1mon_404544ce  crew_L2b4mon  1
    d_L2a1mon_404544ce  depot_hub2_mon  1
    d_L2a1mon_46720e83  obj       843
    d_L2a1mon_46720e83  crew_L1a6mon  1
    d_L2a1mon_46720e83  crew_L1b5mon  1
    d_L2a1mon_46720e83  crew_L1b7mon  1
    d_L2a1mon_46720e83  crew_L2a1mon  1
    d_L2a1mon_46720e83  crew_L2b1mon  1
    d_L2a1mon_46720e83  crew_L3a6mon  1
    d_L2a1mon_46720e83  depot_hub2_mon  1
    d_L2a1mon_4cc2cb14  obj       843
    d_L2a1mon_4cc2cb14  crew_L1a5mon  1
    d_L2a1mon_4cc2cb14  crew_L1b3mon  1
    d_L2a1mon_4cc2cb14  crew_L1b7mon  1
    d_L2a1mon_4cc2cb14  crew_L2a1mon  1
    d_L2a1mon_4cc2cb14  crew_L2b1mon  1
    d_L2a1mon_4cc2cb14  crew_L3a6mon  1
    d_L2a1mon_4cc2cb14  depot_hub2_mon  1
    d_L2a1mon_4ddd3e02  obj       843
    d_L2a1mon_4ddd3e02  crew_L1a4mon  1
    d_L2a1mon_4ddd3e02  crew_L1b3mon  1
    d_L2a1mon_4ddd3e02  crew_L1b6mon  1
    d_L2a1mon_4ddd3e02  crew_L2a1mon  1
    d_L2a1mon_4ddd3e02  crew_L2b1mon  1
    d_L2a1mon_4ddd3e02  crew_L3a6mon  1
    d_L2a1mon_4ddd3e02  depot_hub2_mon  1
    d_L2a1mon_54bfef55  obj       843
    d_L2a1mon_54bfef55  crew_L1b6mon  1
    d_L2a1mon_54bfef55  crew_L2a1mon  1
    d_L2a1mon_54bfef55  crew_L2b2mon  1
    d_L2a1mon_54bfef55  crew_L3a6mon  1
    d_L2a1mon_54bfef55  depot_hub2_mon  1
    d_L2a1mon_578ee3d9  obj       636
    d_L2a1mon_578ee3d9  crew_L2a1mon  1
    d_L2a1mon_578ee3d9  crew_L2a2mon  1
    d_L2a1mon_578ee3d9  crew_L2b2mon  1
    d_L2a1mon_578ee3d9  depot_hub2_mon  1
    d_L2a1mon_580cb22c  obj       728
    d_L2a1mon_580cb22c  crew_L1b7mon  1
    d_L2a1mon_580cb22c  crew_L2a1mon  1
    d_L2a1mon_580cb22c  crew_L2b3mon  1
    d_L2a1mon_580cb22c  depot_hub2_mon  1
    d_L2a1mon_596f090b  obj       797
    d_L2a1mon_596f090b  crew_L1a9mon  1
    d_L2a1mon_596f090b  crew_L1b7mon  1
    d_L2a1mon_596f090b  crew_L2a1mon  1
    d_L2a1mon_596f090b  crew_L2a2mon  1
    d_L2a1mon_596f090b  crew_L2b2mon  1
    d_L2a1mon_596f090b  crew_L2b3mon  1
    d_L2a1mon_596f090b  depot_hub2_mon  1
    d_L2a1mon_59e69a67  obj       873
    d_L2a1mon_59e69a67  crew_L1b9mon  1
    d_L2a1mon_59e69a67  crew_L2a1mon  1
    d_L2a1mon_59e69a67  crew_L2a2mon  1
    d_L2a1mon_59e69a67  crew_L2a4mon  1
    d_L2a1mon_59e69a67  crew_L2b2mon  1
    d_L2a1mon_59e69a67  crew_L2b3mon  1
    d_L2a1mon_59e69a67  crew_L2b5mon  1
    d_L2a1mon_59e69a67  depot_hub2_mon  1
    d_L2a1mon_5c14fccf  obj       723
    d_L2a1mon_5c14fccf  crew_L1a5mon  1
    d_L2a1mon_5c14fccf  crew_L1b4mon  1
    d_L2a1mon_5c14fccf  crew_L2a1mon  1
    d_L2a1mon_5c14fccf  crew_L2a4mon  1
    d_L2a1mon_5c14fccf  crew_L2b2mon  1
    d_L2a1mon_5c14fccf  depot_hub2_mon  1
    d_L2a1mon_61938efc  obj       797
    d_L2a1mon_61938efc  crew_L1a9mon  1
    d_L2a1mon_61938efc  crew_L1b7mon  1
    d_L2a1mon_61938efc  crew_L2a1mon  1
    d_L2a1mon_61938efc  crew_L2a2mon  1
    d_L2a1mon_61938efc  crew_L2b1mon  1
    d_L2a1mon_61938efc  crew_L2b3mon  1
    d_L2a1mon_61938efc  depot_hub2_mon  1
    d_L2a1mon_65636bf1  obj       810
    d_L2a1mon_65636bf1  crew_L1a7mon  1
    d_L2a1mon_65636bf1  crew_L1b5mon  1
    d_L2a1mon_65636bf1  crew_L1b8mon  1
    d_L2a1mon_65636bf1  crew_L2a1mon  1
    d_L2a1mon_65636bf1  crew_L2b2mon  1
    d_L2a1mon_65636bf1  depot_hub2_mon  1
    d_L2a1mon_74733d76  obj       853
    d_L2a1mon_74733d76  crew_L1b7mon  1
    d_L2a1mon_74733d76  crew_L2a1mon  1
    d_L2a1mon_74733d76  crew_L2b3mon  1
    d_L2a1mon_74733d76  crew_L3a7mon  1
    d_L2a1mon_74733d76  depot_hub2_mon  1
    d_L2a1mon_94c6b905  obj       810
    d_L2a1mon_94c6b905  crew_L1a4mon  1
    d_L2a1mon_94c6b905  crew_L1a7mon  1
    d_L2a1mon_94c6b905  crew_L1b3mon  1
    d_L2a1mon_94c6b905  crew_L1b6mon  1
    d_L2a1mon_94c6b905  crew_L1b8mon  1
    d_L2a1mon_94c6b905  crew_L2a1mon  1
    d_L2a1mon_94c6b905  crew_L2b1mon  1
    d_L2a1mon_94c6b905  depot_hub2_mon  1
    d_L2a1mon_9d25e917  obj       873
    d_L2a1mon_9d25e917  crew_L1a8mon  1
    d_L2a1mon_9d25e917  crew_L1b4mon  1
    d_L2a1mon_9d25e917  crew_L1b9mon  1
    d_L2a1mon_9d25e917  crew_L2a1mon  1
    d_L2a1mon_9d25e917  crew_L2b1mon  1
    d_L2a1mon_9d25e917  crew_L3a4mon  1
    d_L2a1mon_9d25e917  crew_L3b6mon  1
    d_L2a1mon_9d25e917  depot_hub2_mon  1
    d_L2a1mon_9f94b65e  obj       873
    d_L2a1mon_9f94b65e  crew_L1b9mon  1
    d_L2a1mon_9f94b65e  crew_L2a1mon  1
    d_L2a1mon_9f94b65e  crew_L2a2mon  1
    d_L2a1mon_9f94b65e  crew_L2b2mon  1
    d_L2a1mon_9f94b65e  crew_L2b4mon  1
    d_L2a1mon_9f94b65e  depot_hub2_mon  1
    d_L2a1mon_a411e130  obj       873
    d_L2a1mon_a411e130  crew_L1a8mon  1
    d_L2a1mon_a411e130  crew_L1b4mon  1
    d_L2a1mon_a411e130  crew_L1b9mon  1
    d_L2a1mon_a411e130  crew_L2a1mon  1
    d_L2a1mon_a411e130  crew_L2b2mon  1
    d_L2a1mon_a411e130  crew_L3a4mon  1
    d_L2a1mon_a411e130  crew_L3b6mon  1
    d_L2a1mon_a411e130  depot_hub2_mon  1
    d_L2a1mon_a6d855e6  obj       636
    d_L2a1mon_a6d855e6  crew_L2a1mon  1
    d_L2a1mon_a6d855e6  depot_hub2_mon  1
    d_L2a1mon_a7a24d6e  obj       814
    d_L2a1mon_a7a24d6e  crew_L1b4mon  1
    d_L2a1mon_a7a24d6e  crew_L2a1mon  1
    d_L2a1mon_a7a24d6e  crew_L2b2mon  1
    d_L2a1mon_a7a24d6e  crew_L3a5mon  1
    d_L2a1mon_a7a24d6e  crew_L3b7mon  1
    d_L2a1mon_a7a24d6e  depot_hub2_mon  1
    d_L2a1mon_a8c327a9  obj       873
    d_L2a1mon_a8c327a9  crew_L1b9mon  1
    d_L2a1mon_a8c327a9  crew_L2a1mon  1
    d_L2a1mon_a8c327a9  crew_L2a3mon  1
    d_L2a1mon_a8c327a9  crew_L2b2mon  1
    d_L2a1mon_a8c327a9  crew_L2b4mon  1
    d_L2a1mon_a8c327a9  depot_hub2_mon  1
    d_L2a1mon_a973fadd  obj       843
    d_L2a1mon_a973fadd  crew_L1b7mon  1
    d_L2a1mon_a973fadd  crew_L2a1mon  1
    d_L2a1mon_a973fadd  crew_L2a2mon  1
    d_L2a1mon_a973fadd  crew_L2b1mon  1
    d_L2a1mon_a973fadd  crew_L2b3mon  1
    d_L2a1mon_a973fadd  crew_L3a6mon  1
    d_L2a1mon_a973fadd  depot_hub2_mon  1
    d_L2a1mon_b8a3b665  obj       810
    d_L2a1mon_b8a3b665  crew_L1a7mon  1
    d_L2a1mon_b8a3b665  crew_L1b6mon  1
    d_L2a1mon_b8a3b665  crew_L1b8mon  1
    d_L2a1mon_b8a3b665  crew_L2a1mon  1
    d_L2a1mon_b8a3b665  crew_L2b1mon  1
    d_L2a1mon_b8a3b665  depot_hub2_mon  1
    d_L2a1mon_b8c4d900  obj       873
    d_L2a1mon_b8c4d900  crew_L1a8mon  1
    d_L2a1mon_b8c4d900  crew_L1b3mon  1
    d_L2a1mon_b8c4d900  crew_L1b9mon  1
    d_L2a1mon_b8c4d900  crew_L2a1mon  1
    d_L2a1mon_b8c4d900  crew_L2b1mon  1
    d_L2a1mon_b8c4d900  crew_L3a4mon  1
    d_L2a1mon_b8c4d900  crew_L3b6mon  1
    d_L2a1mon_b8c4d900  depot_hub2_mon  1
    d_L2a1mon_bbda7bf9  obj       853
    d_L2a1mon_bbda7bf9  crew_L1b7mon  1
    d_L2a1mon_bbda7bf9  crew_L2a1mon  1
    d_L2a1mon_bbda7bf9  crew_L2a2mon  1
    d_L2a1mon_bbda7bf9  crew_L2b2mon  1
    d_L2a1mon_bbda7bf9  crew_L2b3mon  1
    d_L2a1mon_bbda7bf9  crew_L3a7mon  1
    d_L2a1mon_bbda7bf9  depot_hub2_mon  1
    d_L2a1mon_c27521de  obj       814
    d_L2a1mon_c27521de  crew_L1b3mon  1
    d_L2a1mon_c27521de  crew_L2a1mon  1
    d_L2a1mon_c27521de  crew_L2b1mon  1
    d_L2a1mon_c27521de  crew_L3a5mon  1
    d_L2a1mon_c27521de  crew_L3b7mon  1
    d_L2a1mon_c27521de  depot_hub2_mon  1
    d_L2a1mon_c6499daa  obj       604
    d_L2a1mon_c6499daa  crew_L1a4mon  1
    d_L2a1mon_c6499daa  crew_L1b3mon  1
    d_L2a1mon_c6499daa  crew_L2a1mon  1
    d_L2a1mon_c6499daa  crew_L2b2mon  1
    d_L2a1mon_c6499daa  depot_hub2_mon  1
    d_L2a1mon_c69b1ab8  obj       873
    d_L2a1mon_c69b1ab8  crew_L1b9mon  1
    d_L2a1mon_c69b1ab8  crew_L2a1mon  1
    d_L2a1mon_c69b1ab8  crew_L2a4mon  1
    d_L2a1mon_c69b1ab8  crew_L2b3mon  1
    d_L2a1mon_c69b1ab8  crew_L2b5mon  1
    d_L2a1mon_c69b1ab8  depot_hub2_mon  1
    d_L2a1mon_c7ab7180  obj       873
    d_L2a1mon_c7ab7180  crew_L1b9mon  1
    d_L2a1mon_c7ab7180  crew_L2a1mon  1
    d_L2a1mon_c7ab7180  crew_L2a2mon  1
    d_L2a1mon_c7ab7180  crew_L2a4mon  1
    d_L2a1mon_c7ab7180  crew_L2b1mon  1
    d_L2a1mon_c7ab7180  crew_L2b3mon  1
    d_L2a1mon_c7ab7180  crew_L2b5mon  1
    d_L2a1mon_c7ab7180  depot_hub2_mon  1
    d_L2a1mon_ce9c10ab  obj       810
    d_L2a1mon_ce9c10ab  crew_L1b8mon  1
    d_L2a1mon_ce9c10ab  crew_L2a1mon  1
    d_L2a1mon_ce9c10ab  crew_L2a2mon  1
    d_L2a1mon_ce9c10ab  crew_L2b1mon  1
    d_L2a1mon_ce9c10ab  crew_L2b3mon  1
    d_L2a1mon_ce9c10ab  depot_hub2_mon  1
    d_L2a1mon_d214f5ec  obj       810
    d_L2a1mon_d214f5ec  crew_L1b8mon  1
    d_L2a1mon_d214f5ec  crew_L2a1mon  1
    d_L2a1mon_d214f5ec  crew_L2a2mon  1
    d_L2a1mon_d214f5ec  crew_L2b2mon  1
    d_L2a1mon_d214f5ec  crew_L2b3mon  1
    d_L2a1mon_d214f5ec  depot_hub2_mon  1
    d_L2a1mon_da2387d9  obj       873
    d_L2a1mon_da2387d9  crew_L1a4mon  1
    d_L2a1mon_da2387d9  crew_L1b3mon  1
    d_L2a1mon_da2387d9  crew_L1b9mon  1
    d_L2a1mon_da2387d9  crew_L2a1mon  1
    d_L2a1mon_da2387d9  crew_L2a4mon  1
    d_L2a1mon_da2387d9  crew_L2b2mon  1
    d_L2a1mon_da2387d9  crew_L2b5mon  1
    d_L2a1mon_da2387d9  depot_hub2_mon  1
    d_L2a1mon_e8970e62  obj       843
    d_L2a1mon_e8970e62  crew_L1a6mon  1
    d_L2a1mon_e8970e62  crew_L1b4mon  1
    d_L2a1mon_e8970e62  crew_L1b7mon  1
    d_L2a1mon_e8970e62  crew_L2a1mon  1
    d_L2a1mon_e8970e62  crew_L2b1mon  1
    d_L2a1mon_e8970e62  crew_L3a6mon  1
    d_L2a1mon_e8970e62  depot_hub2_mon  1
    d_L2a1mon_ec1675be  obj       754
    d_L2a1mon_ec1675be  crew_L1a8mon  1
    d_L2a1mon_ec1675be  crew_L1b4mon  1
    d_L2a1mon_ec1675be  crew_L2a1mon  1
    d_L2a1mon_ec1675be  crew_L2b1mon  1
    d_L2a1mon_ec1675be  crew_L3a4mon  1
    d_L2a1mon_ec1675be  crew_L3b6mon  1
    d_L2a1mon_ec1675be  depot_hub2_mon  1
    d_L2a1mon_f5a13f3e  obj       723
    d_L2a1mon_f5a13f3e  crew_L2a1mon  1
    d_L2a1mon_f5a13f3e  crew_L2a4mon  1
    d_L2a1mon_f5a13f3e  crew_L2b3mon  1
    d_L2a1mon_f5a13f3e  depot_hub2_mon  1
    d_L2a1mon_fed4e3b3  obj       797
    d_L2a1mon_fed4e3b3  crew_L1a6mon  1
    d_L2a1mon_fed4e3b3  crew_L1a9mon  1
    d_L2a1mon_fed4e3b3  crew_L1b3mon  1
    d_L2a1mon_fed4e3b3  crew_L1b7mon  1
    d_L2a1mon_fed4e3b3  crew_L2a1mon  1
    d_L2a1mon_fed4e3b3  crew_L2b2mon  1
    d_L2a1mon_fed4e3b3  depot_hub2_mon  1
    d_L2a2mon_008dbbb4  obj       842
    d_L2a2mon_008dbbb4  crew_L1b11mon  1
    d_L2a2mon_008dbbb4  crew_L2a2mon  1
    d_L2a2mon_008dbbb4  crew_L2a4mon  1
    d_L2a2mon_008dbbb4  crew_L2b3mon  1
    d_L2a2mon_008dbbb4  crew_L2b6mon  1
    d_L2a2mon_008dbbb4  depot_hub2_mon  1
    d_L2a2mon_3d67887a  obj       600
    d_L2a2mon_3d67887a  crew_L2a2mon  1
    d_L2a2mon_3d67887a  crew_L2b3mon  1
    d_L2a2mon_3d67887a  depot_hub2_mon  1
    d_L2a2mon_6863fc7e  obj       842
    d_L2a2mon_6863fc7e  crew_L1a9mon  1
    d_L2a2mon_6863fc7e  crew_L1b7mon  1
    d_L2a2mon_6863fc7e  crew_L1b11mon  1
    d_L2a2mon_6863fc7e  crew_L2a2mon  1
    d_L2a2mon_6863fc7e  crew_L2b3mon  1
    d_L2a2mon_6863fc7e  depot_hub2_mon  1
    d_L2a2mon_8be62c33  obj       845
    d_L2a2mon_8be62c33  crew_L1b8mon  1
    d_L2a2mon_8be62c33  crew_L2a2mon  1
    d_L2a2mon_8be62c33  crew_L2b3mon  1
    d_L2a2mon_8be62c33  crew_L3a8mon  1
    d_L2a2mon_8be62c33  crew_L3b9mon  1
    d_L2a2mon_8be62c33  depot_hub2_mon  1
    d_L2a2mon_9590a22b  obj       842
    d_L2a2mon_9590a22b  crew_L1b11mon  1
    d_L2a2mon_9590a22b  crew_L2a2mon  1
    d_L2a2mon_9590a22b  crew_L2a4mon  1
    d_L2a2mon_9590a22b  crew_L2b3mon  1
    d_L2a2mon_9590a22b  crew_L2b5mon  1
    d_L2a2mon_9590a22b  depot_hub2_mon  1
    d_L2a2mon_979aee92  obj       842
    d_L2a2mon_979aee92  crew_L1b11mon  1
    d_L2a2mon_979aee92  crew_L2a2mon  1
    d_L2a2mon_979aee92  crew_L2b4mon  1
    d_L2a2mon_979aee92  depot_hub2_mon  1
    d_L2a2mon_a18e4f3f  obj       739
    d_L2a2mon_a18e4f3f  crew_L2a2mon  1
    d_L2a2mon_a18e4f3f  crew_L2a5mon  1
    d_L2a2mon_a18e4f3f  crew_L2b4mon  1
    d_L2a2mon_a18e4f3f  depot_hub2_mon  1
    d_L2a2mon_b6f0bb77  obj       707
    d_L2a2mon_b6f0bb77  crew_L1b7mon  1
    d_L2a2mon_b6f0bb77  crew_L2a2mon  1
    d_L2a2mon_b6f0bb77  crew_L2b3mon  1
    d_L2a2mon_b6f0bb77  crew_L3a7mon  1
    d_L2a2mon_b6f0bb77  depot_hub2_mon  1
    d_L2a2mon_b8903b8f  obj       817
    d_L2a2mon_b8903b8f  crew_L1a9mon  1
    d_L2a2mon_b8903b8f  crew_L1b7mon  1
    d_L2a2mon_b8903b8f  crew_L1b10mon  1
    d_L2a2mon_b8903b8f  crew_L2a2mon  1
    d_L2a2mon_b8903b8f  crew_L2b3mon  1
    d_L2a2mon_b8903b8f  depot_hub2_mon  1
    d_L2a2mon_bac60167  obj       842
    d_L2a2mon_bac60167  crew_L1b11mon  1
    d_L2a2mon_bac60167  crew_L2a2mon  1
    d_L2a2mon_bac60167  crew_L2a5mon  1
    d_L2a2mon_bac60167  crew_L2b3mon  1
    d_L2a2mon_bac60167  crew_L2b6mon  1
    d_L2a2mon_bac60167  depot_hub2_mon  1
    d_L2a3mon_13132abe  obj       747
    d_L2a3mon_13132abe  crew_L1a12mon  1
    d_L2a3mon_13132abe  crew_L1b10mon  1
    d_L2a3mon_13132abe  crew_L2a3mon  1
    d_L2a3mon_13132abe  crew_L2b5mon  1
    d_L2a3mon_13132abe  depot_hub2_mon  1
    d_L2a3mon_6aa92288  obj       776
    d_L2a3mon_6aa92288  crew_L2a3mon  1
    d_L2a3mon_6aa92288  crew_L2a6mon  1
    d_L2a3mon_6aa92288  crew_L2b4mon  1
    d_L2a3mon_6aa92288  crew_L2b7mon  1
    d_L2a3mon_6aa92288  depot_hub2_mon  1
    d_L2a3mon_7ce0a79f  obj       600
    d_L2a3mon_7ce0a79f  crew_L2a3mon  1
    d_L2a3mon_7ce0a79f  crew_L2b5mon  1
    d_L2a3mon_7ce0a79f  depot_hub2_mon  1
    d_L2a3mon_8c0b1ccf  obj       747
    d_L2a3mon_8c0b1ccf  crew_L1a12mon  1
    d_L2a3mon_8c0b1ccf  crew_L1b10mon  1
    d_L2a3mon_8c0b1ccf  crew_L2a3mon  1
    d_L2a3mon_8c0b1ccf  crew_L2b4mon  1
    d_L2a3mon_8c0b1ccf  depot_hub2_mon  1
    d_L2a3mon_adc59379  obj       886
    d_L2a3mon_adc59379  crew_L1b10mon  1
    d_L2a3mon_adc59379  crew_L2a3mon  1
    d_L2a3mon_adc59379  crew_L2b4mon  1
    d_L2a3mon_adc59379  crew_L3a10mon  1
    d_L2a3mon_adc59379  depot_hub2_mon  1
    d_L2a3mon_b32823a9  obj       776
    d_L2a3mon_b32823a9  crew_L2a3mon  1
    d_L2a3mon_b32823a9  crew_L2a5mon  1
    d_L2a3mon_b32823a9  crew_L2b4mon  1
    d_L2a3mon_b32823a9  crew_L2b7mon  1
    d_L2a3mon_b32823a9  depot_hub2_mon  1
    d_L2a3mon_c5cedb80  obj       632
    d_L2a3mon_c5cedb80  crew_L2a3mon  1
    d_L2a3mon_c5cedb80  depot_hub2_mon  1
    d_L2a3mon_d84c3945  obj       851
    d_L2a3mon_d84c3945  crew_L1a11mon  1
    d_L2a3mon_d84c3945  crew_L1b9mon  1
    d_L2a3mon_d84c3945  crew_L2a3mon  1
    d_L2a3mon_d84c3945  crew_L2a7mon  1
    d_L2a3mon_d84c3945  crew_L2b4mon  1
    d_L2a3mon_d84c3945  depot_hub2_mon  1
    d_L2a4mon_15fb1a91  obj       632
    d_L2a4mon_15fb1a91  crew_L2a4mon  1
    d_L2a4mon_15fb1a91  depot_hub2_mon  1
    d_L2a4mon_a8426638  obj       849
    d_L2a4mon_a8426638  crew_L1a13mon  1
    d_L2a4mon_a8426638  crew_L1b11mon  1
    d_L2a4mon_a8426638  crew_L1b14mon  1
    d_L2a4mon_a8426638  crew_L2a4mon  1
    d_L2a4mon_a8426638  crew_L2b6mon  1
    d_L2a4mon_a8426638  depot_hub2_mon  1
    d_L2a4mon_dde004e7  obj       808
    d_L2a4mon_dde004e7  crew_L1b11mon  1
    d_L2a4mon_dde004e7  crew_L2a4mon  1
    d_L2a4mon_dde004e7  crew_L2b6mon  1
    d_L2a4mon_dde004e7  crew_L3a10mon  1
    d_L2a4mon_dde004e7  depot_hub2_mon  1
    d_L2a5mon_662759a2  obj       632
    d_L2a5mon_662759a2  crew_L2a5mon  1
    d_L2a5mon_662759a2  depot_hub2_mon  1
    d_L2a5mon_7cbfe0b2  obj       600
    d_L2a5mon_7cbfe0b2  crew_L2a5mon  1
    d_L2a5mon_7cbfe0b2  crew_L2b6mon  1
    d_L2a5mon_7cbfe0b2  depot_hub2_mon  1
    d_L2a5mon_990626b8  obj       858
    d_L2a5mon_990626b8  crew_L1a17mon  1
    d_L2a5mon_990626b8  crew_L1b16mon  1
    d_L2a5mon_990626b8  crew_L2a5mon  1
    d_L2a5mon_990626b8  crew_L2a7mon  1
    d_L2a5mon_990626b8  crew_L2b6mon  1
    d_L2a5mon_990626b8  crew_L2b8mon  1
    d_L2a5mon_990626b8  depot_hub2_mon  1
    d_L2a5mon_bead32d2  obj       858
    d_L2a5mon_bead32d2  crew_L1a13mon  1
    d_L2a5mon_bead32d2  crew_L1a17mon  1
    d_L2a5mon_bead32d2  crew_L1b12mon  1
    d_L2a5mon_bead32d2  crew_L1b16mon  1
    d_L2a5mon_bead32d2  crew_L2a5mon  1
    d_L2a5mon_bead32d2  crew_L2b6mon  1
    d_L2a5mon_bead32d2  depot_hub2_mon  1
    d_L2a5mon_dc118749  obj       815
    d_L2a5mon_dc118749  crew_L2a5mon  1
    d_L2a5mon_dc118749  crew_L2a8mon  1
    d_L2a5mon_dc118749  crew_L2b7mon  1
    d_L2a5mon_dc118749  crew_L2b9mon  1
    d_L2a5mon_dc118749  depot_hub2_mon  1
    d_L2a6mon_5381e06b  obj       677
    d_L2a6mon_5381e06b  crew_L2a6mon  1
    d_L2a6mon_5381e06b  crew_L2a9mon  1
    d_L2a6mon_5381e06b  crew_L2b8mon  1
    d_L2a6mon_5381e06b  depot_hub2_mon  1
    d_L2a6mon_55a73c3b  obj       632
    d_L2a6mon_55a73c3b  crew_L2a6mon  1
    d_L2a6mon_55a73c3b  crew_L2a8mon  1
    d_L2a6mon_55a73c3b  crew_L2b7mon  1
    d_L2a6mon_55a73c3b  depot_hub2_mon  1
    d_L2a6mon_5ffa4392  obj       600
    d_L2a6mon_5ffa4392  crew_L1a15mon  1
    d_L2a6mon_5ffa4392  crew_L1b14mon  1
    d_L2a6mon_5ffa4392  crew_L2a6mon  1
    d_L2a6mon_5ffa4392  crew_L2b7mon  1
    d_L2a6mon_5ffa4392  depot_hub2_mon  1
    d_L2a6mon_65227f08  obj       677
    d_L2a6mon_65227f08  crew_L2a6mon  1
    d_L2a6mon_65227f08  crew_L2a9mon  1
    d_L2a6mon_65227f08  crew_L2b7mon  1
    d_L2a6mon_65227f08  depot_hub2_mon  1
    d_L2a6mon_83348180  obj       883
    d_L2a6mon_83348180  crew_L1b16mon  1
    d_L2a6mon_83348180  crew_L2a6mon  1
    d_L2a6mon_83348180  crew_L2b8mon  1
    d_L2a6mon_83348180  crew_L3a14mon  1
    d_L2a6mon_83348180  depot_hub2_mon  1
    d_L2a6mon_846d1ea2  obj       600
    d_L2a6mon_846d1ea2  crew_L2a6mon  1
    d_L2a6mon_846d1ea2  crew_L2b7mon  1
    d_L2a6mon_846d1ea2  depot_hub2_mon  1
    d_L2a6mon_99f99e8c  obj       883
    d_L2a6mon_99f99e8c  crew_L1b15mon  1
    d_L2a6mon_99f99e8c  crew_L2a6mon  1
    d_L2a6mon_99f99e8c  crew_L2b7mon  1
    d_L2a6mon_99f99e8c  crew_L3a14mon  1
    d_L2a6mon_99f99e8c  depot_hub2_mon  1
    d_L2a6mon_a940f488  obj       691
    d_L2a6mon_a940f488  crew_L2a6mon  1
    d_L2a6mon_a940f488  crew_L2a8mon  1
    d_L2a6mon_a940f488  crew_L2b7mon  1
    d_L2a6mon_a940f488  crew_L2b9mon  1
    d_L2a6mon_a940f488  depot_hub2_mon  1
    d_L2a6mon_ae1f4e7c  obj       629
    d_L2a6mon_ae1f4e7c  crew_L1b14mon  1
    d_L2a6mon_ae1f4e7c  crew_L2a6mon  1
    d_L2a6mon_ae1f4e7c  crew_L2b7mon  1
    d_L2a6mon_ae1f4e7c  depot_hub2_mon  1
    d_L2a6mon_b65398b3  obj       632
    d_L2a6mon_b65398b3  crew_L2a6mon  1
    d_L2a6mon_b65398b3  depot_hub2_mon  1
    d_L2a6mon_e13475e1  obj       734
    d_L2a6mon_e13475e1  crew_L1a17mon  1
    d_L2a6mon_e13475e1  crew_L1b16mon  1
    d_L2a6mon_e13475e1  crew_L2a6mon  1
    d_L2a6mon_e13475e1  crew_L2b8mon  1
    d_L2a6mon_e13475e1  depot_hub2_mon  1
    d_L2a6mon_e1da0a6d  obj       734
    d_L2a6mon_e1da0a6d  crew_L1a17mon  1
    d_L2a6mon_e1da0a6d  crew_L1b15mon  1
    d_L2a6mon_e1da0a6d  crew_L2a6mon  1
    d_L2a6mon_e1da0a6d  crew_L2b7mon  1
    d_L2a6mon_e1da0a6d  depot_hub2_mon  1
    d_L2a7mon_1bc0845e  obj       629
    d_L2a7mon_1bc0845e  crew_L1b16mon  1
    d_L2a7mon_1bc0845e  crew_L2a7mon  1
    d_L2a7mon_1bc0845e  crew_L2b8mon  1
    d_L2a7mon_1bc0845e  depot_hub2_mon  1
    d_L2a7mon_1e22196f  obj       627
    d_L2a7mon_1e22196f  crew_L2a7mon  1
    d_L2a7mon_1e22196f  crew_L2b9mon  1
    d_L2a7mon_1e22196f  depot_hub2_mon  1
    d_L2a7mon_55bffb2e  obj       641
    d_L2a7mon_55bffb2e  crew_L1a17mon  1
    d_L2a7mon_55bffb2e  crew_L1b16mon  1
    d_L2a7mon_55bffb2e  crew_L2a7mon  1
    d_L2a7mon_55bffb2e  crew_L2b8mon  1
    d_L2a7mon_55bffb2e  depot_hub2_mon  1
    d_L2a7mon_6becc36f  obj       683
    d_L2a7mon_6becc36f  crew_L1b17mon  1
    d_L2a7mon_6becc36f  crew_L2a7mon  1
    d_L2a7mon_6becc36f  crew_L2b8mon  1
    d_L2a7mon_6becc36f  depot_hub2_mon  1
    d_L2a7mon_87e1d04c  obj       632
    d_L2a7mon_87e1d04c  crew_L2a7mon  1
    d_L2a7mon_87e1d04c  depot_hub2_mon  1
    d_L2a7mon_9da0670f  obj       784
    d_L2a7mon_9da0670f  crew_L1b16mon  1
    d_L2a7mon_9da0670f  crew_L2a7mon  1
    d_L2a7mon_9da0670f  crew_L2b8mon  1
    d_L2a7mon_9da0670f  crew_L3a14mon  1
    d_L2a7mon_9da0670f  depot_hub2_mon  1
    d_L2a7mon_cdf5da5e  obj       600
    d_L2a7mon_cdf5da5e  crew_L2a7mon  1
    d_L2a7mon_cdf5da5e  crew_L2b8mon  1
    d_L2a7mon_cdf5da5e  depot_hub2_mon  1
    d_L2a7mon_fa060db4  obj       633
    d_L2a7mon_fa060db4  crew_L2a7mon  1
    d_L2a7mon_fa060db4  crew_L2a9mon  1
    d_L2a7mon_fa060db4  crew_L2b8mon  1
    d_L2a7mon_fa060db4  depot_hub2_mon  1
    d_L2a8mon_d5a3184e  obj       627
    d_L2a8mon_d5a3184e  crew_L2a8mon  1
    d_L2a8mon_d5a3184e  crew_L2b9mon  1
    d_L2a8mon_d5a3184e  depot_hub2_mon  1
    d_L2a8mon_d80e0f5d  obj       632
    d_L2a8mon_d80e0f5d  crew_L2a8mon  1
    d_L2a8mon_d80e0f5d  depot_hub2_mon  1
    d_L2a9mon_283a4e6e  obj       633
    d_L2a9mon_283a4e6e  crew_L2a9mon  1
    d_L2a9mon_283a4e6e  depot_hub2_mon  1
    d_L2b1mon_046bb8e2  obj       864
    d_L2b1mon_046bb8e2  crew_L1a10mon  1
    d_L2b1mon_046bb8e2  crew_L1b4mon  1
    d_L2b1mon_046bb8e2  crew_L2b1mon  1
    d_L2b1mon_046bb8e2  crew_L3a5mon  1
    d_L2b1mon_046bb8e2  crew_L3b7mon  1
    d_L2b1mon_046bb8e2  depot_hub2_mon  1
    d_L2b1mon_0b07c5b9  obj       880
    d_L2b1mon_0b07c5b9  crew_L1a5mon  1
    d_L2b1mon_0b07c5b9  crew_L1b4mon  1
    d_L2b1mon_0b07c5b9  crew_L2a5mon  1
    d_L2b1mon_0b07c5b9  crew_L2b1mon  1
    d_L2b1mon_0b07c5b9  depot_hub2_mon  1
    d_L2b1mon_0e402783  obj       880
    d_L2b1mon_0e402783  crew_L2a3mon  1
    d_L2b1mon_0e402783  crew_L2a5mon  1
    d_L2b1mon_0e402783  crew_L2b1mon  1
    d_L2b1mon_0e402783  crew_L2b4mon  1
    d_L2b1mon_0e402783  depot_hub2_mon  1
    d_L2b1mon_232a8941  obj       632
    d_L2b1mon_232a8941  crew_L2a2mon  1
    d_L2b1mon_232a8941  crew_L2b1mon  1
    d_L2b1mon_232a8941  crew_L2b3mon  1
    d_L2b1mon_232a8941  depot_hub2_mon  1
    d_L2b1mon_24ee52a8  obj       632
    d_L2b1mon_24ee52a8  crew_L1a5mon  1
    d_L2b1mon_24ee52a8  crew_L1b3mon  1
    d_L2b1mon_24ee52a8  crew_L2b1mon  1
    d_L2b1mon_24ee52a8  depot_hub2_mon  1
    d_L2b1mon_2b11514d  obj       868
    d_L2b1mon_2b11514d  crew_L1b9mon  1
    d_L2b1mon_2b11514d  crew_L2a3mon  1
    d_L2b1mon_2b11514d  crew_L2b1mon  1
    d_L2b1mon_2b11514d  crew_L2b5mon  1
    d_L2b1mon_2b11514d  depot_hub2_mon  1
    d_L2b1mon_31a5a465  obj       838
    d_L2b1mon_31a5a465  crew_L1b3mon  1
    d_L2b1mon_31a5a465  crew_L2b1mon  1
    d_L2b1mon_31a5a465  crew_L3a6mon  1
    d_L2b1mon_31a5a465  depot_hub2_mon  1
    d_L2b1mon_31f5db3f  obj       864
    d_L2b1mon_31f5db3f  crew_L1a6mon  1
    d_L2b1mon_31f5db3f  crew_L1a10mon  1
    d_L2b1mon_31f5db3f  crew_L1b4mon  1
    d_L2b1mon_31f5db3f  crew_L1b8mon  1
    d_L2b1mon_31f5db3f  crew_L2b1mon  1
    d_L2b1mon_31f5db3f  depot_hub2_mon  1
    d_L2b1mon_350bf0a8  obj       893
    d_L2b1mon_350bf0a8  crew_L1a6mon  1
    d_L2b1mon_350bf0a8  crew_L1b5mon  1
    d_L2b1mon_350bf0a8  crew_L1b7mon  1
    d_L2b1mon_350bf0a8  crew_L2b1mon  1
    d_L2b1mon_350bf0a8  crew_L3a6mon  1
    d_L2b1mon_350bf0a8  crew_L3b8mon  1
    d_L2b1mon_350bf0a8  depot_hub2_mon  1
    d_L2b1mon_3d86e55a  obj       893
    d_L2b1mon_3d86e55a  crew_L1b6mon  1
    d_L2b1mon_3d86e55a  crew_L2b1mon  1
    d_L2b1mon_3d86e55a  crew_L3a7mon  1
    d_L2b1mon_3d86e55a  crew_L3b8mon  1
    d_L2b1mon_3d86e55a  depot_hub2_mon  1
    d_L2b1mon_4769071c  obj       664
    d_L2b1mon_4769071c  crew_L2a2mon  1
    d_L2b1mon_4769071c  crew_L2b1mon  1
    d_L2b1mon_4769071c  depot_hub2_mon  1
    d_L2b1mon_4a2cf82c  obj       661
    d_L2b1mon_4a2cf82c  crew_L1b3mon  1
    d_L2b1mon_4a2cf82c  crew_L2b1mon  1
    d_L2b1mon_4a2cf82c  depot_hub2_mon  1
    d_L2b1mon_4fb78d4e  obj       864
    d_L2b1mon_4fb78d4e  crew_L1a7mon  1
    d_L2b1mon_4fb78d4e  crew_L1a10mon  1
    d_L2b1mon_4fb78d4e  crew_L1b6mon  1
    d_L2b1mon_4fb78d4e  crew_L1b8mon  1
    d_L2b1mon_4fb78d4e  crew_L2b1mon  1
    d_L2b1mon_4fb78d4e  depot_hub2_mon  1
    d_L2b1mon_552e5457  obj       868
    d_L2b1mon_552e5457  crew_L1a6mon  1
    d_L2b1mon_552e5457  crew_L1b4mon  1
    d_L2b1mon_552e5457  crew_L1b9mon  1
    d_L2b1mon_552e5457  crew_L2b1mon  1
    d_L2b1mon_552e5457  depot_hub2_mon  1
    d_L2b1mon_59a83af9  obj       661
    d_L2b1mon_59a83af9  crew_L1b6mon  1
    d_L2b1mon_59a83af9  crew_L2b1mon  1
    d_L2b1mon_59a83af9  depot_hub2_mon  1
    d_L2b1mon_5cfc5934  obj       868
    d_L2b1mon_5cfc5934  crew_L1a7mon  1
    d_L2b1mon_5cfc5934  crew_L1b4mon  1
    d_L2b1mon_5cfc5934  crew_L1b9mon  1
    d_L2b1mon_5cfc5934  crew_L2b1mon  1
    d_L2b1mon_5cfc5934  depot_hub2_mon  1
    d_L2b1mon_6791b325  obj       864
    d_L2b1mon_6791b325  crew_L1a10mon  1
    d_L2b1mon_6791b325  crew_L1b3mon  1
    d_L2b1mon_6791b325  crew_L2b1mon  1
    d_L2b1mon_6791b325  crew_L3a5mon  1
    d_L2b1mon_6791b325  crew_L3b7mon  1
    d_L2b1mon_6791b325  depot_hub2_mon  1
    d_L2b1mon_73a126c0  obj       838
    d_L2b1mon_73a126c0  crew_L1b6mon  1
    d_L2b1mon_73a126c0  crew_L2b1mon  1
    d_L2b1mon_73a126c0  crew_L3a6mon  1
    d_L2b1mon_73a126c0  depot_hub2_mon  1
    d_L2b1mon_78668d7f  obj       632
    d_L2b1mon_78668d7f  crew_L2b1mon  1
    d_L2b1mon_78668d7f  depot_hub2_mon  1
    d_L2b1mon_9b5778d7  obj       880
    d_L2b1mon_9b5778d7  crew_L2a2mon  1
    d_L2b1mon_9b5778d7  crew_L2a5mon  1
    d_L2b1mon_9b5778d7  crew_L2b1mon  1
    d_L2b1mon_9b5778d7  crew_L2b3mon  1
    d_L2b1mon_9b5778d7  depot_hub2_mon  1
    d_L2b1mon_ab418faf  obj       893
    d_L2b1mon_ab418faf  crew_L1a5mon  1
    d_L2b1mon_ab418faf  crew_L1b3mon  1
    d_L2b1mon_ab418faf  crew_L1b7mon  1
    d_L2b1mon_ab418faf  crew_L2b1mon  1
    d_L2b1mon_ab418faf  crew_L3a6mon  1
    d_L2b1mon_ab418faf  crew_L3b8mon  1
    d_L2b1mon_ab418faf  depot_hub2_mon  1
    d_L2b1mon_b807dbb4  obj       880
    d_L2b1mon_b807dbb4  crew_L2a2mon  1
    d_L2b1mon_b807dbb4  crew_L2a5mon  1
    d_L2b1mon_b807dbb4  crew_L2b1mon  1
    d_L2b1mon_b807dbb4  crew_L2b4mon  1
    d_L2b1mon_b807dbb4  depot_hub2_mon  1
    d_L2b1mon_b835a2ca  obj       893
    d_L2b1mon_b835a2ca  crew_L1b5mon  1
    d_L2b1mon_b835a2ca  crew_L2b1mon  1
    d_L2b1mon_b835a2ca  crew_L3a6mon  1
    d_L2b1mon_b835a2ca  crew_L3b8mon  1
    d_L2b1mon_b835a2ca  depot_hub2_mon  1
    d_L2b1mon_c546d0ca  obj       688
    d_L2b1mon_c546d0ca  crew_L1a7mon  1
    d_L2b1mon_c546d0ca  crew_L1b3mon  1
    d_L2b1mon_c546d0ca  crew_L2b1mon  1
    d_L2b1mon_c546d0ca  depot_hub2_mon  1
    d_L2b1mon_c602d055  obj       893
    d_L2b1mon_c602d055  crew_L1b7mon  1
    d_L2b1mon_c602d055  crew_L2a2mon  1
    d_L2b1mon_c602d055  crew_L2b1mon  1
    d_L2b1mon_c602d055  crew_L2b3mon  1
    d_L2b1mon_c602d055  crew_L3a7mon  1
    d_L2b1mon_c602d055  crew_L3b8mon  1
    d_L2b1mon_c602d055  depot_hub2_mon  1
    d_L2b1mon_e1f6bae3  obj       864
    d_L2b1mon_e1f6bae3  crew_L1a10mon  1
    d_L2b1mon_e1f6bae3  crew_L1b5mon  1
    d_L2b1mon_e1f6bae3  crew_L2b1mon  1
    d_L2b1mon_e1f6bae3  crew_L3a5mon  1
    d_L2b1mon_e1f6bae3  crew_L3b7mon  1
    d_L2b1mon_e1f6bae3  depot_hub2_mon  1
    d_L2b1mon_e292502c  obj       868
    d_L2b1mon_e292502c  crew_L1b9mon  1
    d_L2b1mon_e292502c  crew_L2a3mon  1
    d_L2b1mon_e292502c  crew_L2b1mon  1
    d_L2b1mon_e292502c  crew_L2b4mon  1
    d_L2b1mon_e292502c  depot_hub2_mon  1
    d_L2b1mon_f31b9942  obj       868
    d_L2b1mon_f31b9942  crew_L1b9mon  1
    d_L2b1mon_f31b9942  crew_L2a2mon  1
    d_L2b1mon_f31b9942  crew_L2a4mon  1
    d_L2b1mon_f31b9942  crew_L2b1mon  1
    d_L2b1mon_f31b9942  crew_L2b3mon  1
    d_L2b1mon_f31b9942  crew_L2b5mon  1
    d_L2b1mon_f31b9942  depot_hub2_mon  1
    d_L2b1mon_fb2cc1cb  obj       893
    d_L2b1mon_fb2cc1cb  crew_L1b5mon  1
    d_L2b1mon_fb2cc1cb  crew_L2b1mon  1
    d_L2b1mon_fb2cc1cb  crew_L3a5mon  1
    d_L2b1mon_fb2cc1cb  crew_L3b8mon  1
    d_L2b1mon_fb2cc1cb  depot_hub2_mon  1
    d_L2b2mon_031f9560  obj       799
    d_L2b2mon_031f9560  crew_L1a7mon  1
    d_L2b2mon_031f9560  crew_L1b6mon  1
    d_L2b2mon_031f9560  crew_L1b8mon  1
    d_L2b2mon_031f9560  crew_L2b2mon  1
    d_L2b2mon_031f9560  depot_hub2_mon  1
    d_L2b2mon_08bd6fb1  obj       887
    d_L2b2mon_08bd6fb1  crew_L1b7mon  1
    d_L2b2mon_08bd6fb1  crew_L2a2mon  1
    d_L2b2mon_08bd6fb1  crew_L2b2mon  1
    d_L2b2mon_08bd6fb1  crew_L2b3mon  1
    d_L2b2mon_08bd6fb1  crew_L3a6mon  1
    d_L2b2mon_08bd6fb1  crew_L3b8mon  1
    d_L2b2mon_08bd6fb1  depot_hub2_mon  1
    d_L2b2mon_1064c40a  obj       887
    d_L2b2mon_1064c40a  crew_L1b3mon  1
    d_L2b2mon_1064c40a  crew_L2b2mon  1
    d_L2b2mon_1064c40a  crew_L3a5mon  1
    d_L2b2mon_1064c40a  crew_L3b8mon  1
    d_L2b2mon_1064c40a  depot_hub2_mon  1
    d_L2b2mon_1dbebb3f  obj       862
    d_L2b2mon_1dbebb3f  crew_L1b9mon  1
    d_L2b2mon_1dbebb3f  crew_L2a2mon  1
    d_L2b2mon_1dbebb3f  crew_L2b2mon  1
    d_L2b2mon_1dbebb3f  crew_L2b3mon  1
    d_L2b2mon_1dbebb3f  depot_hub2_mon  1
    d_L2b2mon_29867570  obj       862
    d_L2b2mon_29867570  crew_L1a6mon  1
    d_L2b2mon_29867570  crew_L1b4mon  1
    d_L2b2mon_29867570  crew_L1b9mon  1
    d_L2b2mon_29867570  crew_L2b2mon  1
    d_L2b2mon_29867570  depot_hub2_mon  1
    d_L2b2mon_3881261e  obj       887
    d_L2b2mon_3881261e  crew_L1a4mon  1
    d_L2b2mon_3881261e  crew_L1b3mon  1
    d_L2b2mon_3881261e  crew_L1b6mon  1
    d_L2b2mon_3881261e  crew_L2b2mon  1
    d_L2b2mon_3881261e  crew_L3a6mon  1
    d_L2b2mon_3881261e  crew_L3b8mon  1
    d_L2b2mon_3881261e  depot_hub2_mon  1
    d_L2b2mon_39fbd797  obj       858
    d_L2b2mon_39fbd797  crew_L1a10mon  1
    d_L2b2mon_39fbd797  crew_L1b8mon  1
    d_L2b2mon_39fbd797  crew_L2a2mon  1
    d_L2b2mon_39fbd797  crew_L2b2mon  1
    d_L2b2mon_39fbd797  crew_L2b3mon  1
    d_L2b2mon_39fbd797  depot_hub2_mon  1
    d_L2b2mon_436d38ed  obj       661
    d_L2b2mon_436d38ed  crew_L1b5mon  1
    d_L2b2mon_436d38ed  crew_L2b2mon  1
    d_L2b2mon_436d38ed  depot_hub2_mon  1
    d_L2b2mon_4730d408  obj       632
    d_L2b2mon_4730d408  crew_L2b2mon  1
    d_L2b2mon_4730d408  depot_hub2_mon  1
    d_L2b2mon_57ffb424  obj       740
    d_L2b2mon_57ffb424  crew_L1b4mon  1
    d_L2b2mon_57ffb424  crew_L2b2mon  1
    d_L2b2mon_57ffb424  crew_L3a5mon  1
    d_L2b2mon_57ffb424  depot_hub2_mon  1
    d_L2b2mon_5f51fdec  obj       871
    d_L2b2mon_5f51fdec  crew_L1a7mon  1
    d_L2b2mon_5f51fdec  crew_L1b4mon  1
    d_L2b2mon_5f51fdec  crew_L2a5mon  1
    d_L2b2mon_5f51fdec  crew_L2b2mon  1
    d_L2b2mon_5f51fdec  crew_L2b6mon  1
    d_L2b2mon_5f51fdec  depot_hub2_mon  1
    d_L2b2mon_602ac067  obj       858
    d_L2b2mon_602ac067  crew_L1a10mon  1
    d_L2b2mon_602ac067  crew_L1b6mon  1
    d_L2b2mon_602ac067  crew_L2b2mon  1
    d_L2b2mon_602ac067  depot_hub2_mon  1
    d_L2b2mon_651d2865  obj       871
    d_L2b2mon_651d2865  crew_L2a3mon  1
    d_L2b2mon_651d2865  crew_L2a5mon  1
    d_L2b2mon_651d2865  crew_L2b2mon  1
    d_L2b2mon_651d2865  crew_L2b5mon  1
    d_L2b2mon_651d2865  crew_L2b6mon  1
    d_L2b2mon_651d2865  depot_hub2_mon  1
    d_L2b2mon_673195b8  obj       871
    d_L2b2mon_673195b8  crew_L1a6mon  1
    d_L2b2mon_673195b8  crew_L1b3mon  1
    d_L2b2mon_673195b8  crew_L2a5mon  1
    d_L2b2mon_673195b8  crew_L2b2mon  1
    d_L2b2mon_673195b8  crew_L2b6mon  1
    d_L2b2mon_673195b8  depot_hub2_mon  1
    d_L2b2mon_67fe3bc2  obj       858
    d_L2b2mon_67fe3bc2  crew_L1a10mon  1
    d_L2b2mon_67fe3bc2  crew_L1b3mon  1
    d_L2b2mon_67fe3bc2  crew_L2b2mon  1
    d_L2b2mon_67fe3bc2  crew_L3a4mon  1
    d_L2b2mon_67fe3bc2  crew_L3b6mon  1
    d_L2b2mon_67fe3bc2  depot_hub2_mon  1
    d_L2b2mon_73d0b645  obj       704
    d_L2b2mon_73d0b645  crew_L2a2mon  1
    d_L2b2mon_73d0b645  crew_L2b2mon  1
    d_L2b2mon_73d0b645  crew_L2b4mon  1
    d_L2b2mon_73d0b645  depot_hub2_mon  1
    d_L2b2mon_76dd30d3  obj       871
    d_L2b2mon_76dd30d3  crew_L2a2mon  1
    d_L2b2mon_76dd30d3  crew_L2a5mon  1
    d_L2b2mon_76dd30d3  crew_L2b2mon  1
    d_L2b2mon_76dd30d3  crew_L2b4mon  1
    d_L2b2mon_76dd30d3  crew_L2b6mon  1
    d_L2b2mon_76dd30d3  depot_hub2_mon  1
    d_L2b2mon_7efb1ffe  obj       858
    d_L2b2mon_7efb1ffe  crew_L1a5mon  1
    d_L2b2mon_7efb1ffe  crew_L1a10mon  1
    d_L2b2mon_7efb1ffe  crew_L1b3mon  1
    d_L2b2mon_7efb1ffe  crew_L1b8mon  1
    d_L2b2mon_7efb1ffe  crew_L2b2mon  1
    d_L2b2mon_7efb1ffe  depot_hub2_mon  1
    d_L2b2mon_8026721d  obj       871
    d_L2b2mon_8026721d  crew_L1a8mon  1
    d_L2b2mon_8026721d  crew_L1b4mon  1
    d_L2b2mon_8026721d  crew_L2a5mon  1
    d_L2b2mon_8026721d  crew_L2b2mon  1
    d_L2b2mon_8026721d  crew_L2b6mon  1
    d_L2b2mon_8026721d  depot_hub2_mon  1
    d_L2b2mon_857154e2  obj       704
    d_L2b2mon_857154e2  crew_L2a3mon  1
    d_L2b2mon_857154e2  crew_L2b2mon  1
    d_L2b2mon_857154e2  crew_L2b4mon  1
    d_L2b2mon_857154e2  depot_hub2_mon  1
    d_L2b2mon_8670ec7f  obj       871
    d_L2b2mon_8670ec7f  crew_L1a6mon  1
    d_L2b2mon_8670ec7f  crew_L1a8mon  1
    d_L2b2mon_8670ec7f  crew_L1b4mon  1
    d_L2b2mon_8670ec7f  crew_L1b7mon  1
    d_L2b2mon_8670ec7f  crew_L2a5mon  1
    d_L2b2mon_8670ec7f  crew_L2b2mon  1
    d_L2b2mon_8670ec7f  crew_L2b6mon  1
    d_L2b2mon_8670ec7f  depot_hub2_mon  1
    d_L2b2mon_93a69c9b  obj       682
    d_L2b2mon_93a69c9b  crew_L1a7mon  1
    d_L2b2mon_93a69c9b  crew_L1b5mon  1
    d_L2b2mon_93a69c9b  crew_L2b2mon  1
    d_L2b2mon_93a69c9b  depot_hub2_mon  1
    d_L2b2mon_95ecbf58  obj       632
    d_L2b2mon_95ecbf58  crew_L1a5mon  1
    d_L2b2mon_95ecbf58  crew_L1b4mon  1
    d_L2b2mon_95ecbf58  crew_L2b2mon  1
    d_L2b2mon_95ecbf58  depot_hub2_mon  1
    d_L2b2mon_96ab7508  obj       858
    d_L2b2mon_96ab7508  crew_L1a6mon  1
    d_L2b2mon_96ab7508  crew_L1a10mon  1
    d_L2b2mon_96ab7508  crew_L1b4mon  1
    d_L2b2mon_96ab7508  crew_L1b8mon  1
    d_L2b2mon_96ab7508  crew_L2b2mon  1
    d_L2b2mon_96ab7508  depot_hub2_mon  1
    d_L2b2mon_9ca07c74  obj       871
    d_L2b2mon_9ca07c74  crew_L2a3mon  1
    d_L2b2mon_9ca07c74  crew_L2a5mon  1
    d_L2b2mon_9ca07c74  crew_L2b2mon  1
    d_L2b2mon_9ca07c74  crew_L2b4mon  1
    d_L2b2mon_9ca07c74  crew_L2b6mon  1
    d_L2b2mon_9ca07c74  depot_hub2_mon  1
    d_L2b2mon_a5d8abdb  obj       664
    d_L2b2mon_a5d8abdb  crew_L2a2mon  1
    d_L2b2mon_a5d8abdb  crew_L2b2mon  1
    d_L2b2mon_a5d8abdb  depot_hub2_mon  1
    d_L2b2mon_b29d2235  obj       786
    d_L2b2mon_b29d2235  crew_L1a9mon  1
    d_L2b2mon_b29d2235  crew_L1b5mon  1
    d_L2b2mon_b29d2235  crew_L2b2mon  1
    d_L2b2mon_b29d2235  depot_hub2_mon  1
    d_L2b2mon_bb4d43a5  obj       871
    d_L2b2mon_bb4d43a5  crew_L1a4mon  1
    d_L2b2mon_bb4d43a5  crew_L1b3mon  1
    d_L2b2mon_bb4d43a5  crew_L2a3mon  1
    d_L2b2mon_bb4d43a5  crew_L2a5mon  1
    d_L2b2mon_bb4d43a5  crew_L2b2mon  1
    d_L2b2mon_bb4d43a5  crew_L2b5mon  1
    d_L2b2mon_bb4d43a5  crew_L2b6mon  1
    d_L2b2mon_bb4d43a5  depot_hub2_mon  1
    d_L2b2mon_c6159a74  obj       858
    d_L2b2mon_c6159a74  crew_L1a10mon  1
    d_L2b2mon_c6159a74  crew_L1b5mon  1
    d_L2b2mon_c6159a74  crew_L2b2mon  1
    d_L2b2mon_c6159a74  crew_L3a5mon  1
    d_L2b2mon_c6159a74  crew_L3b7mon  1
    d_L2b2mon_c6159a74  depot_hub2_mon  1
    d_L2b2mon_c9d46040  obj       871
    d_L2b2mon_c9d46040  crew_L2a2mon  1
    d_L2b2mon_c9d46040  crew_L2a5mon  1
    d_L2b2mon_c9d46040  crew_L2b2mon  1
    d_L2b2mon_c9d46040  crew_L2b3mon  1
    d_L2b2mon_c9d46040  crew_L2b6mon  1
    d_L2b2mon_c9d46040  depot_hub2_mon  1
    d_L2b2mon_cb9469ab  obj       862
    d_L2b2mon_cb9469ab  crew_L1b9mon  1
    d_L2b2mon_cb9469ab  crew_L2a3mon  1
    d_L2b2mon_cb9469ab  crew_L2b2mon  1
    d_L2b2mon_cb9469ab  crew_L2b4mon  1
    d_L2b2mon_cb9469ab  depot_hub2_mon  1
    d_L2b2mon_cd927c2e  obj       799
    d_L2b2mon_cd927c2e  crew_L1b8mon  1
    d_L2b2mon_cd927c2e  crew_L2a2mon  1
    d_L2b2mon_cd927c2e  crew_L2b2mon  1
    d_L2b2mon_cd927c2e  crew_L2b3mon  1
    d_L2b2mon_cd927c2e  depot_hub2_mon  1
    d_L2b2mon_d81dce3d  obj       887
    d_L2b2mon_d81dce3d  crew_L1b4mon  1
    d_L2b2mon_d81dce3d  crew_L2b2mon  1
    d_L2b2mon_d81dce3d  crew_L3a5mon  1
    d_L2b2mon_d81dce3d  crew_L3b8mon  1
    d_L2b2mon_d81dce3d  depot_hub2_mon  1
    d_L2b2mon_e44933b2  obj       862
    d_L2b2mon_e44933b2  crew_L1a8mon  1
    d_L2b2mon_e44933b2  crew_L1b4mon  1
    d_L2b2mon_e44933b2  crew_L1b9mon  1
    d_L2b2mon_e44933b2  crew_L2b2mon  1
    d_L2b2mon_e44933b2  depot_hub2_mon  1
    d_L2b2mon_f63b45ff  obj       871
    d_L2b2mon_f63b45ff  crew_L1a6mon  1
    d_L2b2mon_f63b45ff  crew_L1b4mon  1
    d_L2b2mon_f63b45ff  crew_L2a5mon  1
    d_L2b2mon_f63b45ff  crew_L2b2mon  1
    d_L2b2mon_f63b45ff  crew_L2b6mon  1
    d_L2b2mon_f63b45ff  depot_hub2_mon  1
    d_L2b2mon_f8cd2eaa  obj       858
    d_L2b2mon_f8cd2eaa  crew_L1a10mon  1
    d_L2b2mon_f8cd2eaa  crew_L1b4mon  1
    d_L2b2mon_f8cd2eaa  crew_L2b2mon  1
    d_L2b2mon_f8cd2eaa  crew_L3a4mon  1
    d_L2b2mon_f8cd2eaa  crew_L3b7mon  1
    d_L2b2mon_f8cd2eaa  depot_hub2_mon  1
    d_L2b3mon_021f67cc  obj       830
    d_L2b3mon_021f67cc  crew_L1a13mon  1
    d_L2b3mon_021f67cc  crew_L1b9mon  1
    d_L2b3mon_021f67cc  crew_L2b3mon  1
    d_L2b3mon_021f67cc  depot_hub2_mon  1
    d_L2b3mon_309db5d8  obj       830
    d_L2b3mon_309db5d8  crew_L1a13mon  1
    d_L2b3mon_309db5d8  crew_L1b11mon  1
    d_L2b3mon_309db5d8  crew_L2a5mon  1
    d_L2b3mon_309db5d8  crew_L2b3mon  1
    d_L2b3mon_309db5d8  crew_L2b6mon  1
    d_L2b3mon_309db5d8  depot_hub2_mon  1
    d_L2b3mon_585ad438  obj       808
    d_L2b3mon_585ad438  crew_L1a10mon  1
    d_L2b3mon_585ad438  crew_L1a12mon  1
    d_L2b3mon_585ad438  crew_L1b8mon  1
    d_L2b3mon_585ad438  crew_L1b11mon  1
    d_L2b3mon_585ad438  crew_L2b3mon  1
    d_L2b3mon_585ad438  depot_hub2_mon  1
    d_L2b3mon_88f07629  obj       837
    d_L2b3mon_88f07629  crew_L2a5mon  1
    d_L2b3mon_88f07629  crew_L2a6mon  1
    d_L2b3mon_88f07629  crew_L2b3mon  1
    d_L2b3mon_88f07629  crew_L2b6mon  1
    d_L2b3mon_88f07629  crew_L2b7mon  1
    d_L2b3mon_88f07629  depot_hub2_mon  1
    d_L2b3mon_975d1319  obj       632
    d_L2b3mon_975d1319  crew_L2b3mon  1
    d_L2b3mon_975d1319  depot_hub2_mon  1
    d_L2b3mon_bf25c9f2  obj       857
    d_L2b3mon_bf25c9f2  crew_L1b7mon  1
    d_L2b3mon_bf25c9f2  crew_L2b3mon  1
    d_L2b3mon_bf25c9f2  crew_L3a6mon  1
    d_L2b3mon_bf25c9f2  crew_L3a9mon  1
    d_L2b3mon_bf25c9f2  crew_L3b8mon  1
    d_L2b3mon_bf25c9f2  depot_hub2_mon  1
    d_L2b3mon_c22fd600  obj       830
    d_L2b3mon_c22fd600  crew_L1a10mon  1
    d_L2b3mon_c22fd600  crew_L1a13mon  1
    d_L2b3mon_c22fd600  crew_L1b7mon  1
    d_L2b3mon_c22fd600  crew_L1b11mon  1
    d_L2b3mon_c22fd600  crew_L2b3mon  1
    d_L2b3mon_c22fd600  depot_hub2_mon  1
    d_L2b3mon_c41b803b  obj       808
    d_L2b3mon_c41b803b  crew_L1a12mon  1
    d_L2b3mon_c41b803b  crew_L1b8mon  1
    d_L2b3mon_c41b803b  crew_L2b3mon  1
    d_L2b3mon_c41b803b  crew_L3a8mon  1
    d_L2b3mon_c41b803b  crew_L3b9mon  1
    d_L2b3mon_c41b803b  depot_hub2_mon  1
    d_L2b3mon_e5b2f284  obj       837
    d_L2b3mon_e5b2f284  crew_L2a4mon  1
    d_L2b3mon_e5b2f284  crew_L2a5mon  1
    d_L2b3mon_e5b2f284  crew_L2b3mon  1
    d_L2b3mon_e5b2f284  crew_L2b5mon  1
    d_L2b3mon_e5b2f284  crew_L2b7mon  1
    d_L2b3mon_e5b2f284  depot_hub2_mon  1
    d_L2b3mon_ef5bf4c3  obj       808
    d_L2b3mon_ef5bf4c3  crew_L1a12mon  1
    d_L2b3mon_ef5bf4c3  crew_L1b11mon  1
    d_L2b3mon_ef5bf4c3  crew_L2a4mon  1
    d_L2b3mon_ef5bf4c3  crew_L2b3mon  1
    d_L2b3mon_ef5bf4c3  crew_L2b5mon  1
    d_L2b3mon_ef5bf4c3  depot_hub2_mon  1
    d_L2b3mon_f3658f77  obj       808
    d_L2b3mon_f3658f77  crew_L1a10mon  1
    d_L2b3mon_f3658f77  crew_L1a12mon  1
    d_L2b3mon_f3658f77  crew_L1b7mon  1
    d_L2b3mon_f3658f77  crew_L1b11mon  1
    d_L2b3mon_f3658f77  crew_L2b3mon  1
    d_L2b3mon_f3658f77  depot_hub2_mon  1
    d_L2b4mon_05dec190  obj       899
    d_L2b4mon_05dec190  crew_L1b10mon  1
    d_L2b4mon_05dec190  crew_L2b4mon  1
    d_L2b4mon_05dec190  crew_L3a10mon  1
    d_L2b4mon_05dec190  crew_L3b12mon  1
    d_L2b4mon_05dec190  depot_hub2_mon  1
    d_L2b4mon_0c674845  obj       869
    d_L2b4mon_0c674845  crew_L1a12mon  1
    d_L2b4mon_0c674845  crew_L1b10mon  1
    d_L2b4mon_0c674845  crew_L1b14mon  1
    d_L2b4mon_0c674845  crew_L2b4mon  1
    d_L2b4mon_0c674845  depot_hub2_mon  1
    d_L2b4mon_2a7c0d6f  obj       864
    d_L2b4mon_2a7c0d6f  crew_L1b11mon  1
    d_L2b4mon_2a7c0d6f  crew_L2b4mon  1
    d_L2b4mon_2a7c0d6f  crew_L3a11mon  1
    d_L2b4mon_2a7c0d6f  depot_hub2_mon  1
    d_L2b4mon_412fd5df  obj       841
    d_L2b4mon_412fd5df  crew_L2a6mon  1
    d_L2b4mon_412fd5df  crew_L2b4mon  1
    d_L2b4mon_412fd5df  crew_L2b8mon  1
    d_L2b4mon_412fd5df  depot_hub2_mon  1
    d_L2b4mon_50ab18ac  obj       718
    d_L2b4mon_50ab18ac  crew_L2a6mon  1
    d_L2b4mon_50ab18ac  crew_L2b4mon  1
    d_L2b4mon_50ab18ac  crew_L2b7mon  1
    d_L2b4mon_50ab18ac  depot_hub2_mon  1
    d_L2b4mon_882c13b5  obj       899
    d_L2b4mon_882c13b5  crew_L1b12mon  1
    d_L2b4mon_882c13b5  crew_L2b4mon  1
    d_L2b4mon_882c13b5  crew_L3a11mon  1
    d_L2b4mon_882c13b5  crew_L3b12mon  1
    d_L2b4mon_882c13b5  depot_hub2_mon  1
    d_L2b4mon_9bc48441  obj       661
    d_L2b4mon_9bc48441  crew_L1b11mon  1
    d_L2b4mon_9bc48441  crew_L2b4mon  1
    d_L2b4mon_9bc48441  depot_hub2_mon  1
    d_L2b4mon_d9a42681  obj       899
    d_L2b4mon_d9a42681  crew_L1b11mon  1
    d_L2b4mon_d9a42681  crew_L2b4mon  1
    d_L2b4mon_d9a42681  crew_L3a10mon  1
    d_L2b4mon_d9a42681  crew_L3b12mon  1
    d_L2b4mon_d9a42681  depot_hub2_mon  1
    d_L2b4mon_f71c3933  obj       869
    d_L2b4mon_f71c3933  crew_L1a13mon  1
    d_L2b4mon_f71c3933  crew_L1b11mon  1
    d_L2b4mon_f71c3933  crew_L1b14mon  1
    d_L2b4mon_f71c3933  crew_L2b4mon  1
    d_L2b4mon_f71c3933  depot_hub2_mon  1
    d_L2b5mon_3e1a91ac  obj       853
    d_L2b5mon_3e1a91ac  crew_L1a16mon  1
    d_L2b5mon_3e1a91ac  crew_L1b11mon  1
    d_L2b5mon_3e1a91ac  crew_L2b5mon  1
    d_L2b5mon_3e1a91ac  crew_L3a11mon  1
    d_L2b5mon_3e1a91ac  crew_L3b12mon  1
    d_L2b5mon_3e1a91ac  depot_hub2_mon  1
    d_L2b5mon_59f987ce  obj       788
    d_L2b5mon_59f987ce  crew_L2a6mon  1
    d_L2b5mon_59f987ce  crew_L2b5mon  1
    d_L2b5mon_59f987ce  crew_L2b8mon  1
    d_L2b5mon_59f987ce  depot_hub2_mon  1
    d_L2b5mon_7433326b  obj       853
    d_L2b5mon_7433326b  crew_L1a16mon  1
    d_L2b5mon_7433326b  crew_L1b12mon  1
    d_L2b5mon_7433326b  crew_L2b5mon  1
    d_L2b5mon_7433326b  crew_L3a11mon  1
    d_L2b5mon_7433326b  crew_L3b12mon  1
    d_L2b5mon_7433326b  depot_hub2_mon  1
    d_L2b5mon_c6f3b97e  obj       853
    d_L2b5mon_c6f3b97e  crew_L1a16mon  1
    d_L2b5mon_c6f3b97e  crew_L1b10mon  1
    d_L2b5mon_c6f3b97e  crew_L2b5mon  1
    d_L2b5mon_c6f3b97e  crew_L3a10mon  1
    d_L2b5mon_c6f3b97e  crew_L3b12mon  1
    d_L2b5mon_c6f3b97e  depot_hub2_mon  1
    d_L2b5mon_d5e15dc1  obj       887
    d_L2b5mon_d5e15dc1  crew_L1b10mon  1
    d_L2b5mon_d5e15dc1  crew_L2b5mon  1
    d_L2b5mon_d5e15dc1  crew_L3a11mon  1
    d_L2b5mon_d5e15dc1  crew_L3b13mon  1
    d_L2b5mon_d5e15dc1  depot_hub2_mon  1
    d_L2b5mon_ffbc119c  obj       853
    d_L2b5mon_ffbc119c  crew_L1a16mon  1
    d_L2b5mon_ffbc119c  crew_L1b14mon  1
    d_L2b5mon_ffbc119c  crew_L2a6mon  1
    d_L2b5mon_ffbc119c  crew_L2b5mon  1
    d_L2b5mon_ffbc119c  crew_L2b7mon  1
    d_L2b5mon_ffbc119c  depot_hub2_mon  1
    d_L2b6mon_0094b305  obj       794
    d_L2b6mon_0094b305  crew_L1a14mon  1
    d_L2b6mon_0094b305  crew_L1b12mon  1
    d_L2b6mon_0094b305  crew_L1b16mon  1
    d_L2b6mon_0094b305  crew_L2b6mon  1
    d_L2b6mon_0094b305  depot_hub2_mon  1
    d_L2b6mon_01d2b311  obj       861
    d_L2b6mon_01d2b311  crew_L1a17mon  1
    d_L2b6mon_01d2b311  crew_L1b16mon  1
    d_L2b6mon_01d2b311  crew_L2a6mon  1
    d_L2b6mon_01d2b311  crew_L2b6mon  1
    d_L2b6mon_01d2b311  crew_L2b8mon  1
    d_L2b6mon_01d2b311  depot_hub2_mon  1
    d_L2b6mon_0943c8d4  obj       632
    d_L2b6mon_0943c8d4  crew_L2b6mon  1
    d_L2b6mon_0943c8d4  depot_hub2_mon  1
    d_L2b6mon_11d90d84  obj       727
    d_L2b6mon_11d90d84  crew_L1a16mon  1
    d_L2b6mon_11d90d84  crew_L1b12mon  1
    d_L2b6mon_11d90d84  crew_L2b6mon  1
    d_L2b6mon_11d90d84  crew_L3a11mon  1
    d_L2b6mon_11d90d84  crew_L3b12mon  1
    d_L2b6mon_11d90d84  depot_hub2_mon  1
    d_L2b6mon_1cf64784  obj       804
    d_L2b6mon_1cf64784  crew_L2a7mon  1
    d_L2b6mon_1cf64784  crew_L2a9mon  1
    d_L2b6mon_1cf64784  crew_L2b6mon  1
    d_L2b6mon_1cf64784  crew_L2b8mon  1
    d_L2b6mon_1cf64784  depot_hub2_mon  1
    d_L2b6mon_2826b888  obj       861
    d_L2b6mon_2826b888  crew_L1a17mon  1
    d_L2b6mon_2826b888  crew_L1b12mon  1
    d_L2b6mon_2826b888  crew_L2b6mon  1
    d_L2b6mon_2826b888  crew_L3a11mon  1
    d_L2b6mon_2826b888  crew_L3b13mon  1
    d_L2b6mon_2826b888  depot_hub2_mon  1
    d_L2b6mon_46965653  obj       909
    d_L2b6mon_46965653  crew_L1a15mon  1
    d_L2b6mon_46965653  crew_L1b14mon  1
    d_L2b6mon_46965653  crew_L1b17mon  1
    d_L2b6mon_46965653  crew_L2a6mon  1
    d_L2b6mon_46965653  crew_L2b6mon  1
    d_L2b6mon_46965653  crew_L2b7mon  1
    d_L2b6mon_46965653  depot_hub2_mon  1
    d_L2b6mon_4a3314da  obj       861
    d_L2b6mon_4a3314da  crew_L1a14mon  1
    d_L2b6mon_4a3314da  crew_L1a17mon  1
    d_L2b6mon_4a3314da  crew_L1b12mon  1
    d_L2b6mon_4a3314da  crew_L1b15mon  1
    d_L2b6mon_4a3314da  crew_L2b6mon  1
    d_L2b6mon_4a3314da  depot_hub2_mon  1
    d_L2b6mon_4e498d48  obj       661
    d_L2b6mon_4e498d48  crew_L1b12mon  1
    d_L2b6mon_4e498d48  crew_L2b6mon  1
    d_L2b6mon_4e498d48  depot_hub2_mon  1
    d_L2b6mon_62c89332  obj       794
    d_L2b6mon_62c89332  crew_L1b16mon  1
    d_L2b6mon_62c89332  crew_L2a6mon  1
    d_L2b6mon_62c89332  crew_L2b6mon  1
    d_L2b6mon_62c89332  crew_L2b7mon  1
    d_L2b6mon_62c89332  depot_hub2_mon  1
    d_L2b6mon_6758b4a9  obj       846
    d_L2b6mon_6758b4a9  crew_L1b13mon  1
    d_L2b6mon_6758b4a9  crew_L2b6mon  1
    d_L2b6mon_6758b4a9  crew_L3a13mon  1
    d_L2b6mon_6758b4a9  depot_hub2_mon  1
    d_L2b6mon_698aa405  obj       909
    d_L2b6mon_698aa405  crew_L1a14mon  1
    d_L2b6mon_698aa405  crew_L1b13mon  1
    d_L2b6mon_698aa405  crew_L1b17mon  1
    d_L2b6mon_698aa405  crew_L2b6mon  1
    d_L2b6mon_698aa405  depot_hub2_mon  1
    d_L2b6mon_76f1f618  obj       818
    d_L2b6mon_76f1f618  crew_L1a14mon  1
    d_L2b6mon_76f1f618  crew_L1b11mon  1
    d_L2b6mon_76f1f618  crew_L2a8mon  1
    d_L2b6mon_76f1f618  crew_L2b6mon  1
    d_L2b6mon_76f1f618  crew_L2b9mon  1
    d_L2b6mon_76f1f618  depot_hub2_mon  1
    d_L2b6mon_8a242c19  obj       897
    d_L2b6mon_8a242c19  crew_L1b13mon  1
    d_L2b6mon_8a242c19  crew_L2b6mon  1
    d_L2b6mon_8a242c19  crew_L3a12mon  1
    d_L2b6mon_8a242c19  crew_L3b14mon  1
    d_L2b6mon_8a242c19  depot_hub2_mon  1
    d_L2b6mon_8cb092db  obj       861
    d_L2b6mon_8cb092db  crew_L1a14mon  1
    d_L2b6mon_8cb092db  crew_L1a17mon  1
    d_L2b6mon_8cb092db  crew_L1b13mon  1
    d_L2b6mon_8cb092db  crew_L1b15mon  1
    d_L2b6mon_8cb092db  crew_L2b6mon  1
    d_L2b6mon_8cb092db  depot_hub2_mon  1
    d_L2b6mon_97465cbc  obj       664
    d_L2b6mon_97465cbc  crew_L2a7mon  1
    d_L2b6mon_97465cbc  crew_L2b6mon  1
    d_L2b6mon_97465cbc  depot_hub2_mon  1
    d_L2b6mon_a3128cf7  obj       909
    d_L2b6mon_a3128cf7  crew_L1a15mon  1
    d_L2b6mon_a3128cf7  crew_L1b12mon  1
    d_L2b6mon_a3128cf7  crew_L1b17mon  1
    d_L2b6mon_a3128cf7  crew_L2b6mon  1
    d_L2b6mon_a3128cf7  depot_hub2_mon  1
    d_L2b6mon_a4db176e  obj       662
    d_L2b6mon_a4db176e  crew_L2a7mon  1
    d_L2b6mon_a4db176e  crew_L2b6mon  1
    d_L2b6mon_a4db176e  crew_L2b8mon  1
    d_L2b6mon_a4db176e  depot_hub2_mon  1
    d_L2b6mon_b53af500  obj       909
    d_L2b6mon_b53af500  crew_L1b17mon  1
    d_L2b6mon_b53af500  crew_L2a6mon  1
    d_L2b6mon_b53af500  crew_L2b6mon  1
    d_L2b6mon_b53af500  crew_L2b8mon  1
    d_L2b6mon_b53af500  depot_hub2_mon  1
    d_L2b6mon_c024ff29  obj       897
    d_L2b6mon_c024ff29  crew_L1b12mon  1
    d_L2b6mon_c024ff29  crew_L2b6mon  1
    d_L2b6mon_c024ff29  crew_L3a11mon  1
    d_L2b6mon_c024ff29  crew_L3b14mon  1
    d_L2b6mon_c024ff29  depot_hub2_mon  1
    d_L2b6mon_d55f2342  obj       861
    d_L2b6mon_d55f2342  crew_L1a17mon  1
    d_L2b6mon_d55f2342  crew_L1b16mon  1
    d_L2b6mon_d55f2342  crew_L2a6mon  1
    d_L2b6mon_d55f2342  crew_L2b6mon  1
    d_L2b6mon_d55f2342  crew_L2b7mon  1
    d_L2b6mon_d55f2342  depot_hub2_mon  1
    d_L2b6mon_f507567f  obj       818
    d_L2b6mon_f507567f  crew_L2a7mon  1
    d_L2b6mon_f507567f  crew_L2b6mon  1
    d_L2b6mon_f507567f  crew_L2b9mon  1
    d_L2b6mon_f507567f  depot_hub2_mon  1
    d_L2b6mon_f7923801  obj       909
    d_L2b6mon_f7923801  crew_L1a16mon  1
    d_L2b6mon_f7923801  crew_L1b11mon  1
    d_L2b6mon_f7923801  crew_L1b17mon  1
    d_L2b6mon_f7923801  crew_L2b6mon  1
    d_L2b6mon_f7923801  crew_L3a10mon  1
    d_L2b6mon_f7923801  crew_L3b12mon  1
    d_L2b6mon_f7923801  depot_hub2_mon  1
    d_L2b7mon_015f0d9a  obj       661
    d_L2b7mon_015f0d9a  crew_L1b15mon  1
    d_L2b7mon_015f0d9a  crew_L2b7mon  1
    d_L2b7mon_015f0d9a  depot_hub2_mon  1
    d_L2b7mon_1d2e1a15  obj       746
    d_L2b7mon_1d2e1a15  crew_L1a16mon  1
    d_L2b7mon_1d2e1a15  crew_L1b14mon  1
    d_L2b7mon_1d2e1a15  crew_L1b17mon  1
    d_L2b7mon_1d2e1a15  crew_L2b7mon  1
    d_L2b7mon_1d2e1a15  depot_hub2_mon  1
    d_L2b7mon_1e4c72e4  obj       632
    d_L2b7mon_1e4c72e4  crew_L1a16mon  1
    d_L2b7mon_1e4c72e4  crew_L1b14mon  1
    d_L2b7mon_1e4c72e4  crew_L2b7mon  1
    d_L2b7mon_1e4c72e4  depot_hub2_mon  1
    d_L2b7mon_237245af  obj       659
    d_L2b7mon_237245af  crew_L2a8mon  1
    d_L2b7mon_237245af  crew_L2b7mon  1
    d_L2b7mon_237245af  crew_L2b9mon  1
    d_L2b7mon_237245af  depot_hub2_mon  1
    d_L2b7mon_597007e5  obj       632
    d_L2b7mon_597007e5  crew_L2b7mon  1
    d_L2b7mon_597007e5  depot_hub2_mon  1
    d_L2b7mon_5a91f09b  obj       690
    d_L2b7mon_5a91f09b  crew_L1b14mon  1
    d_L2b7mon_5a91f09b  crew_L2b7mon  1
    d_L2b7mon_5a91f09b  crew_L3a13mon  1
    d_L2b7mon_5a91f09b  depot_hub2_mon  1
    d_L2b7mon_6835ff15  obj       661
    d_L2b7mon_6835ff15  crew_L1b16mon  1
    d_L2b7mon_6835ff15  crew_L2b7mon  1
    d_L2b7mon_6835ff15  depot_hub2_mon  1
    d_L2b7mon_6e78b1f5  obj       632
    d_L2b7mon_6e78b1f5  crew_L1a15mon  1
    d_L2b7mon_6e78b1f5  crew_L1b14mon  1
    d_L2b7mon_6e78b1f5  crew_L2b7mon  1
    d_L2b7mon_6e78b1f5  depot_hub2_mon  1
    d_L2b7mon_89f075bf  obj       665
    d_L2b7mon_89f075bf  crew_L2a9mon  1
    d_L2b7mon_89f075bf  crew_L2b7mon  1
    d_L2b7mon_89f075bf  depot_hub2_mon  1
    d_L2b7mon_92652a14  obj       734
    d_L2b7mon_92652a14  crew_L1b14mon  1
    d_L2b7mon_92652a14  crew_L2b7mon  1
    d_L2b7mon_92652a14  crew_L3a13mon  1
    d_L2b7mon_92652a14  crew_L3b14mon  1
    d_L2b7mon_92652a14  depot_hub2_mon  1
    d_L2b7mon_996bb88c  obj       664
    d_L2b7mon_996bb88c  crew_L2a8mon  1
    d_L2b7mon_996bb88c  crew_L2b7mon  1
    d_L2b7mon_996bb88c  depot_hub2_mon  1
    d_L2b7mon_da36fb14  obj       746
    d_L2b7mon_da36fb14  crew_L1a15mon  1
    d_L2b7mon_da36fb14  crew_L1b14mon  1
    d_L2b7mon_da36fb14  crew_L1b17mon  1
    d_L2b7mon_da36fb14  crew_L2b7mon  1
    d_L2b7mon_da36fb14  depot_hub2_mon  1
    d_L2b7mon_ef5cdc2a  obj       698
    d_L2b7mon_ef5cdc2a  crew_L1a17mon  1
    d_L2b7mon_ef5cdc2a  crew_L1b15mon  1
    d_L2b7mon_ef5cdc2a  crew_L2b7mon  1
    d_L2b7mon_ef5cdc2a  depot_hub2_mon  1
    d_L2b8mon_6dc09a86  obj       673
    d_L2b8mon_6dc09a86  crew_L1a17mon  1
    d_L2b8mon_6dc09a86  crew_L1b16mon  1
    d_L2b8mon_6dc09a86  crew_L2b8mon  1
    d_L2b8mon_6dc09a86  depot_hub2_mon  1
    d_L2b8mon_a6a0d89c  obj       665
    d_L2b8mon_a6a0d89c  crew_L2a9mon  1
    d_L2b8mon_a6a0d89c  crew_L2b8mon  1
    d_L2b8mon_a6a0d89c  depot_hub2_mon  1
    d_L2b8mon_a99c46f6  obj       632
    d_L2b8mon_a99c46f6  crew_L2b8mon  1
    d_L2b8mon_a99c46f6  depot_hub2_mon  1
    d_L2b8mon_c5975e36  obj       661
    d_L2b8mon_c5975e36  crew_L1b16mon  1
    d_L2b8mon_c5975e36  crew_L2b8mon  1
    d_L2b8mon_c5975e36  depot_hub2_mon  1
    d_L2b8mon_cbc08ee7  obj       742
    d_L2b8mon_cbc08ee7  crew_L1b16mon  1
    d_L2b8mon_cbc08ee7  crew_L2b8mon  1
    d_L2b8mon_cbc08ee7  crew_L3a14mon  1
    d_L2b8mon_cbc08ee7  depot_hub2_mon  1
    d_L2b9mon_f9c88607  obj       659
    d_L2b9mon_f9c88607  crew_L2b9mon  1
    d_L2b9mon_f9c88607  depot_hub2_mon  1
    d_L3a10mon_0ac4b0b7  obj       637
    d_L3a10mon_0ac4b0b7  crew_L3a10mon  1
    d_L3a10mon_0ac4b0b7  crew_L3b14mon  1
    d_L3a10mon_0ac4b0b7  depot_hub1_mon  1
    d_L3a10mon_1e71980a  obj       637
    d_L3a10mon_1e71980a  crew_L3a10mon  1
    d_L3a10mon_1e71980a  crew_L3a13mon  1
    d_L3a10mon_1e71980a  crew_L3b12mon  1
    d_L3a10mon_1e71980a  crew_L3b14mon  1
    d_L3a10mon_1e71980a  depot_hub1_mon  1
    d_L3a10mon_47b808cb  obj       649
    d_L3a10mon_47b808cb  crew_L1a16mon  1
    d_L3a10mon_47b808cb  crew_L1b17mon  1
    d_L3a10mon_47b808cb  crew_L3a10mon  1
    d_L3a10mon_47b808cb  crew_L3b12mon  1
    d_L3a10mon_47b808cb  depot_hub1_mon  1
    d_L3a10mon_53635716  obj       717
    d_L3a10mon_53635716  crew_L1a17mon  1
    d_L3a10mon_53635716  crew_L3a10mon  1
    d_L3a10mon_53635716  crew_L3b13mon  1
    d_L3a10mon_53635716  depot_hub1_mon  1
    d_L3a10mon_6a6c3295  obj       600
    d_L3a10mon_6a6c3295  crew_L3a10mon  1
    d_L3a10mon_6a6c3295  crew_L3b12mon  1
    d_L3a10mon_6a6c3295  depot_hub1_mon  1
    d_L3a10mon_841b423a  obj       629
    d_L3a10mon_841b423a  crew_L1a16mon  1
    d_L3a10mon_841b423a  crew_L3a10mon  1
    d_L3a10mon_841b423a  crew_L3b12mon  1
    d_L3a10mon_841b423a  depot_hub1_mon  1
    d_L3a10mon_abdb6957  obj       766
    d_L3a10mon_abdb6957  crew_L3a10mon  1
    d_L3a10mon_abdb6957  crew_L3a14mon  1
    d_L3a10mon_abdb6957  crew_L3b13mon  1
    d_L3a10mon_abdb6957  depot_hub1_mon  1
    d_L3a10mon_ba9871a6  obj       600
    d_L3a10mon_ba9871a6  crew_L3a10mon  1
    d_L3a10mon_ba9871a6  crew_L3b13mon  1
    d_L3a10mon_ba9871a6  depot_hub1_mon  1
    d_L3a10mon_fe4dcb25  obj       637
    d_L3a10mon_fe4dcb25  crew_L3a10mon  1
    d_L3a10mon_fe4dcb25  crew_L3a13mon  1
    d_L3a10mon_fe4dcb25  crew_L3b12mon  1
    d_L3a10mon_fe4dcb25  depot_hub1_mon  1
    d_L3a11mon_41df53b4  obj       634
    d_L3a11mon_41df53b4  crew_L3a11mon  1
    d_L3a11mon_41df53b4  crew_L3b14mon  1
    d_L3a11mon_41df53b4  depot_hub1_mon  1
    d_L3a11mon_4226c03b  obj       637
    d_L3a11mon_4226c03b  crew_L3a11mon  1
    d_L3a11mon_4226c03b  depot_hub1_mon  1
    d_L3a11mon_58832b25  obj       670
    d_L3a11mon_58832b25  crew_L1a17mon  1
    d_L3a11mon_58832b25  crew_L3a11mon  1
    d_L3a11mon_58832b25  crew_L3b13mon  1
    d_L3a11mon_58832b25  depot_hub1_mon  1
    d_L3a11mon_920b92c5  obj       600
    d_L3a11mon_920b92c5  crew_L3a11mon  1
    d_L3a11mon_920b92c5  crew_L3b13mon  1
    d_L3a11mon_920b92c5  depot_hub1_mon  1
    d_L3a11mon_a3a55669  obj       629
    d_L3a11mon_a3a55669  crew_L1a16mon  1
    d_L3a11mon_a3a55669  crew_L3a11mon  1
    d_L3a11mon_a3a55669  crew_L3b12mon  1
    d_L3a11mon_a3a55669  depot_hub1_mon  1
    d_L3a11mon_a810d4f6  obj       637
    d_L3a11mon_a810d4f6  crew_L3a11mon  1
    d_L3a11mon_a810d4f6  crew_L3a13mon  1
    d_L3a11mon_a810d4f6  crew_L3b12mon  1
    d_L3a11mon_a810d4f6  depot_hub1_mon  1
    d_L3a11mon_e237d1d6  obj       600
    d_L3a11mon_e237d1d6  crew_L3a11mon  1
    d_L3a11mon_e237d1d6  crew_L3b12mon  1
    d_L3a11mon_e237d1d6  depot_hub1_mon  1
    d_L3a11mon_e29672c8  obj       638
    d_L3a11mon_e29672c8  crew_L1a16mon  1
    d_L3a11mon_e29672c8  crew_L1b17mon  1
    d_L3a11mon_e29672c8  crew_L3a11mon  1
    d_L3a11mon_e29672c8  crew_L3b12mon  1
    d_L3a11mon_e29672c8  depot_hub1_mon  1
    d_L3a11mon_f83d1407  obj       716
    d_L3a11mon_f83d1407  crew_L3a11mon  1
    d_L3a11mon_f83d1407  crew_L3a14mon  1
    d_L3a11mon_f83d1407  crew_L3b12mon  1
    d_L3a11mon_f83d1407  depot_hub1_mon  1
    d_L3a11mon_fa8336c4  obj       716
    d_L3a11mon_fa8336c4  crew_L3a11mon  1
    d_L3a11mon_fa8336c4  crew_L3a14mon  1
    d_L3a11mon_fa8336c4  crew_L3b13mon  1
    d_L3a11mon_fa8336c4  depot_hub1_mon  1
    d_L3a12mon_84d672b5  obj       634
    d_L3a12mon_84d672b5  crew_L3a12mon  1
    d_L3a12mon_84d672b5  crew_L3b14mon  1
    d_L3a12mon_84d672b5  depot_hub1_mon  1
    d_L3a12mon_f1fa812a  obj       637
    d_L3a12mon_f1fa812a  crew_L3a12mon  1
    d_L3a12mon_f1fa812a  depot_hub1_mon  1
    d_L3a13mon_7478dd45  obj       637
    d_L3a13mon_7478dd45  crew_L3a13mon  1
    d_L3a13mon_7478dd45  depot_hub1_mon  1
    d_L3a13mon_982423aa  obj       634
    d_L3a13mon_982423aa  crew_L3a13mon  1
    d_L3a13mon_982423aa  crew_L3b14mon  1
    d_L3a13mon_982423aa  depot_hub1_mon  1
    d_L3a14mon_244c9e34  obj       689
    d_L3a14mon_244c9e34  crew_L3a14mon  1
    d_L3a14mon_244c9e34  depot_hub1_mon  1
    d_L3a1mon_0341fb0e  obj       809
    d_L3a1mon_0341fb0e  crew_L1a7mon  1
    d_L3a1mon_0341fb0e  crew_L1b8mon  1
    d_L3a1mon_0341fb0e  crew_L3a1mon  1
    d_L3a1mon_0341fb0e  crew_L3a2mon  1
    d_L3a1mon_0341fb0e  crew_L3b1mon  1
    d_L3a1mon_0341fb0e  crew_L3b5mon  1
    d_L3a1mon_0341fb0e  depot_hub1_mon  1
    d_L3a1mon_09bdb25b  obj       871
    d_L3a1mon_09bdb25b  crew_L1a3mon  1
    d_L3a1mon_09bdb25b  crew_L1a5mon  1
    d_L3a1mon_09bdb25b  crew_L1b4mon  1
    d_L3a1mon_09bdb25b  crew_L2a4mon  1
    d_L3a1mon_09bdb25b  crew_L2b5mon  1
    d_L3a1mon_09bdb25b  crew_L3a1mon  1
    d_L3a1mon_09bdb25b  crew_L3b1mon  1
    d_L3a1mon_09bdb25b  depot_hub1_mon  1
    d_L3a1mon_0fc0a11c  obj       871
    d_L3a1mon_0fc0a11c  crew_L1a6mon  1
    d_L3a1mon_0fc0a11c  crew_L2a4mon  1
    d_L3a1mon_0fc0a11c  crew_L2b5mon  1
    d_L3a1mon_0fc0a11c  crew_L3a1mon  1
    d_L3a1mon_0fc0a11c  crew_L3a2mon  1
    d_L3a1mon_0fc0a11c  crew_L3b1mon  1
    d_L3a1mon_0fc0a11c  crew_L3b4mon  1
    d_L3a1mon_0fc0a11c  depot_hub1_mon  1
    d_L3a1mon_1037fd2b  obj       871
    d_L3a1mon_1037fd2b  crew_L1a5mon  1
    d_L3a1mon_1037fd2b  crew_L2a4mon  1
    d_L3a1mon_1037fd2b  crew_L2b5mon  1
    d_L3a1mon_1037fd2b  crew_L3a1mon  1
    d_L3a1mon_1037fd2b  crew_L3b3mon  1
    d_L3a1mon_1037fd2b  depot_hub1_mon  1
    d_L3a1mon_1abd7f59  obj       868
    d_L3a1mon_1abd7f59  crew_L3a1mon  1
    d_L3a1mon_1abd7f59  crew_L3a3mon  1
    d_L3a1mon_1abd7f59  crew_L3a7mon  1
    d_L3a1mon_1abd7f59  crew_L3b1mon  1
    d_L3a1mon_1abd7f59  crew_L3b5mon  1
    d_L3a1mon_1abd7f59  depot_hub1_mon  1
    d_L3a1mon_1d7394f2  obj       623
    d_L3a1mon_1d7394f2  crew_L3a1mon  1
    d_L3a1mon_1d7394f2  crew_L3b2mon  1
    d_L3a1mon_1d7394f2  depot_hub1_mon  1
    d_L3a1mon_1faa11c5  obj       869
    d_L3a1mon_1faa11c5  crew_L1a8mon  1
    d_L3a1mon_1faa11c5  crew_L3a1mon  1
    d_L3a1mon_1faa11c5  crew_L3a4mon  1
    d_L3a1mon_1faa11c5  crew_L3b2mon  1
    d_L3a1mon_1faa11c5  crew_L3b6mon  1
    d_L3a1mon_1faa11c5  depot_hub1_mon  1
    d_L3a1mon_206c4991  obj       660
    d_L3a1mon_206c4991  crew_L3a1mon  1
    d_L3a1mon_206c4991  depot_hub1_mon  1
    d_L3a1mon_24f672fc  obj       813
    d_L3a1mon_24f672fc  crew_L3a1mon  1
    d_L3a1mon_24f672fc  crew_L3a2mon  1
    d_L3a1mon_24f672fc  crew_L3a4mon  1
    d_L3a1mon_24f672fc  crew_L3b1mon  1
    d_L3a1mon_24f672fc  crew_L3b4mon  1
    d_L3a1mon_24f672fc  crew_L3b7mon  1
    d_L3a1mon_24f672fc  depot_hub1_mon  1
    d_L3a1mon_2c270c7e  obj       858
    d_L3a1mon_2c270c7e  crew_L1a6mon  1
    d_L3a1mon_2c270c7e  crew_L1b7mon  1
    d_L3a1mon_2c270c7e  crew_L3a1mon  1
    d_L3a1mon_2c270c7e  crew_L3a6mon  1
    d_L3a1mon_2c270c7e  crew_L3b3mon  1
    d_L3a1mon_2c270c7e  depot_hub1_mon  1
    d_L3a1mon_2c32052d  obj       813
    d_L3a1mon_2c32052d  crew_L3a1mon  1
    d_L3a1mon_2c32052d  crew_L3a4mon  1
    d_L3a1mon_2c32052d  crew_L3b2mon  1
    d_L3a1mon_2c32052d  crew_L3b7mon  1
    d_L3a1mon_2c32052d  depot_hub1_mon  1
    d_L3a1mon_442d1caf  obj       858
    d_L3a1mon_442d1caf  crew_L1a5mon  1
    d_L3a1mon_442d1caf  crew_L1b7mon  1
    d_L3a1mon_442d1caf  crew_L3a1mon  1
    d_L3a1mon_442d1caf  crew_L3a6mon  1
    d_L3a1mon_442d1caf  crew_L3b3mon  1
    d_L3a1mon_442d1caf  depot_hub1_mon  1
    d_L3a1mon_4847eb0b  obj       830
    d_L3a1mon_4847eb0b  crew_L1a4mon  1
    d_L3a1mon_4847eb0b  crew_L2a3mon  1
    d_L3a1mon_4847eb0b  crew_L2b4mon  1
    d_L3a1mon_4847eb0b  crew_L3a1mon  1
    d_L3a1mon_4847eb0b  crew_L3b2mon  1
    d_L3a1mon_4847eb0b  depot_hub1_mon  1
    d_L3a1mon_4e9e834a  obj       871
    d_L3a1mon_4e9e834a  crew_L1a5mon  1
    d_L3a1mon_4e9e834a  crew_L2a4mon  1
    d_L3a1mon_4e9e834a  crew_L2b5mon  1
    d_L3a1mon_4e9e834a  crew_L3a1mon  1
    d_L3a1mon_4e9e834a  crew_L3b4mon  1
    d_L3a1mon_4e9e834a  depot_hub1_mon  1
    d_L3a1mon_587c217c  obj       809
    d_L3a1mon_587c217c  crew_L1a7mon  1
    d_L3a1mon_587c217c  crew_L1b8mon  1
    d_L3a1mon_587c217c  crew_L3a1mon  1
    d_L3a1mon_587c217c  crew_L3a3mon  1
    d_L3a1mon_587c217c  crew_L3b2mon  1
    d_L3a1mon_587c217c  crew_L3b5mon  1
    d_L3a1mon_587c217c  depot_hub1_mon  1
    d_L3a1mon_598c784a  obj       868
    d_L3a1mon_598c784a  crew_L1a4mon  1
    d_L3a1mon_598c784a  crew_L1b6mon  1
    d_L3a1mon_598c784a  crew_L3a1mon  1
    d_L3a1mon_598c784a  crew_L3a7mon  1
    d_L3a1mon_598c784a  crew_L3b3mon  1
    d_L3a1mon_598c784a  depot_hub1_mon  1
    d_L3a1mon_5cf55311  obj       652
    d_L3a1mon_5cf55311  crew_L1a3mon  1
    d_L3a1mon_5cf55311  crew_L3a1mon  1
    d_L3a1mon_5cf55311  crew_L3b1mon  1
    d_L3a1mon_5cf55311  depot_hub1_mon  1
    d_L3a1mon_6687e1b4  obj       869
    d_L3a1mon_6687e1b4  crew_L1a8mon  1
    d_L3a1mon_6687e1b4  crew_L3a1mon  1
    d_L3a1mon_6687e1b4  crew_L3a3mon  1
    d_L3a1mon_6687e1b4  crew_L3b2mon  1
    d_L3a1mon_6687e1b4  crew_L3b6mon  1
    d_L3a1mon_6687e1b4  depot_hub1_mon  1
    d_L3a1mon_6d9fd403  obj       623
    d_L3a1mon_6d9fd403  crew_L3a1mon  1
    d_L3a1mon_6d9fd403  crew_L3b1mon  1
    d_L3a1mon_6d9fd403  depot_hub1_mon  1
    d_L3a1mon_7458f479  obj       858
    d_L3a1mon_7458f479  crew_L3a1mon  1
    d_L3a1mon_7458f479  crew_L3a2mon  1
    d_L3a1mon_7458f479  crew_L3a6mon  1
    d_L3a1mon_7458f479  crew_L3b1mon  1
    d_L3a1mon_7458f479  crew_L3b5mon  1
    d_L3a1mon_7458f479  depot_hub1_mon  1
    d_L3a1mon_775f9331  obj       688
    d_L3a1mon_775f9331  crew_L1a5mon  1
    d_L3a1mon_775f9331  crew_L3a1mon  1
    d_L3a1mon_775f9331  crew_L3b3mon  1
    d_L3a1mon_775f9331  depot_hub1_mon  1
    d_L3a1mon_83a8cbce  obj       809
    d_L3a1mon_83a8cbce  crew_L1a4mon  1
    d_L3a1mon_83a8cbce  crew_L1a7mon  1
    d_L3a1mon_83a8cbce  crew_L1b6mon  1
    d_L3a1mon_83a8cbce  crew_L1b8mon  1
    d_L3a1mon_83a8cbce  crew_L3a1mon  1
    d_L3a1mon_83a8cbce  crew_L3b3mon  1
    d_L3a1mon_83a8cbce  depot_hub1_mon  1
    d_L3a1mon_87c48a0b  obj       858
    d_L3a1mon_87c48a0b  crew_L3a1mon  1
    d_L3a1mon_87c48a0b  crew_L3a3mon  1
    d_L3a1mon_87c48a0b  crew_L3a6mon  1
    d_L3a1mon_87c48a0b  crew_L3b2mon  1
    d_L3a1mon_87c48a0b  crew_L3b5mon  1
    d_L3a1mon_87c48a0b  depot_hub1_mon  1
    d_L3a1mon_88255c15  obj       693
    d_L3a1mon_88255c15  crew_L3a1mon  1
    d_L3a1mon_88255c15  crew_L3a4mon  1
    d_L3a1mon_88255c15  crew_L3b2mon  1
    d_L3a1mon_88255c15  depot_hub1_mon  1
    d_L3a1mon_883ebde2  obj       869
    d_L3a1mon_883ebde2  crew_L1a8mon  1
    d_L3a1mon_883ebde2  crew_L3a1mon  1
    d_L3a1mon_883ebde2  crew_L3a4mon  1
    d_L3a1mon_883ebde2  crew_L3b3mon  1
    d_L3a1mon_883ebde2  crew_L3b6mon  1
    d_L3a1mon_883ebde2  depot_hub1_mon  1
    d_L3a1mon_8af4ab9e  obj       858
    d_L3a1mon_8af4ab9e  crew_L1a4mon  1
    d_L3a1mon_8af4ab9e  crew_L1b6mon  1
    d_L3a1mon_8af4ab9e  crew_L3a1mon  1
    d_L3a1mon_8af4ab9e  crew_L3a6mon  1
    d_L3a1mon_8af4ab9e  crew_L3b2mon  1
    d_L3a1mon_8af4ab9e  depot_hub1_mon  1
    d_L3a1mon_8d9bdcb9  obj       809
    d_L3a1mon_8d9bdcb9  crew_L1a5mon  1
    d_L3a1mon_8d9bdcb9  crew_L1b8mon  1
    d_L3a1mon_8d9bdcb9  crew_L3a1mon  1
    d_L3a1mon_8d9bdcb9  crew_L3b3mon  1
    d_L3a1mon_8d9bdcb9  depot_hub1_mon  1
    d_L3a1mon_8e0da419  obj       809
    d_L3a1mon_8e0da419  crew_L1a4mon  1
    d_L3a1mon_8e0da419  crew_L1a7mon  1
    d_L3a1mon_8e0da419  crew_L1b6mon  1
    d_L3a1mon_8e0da419  crew_L1b8mon  1
    d_L3a1mon_8e0da419  crew_L3a1mon  1
    d_L3a1mon_8e0da419  crew_L3b2mon  1
    d_L3a1mon_8e0da419  depot_hub1_mon  1
    d_L3a1mon_973fccd8  obj       868
    d_L3a1mon_973fccd8  crew_L3a1mon  1
    d_L3a1mon_973fccd8  crew_L3a3mon  1
    d_L3a1mon_973fccd8  crew_L3a7mon  1
    d_L3a1mon_973fccd8  crew_L3b2mon  1
    d_L3a1mon_973fccd8  crew_L3b5mon  1
    d_L3a1mon_973fccd8  depot_hub1_mon  1
    d_L3a1mon_9ad9cf1a  obj       809
    d_L3a1mon_9ad9cf1a  crew_L1a3mon  1
    d_L3a1mon_9ad9cf1a  crew_L1a7mon  1
    d_L3a1mon_9ad9cf1a  crew_L1b5mon  1
    d_L3a1mon_9ad9cf1a  crew_L1b8mon  1
    d_L3a1mon_9ad9cf1a  crew_L3a1mon  1
    d_L3a1mon_9ad9cf1a  crew_L3b1mon  1
    d_L3a1mon_9ad9cf1a  depot_hub1_mon  1
    d_L3a1mon_a5b98da4  obj       869
    d_L3a1mon_a5b98da4  crew_L1a8mon  1
    d_L3a1mon_a5b98da4  crew_L3a1mon  1
    d_L3a1mon_a5b98da4  crew_L3a2mon  1
    d_L3a1mon_a5b98da4  crew_L3a4mon  1
    d_L3a1mon_a5b98da4  crew_L3b1mon  1
    d_L3a1mon_a5b98da4  crew_L3b4mon  1
    d_L3a1mon_a5b98da4  crew_L3b6mon  1
    d_L3a1mon_a5b98da4  depot_hub1_mon  1
    d_L3a1mon_a7f8253f  obj       858
    d_L3a1mon_a7f8253f  crew_L1a4mon  1
    d_L3a1mon_a7f8253f  crew_L1b6mon  1
    d_L3a1mon_a7f8253f  crew_L3a1mon  1
    d_L3a1mon_a7f8253f  crew_L3a6mon  1
    d_L3a1mon_a7f8253f  crew_L3b1mon  1
    d_L3a1mon_a7f8253f  depot_hub1_mon  1
    d_L3a1mon_b426c15b  obj       830
    d_L3a1mon_b426c15b  crew_L1a3mon  1
    d_L3a1mon_b426c15b  crew_L2a3mon  1
    d_L3a1mon_b426c15b  crew_L2b4mon  1
    d_L3a1mon_b426c15b  crew_L3a1mon  1
    d_L3a1mon_b426c15b  crew_L3b1mon  1
    d_L3a1mon_b426c15b  depot_hub1_mon  1
    d_L3a1mon_bd54243f  obj       858
    d_L3a1mon_bd54243f  crew_L1a4mon  1
    d_L3a1mon_bd54243f  crew_L1b7mon  1
    d_L3a1mon_bd54243f  crew_L3a1mon  1
    d_L3a1mon_bd54243f  crew_L3a6mon  1
    d_L3a1mon_bd54243f  crew_L3b2mon  1
    d_L3a1mon_bd54243f  depot_hub1_mon  1
    d_L3a1mon_c3248d5f  obj       809
    d_L3a1mon_c3248d5f  crew_L1a5mon  1
    d_L3a1mon_c3248d5f  crew_L1b8mon  1
    d_L3a1mon_c3248d5f  crew_L3a1mon  1
    d_L3a1mon_c3248d5f  crew_L3a2mon  1
    d_L3a1mon_c3248d5f  crew_L3b1mon  1
    d_L3a1mon_c3248d5f  crew_L3b4mon  1
    d_L3a1mon_c3248d5f  depot_hub1_mon  1
    d_L3a1mon_c8e2d12d  obj       871
    d_L3a1mon_c8e2d12d  crew_L1a5mon  1
    d_L3a1mon_c8e2d12d  crew_L2a4mon  1
    d_L3a1mon_c8e2d12d  crew_L2b5mon  1
    d_L3a1mon_c8e2d12d  crew_L3a1mon  1
    d_L3a1mon_c8e2d12d  crew_L3a2mon  1
    d_L3a1mon_c8e2d12d  crew_L3b1mon  1
    d_L3a1mon_c8e2d12d  crew_L3b4mon  1
    d_L3a1mon_c8e2d12d  depot_hub1_mon  1
    d_L3a1mon_cce13f4c  obj       871
    d_L3a1mon_cce13f4c  crew_L1a5mon  1
    d_L3a1mon_cce13f4c  crew_L2a4mon  1
    d_L3a1mon_cce13f4c  crew_L2b5mon  1
    d_L3a1mon_cce13f4c  crew_L3a1mon  1
    d_L3a1mon_cce13f4c  crew_L3b2mon  1
    d_L3a1mon_cce13f4c  depot_hub1_mon  1
    d_L3a1mon_ced0a60c  obj       813
    d_L3a1mon_ced0a60c  crew_L3a1mon  1
    d_L3a1mon_ced0a60c  crew_L3a3mon  1
    d_L3a1mon_ced0a60c  crew_L3b2mon  1
    d_L3a1mon_ced0a60c  crew_L3b7mon  1
    d_L3a1mon_ced0a60c  depot_hub1_mon  1
    d_L3a1mon_d13c8547  obj       869
    d_L3a1mon_d13c8547  crew_L1a8mon  1
    d_L3a1mon_d13c8547  crew_L3a1mon  1
    d_L3a1mon_d13c8547  crew_L3a2mon  1
    d_L3a1mon_d13c8547  crew_L3b1mon  1
    d_L3a1mon_d13c8547  crew_L3b5mon  1
    d_L3a1mon_d13c8547  depot_hub1_mon  1
    d_L3a1mon_d1d3fb8f  obj       858
    d_L3a1mon_d1d3fb8f  crew_L1a3mon  1
    d_L3a1mon_d1d3fb8f  crew_L1a6mon  1
    d_L3a1mon_d1d3fb8f  crew_L1b5mon  1
    d_L3a1mon_d1d3fb8f  crew_L1b7mon  1
    d_L3a1mon_d1d3fb8f  crew_L3a1mon  1
    d_L3a1mon_d1d3fb8f  crew_L3a6mon  1
    d_L3a1mon_d1d3fb8f  crew_L3b1mon  1
    d_L3a1mon_d1d3fb8f  depot_hub1_mon  1
    d_L3a1mon_d5233635  obj       869
    d_L3a1mon_d5233635  crew_L1a8mon  1
    d_L3a1mon_d5233635  crew_L3a1mon  1
    d_L3a1mon_d5233635  crew_L3a3mon  1
    d_L3a1mon_d5233635  crew_L3b1mon  1
    d_L3a1mon_d5233635  crew_L3b6mon  1
    d_L3a1mon_d5233635  depot_hub1_mon  1
    d_L3a1mon_d7a444e8  obj       809
    d_L3a1mon_d7a444e8  crew_L1a4mon  1
    d_L3a1mon_d7a444e8  crew_L1a7mon  1
    d_L3a1mon_d7a444e8  crew_L1b6mon  1
    d_L3a1mon_d7a444e8  crew_L1b8mon  1
    d_L3a1mon_d7a444e8  crew_L3a1mon  1
    d_L3a1mon_d7a444e8  crew_L3b1mon  1
    d_L3a1mon_d7a444e8  depot_hub1_mon  1
    d_L3a1mon_ded3f41d  obj       868
    d_L3a1mon_ded3f41d  crew_L1a3mon  1
    d_L3a1mon_ded3f41d  crew_L1b6mon  1
    d_L3a1mon_ded3f41d  crew_L3a1mon  1
    d_L3a1mon_ded3f41d  crew_L3a7mon  1
    d_L3a1mon_ded3f41d  crew_L3b1mon  1
    d_L3a1mon_ded3f41d  depot_hub1_mon  1
    d_L3a1mon_e09d6e56  obj       688
    d_L3a1mon_e09d6e56  crew_L1a5mon  1
    d_L3a1mon_e09d6e56  crew_L3a1mon  1
    d_L3a1mon_e09d6e56  crew_L3b2mon  1
    d_L3a1mon_e09d6e56  depot_hub1_mon  1
    d_L3a1mon_e2bfacfa  obj       871
    d_L3a1mon_e2bfacfa  crew_L1a4mon  1
    d_L3a1mon_e2bfacfa  crew_L2a4mon  1
    d_L3a1mon_e2bfacfa  crew_L2b5mon  1
    d_L3a1mon_e2bfacfa  crew_L3a1mon  1
    d_L3a1mon_e2bfacfa  crew_L3b1mon  1
    d_L3a1mon_e2bfacfa  depot_hub1_mon  1
    d_L3a1mon_ed2919ac  obj       830
    d_L3a1mon_ed2919ac  crew_L1a4mon  1
    d_L3a1mon_ed2919ac  crew_L2a3mon  1
    d_L3a1mon_ed2919ac  crew_L2b4mon  1
    d_L3a1mon_ed2919ac  crew_L3a1mon  1
    d_L3a1mon_ed2919ac  crew_L3b3mon  1
    d_L3a1mon_ed2919ac  depot_hub1_mon  1
    d_L3a1mon_f3527932  obj       869
    d_L3a1mon_f3527932  crew_L1a3mon  1
    d_L3a1mon_f3527932  crew_L1a8mon  1
    d_L3a1mon_f3527932  crew_L1b4mon  1
    d_L3a1mon_f3527932  crew_L3a1mon  1
    d_L3a1mon_f3527932  crew_L3a4mon  1
    d_L3a1mon_f3527932  crew_L3b1mon  1
    d_L3a1mon_f3527932  crew_L3b6mon  1
    d_L3a1mon_f3527932  depot_hub1_mon  1
    d_L3a1mon_f61e6196  obj       660
    d_L3a1mon_f61e6196  crew_L3a1mon  1
    d_L3a1mon_f61e6196  crew_L3a2mon  1
    d_L3a1mon_f61e6196  crew_L3b1mon  1
    d_L3a1mon_f61e6196  depot_hub1_mon  1
    d_L3a1mon_f636a44b  obj       871
    d_L3a1mon_f636a44b  crew_L1a3mon  1
    d_L3a1mon_f636a44b  crew_L1a6mon  1
    d_L3a1mon_f636a44b  crew_L1b5mon  1
    d_L3a1mon_f636a44b  crew_L2a4mon  1
    d_L3a1mon_f636a44b  crew_L2b5mon  1
    d_L3a1mon_f636a44b  crew_L3a1mon  1
    d_L3a1mon_f636a44b  crew_L3b1mon  1
    d_L3a1mon_f636a44b  depot_hub1_mon  1
    d_L3a1mon_f7cfffe8  obj       858
    d_L3a1mon_f7cfffe8  crew_L1a5mon  1
    d_L3a1mon_f7cfffe8  crew_L1b7mon  1
    d_L3a1mon_f7cfffe8  crew_L3a1mon  1
    d_L3a1mon_f7cfffe8  crew_L3a6mon  1
    d_L3a1mon_f7cfffe8  crew_L3b2mon  1
    d_L3a1mon_f7cfffe8  depot_hub1_mon  1
    d_L3a1mon_f9fab054  obj       788
    d_L3a1mon_f9fab054  crew_L1a5mon  1
    d_L3a1mon_f9fab054  crew_L2a4mon  1
    d_L3a1mon_f9fab054  crew_L3a1mon  1
    d_L3a1mon_f9fab054  crew_L3b3mon  1
    d_L3a1mon_f9fab054  depot_hub1_mon  1
    d_L3a1mon_fd426e73  obj       743
    d_L3a1mon_fd426e73  crew_L3a1mon  1
    d_L3a1mon_fd426e73  crew_L3a3mon  1
    d_L3a1mon_fd426e73  crew_L3b2mon  1
    d_L3a1mon_fd426e73  crew_L3b6mon  1
    d_L3a1mon_fd426e73  depot_hub1_mon  1
    d_L3a2mon_00c33215  obj       600
    d_L3a2mon_00c33215  crew_L3a2mon  1
    d_L3a2mon_00c33215  crew_L3b4mon  1
    d_L3a2mon_00c33215  depot_hub1_mon  1
    d_L3a2mon_08372ef4  obj       742
    d_L3a2mon_08372ef4  crew_L3a2mon  1
    d_L3a2mon_08372ef4  crew_L3a5mon  1
    d_L3a2mon_08372ef4  crew_L3b4mon  1
    d_L3a2mon_08372ef4  crew_L3b8mon  1
    d_L3a2mon_08372ef4  depot_hub1_mon  1
    d_L3a2mon_4b2e4df5  obj       742
    d_L3a2mon_4b2e4df5  crew_L3a2mon  1
    d_L3a2mon_4b2e4df5  crew_L3a6mon  1
    d_L3a2mon_4b2e4df5  crew_L3b4mon  1
    d_L3a2mon_4b2e4df5  crew_L3b8mon  1
    d_L3a2mon_4b2e4df5  depot_hub1_mon  1
    d_L3a2mon_4cbeece9  obj       807
    d_L3a2mon_4cbeece9  crew_L1a7mon  1
    d_L3a2mon_4cbeece9  crew_L1b10mon  1
    d_L3a2mon_4cbeece9  crew_L3a2mon  1
    d_L3a2mon_4cbeece9  crew_L3b4mon  1
    d_L3a2mon_4cbeece9  depot_hub1_mon  1
    d_L3a2mon_50144750  obj       807
    d_L3a2mon_50144750  crew_L1a6mon  1
    d_L3a2mon_50144750  crew_L1b10mon  1
    d_L3a2mon_50144750  crew_L2a4mon  1
    d_L3a2mon_50144750  crew_L2b5mon  1
    d_L3a2mon_50144750  crew_L3a2mon  1
    d_L3a2mon_50144750  crew_L3b4mon  1
    d_L3a2mon_50144750  depot_hub1_mon  1
    d_L3a2mon_5424b242  obj       637
    d_L3a2mon_5424b242  crew_L3a2mon  1
    d_L3a2mon_5424b242  crew_L3a4mon  1
    d_L3a2mon_5424b242  crew_L3b4mon  1
    d_L3a2mon_5424b242  depot_hub1_mon  1
    d_L3a2mon_6559b9f6  obj       835
    d_L3a2mon_6559b9f6  crew_L3a2mon  1
    d_L3a2mon_6559b9f6  crew_L3a7mon  1
    d_L3a2mon_6559b9f6  crew_L3b5mon  1
    d_L3a2mon_6559b9f6  crew_L3b9mon  1
    d_L3a2mon_6559b9f6  depot_hub1_mon  1
    d_L3a2mon_7f8d8594  obj       835
    d_L3a2mon_7f8d8594  crew_L3a2mon  1
    d_L3a2mon_7f8d8594  crew_L3a5mon  1
    d_L3a2mon_7f8d8594  crew_L3a8mon  1
    d_L3a2mon_7f8d8594  crew_L3b4mon  1
    d_L3a2mon_7f8d8594  crew_L3b7mon  1
    d_L3a2mon_7f8d8594  crew_L3b9mon  1
    d_L3a2mon_7f8d8594  depot_hub1_mon  1
    d_L3a2mon_84249155  obj       832
    d_L3a2mon_84249155  crew_L1a10mon  1
    d_L3a2mon_84249155  crew_L1b11mon  1
    d_L3a2mon_84249155  crew_L3a2mon  1
    d_L3a2mon_84249155  crew_L3b6mon  1
    d_L3a2mon_84249155  depot_hub1_mon  1
    d_L3a2mon_96e19385  obj       807
    d_L3a2mon_96e19385  crew_L1a9mon  1
    d_L3a2mon_96e19385  crew_L1b10mon  1
    d_L3a2mon_96e19385  crew_L3a2mon  1
    d_L3a2mon_96e19385  crew_L3b6mon  1
    d_L3a2mon_96e19385  depot_hub1_mon  1
    d_L3a2mon_a318a2a6  obj       742
    d_L3a2mon_a318a2a6  crew_L3a2mon  1
    d_L3a2mon_a318a2a6  crew_L3a6mon  1
    d_L3a2mon_a318a2a6  crew_L3b5mon  1
    d_L3a2mon_a318a2a6  crew_L3b8mon  1
    d_L3a2mon_a318a2a6  depot_hub1_mon  1
    d_L3a2mon_c2bb1917  obj       835
    d_L3a2mon_c2bb1917  crew_L3a2mon  1
    d_L3a2mon_c2bb1917  crew_L3a8mon  1
    d_L3a2mon_c2bb1917  crew_L3b5mon  1
    d_L3a2mon_c2bb1917  crew_L3b9mon  1
    d_L3a2mon_c2bb1917  depot_hub1_mon  1
    d_L3a2mon_c3552354  obj       807
    d_L3a2mon_c3552354  crew_L1a9mon  1
    d_L3a2mon_c3552354  crew_L1b10mon  1
    d_L3a2mon_c3552354  crew_L3a2mon  1
    d_L3a2mon_c3552354  crew_L3b5mon  1
    d_L3a2mon_c3552354  depot_hub1_mon  1
    d_L3a2mon_c60b67fd  obj       637
    d_L3a2mon_c60b67fd  crew_L3a2mon  1
    d_L3a2mon_c60b67fd  crew_L3a5mon  1
    d_L3a2mon_c60b67fd  crew_L3b4mon  1
    d_L3a2mon_c60b67fd  depot_hub1_mon  1
    d_L3a2mon_cb1a5947  obj       832
    d_L3a2mon_cb1a5947  crew_L1a10mon  1
    d_L3a2mon_cb1a5947  crew_L1b11mon  1
    d_L3a2mon_cb1a5947  crew_L3a2mon  1
    d_L3a2mon_cb1a5947  crew_L3a5mon  1
    d_L3a2mon_cb1a5947  crew_L3b4mon  1
    d_L3a2mon_cb1a5947  crew_L3b7mon  1
    d_L3a2mon_cb1a5947  depot_hub1_mon  1
    d_L3a2mon_cd9419ed  obj       832
    d_L3a2mon_cd9419ed  crew_L1a6mon  1
    d_L3a2mon_cd9419ed  crew_L1b11mon  1
    d_L3a2mon_cd9419ed  crew_L2a5mon  1
    d_L3a2mon_cd9419ed  crew_L2b6mon  1
    d_L3a2mon_cd9419ed  crew_L3a2mon  1
    d_L3a2mon_cd9419ed  crew_L3b4mon  1
    d_L3a2mon_cd9419ed  depot_hub1_mon  1
    d_L3a2mon_d0400a80  obj       637
    d_L3a2mon_d0400a80  crew_L3a2mon  1
    d_L3a2mon_d0400a80  depot_hub1_mon  1
    d_L3a3mon_172ceebf  obj       834
    d_L3a3mon_172ceebf  crew_L1a11mon  1
    d_L3a3mon_172ceebf  crew_L3a3mon  1
    d_L3a3mon_172ceebf  crew_L3a6mon  1
    d_L3a3mon_172ceebf  crew_L3b5mon  1
    d_L3a3mon_172ceebf  crew_L3b8mon  1
    d_L3a3mon_172ceebf  depot_hub1_mon  1
    d_L3a3mon_197801e8  obj       756
    d_L3a3mon_197801e8  crew_L1a7mon  1
    d_L3a3mon_197801e8  crew_L1b11mon  1
    d_L3a3mon_197801e8  crew_L3a3mon  1
    d_L3a3mon_197801e8  crew_L3b5mon  1
    d_L3a3mon_197801e8  depot_hub1_mon  1
    d_L3a3mon_28629245  obj       600
    d_L3a3mon_28629245  crew_L3a3mon  1
    d_L3a3mon_28629245  crew_L3b5mon  1
    d_L3a3mon_28629245  depot_hub1_mon  1
    d_L3a3mon_4166c875  obj       759
    d_L3a3mon_4166c875  crew_L3a3mon  1
    d_L3a3mon_4166c875  crew_L3a7mon  1
    d_L3a3mon_4166c875  crew_L3b5mon  1
    d_L3a3mon_4166c875  crew_L3b9mon  1
    d_L3a3mon_4166c875  depot_hub1_mon  1
    d_L3a3mon_462f93da  obj       843
    d_L3a3mon_462f93da  crew_L1a9mon  1
    d_L3a3mon_462f93da  crew_L2a6mon  1
    d_L3a3mon_462f93da  crew_L3a3mon  1
    d_L3a3mon_462f93da  crew_L3b5mon  1
    d_L3a3mon_462f93da  depot_hub1_mon  1
    d_L3a3mon_768bcbf4  obj       811
    d_L3a3mon_768bcbf4  crew_L3a3mon  1
    d_L3a3mon_768bcbf4  crew_L3a8mon  1
    d_L3a3mon_768bcbf4  crew_L3b6mon  1
    d_L3a3mon_768bcbf4  crew_L3b10mon  1
    d_L3a3mon_768bcbf4  depot_hub1_mon  1
    d_L3a3mon_7f6a7b88  obj       849
    d_L3a3mon_7f6a7b88  crew_L3a3mon  1
    d_L3a3mon_7f6a7b88  crew_L3a9mon  1
    d_L3a3mon_7f6a7b88  crew_L3b6mon  1
    d_L3a3mon_7f6a7b88  depot_hub1_mon  1
    d_L3a3mon_80132fd6  obj       759
    d_L3a3mon_80132fd6  crew_L3a3mon  1
    d_L3a3mon_80132fd6  crew_L3a6mon  1
    d_L3a3mon_80132fd6  crew_L3b5mon  1
    d_L3a3mon_80132fd6  crew_L3b9mon  1
    d_L3a3mon_80132fd6  depot_hub1_mon  1
    d_L3a3mon_8ef1497a  obj       759
    d_L3a3mon_8ef1497a  crew_L3a3mon  1
    d_L3a3mon_8ef1497a  crew_L3a8mon  1
    d_L3a3mon_8ef1497a  crew_L3b7mon  1
    d_L3a3mon_8ef1497a  crew_L3b9mon  1
    d_L3a3mon_8ef1497a  depot_hub1_mon  1
    d_L3a3mon_a6588000  obj       834
    d_L3a3mon_a6588000  crew_L1a7mon  1
    d_L3a3mon_a6588000  crew_L1a11mon  1
    d_L3a3mon_a6588000  crew_L1b9mon  1
    d_L3a3mon_a6588000  crew_L3a3mon  1
    d_L3a3mon_a6588000  crew_L3b5mon  1
    d_L3a3mon_a6588000  depot_hub1_mon  1
    d_L3a3mon_ce6cfb6f  obj       637
    d_L3a3mon_ce6cfb6f  crew_L3a3mon  1
    d_L3a3mon_ce6cfb6f  crew_L3a7mon  1
    d_L3a3mon_ce6cfb6f  crew_L3b5mon  1
    d_L3a3mon_ce6cfb6f  depot_hub1_mon  1
    d_L3a3mon_d03f6ee7  obj       811
    d_L3a3mon_d03f6ee7  crew_L3a3mon  1
    d_L3a3mon_d03f6ee7  crew_L3a6mon  1
    d_L3a3mon_d03f6ee7  crew_L3b5mon  1
    d_L3a3mon_d03f6ee7  crew_L3b10mon  1
    d_L3a3mon_d03f6ee7  depot_hub1_mon  1
    d_L3a3mon_f13a8964  obj       811
    d_L3a3mon_f13a8964  crew_L3a3mon  1
    d_L3a3mon_f13a8964  crew_L3a7mon  1
    d_L3a3mon_f13a8964  crew_L3b5mon  1
    d_L3a3mon_f13a8964  crew_L3b10mon  1
    d_L3a3mon_f13a8964  depot_hub1_mon  1
    d_L3a3mon_f9011209  obj       731
    d_L3a3mon_f9011209  crew_L1a8mon  1
    d_L3a3mon_f9011209  crew_L1b10mon  1
    d_L3a3mon_f9011209  crew_L3a3mon  1
    d_L3a3mon_f9011209  crew_L3b6mon  1
    d_L3a3mon_f9011209  depot_hub1_mon  1
    d_L3a3mon_fd32c466  obj       756
    d_L3a3mon_fd32c466  crew_L1a9mon  1
    d_L3a3mon_fd32c466  crew_L1b11mon  1
    d_L3a3mon_fd32c466  crew_L3a3mon  1
    d_L3a3mon_fd32c466  crew_L3b5mon  1
    d_L3a3mon_fd32c466  depot_hub1_mon  1
    d_L3a4mon_0764862a  obj       740
    d_L3a4mon_0764862a  crew_L3a4mon  1
    d_L3a4mon_0764862a  crew_L3a8mon  1
    d_L3a4mon_0764862a  crew_L3b7mon  1
    d_L3a4mon_0764862a  crew_L3b10mon  1
    d_L3a4mon_0764862a  depot_hub1_mon  1
    d_L3a4mon_709888a2  obj       637
    d_L3a4mon_709888a2  crew_L3a4mon  1
    d_L3a4mon_709888a2  depot_hub1_mon  1
    d_L3a5mon_9baedbf5  obj       746
    d_L3a5mon_9baedbf5  crew_L3a5mon  1
    d_L3a5mon_9baedbf5  crew_L3a9mon  1
    d_L3a5mon_9baedbf5  crew_L3b7mon  1
    d_L3a5mon_9baedbf5  crew_L3b11mon  1
    d_L3a5mon_9baedbf5  depot_hub1_mon  1
    d_L3a5mon_a5b619ab  obj       831
    d_L3a5mon_a5b619ab  crew_L3a5mon  1
    d_L3a5mon_a5b619ab  crew_L3a8mon  1
    d_L3a5mon_a5b619ab  crew_L3a11mon  1
    d_L3a5mon_a5b619ab  crew_L3b7mon  1
    d_L3a5mon_a5b619ab  crew_L3b10mon  1
    d_L3a5mon_a5b619ab  depot_hub1_mon  1
    d_L3a5mon_c7a598f9  obj       795
    d_L3a5mon_c7a598f9  crew_L3a5mon  1
    d_L3a5mon_c7a598f9  crew_L3a10mon  1
    d_L3a5mon_c7a598f9  crew_L3b8mon  1
    d_L3a5mon_c7a598f9  depot_hub1_mon  1
    d_L3a5mon_c83ddcc1  obj       820
    d_L3a5mon_c83ddcc1  crew_L1a12mon  1
    d_L3a5mon_c83ddcc1  crew_L1b14mon  1
    d_L3a5mon_c83ddcc1  crew_L3a5mon  1
    d_L3a5mon_c83ddcc1  crew_L3a8mon  1
    d_L3a5mon_c83ddcc1  crew_L3b7mon  1
    d_L3a5mon_c83ddcc1  crew_L3b9mon  1
    d_L3a5mon_c83ddcc1  depot_hub1_mon  1
    d_L3a5mon_e27f3e5d  obj       637
    d_L3a5mon_e27f3e5d  crew_L3a5mon  1
    d_L3a5mon_e27f3e5d  depot_hub1_mon  1
    d_L3a5mon_e790d519  obj       795
    d_L3a5mon_e790d519  crew_L3a5mon  1
    d_L3a5mon_e790d519  crew_L3a8mon  1
    d_L3a5mon_e790d519  crew_L3a10mon  1
    d_L3a5mon_e790d519  crew_L3b7mon  1
    d_L3a5mon_e790d519  crew_L3b9mon  1
    d_L3a5mon_e790d519  depot_hub1_mon  1
    d_L3a6mon_1a9a3331  obj       781
    d_L3a6mon_1a9a3331  crew_L1a12mon  1
    d_L3a6mon_1a9a3331  crew_L1b15mon  1
    d_L3a6mon_1a9a3331  crew_L3a6mon  1
    d_L3a6mon_1a9a3331  crew_L3b8mon  1
    d_L3a6mon_1a9a3331  depot_hub1_mon  1
    d_L3a6mon_7150f054  obj       852
    d_L3a6mon_7150f054  crew_L1a12mon  1
    d_L3a6mon_7150f054  crew_L2a8mon  1
    d_L3a6mon_7150f054  crew_L3a6mon  1
    d_L3a6mon_7150f054  crew_L3b9mon  1
    d_L3a6mon_7150f054  depot_hub1_mon  1
    d_L3a6mon_d55d9474  obj       781
    d_L3a6mon_d55d9474  crew_L1a13mon  1
    d_L3a6mon_d55d9474  crew_L1b15mon  1
    d_L3a6mon_d55d9474  crew_L3a6mon  1
    d_L3a6mon_d55d9474  crew_L3b10mon  1
    d_L3a6mon_d55d9474  depot_hub1_mon  1
    d_L3a7mon_1b37d576  obj       771
    d_L3a7mon_1b37d576  crew_L1a14mon  1
    d_L3a7mon_1b37d576  crew_L1b15mon  1
    d_L3a7mon_1b37d576  crew_L3a7mon  1
    d_L3a7mon_1b37d576  crew_L3b10mon  1
    d_L3a7mon_1b37d576  depot_hub1_mon  1
    d_L3a7mon_1b4cf2b7  obj       842
    d_L3a7mon_1b4cf2b7  crew_L1a12mon  1
    d_L3a7mon_1b4cf2b7  crew_L2a8mon  1
    d_L3a7mon_1b4cf2b7  crew_L3a7mon  1
    d_L3a7mon_1b4cf2b7  crew_L3b9mon  1
    d_L3a7mon_1b4cf2b7  depot_hub1_mon  1
    d_L3a7mon_428f4b81  obj       771
    d_L3a7mon_428f4b81  crew_L1a12mon  1
    d_L3a7mon_428f4b81  crew_L1b15mon  1
    d_L3a7mon_428f4b81  crew_L3a7mon  1
    d_L3a7mon_428f4b81  crew_L3b9mon  1
    d_L3a7mon_428f4b81  depot_hub1_mon  1
    d_L3a7mon_74d9a6e1  obj       842
    d_L3a7mon_74d9a6e1  crew_L1a13mon  1
    d_L3a7mon_74d9a6e1  crew_L2a8mon  1
    d_L3a7mon_74d9a6e1  crew_L3a7mon  1
    d_L3a7mon_74d9a6e1  crew_L3b10mon  1
    d_L3a7mon_74d9a6e1  depot_hub1_mon  1
    d_L3a7mon_82d7bc7f  obj       637
    d_L3a7mon_82d7bc7f  crew_L3a7mon  1
    d_L3a7mon_82d7bc7f  depot_hub1_mon  1
    d_L3a7mon_be8f30c5  obj       748
    d_L3a7mon_be8f30c5  crew_L3a7mon  1
    d_L3a7mon_be8f30c5  crew_L3a10mon  1
    d_L3a7mon_be8f30c5  crew_L3b9mon  1
    d_L3a7mon_be8f30c5  crew_L3b12mon  1
    d_L3a7mon_be8f30c5  depot_hub1_mon  1
    d_L3a7mon_d00f0875  obj       789
    d_L3a7mon_d00f0875  crew_L3a7mon  1
    d_L3a7mon_d00f0875  crew_L3a11mon  1
    d_L3a7mon_d00f0875  crew_L3b9mon  1
    d_L3a7mon_d00f0875  crew_L3b13mon  1
    d_L3a7mon_d00f0875  depot_hub1_mon  1
    d_L3a8mon_149ed208  obj       796
    d_L3a8mon_149ed208  crew_L1a16mon  1
    d_L3a8mon_149ed208  crew_L1b17mon  1
    d_L3a8mon_149ed208  crew_L3a8mon  1
    d_L3a8mon_149ed208  crew_L3a11mon  1
    d_L3a8mon_149ed208  crew_L3b10mon  1
    d_L3a8mon_149ed208  crew_L3b12mon  1
    d_L3a8mon_149ed208  depot_hub1_mon  1
    d_L3a8mon_1a900af4  obj       784
    d_L3a8mon_1a900af4  crew_L3a8mon  1
    d_L3a8mon_1a900af4  crew_L3a11mon  1
    d_L3a8mon_1a900af4  crew_L3b10mon  1
    d_L3a8mon_1a900af4  crew_L3b14mon  1
    d_L3a8mon_1a900af4  depot_hub1_mon  1
    d_L3a8mon_1c16335f  obj       629
    d_L3a8mon_1c16335f  crew_L1a12mon  1
    d_L3a8mon_1c16335f  crew_L3a8mon  1
    d_L3a8mon_1c16335f  crew_L3b9mon  1
    d_L3a8mon_1c16335f  depot_hub1_mon  1
    d_L3a8mon_29ababfd  obj       796
    d_L3a8mon_29ababfd  crew_L1a15mon  1
    d_L3a8mon_29ababfd  crew_L1b17mon  1
    d_L3a8mon_29ababfd  crew_L3a8mon  1
    d_L3a8mon_29ababfd  crew_L3b11mon  1
    d_L3a8mon_29ababfd  depot_hub1_mon  1
    d_L3a8mon_32ab7d6e  obj       637
    d_L3a8mon_32ab7d6e  crew_L3a8mon  1
    d_L3a8mon_32ab7d6e  depot_hub1_mon  1
    d_L3a8mon_36a44622  obj       784
    d_L3a8mon_36a44622  crew_L3a8mon  1
    d_L3a8mon_36a44622  crew_L3a12mon  1
    d_L3a8mon_36a44622  crew_L3b11mon  1
    d_L3a8mon_36a44622  crew_L3b14mon  1
    d_L3a8mon_36a44622  depot_hub1_mon  1
    d_L3a8mon_37a89eb7  obj       864
    d_L3a8mon_37a89eb7  crew_L1a14mon  1
    d_L3a8mon_37a89eb7  crew_L1a17mon  1
    d_L3a8mon_37a89eb7  crew_L1b15mon  1
    d_L3a8mon_37a89eb7  crew_L3a8mon  1
    d_L3a8mon_37a89eb7  crew_L3b10mon  1
    d_L3a8mon_37a89eb7  depot_hub1_mon  1
    d_L3a8mon_39fb335a  obj       796
    d_L3a8mon_39fb335a  crew_L1a16mon  1
    d_L3a8mon_39fb335a  crew_L1b17mon  1
    d_L3a8mon_39fb335a  crew_L3a8mon  1
    d_L3a8mon_39fb335a  crew_L3a10mon  1
    d_L3a8mon_39fb335a  crew_L3b9mon  1
    d_L3a8mon_39fb335a  crew_L3b12mon  1
    d_L3a8mon_39fb335a  depot_hub1_mon  1
    d_L3a8mon_447ea0a7  obj       913
    d_L3a8mon_447ea0a7  crew_L1a13mon  1
    d_L3a8mon_447ea0a7  crew_L1b15mon  1
    d_L3a8mon_447ea0a7  crew_L3a8mon  1
    d_L3a8mon_447ea0a7  crew_L3a14mon  1
    d_L3a8mon_447ea0a7  crew_L3b10mon  1
    d_L3a8mon_447ea0a7  depot_hub1_mon  1
    d_L3a8mon_4fa33ab6  obj       913
    d_L3a8mon_4fa33ab6  crew_L3a8mon  1
    d_L3a8mon_4fa33ab6  crew_L3a10mon  1
    d_L3a8mon_4fa33ab6  crew_L3a14mon  1
    d_L3a8mon_4fa33ab6  crew_L3b9mon  1
    d_L3a8mon_4fa33ab6  crew_L3b13mon  1
    d_L3a8mon_4fa33ab6  depot_hub1_mon  1
    d_L3a8mon_5d8729f5  obj       784
    d_L3a8mon_5d8729f5  crew_L3a8mon  1
    d_L3a8mon_5d8729f5  crew_L3a12mon  1
    d_L3a8mon_5d8729f5  crew_L3b10mon  1
    d_L3a8mon_5d8729f5  crew_L3b14mon  1
    d_L3a8mon_5d8729f5  depot_hub1_mon  1
    d_L3a8mon_718bd3e4  obj       749
    d_L3a8mon_718bd3e4  crew_L3a8mon  1
    d_L3a8mon_718bd3e4  crew_L3a10mon  1
    d_L3a8mon_718bd3e4  crew_L3a13mon  1
    d_L3a8mon_718bd3e4  crew_L3b9mon  1
    d_L3a8mon_718bd3e4  crew_L3b12mon  1
    d_L3a8mon_718bd3e4  depot_hub1_mon  1
    d_L3a8mon_8176b0f2  obj       821
    d_L3a8mon_8176b0f2  crew_L1a14mon  1
    d_L3a8mon_8176b0f2  crew_L2a8mon  1
    d_L3a8mon_8176b0f2  crew_L2b9mon  1
    d_L3a8mon_8176b0f2  crew_L3a8mon  1
    d_L3a8mon_8176b0f2  crew_L3b10mon  1
    d_L3a8mon_8176b0f2  depot_hub1_mon  1
    d_L3a8mon_81e7164e  obj       796
    d_L3a8mon_81e7164e  crew_L1a12mon  1
    d_L3a8mon_81e7164e  crew_L1a15mon  1
    d_L3a8mon_81e7164e  crew_L1b14mon  1
    d_L3a8mon_81e7164e  crew_L1b17mon  1
    d_L3a8mon_81e7164e  crew_L3a8mon  1
    d_L3a8mon_81e7164e  crew_L3b9mon  1
    d_L3a8mon_81e7164e  depot_hub1_mon  1
    d_L3a8mon_888d52e7  obj       864
    d_L3a8mon_888d52e7  crew_L1a13mon  1
    d_L3a8mon_888d52e7  crew_L1a17mon  1
    d_L3a8mon_888d52e7  crew_L1b15mon  1
    d_L3a8mon_888d52e7  crew_L3a8mon  1
    d_L3a8mon_888d52e7  crew_L3b9mon  1
    d_L3a8mon_888d52e7  depot_hub1_mon  1
    d_L3a8mon_89e54c50  obj       864
    d_L3a8mon_89e54c50  crew_L1a12mon  1
    d_L3a8mon_89e54c50  crew_L1a17mon  1
    d_L3a8mon_89e54c50  crew_L1b15mon  1
    d_L3a8mon_89e54c50  crew_L3a8mon  1
    d_L3a8mon_89e54c50  crew_L3b9mon  1
    d_L3a8mon_89e54c50  depot_hub1_mon  1
    d_L3a8mon_91fbc477  obj       864
    d_L3a8mon_91fbc477  crew_L1a17mon  1
    d_L3a8mon_91fbc477  crew_L3a8mon  1
    d_L3a8mon_91fbc477  crew_L3a10mon  1
    d_L3a8mon_91fbc477  crew_L3b9mon  1
    d_L3a8mon_91fbc477  crew_L3b13mon  1
    d_L3a8mon_91fbc477  depot_hub1_mon  1
    d_L3a8mon_92f0a943  obj       821
    d_L3a8mon_92f0a943  crew_L1a13mon  1
    d_L3a8mon_92f0a943  crew_L2a8mon  1
    d_L3a8mon_92f0a943  crew_L2b9mon  1
    d_L3a8mon_92f0a943  crew_L3a8mon  1
    d_L3a8mon_92f0a943  crew_L3b10mon  1
    d_L3a8mon_92f0a943  depot_hub1_mon  1
    d_L3a8mon_a87fba78  obj       913
    d_L3a8mon_a87fba78  crew_L1a13mon  1
    d_L3a8mon_a87fba78  crew_L1b16mon  1
    d_L3a8mon_a87fba78  crew_L3a8mon  1
    d_L3a8mon_a87fba78  crew_L3a14mon  1
    d_L3a8mon_a87fba78  crew_L3b10mon  1
    d_L3a8mon_a87fba78  depot_hub1_mon  1
    d_L3a8mon_b306ad42  obj       600
    d_L3a8mon_b306ad42  crew_L3a8mon  1
    d_L3a8mon_b306ad42  crew_L3b11mon  1
    d_L3a8mon_b306ad42  depot_hub1_mon  1
    d_L3a8mon_b9ce710f  obj       796
    d_L3a8mon_b9ce710f  crew_L1a12mon  1
    d_L3a8mon_b9ce710f  crew_L1a16mon  1
    d_L3a8mon_b9ce710f  crew_L1b14mon  1
    d_L3a8mon_b9ce710f  crew_L1b17mon  1
    d_L3a8mon_b9ce710f  crew_L3a8mon  1
    d_L3a8mon_b9ce710f  crew_L3b9mon  1
    d_L3a8mon_b9ce710f  depot_hub1_mon  1
    d_L3a8mon_ec431e35  obj       821
    d_L3a8mon_ec431e35  crew_L1a12mon  1
    d_L3a8mon_ec431e35  crew_L2a8mon  1
    d_L3a8mon_ec431e35  crew_L2b9mon  1
    d_L3a8mon_ec431e35  crew_L3a8mon  1
    d_L3a8mon_ec431e35  crew_L3b9mon  1
    d_L3a8mon_ec431e35  depot_hub1_mon  1
    d_L3a8mon_f002b824  obj       864
    d_L3a8mon_f002b824  crew_L1a17mon  1
    d_L3a8mon_f002b824  crew_L3a8mon  1
    d_L3a8mon_f002b824  crew_L3a11mon  1
    d_L3a8mon_f002b824  crew_L3b9mon  1
    d_L3a8mon_f002b824  crew_L3b13mon  1
    d_L3a8mon_f002b824  depot_hub1_mon  1
    d_L3a8mon_f81599f8  obj       629
    d_L3a8mon_f81599f8  crew_L1a14mon  1
    d_L3a8mon_f81599f8  crew_L3a8mon  1
    d_L3a8mon_f81599f8  crew_L3b10mon  1
    d_L3a8mon_f81599f8  depot_hub1_mon  1
    d_L3a9mon_01ff54c5  obj       727
    d_L3a9mon_01ff54c5  crew_L3a9mon  1
    d_L3a9mon_01ff54c5  crew_L3a12mon  1
    d_L3a9mon_01ff54c5  crew_L3b11mon  1
    d_L3a9mon_01ff54c5  crew_L3b14mon  1
    d_L3a9mon_01ff54c5  depot_hub1_mon  1
    d_L3a9mon_0943c7c4  obj       807
    d_L3a9mon_0943c7c4  crew_L1a17mon  1
    d_L3a9mon_0943c7c4  crew_L3a9mon  1
    d_L3a9mon_0943c7c4  crew_L3b12mon  1
    d_L3a9mon_0943c7c4  depot_hub1_mon  1
    d_L3a9mon_17177d14  obj       692
    d_L3a9mon_17177d14  crew_L3a9mon  1
    d_L3a9mon_17177d14  crew_L3a13mon  1
    d_L3a9mon_17177d14  crew_L3b12mon  1
    d_L3a9mon_17177d14  depot_hub1_mon  1
    d_L3a9mon_17f9d0c7  obj       600
    d_L3a9mon_17f9d0c7  crew_L3a9mon  1
    d_L3a9mon_17f9d0c7  crew_L3b13mon  1
    d_L3a9mon_17f9d0c7  depot_hub1_mon  1
    d_L3a9mon_26efc747  obj       807
    d_L3a9mon_26efc747  crew_L1a17mon  1
    d_L3a9mon_26efc747  crew_L3a9mon  1
    d_L3a9mon_26efc747  crew_L3b13mon  1
    d_L3a9mon_26efc747  depot_hub1_mon  1
    d_L3a9mon_3d3d724b  obj       673
    d_L3a9mon_3d3d724b  crew_L1a16mon  1
    d_L3a9mon_3d3d724b  crew_L3a9mon  1
    d_L3a9mon_3d3d724b  crew_L3b12mon  1
    d_L3a9mon_3d3d724b  depot_hub1_mon  1
    d_L3a9mon_4a72925b  obj       664
    d_L3a9mon_4a72925b  crew_L1a15mon  1
    d_L3a9mon_4a72925b  crew_L3a9mon  1
    d_L3a9mon_4a72925b  crew_L3b11mon  1
    d_L3a9mon_4a72925b  depot_hub1_mon  1
    d_L3a9mon_4c0cb80b  obj       727
    d_L3a9mon_4c0cb80b  crew_L3a9mon  1
    d_L3a9mon_4c0cb80b  crew_L3a13mon  1
    d_L3a9mon_4c0cb80b  crew_L3b12mon  1
    d_L3a9mon_4c0cb80b  crew_L3b14mon  1
    d_L3a9mon_4c0cb80b  depot_hub1_mon  1
    d_L3a9mon_709fc01a  obj       739
    d_L3a9mon_709fc01a  crew_L1a15mon  1
    d_L3a9mon_709fc01a  crew_L1b17mon  1
    d_L3a9mon_709fc01a  crew_L3a9mon  1
    d_L3a9mon_709fc01a  crew_L3b11mon  1
    d_L3a9mon_709fc01a  depot_hub1_mon  1
    d_L3a9mon_7478dc35  obj       692
    d_L3a9mon_7478dc35  crew_L3a9mon  1
    d_L3a9mon_7478dc35  crew_L3a13mon  1
    d_L3a9mon_7478dc35  crew_L3b11mon  1
    d_L3a9mon_7478dc35  depot_hub1_mon  1
    d_L3a9mon_77a152a5  obj       600
    d_L3a9mon_77a152a5  crew_L3a9mon  1
    d_L3a9mon_77a152a5  crew_L3b11mon  1
    d_L3a9mon_77a152a5  depot_hub1_mon  1
    d_L3a9mon_7f40aa1a  obj       727
    d_L3a9mon_7f40aa1a  crew_L3a9mon  1
    d_L3a9mon_7f40aa1a  crew_L3a13mon  1
    d_L3a9mon_7f40aa1a  crew_L3b11mon  1
    d_L3a9mon_7f40aa1a  crew_L3b14mon  1
    d_L3a9mon_7f40aa1a  depot_hub1_mon  1
    d_L3a9mon_a1ce4219  obj       637
    d_L3a9mon_a1ce4219  crew_L3a9mon  1
    d_L3a9mon_a1ce4219  depot_hub1_mon  1
    d_L3a9mon_b396df1b  obj       739
    d_L3a9mon_b396df1b  crew_L1a16mon  1
    d_L3a9mon_b396df1b  crew_L1b17mon  1
    d_L3a9mon_b396df1b  crew_L3a9mon  1
    d_L3a9mon_b396df1b  crew_L3b11mon  1
    d_L3a9mon_b396df1b  depot_hub1_mon  1
    d_L3a9mon_c8efd2e6  obj       856
    d_L3a9mon_c8efd2e6  crew_L3a9mon  1
    d_L3a9mon_c8efd2e6  crew_L3a14mon  1
    d_L3a9mon_c8efd2e6  crew_L3b13mon  1
    d_L3a9mon_c8efd2e6  depot_hub1_mon  1
    d_L3a9mon_fa46534a  obj       673
    d_L3a9mon_fa46534a  crew_L1a16mon  1
    d_L3a9mon_fa46534a  crew_L3a9mon  1
    d_L3a9mon_fa46534a  crew_L3b11mon  1
    d_L3a9mon_fa46534a  depot_hub1_mon  1
    d_L3a9mon_fa74af0a  obj       739
    d_L3a9mon_fa74af0a  crew_L1a16mon  1
    d_L3a9mon_fa74af0a  crew_L1b17mon  1
    d_L3a9mon_fa74af0a  crew_L3a9mon  1
    d_L3a9mon_fa74af0a  crew_L3b12mon  1
    d_L3a9mon_fa74af0a  depot_hub1_mon  1
    d_L3b10mon_06e924dc  obj       637
    d_L3b10mon_06e924dc  crew_L1a14mon  1
    d_L3b10mon_06e924dc  crew_L1b15mon  1
    d_L3b10mon_06e924dc  crew_L3b10mon  1
    d_L3b10mon_06e924dc  depot_hub1_mon  1
    d_L3b10mon_1dcb2d32  obj       880
    d_L3b10mon_1dcb2d32  crew_L1a14mon  1
    d_L3b10mon_1dcb2d32  crew_L1b16mon  1
    d_L3b10mon_1dcb2d32  crew_L3a14mon  1
    d_L3b10mon_1dcb2d32  crew_L3b10mon  1
    d_L3b10mon_1dcb2d32  depot_hub1_mon  1
    d_L3b10mon_29a0b613  obj       763
    d_L3b10mon_29a0b613  crew_L1a13mon  1
    d_L3b10mon_29a0b613  crew_L1a15mon  1
    d_L3b10mon_29a0b613  crew_L1b14mon  1
    d_L3b10mon_29a0b613  crew_L1b17mon  1
    d_L3b10mon_29a0b613  crew_L3b10mon  1
    d_L3b10mon_29a0b613  depot_hub1_mon  1
    d_L3b10mon_445861bd  obj       637
    d_L3b10mon_445861bd  crew_L1a13mon  1
    d_L3b10mon_445861bd  crew_L1b15mon  1
    d_L3b10mon_445861bd  crew_L3b10mon  1
    d_L3b10mon_445861bd  depot_hub1_mon  1
    d_L3b10mon_460714de  obj       637
    d_L3b10mon_460714de  crew_L3b10mon  1
    d_L3b10mon_460714de  depot_hub1_mon  1
    d_L3b10mon_47e47f8e  obj       637
    d_L3b10mon_47e47f8e  crew_L3a11mon  1
    d_L3b10mon_47e47f8e  crew_L3b10mon  1
    d_L3b10mon_47e47f8e  crew_L3b13mon  1
    d_L3b10mon_47e47f8e  depot_hub1_mon  1
    d_L3b10mon_4b47c1f1  obj       674
    d_L3b10mon_4b47c1f1  crew_L3a12mon  1
    d_L3b10mon_4b47c1f1  crew_L3b10mon  1
    d_L3b10mon_4b47c1f1  depot_hub1_mon  1
    d_L3b10mon_55199f9e  obj       751
    d_L3b10mon_55199f9e  crew_L3a12mon  1
    d_L3b10mon_55199f9e  crew_L3b10mon  1
    d_L3b10mon_55199f9e  crew_L3b14mon  1
    d_L3b10mon_55199f9e  depot_hub1_mon  1
    d_L3b10mon_695497ca  obj       673
    d_L3b10mon_695497ca  crew_L1a14mon  1
    d_L3b10mon_695497ca  crew_L2a8mon  1
    d_L3b10mon_695497ca  crew_L3b10mon  1
    d_L3b10mon_695497ca  depot_hub1_mon  1
    d_L3b10mon_70270001  obj       763
    d_L3b10mon_70270001  crew_L1a15mon  1
    d_L3b10mon_70270001  crew_L1b17mon  1
    d_L3b10mon_70270001  crew_L3b10mon  1
    d_L3b10mon_70270001  depot_hub1_mon  1
    d_L3b10mon_76433f73  obj       831
    d_L3b10mon_76433f73  crew_L1a14mon  1
    d_L3b10mon_76433f73  crew_L1a17mon  1
    d_L3b10mon_76433f73  crew_L1b16mon  1
    d_L3b10mon_76433f73  crew_L3b10mon  1
    d_L3b10mon_76433f73  depot_hub1_mon  1
    d_L3b10mon_7990bde3  obj       763
    d_L3b10mon_7990bde3  crew_L1a16mon  1
    d_L3b10mon_7990bde3  crew_L1b17mon  1
    d_L3b10mon_7990bde3  crew_L3a11mon  1
    d_L3b10mon_7990bde3  crew_L3b10mon  1
    d_L3b10mon_7990bde3  crew_L3b12mon  1
    d_L3b10mon_7990bde3  depot_hub1_mon  1
    d_L3b10mon_923f72e3  obj       880
    d_L3b10mon_923f72e3  crew_L1a13mon  1
    d_L3b10mon_923f72e3  crew_L1b16mon  1
    d_L3b10mon_923f72e3  crew_L3a14mon  1
    d_L3b10mon_923f72e3  crew_L3b10mon  1
    d_L3b10mon_923f72e3  depot_hub1_mon  1
    d_L3b10mon_9810be9f  obj       751
    d_L3b10mon_9810be9f  crew_L3a11mon  1
    d_L3b10mon_9810be9f  crew_L3b10mon  1
    d_L3b10mon_9810be9f  crew_L3b14mon  1
    d_L3b10mon_9810be9f  depot_hub1_mon  1
    d_L3b10mon_a13bf28b  obj       673
    d_L3b10mon_a13bf28b  crew_L1a13mon  1
    d_L3b10mon_a13bf28b  crew_L2a8mon  1
    d_L3b10mon_a13bf28b  crew_L3b10mon  1
    d_L3b10mon_a13bf28b  depot_hub1_mon  1
    d_L3b10mon_a9346dbf  obj       880
    d_L3b10mon_a9346dbf  crew_L3a11mon  1
    d_L3b10mon_a9346dbf  crew_L3a14mon  1
    d_L3b10mon_a9346dbf  crew_L3b10mon  1
    d_L3b10mon_a9346dbf  crew_L3b13mon  1
    d_L3b10mon_a9346dbf  depot_hub1_mon  1
    d_L3b10mon_ad566638  obj       788
    d_L3b10mon_ad566638  crew_L1a13mon  1
    d_L3b10mon_ad566638  crew_L2a8mon  1
    d_L3b10mon_ad566638  crew_L2b9mon  1
    d_L3b10mon_ad566638  crew_L3b10mon  1
    d_L3b10mon_ad566638  depot_hub1_mon  1
    d_L3b10mon_b0b73558  obj       724
    d_L3b10mon_b0b73558  crew_L1a13mon  1
    d_L3b10mon_b0b73558  crew_L2a9mon  1
    d_L3b10mon_b0b73558  crew_L3b10mon  1
    d_L3b10mon_b0b73558  depot_hub1_mon  1
    d_L3b10mon_bed05e89  obj       788
    d_L3b10mon_bed05e89  crew_L1a14mon  1
    d_L3b10mon_bed05e89  crew_L2a8mon  1
    d_L3b10mon_bed05e89  crew_L2b9mon  1
    d_L3b10mon_bed05e89  crew_L3b10mon  1
    d_L3b10mon_bed05e89  depot_hub1_mon  1
    d_L3b10mon_c01f5241  obj       751
    d_L3b10mon_c01f5241  crew_L3a13mon  1
    d_L3b10mon_c01f5241  crew_L3b10mon  1
    d_L3b10mon_c01f5241  crew_L3b14mon  1
    d_L3b10mon_c01f5241  depot_hub1_mon  1
    d_L3b10mon_cfadbaf2  obj       648
    d_L3b10mon_cfadbaf2  crew_L1a13mon  1
    d_L3b10mon_cfadbaf2  crew_L1b16mon  1
    d_L3b10mon_cfadbaf2  crew_L3b10mon  1
    d_L3b10mon_cfadbaf2  depot_hub1_mon  1
    d_L3b10mon_d41665ac  obj       716
    d_L3b10mon_d41665ac  crew_L1a13mon  1
    d_L3b10mon_d41665ac  crew_L1b14mon  1
    d_L3b10mon_d41665ac  crew_L3a13mon  1
    d_L3b10mon_d41665ac  crew_L3b10mon  1
    d_L3b10mon_d41665ac  depot_hub1_mon  1
    d_L3b10mon_e14b85bc  obj       880
    d_L3b10mon_e14b85bc  crew_L1a13mon  1
    d_L3b10mon_e14b85bc  crew_L1b15mon  1
    d_L3b10mon_e14b85bc  crew_L3a14mon  1
    d_L3b10mon_e14b85bc  crew_L3b10mon  1
    d_L3b10mon_e14b85bc  depot_hub1_mon  1
    d_L3b10mon_e587470d  obj       716
    d_L3b10mon_e587470d  crew_L3a11mon  1
    d_L3b10mon_e587470d  crew_L3a13mon  1
    d_L3b10mon_e587470d  crew_L3b10mon  1
    d_L3b10mon_e587470d  crew_L3b12mon  1
    d_L3b10mon_e587470d  depot_hub1_mon  1
    d_L3b10mon_e8dc4f03  obj       666
    d_L3b10mon_e8dc4f03  crew_L1a14mon  1
    d_L3b10mon_e8dc4f03  crew_L3b10mon  1
    d_L3b10mon_e8dc4f03  depot_hub1_mon  1
    d_L3b10mon_f85791d0  obj       688
    d_L3b10mon_f85791d0  crew_L1a15mon  1
    d_L3b10mon_f85791d0  crew_L3b10mon  1
    d_L3b10mon_f85791d0  depot_hub1_mon  1
    d_L3b10mon_fb1b82e0  obj       674
    d_L3b10mon_fb1b82e0  crew_L3a11mon  1
    d_L3b10mon_fb1b82e0  crew_L3b10mon  1
    d_L3b10mon_fb1b82e0  depot_hub1_mon  1
    d_L3b11mon_03910236  obj       684
    d_L3b11mon_03910236  crew_L1a15mon  1
    d_L3b11mon_03910236  crew_L1b17mon  1
    d_L3b11mon_03910236  crew_L3b11mon  1
    d_L3b11mon_03910236  depot_hub1_mon  1
    d_L3b11mon_42bfae48  obj       801
    d_L3b11mon_42bfae48  crew_L3a14mon  1
    d_L3b11mon_42bfae48  crew_L3b11mon  1
    d_L3b11mon_42bfae48  depot_hub1_mon  1
    d_L3b11mon_46882137  obj       684
    d_L3b11mon_46882137  crew_L1a16mon  1
    d_L3b11mon_46882137  crew_L1b17mon  1
    d_L3b11mon_46882137  crew_L3b11mon  1
    d_L3b11mon_46882137  depot_hub1_mon  1
    d_L3b11mon_70cb2876  obj       672
    d_L3b11mon_70cb2876  crew_L3a13mon  1
    d_L3b11mon_70cb2876  crew_L3b11mon  1
    d_L3b11mon_70cb2876  crew_L3b14mon  1
    d_L3b11mon_70cb2876  depot_hub1_mon  1
    d_L3b11mon_79ba1be9  obj       672
    d_L3b11mon_79ba1be9  crew_L3a12mon  1
    d_L3b11mon_79ba1be9  crew_L3b11mon  1
    d_L3b11mon_79ba1be9  crew_L3b14mon  1
    d_L3b11mon_79ba1be9  depot_hub1_mon  1
    d_L3b11mon_8aa01a29  obj       752
    d_L3b11mon_8aa01a29  crew_L1a17mon  1
    d_L3b11mon_8aa01a29  crew_L3b11mon  1
    d_L3b11mon_8aa01a29  depot_hub1_mon  1
    d_L3b11mon_92ebed59  obj       674
    d_L3b11mon_92ebed59  crew_L3a13mon  1
    d_L3b11mon_92ebed59  crew_L3b11mon  1
    d_L3b11mon_92ebed59  depot_hub1_mon  1
    d_L3b11mon_97576be6  obj       666
    d_L3b11mon_97576be6  crew_L1a16mon  1
    d_L3b11mon_97576be6  crew_L3b11mon  1
    d_L3b11mon_97576be6  depot_hub1_mon  1
    d_L3b11mon_9fa33f16  obj       674
    d_L3b11mon_9fa33f16  crew_L3a12mon  1
    d_L3b11mon_9fa33f16  crew_L3b11mon  1
    d_L3b11mon_9fa33f16  depot_hub1_mon  1
    d_L3b11mon_b529d989  obj       637
    d_L3b11mon_b529d989  crew_L3b11mon  1
    d_L3b11mon_b529d989  depot_hub1_mon  1
    d_L3b11mon_e783aaf7  obj       666
    d_L3b11mon_e783aaf7  crew_L1a15mon  1
    d_L3b11mon_e783aaf7  crew_L3b11mon  1
    d_L3b11mon_e783aaf7  depot_hub1_mon  1
    d_L3b12mon_1f6b05b8  obj       674
    d_L3b12mon_1f6b05b8  crew_L3a13mon  1
    d_L3b12mon_1f6b05b8  crew_L3b12mon  1
    d_L3b12mon_1f6b05b8  depot_hub1_mon  1
    d_L3b12mon_27b6d8e8  obj       707
    d_L3b12mon_27b6d8e8  crew_L1a17mon  1
    d_L3b12mon_27b6d8e8  crew_L3b12mon  1
    d_L3b12mon_27b6d8e8  depot_hub1_mon  1
    d_L3b12mon_64fd9a78  obj       637
    d_L3b12mon_64fd9a78  crew_L3b12mon  1
    d_L3b12mon_64fd9a78  depot_hub1_mon  1
    d_L3b12mon_8d65f126  obj       675
    d_L3b12mon_8d65f126  crew_L1a16mon  1
    d_L3b12mon_8d65f126  crew_L1b17mon  1
    d_L3b12mon_8d65f126  crew_L3b12mon  1
    d_L3b12mon_8d65f126  depot_hub1_mon  1
    d_L3b12mon_a3072e67  obj       671
    d_L3b12mon_a3072e67  crew_L3a13mon  1
    d_L3b12mon_a3072e67  crew_L3b12mon  1
    d_L3b12mon_a3072e67  crew_L3b14mon  1
    d_L3b12mon_a3072e67  depot_hub1_mon  1
    d_L3b12mon_da4e8ae7  obj       666
    d_L3b12mon_da4e8ae7  crew_L1a16mon  1
    d_L3b12mon_da4e8ae7  crew_L3b12mon  1
    d_L3b12mon_da4e8ae7  depot_hub1_mon  1
    d_L3b13mon_4562d86b  obj       707
    d_L3b13mon_4562d86b  crew_L1a17mon  1
    d_L3b13mon_4562d86b  crew_L3b13mon  1
    d_L3b13mon_4562d86b  depot_hub1_mon  1
    d_L3b13mon_558257ab  obj       637
    d_L3b13mon_558257ab  crew_L3b13mon  1
    d_L3b13mon_558257ab  depot_hub1_mon  1
    d_L3b1mon_03689616  obj       865
    d_L3b1mon_03689616  crew_L1a3mon  1
    d_L3b1mon_03689616  crew_L1a8mon  1
    d_L3b1mon_03689616  crew_L1b4mon  1
    d_L3b1mon_03689616  crew_L3a4mon  1
    d_L3b1mon_03689616  crew_L3b1mon  1
    d_L3b1mon_03689616  crew_L3b6mon  1
    d_L3b1mon_03689616  depot_hub1_mon  1
    d_L3b1mon_049032c2  obj       715
    d_L3b1mon_049032c2  crew_L1a6mon  1
    d_L3b1mon_049032c2  crew_L3a2mon  1
    d_L3b1mon_049032c2  crew_L3b1mon  1
    d_L3b1mon_049032c2  crew_L3b4mon  1
    d_L3b1mon_049032c2  depot_hub1_mon  1
    d_L3b1mon_097cde7f  obj       826
    d_L3b1mon_097cde7f  crew_L1a3mon  1
    d_L3b1mon_097cde7f  crew_L2a3mon  1
    d_L3b1mon_097cde7f  crew_L2b4mon  1
    d_L3b1mon_097cde7f  crew_L3b1mon  1
    d_L3b1mon_097cde7f  depot_hub1_mon  1
    d_L3b1mon_0d2b20ed  obj       805
    d_L3b1mon_0d2b20ed  crew_L1a3mon  1
    d_L3b1mon_0d2b20ed  crew_L1a5mon  1
    d_L3b1mon_0d2b20ed  crew_L1b4mon  1
    d_L3b1mon_0d2b20ed  crew_L1b8mon  1
    d_L3b1mon_0d2b20ed  crew_L3b1mon  1
    d_L3b1mon_0d2b20ed  depot_hub1_mon  1
    d_L3b1mon_0edec3b8  obj       864
    d_L3b1mon_0edec3b8  crew_L1a3mon  1
    d_L3b1mon_0edec3b8  crew_L1a6mon  1
    d_L3b1mon_0edec3b8  crew_L1b5mon  1
    d_L3b1mon_0edec3b8  crew_L1b7mon  1
    d_L3b1mon_0edec3b8  crew_L3a7mon  1
    d_L3b1mon_0edec3b8  crew_L3b1mon  1
    d_L3b1mon_0edec3b8  depot_hub1_mon  1
    d_L3b1mon_137a8bd0  obj       868
    d_L3b1mon_137a8bd0  crew_L1a5mon  1
    d_L3b1mon_137a8bd0  crew_L1b9mon  1
    d_L3b1mon_137a8bd0  crew_L2a4mon  1
    d_L3b1mon_137a8bd0  crew_L2b5mon  1
    d_L3b1mon_137a8bd0  crew_L3b1mon  1
    d_L3b1mon_137a8bd0  depot_hub1_mon  1
    d_L3b1mon_14d15b67  obj       637
    d_L3b1mon_14d15b67  crew_L3b1mon  1
    d_L3b1mon_14d15b67  depot_hub1_mon  1
    d_L3b1mon_1d7f6308  obj       868
    d_L3b1mon_1d7f6308  crew_L1a8mon  1
    d_L3b1mon_1d7f6308  crew_L1b9mon  1
    d_L3b1mon_1d7f6308  crew_L3a3mon  1
    d_L3b1mon_1d7f6308  crew_L3b1mon  1
    d_L3b1mon_1d7f6308  crew_L3b6mon  1
    d_L3b1mon_1d7f6308  depot_hub1_mon  1
    d_L3b1mon_213f6979  obj       864
    d_L3b1mon_213f6979  crew_L1a3mon  1
    d_L3b1mon_213f6979  crew_L1b6mon  1
    d_L3b1mon_213f6979  crew_L3a7mon  1
    d_L3b1mon_213f6979  crew_L3b1mon  1
    d_L3b1mon_213f6979  depot_hub1_mon  1
    d_L3b1mon_3103c291  obj       865
    d_L3b1mon_3103c291  crew_L1a8mon  1
    d_L3b1mon_3103c291  crew_L3a3mon  1
    d_L3b1mon_3103c291  crew_L3b1mon  1
    d_L3b1mon_3103c291  crew_L3b6mon  1
    d_L3b1mon_3103c291  depot_hub1_mon  1
    d_L3b1mon_3c8a8a97  obj       667
    d_L3b1mon_3c8a8a97  crew_L3a3mon  1
    d_L3b1mon_3c8a8a97  crew_L3b1mon  1
    d_L3b1mon_3c8a8a97  crew_L3b5mon  1
    d_L3b1mon_3c8a8a97  depot_hub1_mon  1
    d_L3b1mon_3e17efca  obj       868
    d_L3b1mon_3e17efca  crew_L1a5mon  1
    d_L3b1mon_3e17efca  crew_L1a8mon  1
    d_L3b1mon_3e17efca  crew_L1b7mon  1
    d_L3b1mon_3e17efca  crew_L1b9mon  1
    d_L3b1mon_3e17efca  crew_L3a2mon  1
    d_L3b1mon_3e17efca  crew_L3b1mon  1
    d_L3b1mon_3e17efca  crew_L3b4mon  1
    d_L3b1mon_3e17efca  depot_hub1_mon  1
    d_L3b1mon_3f85f12a  obj       805
    d_L3b1mon_3f85f12a  crew_L1a7mon  1
    d_L3b1mon_3f85f12a  crew_L1b8mon  1
    d_L3b1mon_3f85f12a  crew_L3a2mon  1
    d_L3b1mon_3f85f12a  crew_L3b1mon  1
    d_L3b1mon_3f85f12a  crew_L3b5mon  1
    d_L3b1mon_3f85f12a  depot_hub1_mon  1
    d_L3b1mon_4444663a  obj       864
    d_L3b1mon_4444663a  crew_L1a3mon  1
    d_L3b1mon_4444663a  crew_L1b5mon  1
    d_L3b1mon_4444663a  crew_L3a7mon  1
    d_L3b1mon_4444663a  crew_L3b1mon  1
    d_L3b1mon_4444663a  depot_hub1_mon  1
    d_L3b1mon_44a5c539  obj       805
    d_L3b1mon_44a5c539  crew_L1a7mon  1
    d_L3b1mon_44a5c539  crew_L1b8mon  1
    d_L3b1mon_44a5c539  crew_L3a2mon  1
    d_L3b1mon_44a5c539  crew_L3b1mon  1
    d_L3b1mon_44a5c539  crew_L3b4mon  1
    d_L3b1mon_44a5c539  depot_hub1_mon  1
    d_L3b1mon_468bb51d  obj       854
    d_L3b1mon_468bb51d  crew_L3a2mon  1
    d_L3b1mon_468bb51d  crew_L3a6mon  1
    d_L3b1mon_468bb51d  crew_L3b1mon  1
    d_L3b1mon_468bb51d  crew_L3b5mon  1
    d_L3b1mon_468bb51d  depot_hub1_mon  1
    d_L3b1mon_5cd79a09  obj       867
    d_L3b1mon_5cd79a09  crew_L1a5mon  1
    d_L3b1mon_5cd79a09  crew_L2a4mon  1
    d_L3b1mon_5cd79a09  crew_L2b5mon  1
    d_L3b1mon_5cd79a09  crew_L3a2mon  1
    d_L3b1mon_5cd79a09  crew_L3b1mon  1
    d_L3b1mon_5cd79a09  crew_L3b4mon  1
    d_L3b1mon_5cd79a09  depot_hub1_mon  1
    d_L3b1mon_6173c390  obj       689
    d_L3b1mon_6173c390  crew_L3a2mon  1
    d_L3b1mon_6173c390  crew_L3a4mon  1
    d_L3b1mon_6173c390  crew_L3b1mon  1
    d_L3b1mon_6173c390  crew_L3b4mon  1
    d_L3b1mon_6173c390  depot_hub1_mon  1
    d_L3b1mon_7051359c  obj       854
    d_L3b1mon_7051359c  crew_L1a6mon  1
    d_L3b1mon_7051359c  crew_L1b7mon  1
    d_L3b1mon_7051359c  crew_L3a6mon  1
    d_L3b1mon_7051359c  crew_L3b1mon  1
    d_L3b1mon_7051359c  depot_hub1_mon  1
    d_L3b1mon_758ddec6  obj       868
    d_L3b1mon_758ddec6  crew_L1a3mon  1
    d_L3b1mon_758ddec6  crew_L1b9mon  1
    d_L3b1mon_758ddec6  crew_L2a3mon  1
    d_L3b1mon_758ddec6  crew_L2b4mon  1
    d_L3b1mon_758ddec6  crew_L3b1mon  1
    d_L3b1mon_758ddec6  depot_hub1_mon  1
    d_L3b1mon_7b5a6329  obj       868
    d_L3b1mon_7b5a6329  crew_L1a8mon  1
    d_L3b1mon_7b5a6329  crew_L1b9mon  1
    d_L3b1mon_7b5a6329  crew_L3a4mon  1
    d_L3b1mon_7b5a6329  crew_L3b1mon  1
    d_L3b1mon_7b5a6329  crew_L3b6mon  1
    d_L3b1mon_7b5a6329  depot_hub1_mon  1
    d_L3b1mon_7f81a998  obj       809
    d_L3b1mon_7f81a998  crew_L3a4mon  1
    d_L3b1mon_7f81a998  crew_L3b1mon  1
    d_L3b1mon_7f81a998  crew_L3b7mon  1
    d_L3b1mon_7f81a998  depot_hub1_mon  1
    d_L3b1mon_8d50d3e5  obj       723
    d_L3b1mon_8d50d3e5  crew_L1a6mon  1
    d_L3b1mon_8d50d3e5  crew_L1b7mon  1
    d_L3b1mon_8d50d3e5  crew_L3b1mon  1
    d_L3b1mon_8d50d3e5  depot_hub1_mon  1
    d_L3b1mon_94f2cb37  obj       809
    d_L3b1mon_94f2cb37  crew_L3a2mon  1
    d_L3b1mon_94f2cb37  crew_L3a5mon  1
    d_L3b1mon_94f2cb37  crew_L3b1mon  1
    d_L3b1mon_94f2cb37  crew_L3b4mon  1
    d_L3b1mon_94f2cb37  crew_L3b7mon  1
    d_L3b1mon_94f2cb37  depot_hub1_mon  1
    d_L3b1mon_96b7f42e  obj       864
    d_L3b1mon_96b7f42e  crew_L3a2mon  1
    d_L3b1mon_96b7f42e  crew_L3a7mon  1
    d_L3b1mon_96b7f42e  crew_L3b1mon  1
    d_L3b1mon_96b7f42e  crew_L3b5mon  1
    d_L3b1mon_96b7f42e  depot_hub1_mon  1
    d_L3b1mon_a78f067a  obj       805
    d_L3b1mon_a78f067a  crew_L1a6mon  1
    d_L3b1mon_a78f067a  crew_L1b8mon  1
    d_L3b1mon_a78f067a  crew_L3a2mon  1
    d_L3b1mon_a78f067a  crew_L3b1mon  1
    d_L3b1mon_a78f067a  crew_L3b4mon  1
    d_L3b1mon_a78f067a  depot_hub1_mon  1
    d_L3b1mon_b3fb2b10  obj       868
    d_L3b1mon_b3fb2b10  crew_L1a5mon  1
    d_L3b1mon_b3fb2b10  crew_L1b9mon  1
    d_L3b1mon_b3fb2b10  crew_L2a4mon  1
    d_L3b1mon_b3fb2b10  crew_L2b5mon  1
    d_L3b1mon_b3fb2b10  crew_L3a2mon  1
    d_L3b1mon_b3fb2b10  crew_L3b1mon  1
    d_L3b1mon_b3fb2b10  crew_L3b4mon  1
    d_L3b1mon_b3fb2b10  depot_hub1_mon  1
    d_L3b1mon_b6418356  obj       868
    d_L3b1mon_b6418356  crew_L1a3mon  1
    d_L3b1mon_b6418356  crew_L1a6mon  1
    d_L3b1mon_b6418356  crew_L1b5mon  1
    d_L3b1mon_b6418356  crew_L1b9mon  1
    d_L3b1mon_b6418356  crew_L2a4mon  1
    d_L3b1mon_b6418356  crew_L2b5mon  1
    d_L3b1mon_b6418356  crew_L3b1mon  1
    d_L3b1mon_b6418356  depot_hub1_mon  1
    d_L3b1mon_b73656d2  obj       656
    d_L3b1mon_b73656d2  crew_L1a4mon  1
    d_L3b1mon_b73656d2  crew_L1b6mon  1
    d_L3b1mon_b73656d2  crew_L3b1mon  1
    d_L3b1mon_b73656d2  depot_hub1_mon  1
    d_L3b1mon_b9509f6e  obj       867
    d_L3b1mon_b9509f6e  crew_L1a3mon  1
    d_L3b1mon_b9509f6e  crew_L2a3mon  1
    d_L3b1mon_b9509f6e  crew_L2b5mon  1
    d_L3b1mon_b9509f6e  crew_L3b1mon  1
    d_L3b1mon_b9509f6e  depot_hub1_mon  1
    d_L3b1mon_be0cdfe7  obj       868
    d_L3b1mon_be0cdfe7  crew_L1a3mon  1
    d_L3b1mon_be0cdfe7  crew_L1b9mon  1
    d_L3b1mon_be0cdfe7  crew_L2a3mon  1
    d_L3b1mon_be0cdfe7  crew_L2b5mon  1
    d_L3b1mon_be0cdfe7  crew_L3b1mon  1
    d_L3b1mon_be0cdfe7  depot_hub1_mon  1
    d_L3b1mon_dce308b9  obj       809
    d_L3b1mon_dce308b9  crew_L3a3mon  1
    d_L3b1mon_dce308b9  crew_L3b1mon  1
    d_L3b1mon_dce308b9  crew_L3b7mon  1
    d_L3b1mon_dce308b9  depot_hub1_mon  1
    d_L3b1mon_de961d50  obj       809
    d_L3b1mon_de961d50  crew_L1a3mon  1
    d_L3b1mon_de961d50  crew_L1b5mon  1
    d_L3b1mon_de961d50  crew_L3a5mon  1
    d_L3b1mon_de961d50  crew_L3b1mon  1
    d_L3b1mon_de961d50  crew_L3b7mon  1
    d_L3b1mon_de961d50  depot_hub1_mon  1
    d_L3b1mon_ff6380eb  obj       854
    d_L3b1mon_ff6380eb  crew_L1a3mon  1
    d_L3b1mon_ff6380eb  crew_L1a6mon  1
    d_L3b1mon_ff6380eb  crew_L1b5mon  1
    d_L3b1mon_ff6380eb  crew_L1b7mon  1
    d_L3b1mon_ff6380eb  crew_L3a6mon  1
    d_L3b1mon_ff6380eb  crew_L3b1mon  1
    d_L3b1mon_ff6380eb  depot_hub1_mon  1
    d_L3b2mon_05645d4b  obj       761
    d_L3b2mon_05645d4b  crew_L1a6mon  1
    d_L3b2mon_05645d4b  crew_L1b8mon  1
    d_L3b2mon_05645d4b  crew_L3b2mon  1
    d_L3b2mon_05645d4b  depot_hub1_mon  1
    d_L3b2mon_08400796  obj       849
    d_L3b2mon_08400796  crew_L1a5mon  1
    d_L3b2mon_08400796  crew_L1b7mon  1
    d_L3b2mon_08400796  crew_L3a7mon  1
    d_L3b2mon_08400796  crew_L3b2mon  1
    d_L3b2mon_08400796  crew_L3b8mon  1
    d_L3b2mon_08400796  depot_hub1_mon  1
    d_L3b2mon_12ad7729  obj       824
    d_L3b2mon_12ad7729  crew_L1a7mon  1
    d_L3b2mon_12ad7729  crew_L1b9mon  1
    d_L3b2mon_12ad7729  crew_L3a3mon  1
    d_L3b2mon_12ad7729  crew_L3b2mon  1
    d_L3b2mon_12ad7729  crew_L3b5mon  1
    d_L3b2mon_12ad7729  depot_hub1_mon  1
    d_L3b2mon_12e3dbc9  obj       765
    d_L3b2mon_12e3dbc9  crew_L3a4mon  1
    d_L3b2mon_12e3dbc9  crew_L3b2mon  1
    d_L3b2mon_12e3dbc9  crew_L3b7mon  1
    d_L3b2mon_12e3dbc9  depot_hub1_mon  1
    d_L3b2mon_1529fe86  obj       637
    d_L3b2mon_1529fe86  crew_L3a3mon  1
    d_L3b2mon_1529fe86  crew_L3b2mon  1
    d_L3b2mon_1529fe86  crew_L3b5mon  1
    d_L3b2mon_1529fe86  depot_hub1_mon  1
    d_L3b2mon_1826a134  obj       849
    d_L3b2mon_1826a134  crew_L1a6mon  1
    d_L3b2mon_1826a134  crew_L1b7mon  1
    d_L3b2mon_1826a134  crew_L3a6mon  1
    d_L3b2mon_1826a134  crew_L3b2mon  1
    d_L3b2mon_1826a134  crew_L3b8mon  1
    d_L3b2mon_1826a134  depot_hub1_mon  1
    d_L3b2mon_1e3dfe77  obj       849
    d_L3b2mon_1e3dfe77  crew_L3a5mon  1
    d_L3b2mon_1e3dfe77  crew_L3b2mon  1
    d_L3b2mon_1e3dfe77  crew_L3b8mon  1
    d_L3b2mon_1e3dfe77  depot_hub1_mon  1
    d_L3b2mon_1f8bcca5  obj       666
    d_L3b2mon_1f8bcca5  crew_L1a4mon  1
    d_L3b2mon_1f8bcca5  crew_L3b2mon  1
    d_L3b2mon_1f8bcca5  depot_hub1_mon  1
    d_L3b2mon_271ed3f5  obj       902
    d_L3b2mon_271ed3f5  crew_L1a6mon  1
    d_L3b2mon_271ed3f5  crew_L2a5mon  1
    d_L3b2mon_271ed3f5  crew_L3b2mon  1
    d_L3b2mon_271ed3f5  depot_hub1_mon  1
    d_L3b2mon_2f070f72  obj       666
    d_L3b2mon_2f070f72  crew_L1a5mon  1
    d_L3b2mon_2f070f72  crew_L3b2mon  1
    d_L3b2mon_2f070f72  depot_hub1_mon  1
    d_L3b2mon_30856a38  obj       824
    d_L3b2mon_30856a38  crew_L1a8mon  1
    d_L3b2mon_30856a38  crew_L1b9mon  1
    d_L3b2mon_30856a38  crew_L3a4mon  1
    d_L3b2mon_30856a38  crew_L3b2mon  1
    d_L3b2mon_30856a38  crew_L3b6mon  1
    d_L3b2mon_30856a38  depot_hub1_mon  1
    d_L3b2mon_3b38388f  obj       864
    d_L3b2mon_3b38388f  crew_L1a9mon  1
    d_L3b2mon_3b38388f  crew_L3a3mon  1
    d_L3b2mon_3b38388f  crew_L3b2mon  1
    d_L3b2mon_3b38388f  crew_L3b6mon  1
    d_L3b2mon_3b38388f  depot_hub1_mon  1
    d_L3b2mon_3db45019  obj       902
    d_L3b2mon_3db45019  crew_L1a4mon  1
    d_L3b2mon_3db45019  crew_L2a3mon  1
    d_L3b2mon_3db45019  crew_L2a5mon  1
    d_L3b2mon_3db45019  crew_L2b4mon  1
    d_L3b2mon_3db45019  crew_L3b2mon  1
    d_L3b2mon_3db45019  depot_hub1_mon  1
    d_L3b2mon_3fd4478f  obj       902
    d_L3b2mon_3fd4478f  crew_L1a6mon  1
    d_L3b2mon_3fd4478f  crew_L2a4mon  1
    d_L3b2mon_3fd4478f  crew_L2a5mon  1
    d_L3b2mon_3fd4478f  crew_L2b5mon  1
    d_L3b2mon_3fd4478f  crew_L3b2mon  1
    d_L3b2mon_3fd4478f  depot_hub1_mon  1
    d_L3b2mon_45ca2e7c  obj       820
    d_L3b2mon_45ca2e7c  crew_L3a3mon  1
    d_L3b2mon_45ca2e7c  crew_L3a7mon  1
    d_L3b2mon_45ca2e7c  crew_L3b2mon  1
    d_L3b2mon_45ca2e7c  crew_L3b5mon  1
    d_L3b2mon_45ca2e7c  depot_hub1_mon  1
    d_L3b2mon_72d34446  obj       849
    d_L3b2mon_72d34446  crew_L3a3mon  1
    d_L3b2mon_72d34446  crew_L3a6mon  1
    d_L3b2mon_72d34446  crew_L3b2mon  1
    d_L3b2mon_72d34446  crew_L3b5mon  1
    d_L3b2mon_72d34446  crew_L3b8mon  1
    d_L3b2mon_72d34446  depot_hub1_mon  1
    d_L3b2mon_7b3c059c  obj       864
    d_L3b2mon_7b3c059c  crew_L1a6mon  1
    d_L3b2mon_7b3c059c  crew_L1a9mon  1
    d_L3b2mon_7b3c059c  crew_L1b7mon  1
    d_L3b2mon_7b3c059c  crew_L3b2mon  1
    d_L3b2mon_7b3c059c  depot_hub1_mon  1
    d_L3b2mon_824e0a27  obj       902
    d_L3b2mon_824e0a27  crew_L1a8mon  1
    d_L3b2mon_824e0a27  crew_L2a5mon  1
    d_L3b2mon_824e0a27  crew_L3a3mon  1
    d_L3b2mon_824e0a27  crew_L3b2mon  1
    d_L3b2mon_824e0a27  crew_L3b5mon  1
    d_L3b2mon_824e0a27  depot_hub1_mon  1
    d_L3b2mon_8350a619  obj       824
    d_L3b2mon_8350a619  crew_L1a8mon  1
    d_L3b2mon_8350a619  crew_L1b9mon  1
    d_L3b2mon_8350a619  crew_L3a3mon  1
    d_L3b2mon_8350a619  crew_L3b2mon  1
    d_L3b2mon_8350a619  crew_L3b6mon  1
    d_L3b2mon_8350a619  depot_hub1_mon  1
    d_L3b2mon_90746855  obj       849
    d_L3b2mon_90746855  crew_L1a5mon  1
    d_L3b2mon_90746855  crew_L1b7mon  1
    d_L3b2mon_90746855  crew_L3a6mon  1
    d_L3b2mon_90746855  crew_L3b2mon  1
    d_L3b2mon_90746855  crew_L3b8mon  1
    d_L3b2mon_90746855  depot_hub1_mon  1
    d_L3b2mon_91728260  obj       674
    d_L3b2mon_91728260  crew_L3a3mon  1
    d_L3b2mon_91728260  crew_L3b2mon  1
    d_L3b2mon_91728260  depot_hub1_mon  1
    d_L3b2mon_976904ec  obj       824
    d_L3b2mon_976904ec  crew_L1a4mon  1
    d_L3b2mon_976904ec  crew_L1a7mon  1
    d_L3b2mon_976904ec  crew_L1b6mon  1
    d_L3b2mon_976904ec  crew_L1b9mon  1
    d_L3b2mon_976904ec  crew_L3b2mon  1
    d_L3b2mon_976904ec  depot_hub1_mon  1
    d_L3b2mon_a27b1c0a  obj       761
    d_L3b2mon_a27b1c0a  crew_L1a5mon  1
    d_L3b2mon_a27b1c0a  crew_L1b8mon  1
    d_L3b2mon_a27b1c0a  crew_L3b2mon  1
    d_L3b2mon_a27b1c0a  depot_hub1_mon  1
    d_L3b2mon_af326dc7  obj       740
    d_L3b2mon_af326dc7  crew_L1a5mon  1
    d_L3b2mon_af326dc7  crew_L2a4mon  1
    d_L3b2mon_af326dc7  crew_L3b2mon  1
    d_L3b2mon_af326dc7  depot_hub1_mon  1
    d_L3b2mon_b5381e3a  obj       824
    d_L3b2mon_b5381e3a  crew_L1a6mon  1
    d_L3b2mon_b5381e3a  crew_L1b9mon  1
    d_L3b2mon_b5381e3a  crew_L3b2mon  1
    d_L3b2mon_b5381e3a  depot_hub1_mon  1
    d_L3b2mon_b5827ca8  obj       765
    d_L3b2mon_b5827ca8  crew_L3a3mon  1
    d_L3b2mon_b5827ca8  crew_L3b2mon  1
    d_L3b2mon_b5827ca8  crew_L3b7mon  1
    d_L3b2mon_b5827ca8  depot_hub1_mon  1
    d_L3b2mon_c2813818  obj       761
    d_L3b2mon_c2813818  crew_L1a7mon  1
    d_L3b2mon_c2813818  crew_L1b8mon  1
    d_L3b2mon_c2813818  crew_L3a3mon  1
    d_L3b2mon_c2813818  crew_L3b2mon  1
    d_L3b2mon_c2813818  crew_L3b5mon  1
    d_L3b2mon_c2813818  depot_hub1_mon  1
    d_L3b2mon_c4a51c56  obj       637
    d_L3b2mon_c4a51c56  crew_L3b2mon  1
    d_L3b2mon_c4a51c56  depot_hub1_mon  1
    d_L3b2mon_d42ea3d4  obj       679
    d_L3b2mon_d42ea3d4  crew_L1a6mon  1
    d_L3b2mon_d42ea3d4  crew_L1b7mon  1
    d_L3b2mon_d42ea3d4  crew_L3b2mon  1
    d_L3b2mon_d42ea3d4  depot_hub1_mon  1
    d_L3b2mon_d80d57f7  obj       902
    d_L3b2mon_d80d57f7  crew_L1a8mon  1
    d_L3b2mon_d80d57f7  crew_L2a5mon  1
    d_L3b2mon_d80d57f7  crew_L3a4mon  1
    d_L3b2mon_d80d57f7  crew_L3b2mon  1
    d_L3b2mon_d80d57f7  crew_L3b6mon  1
    d_L3b2mon_d80d57f7  depot_hub1_mon  1
    d_L3b2mon_dfe8060d  obj       824
    d_L3b2mon_dfe8060d  crew_L1a4mon  1
    d_L3b2mon_dfe8060d  crew_L1a8mon  1
    d_L3b2mon_dfe8060d  crew_L1b6mon  1
    d_L3b2mon_dfe8060d  crew_L1b9mon  1
    d_L3b2mon_dfe8060d  crew_L3b2mon  1
    d_L3b2mon_dfe8060d  depot_hub1_mon  1
    d_L3b2mon_e19ec171  obj       674
    d_L3b2mon_e19ec171  crew_L3a4mon  1
    d_L3b2mon_e19ec171  crew_L3b2mon  1
    d_L3b2mon_e19ec171  depot_hub1_mon  1
    d_L3b2mon_e4e81c85  obj       849
    d_L3b2mon_e4e81c85  crew_L3a3mon  1
    d_L3b2mon_e4e81c85  crew_L3a7mon  1
    d_L3b2mon_e4e81c85  crew_L3b2mon  1
    d_L3b2mon_e4e81c85  crew_L3b5mon  1
    d_L3b2mon_e4e81c85  crew_L3b8mon  1
    d_L3b2mon_e4e81c85  depot_hub1_mon  1
    d_L3b2mon_eb62b538  obj       902
    d_L3b2mon_eb62b538  crew_L1a4mon  1
    d_L3b2mon_eb62b538  crew_L2a3mon  1
    d_L3b2mon_eb62b538  crew_L2a5mon  1
    d_L3b2mon_eb62b538  crew_L2b5mon  1
    d_L3b2mon_eb62b538  crew_L3b2mon  1
    d_L3b2mon_eb62b538  depot_hub1_mon  1
    d_L3b2mon_f5c85391  obj       673
    d_L3b2mon_f5c85391  crew_L1a4mon  1
    d_L3b2mon_f5c85391  crew_L2a3mon  1
    d_L3b2mon_f5c85391  crew_L3b2mon  1
    d_L3b2mon_f5c85391  depot_hub1_mon  1
    d_L3b3mon_08533380  obj       799
    d_L3b3mon_08533380  crew_L3a5mon  1
    d_L3b3mon_08533380  crew_L3b3mon  1
    d_L3b3mon_08533380  crew_L3b8mon  1
    d_L3b3mon_08533380  depot_hub1_mon  1
    d_L3b3mon_114c23a1  obj       799
    d_L3b3mon_114c23a1  crew_L1a5mon  1
    d_L3b3mon_114c23a1  crew_L1b7mon  1
    d_L3b3mon_114c23a1  crew_L3a7mon  1
    d_L3b3mon_114c23a1  crew_L3b3mon  1
    d_L3b3mon_114c23a1  crew_L3b8mon  1
    d_L3b3mon_114c23a1  depot_hub1_mon  1
    d_L3b3mon_16ae30f2  obj       864
    d_L3b3mon_16ae30f2  crew_L1a4mon  1
    d_L3b3mon_16ae30f2  crew_L1b10mon  1
    d_L3b3mon_16ae30f2  crew_L2a3mon  1
    d_L3b3mon_16ae30f2  crew_L2b4mon  1
    d_L3b3mon_16ae30f2  crew_L3b3mon  1
    d_L3b3mon_16ae30f2  depot_hub1_mon  1
    d_L3b3mon_267efbc9  obj       674
    d_L3b3mon_267efbc9  crew_L3a5mon  1
    d_L3b3mon_267efbc9  crew_L3b3mon  1
    d_L3b3mon_267efbc9  depot_hub1_mon  1
    d_L3b3mon_33c7e101  obj       637
    d_L3b3mon_33c7e101  crew_L3b3mon  1
    d_L3b3mon_33c7e101  depot_hub1_mon  1
    d_L3b3mon_35fa3e96  obj       674
    d_L3b3mon_35fa3e96  crew_L3a4mon  1
    d_L3b3mon_35fa3e96  crew_L3b3mon  1
    d_L3b3mon_35fa3e96  depot_hub1_mon  1
    d_L3b3mon_42602f83  obj       637
    d_L3b3mon_42602f83  crew_L1a6mon  1
    d_L3b3mon_42602f83  crew_L1b7mon  1
    d_L3b3mon_42602f83  crew_L3b3mon  1
    d_L3b3mon_42602f83  depot_hub1_mon  1
    d_L3b3mon_45cf0365  obj       886
    d_L3b3mon_45cf0365  crew_L1a6mon  1
    d_L3b3mon_45cf0365  crew_L1a10mon  1
    d_L3b3mon_45cf0365  crew_L1b8mon  1
    d_L3b3mon_45cf0365  crew_L3b3mon  1
    d_L3b3mon_45cf0365  depot_hub1_mon  1
    d_L3b3mon_4758a100  obj       911
    d_L3b3mon_4758a100  crew_L1a4mon  1
    d_L3b3mon_4758a100  crew_L1a7mon  1
    d_L3b3mon_4758a100  crew_L1b6mon  1
    d_L3b3mon_4758a100  crew_L1b9mon  1
    d_L3b3mon_4758a100  crew_L3a8mon  1
    d_L3b3mon_4758a100  crew_L3b3mon  1
    d_L3b3mon_4758a100  depot_hub1_mon  1
    d_L3b3mon_51511261  obj       899
    d_L3b3mon_51511261  crew_L1a7mon  1
    d_L3b3mon_51511261  crew_L2a5mon  1
    d_L3b3mon_51511261  crew_L2b6mon  1
    d_L3b3mon_51511261  crew_L3b3mon  1
    d_L3b3mon_51511261  depot_hub1_mon  1
    d_L3b3mon_5a697740  obj       899
    d_L3b3mon_5a697740  crew_L1a5mon  1
    d_L3b3mon_5a697740  crew_L2a4mon  1
    d_L3b3mon_5a697740  crew_L2b6mon  1
    d_L3b3mon_5a697740  crew_L3b3mon  1
    d_L3b3mon_5a697740  depot_hub1_mon  1
    d_L3b3mon_6169db01  obj       799
    d_L3b3mon_6169db01  crew_L3a6mon  1
    d_L3b3mon_6169db01  crew_L3b3mon  1
    d_L3b3mon_6169db01  crew_L3b8mon  1
    d_L3b3mon_6169db01  depot_hub1_mon  1
    d_L3b3mon_6fca0418  obj       886
    d_L3b3mon_6fca0418  crew_L1a10mon  1
    d_L3b3mon_6fca0418  crew_L3a5mon  1
    d_L3b3mon_6fca0418  crew_L3b3mon  1
    d_L3b3mon_6fca0418  crew_L3b7mon  1
    d_L3b3mon_6fca0418  depot_hub1_mon  1
    d_L3b3mon_6ff38086  obj       911
    d_L3b3mon_6ff38086  crew_L1a5mon  1
    d_L3b3mon_6ff38086  crew_L1b8mon  1
    d_L3b3mon_6ff38086  crew_L3a8mon  1
    d_L3b3mon_6ff38086  crew_L3b3mon  1
    d_L3b3mon_6ff38086  depot_hub1_mon  1
    d_L3b3mon_74eb0393  obj       864
    d_L3b3mon_74eb0393  crew_L1a9mon  1
    d_L3b3mon_74eb0393  crew_L1b10mon  1
    d_L3b3mon_74eb0393  crew_L3a4mon  1
    d_L3b3mon_74eb0393  crew_L3b3mon  1
    d_L3b3mon_74eb0393  crew_L3b6mon  1
    d_L3b3mon_74eb0393  depot_hub1_mon  1
    d_L3b3mon_7ddaaa77  obj       710
    d_L3b3mon_7ddaaa77  crew_L1a7mon  1
    d_L3b3mon_7ddaaa77  crew_L3b3mon  1
    d_L3b3mon_7ddaaa77  depot_hub1_mon  1
    d_L3b3mon_8632243d  obj       864
    d_L3b3mon_8632243d  crew_L1a7mon  1
    d_L3b3mon_8632243d  crew_L1b10mon  1
    d_L3b3mon_8632243d  crew_L3b3mon  1
    d_L3b3mon_8632243d  depot_hub1_mon  1
    d_L3b3mon_8d55ed44  obj       666
    d_L3b3mon_8d55ed44  crew_L1a6mon  1
    d_L3b3mon_8d55ed44  crew_L3b3mon  1
    d_L3b3mon_8d55ed44  depot_hub1_mon  1
    d_L3b3mon_a06c7176  obj       911
    d_L3b3mon_a06c7176  crew_L1a6mon  1
    d_L3b3mon_a06c7176  crew_L1b9mon  1
    d_L3b3mon_a06c7176  crew_L3a8mon  1
    d_L3b3mon_a06c7176  crew_L3b3mon  1
    d_L3b3mon_a06c7176  depot_hub1_mon  1
    d_L3b3mon_a96b0dcf  obj       799
    d_L3b3mon_a96b0dcf  crew_L3a4mon  1
    d_L3b3mon_a96b0dcf  crew_L3b3mon  1
    d_L3b3mon_a96b0dcf  crew_L3b8mon  1
    d_L3b3mon_a96b0dcf  depot_hub1_mon  1
    d_L3b3mon_af98cad2  obj       899
    d_L3b3mon_af98cad2  crew_L1a6mon  1
    d_L3b3mon_af98cad2  crew_L2a5mon  1
    d_L3b3mon_af98cad2  crew_L2b6mon  1
    d_L3b3mon_af98cad2  crew_L3b3mon  1
    d_L3b3mon_af98cad2  depot_hub1_mon  1
    d_L3b3mon_b87281a7  obj       911
    d_L3b3mon_b87281a7  crew_L1a5mon  1
    d_L3b3mon_b87281a7  crew_L1b9mon  1
    d_L3b3mon_b87281a7  crew_L3a8mon  1
    d_L3b3mon_b87281a7  crew_L3b3mon  1
    d_L3b3mon_b87281a7  depot_hub1_mon  1
    d_L3b3mon_b912452e  obj       770
    d_L3b3mon_b912452e  crew_L1a4mon  1
    d_L3b3mon_b912452e  crew_L1b6mon  1
    d_L3b3mon_b912452e  crew_L3a7mon  1
    d_L3b3mon_b912452e  crew_L3b3mon  1
    d_L3b3mon_b912452e  depot_hub1_mon  1
    d_L3b3mon_c15b3e61  obj       852
    d_L3b3mon_c15b3e61  crew_L1a7mon  1
    d_L3b3mon_c15b3e61  crew_L2a5mon  1
    d_L3b3mon_c15b3e61  crew_L3b3mon  1
    d_L3b3mon_c15b3e61  depot_hub1_mon  1
    d_L3b3mon_d652bcb8  obj       760
    d_L3b3mon_d652bcb8  crew_L3a6mon  1
    d_L3b3mon_d652bcb8  crew_L3b3mon  1
    d_L3b3mon_d652bcb8  depot_hub1_mon  1
    d_L3b3mon_dd822c55  obj       666
    d_L3b3mon_dd822c55  crew_L1a5mon  1
    d_L3b3mon_dd822c55  crew_L3b3mon  1
    d_L3b3mon_dd822c55  depot_hub1_mon  1
    d_L3b3mon_f0d69686  obj       864
    d_L3b3mon_f0d69686  crew_L1a4mon  1
    d_L3b3mon_f0d69686  crew_L1a9mon  1
    d_L3b3mon_f0d69686  crew_L1b6mon  1
    d_L3b3mon_f0d69686  crew_L1b10mon  1
    d_L3b3mon_f0d69686  crew_L3b3mon  1
    d_L3b3mon_f0d69686  depot_hub1_mon  1
    d_L3b3mon_f9e12e62  obj       637
    d_L3b3mon_f9e12e62  crew_L1a5mon  1
    d_L3b3mon_f9e12e62  crew_L1b7mon  1
    d_L3b3mon_f9e12e62  crew_L3b3mon  1
    d_L3b3mon_f9e12e62  depot_hub1_mon  1
    d_L3b4mon_124d35ea  obj       856
    d_L3b4mon_124d35ea  crew_L1a7mon  1
    d_L3b4mon_124d35ea  crew_L1b12mon  1
    d_L3b4mon_124d35ea  crew_L3b4mon  1
    d_L3b4mon_124d35ea  depot_hub1_mon  1
    d_L3b4mon_239dc0cf  obj       790
    d_L3b4mon_239dc0cf  crew_L1a6mon  1
    d_L3b4mon_239dc0cf  crew_L1a8mon  1
    d_L3b4mon_239dc0cf  crew_L1b7mon  1
    d_L3b4mon_239dc0cf  crew_L1b10mon  1
    d_L3b4mon_239dc0cf  crew_L3b4mon  1
    d_L3b4mon_239dc0cf  depot_hub1_mon  1
    d_L3b4mon_2dfcf432  obj       870
    d_L3b4mon_2dfcf432  crew_L3a6mon  1
    d_L3b4mon_2dfcf432  crew_L3b4mon  1
    d_L3b4mon_2dfcf432  crew_L3b10mon  1
    d_L3b4mon_2dfcf432  depot_hub1_mon  1
    d_L3b4mon_490ad181  obj       902
    d_L3b4mon_490ad181  crew_L1a7mon  1
    d_L3b4mon_490ad181  crew_L2a6mon  1
    d_L3b4mon_490ad181  crew_L3b4mon  1
    d_L3b4mon_490ad181  depot_hub1_mon  1
    d_L3b4mon_4c176582  obj       908
    d_L3b4mon_4c176582  crew_L3a4mon  1
    d_L3b4mon_4c176582  crew_L3a9mon  1
    d_L3b4mon_4c176582  crew_L3b4mon  1
    d_L3b4mon_4c176582  crew_L3b8mon  1
    d_L3b4mon_4c176582  depot_hub1_mon  1
    d_L3b4mon_893dff72  obj       637
    d_L3b4mon_893dff72  crew_L1a6mon  1
    d_L3b4mon_893dff72  crew_L1b7mon  1
    d_L3b4mon_893dff72  crew_L3b4mon  1
    d_L3b4mon_893dff72  depot_hub1_mon  1
    d_L3b4mon_8d8ef4c9  obj       815
    d_L3b4mon_8d8ef4c9  crew_L1a5mon  1
    d_L3b4mon_8d8ef4c9  crew_L1b11mon  1
    d_L3b4mon_8d8ef4c9  crew_L2a5mon  1
    d_L3b4mon_8d8ef4c9  crew_L2b6mon  1
    d_L3b4mon_8d8ef4c9  crew_L3b4mon  1
    d_L3b4mon_8d8ef4c9  depot_hub1_mon  1
    d_L3b4mon_9ad99620  obj       818
    d_L3b4mon_9ad99620  crew_L3a7mon  1
    d_L3b4mon_9ad99620  crew_L3b4mon  1
    d_L3b4mon_9ad99620  crew_L3b9mon  1
    d_L3b4mon_9ad99620  depot_hub1_mon  1
    d_L3b4mon_a9da570c  obj       908
    d_L3b4mon_a9da570c  crew_L3a4mon  1
    d_L3b4mon_a9da570c  crew_L3a9mon  1
    d_L3b4mon_a9da570c  crew_L3b4mon  1
    d_L3b4mon_a9da570c  crew_L3b6mon  1
    d_L3b4mon_a9da570c  depot_hub1_mon  1
    d_L3b4mon_b2a5b40c  obj       790
    d_L3b4mon_b2a5b40c  crew_L1a7mon  1
    d_L3b4mon_b2a5b40c  crew_L1b10mon  1
    d_L3b4mon_b2a5b40c  crew_L3b4mon  1
    d_L3b4mon_b2a5b40c  depot_hub1_mon  1
    d_L3b4mon_b885f648  obj       674
    d_L3b4mon_b885f648  crew_L3a5mon  1
    d_L3b4mon_b885f648  crew_L3b4mon  1
    d_L3b4mon_b885f648  depot_hub1_mon  1
    d_L3b4mon_b8f9f21f  obj       818
    d_L3b4mon_b8f9f21f  crew_L1a7mon  1
    d_L3b4mon_b8f9f21f  crew_L1b8mon  1
    d_L3b4mon_b8f9f21f  crew_L3a8mon  1
    d_L3b4mon_b8f9f21f  crew_L3b4mon  1
    d_L3b4mon_b8f9f21f  crew_L3b9mon  1
    d_L3b4mon_b8f9f21f  depot_hub1_mon  1
    d_L3b4mon_c562b63c  obj       815
    d_L3b4mon_c562b63c  crew_L1a8mon  1
    d_L3b4mon_c562b63c  crew_L1b11mon  1
    d_L3b4mon_c562b63c  crew_L3b4mon  1
    d_L3b4mon_c562b63c  depot_hub1_mon  1
    d_L3b4mon_d04d0c45  obj       666
    d_L3b4mon_d04d0c45  crew_L1a6mon  1
    d_L3b4mon_d04d0c45  crew_L3b4mon  1
    d_L3b4mon_d04d0c45  depot_hub1_mon  1
    d_L3b4mon_d7c6fafd  obj       908
    d_L3b4mon_d7c6fafd  crew_L3a5mon  1
    d_L3b4mon_d7c6fafd  crew_L3a9mon  1
    d_L3b4mon_d7c6fafd  crew_L3b4mon  1
    d_L3b4mon_d7c6fafd  crew_L3b8mon  1
    d_L3b4mon_d7c6fafd  depot_hub1_mon  1
    d_L3b4mon_e1eaaa02  obj       790
    d_L3b4mon_e1eaaa02  crew_L1a9mon  1
    d_L3b4mon_e1eaaa02  crew_L1b10mon  1
    d_L3b4mon_e1eaaa02  crew_L3a4mon  1
    d_L3b4mon_e1eaaa02  crew_L3b4mon  1
    d_L3b4mon_e1eaaa02  crew_L3b6mon  1
    d_L3b4mon_e1eaaa02  depot_hub1_mon  1
    d_L3b4mon_e39ba1f0  obj       637
    d_L3b4mon_e39ba1f0  crew_L3b4mon  1
    d_L3b4mon_e39ba1f0  depot_hub1_mon  1
    d_L3b4mon_eba97260  obj       673
    d_L3b4mon_eba97260  crew_L1a6mon  1
    d_L3b4mon_eba97260  crew_L2a4mon  1
    d_L3b4mon_eba97260  crew_L3b4mon  1
    d_L3b4mon_eba97260  depot_hub1_mon  1
    d_L3b5mon_0603f8dd  obj       873
    d_L3b5mon_0603f8dd  crew_L1a13mon  1
    d_L3b5mon_0603f8dd  crew_L3a6mon  1
    d_L3b5mon_0603f8dd  crew_L3b5mon  1
    d_L3b5mon_0603f8dd  crew_L3b10mon  1
    d_L3b5mon_0603f8dd  depot_hub1_mon  1
    d_L3b5mon_0fd27501  obj       762
    d_L3b5mon_0fd27501  crew_L3a6mon  1
    d_L3b5mon_0fd27501  crew_L3b5mon  1
    d_L3b5mon_0fd27501  crew_L3b10mon  1
    d_L3b5mon_0fd27501  depot_hub1_mon  1
    d_L3b5mon_308cc402  obj       905
    d_L3b5mon_308cc402  crew_L1a10mon  1
    d_L3b5mon_308cc402  crew_L2a7mon  1
    d_L3b5mon_308cc402  crew_L3b5mon  1
    d_L3b5mon_308cc402  depot_hub1_mon  1
    d_L3b5mon_58765aab  obj       851
    d_L3b5mon_58765aab  crew_L1a12mon  1
    d_L3b5mon_58765aab  crew_L3a6mon  1
    d_L3b5mon_58765aab  crew_L3b5mon  1
    d_L3b5mon_58765aab  crew_L3b9mon  1
    d_L3b5mon_58765aab  depot_hub1_mon  1
    d_L3b5mon_5dfba183  obj       880
    d_L3b5mon_5dfba183  crew_L1a8mon  1
    d_L3b5mon_5dfba183  crew_L2a5mon  1
    d_L3b5mon_5dfba183  crew_L2b7mon  1
    d_L3b5mon_5dfba183  crew_L3b5mon  1
    d_L3b5mon_5dfba183  depot_hub1_mon  1
    d_L3b5mon_6e79cf36  obj       748
    d_L3b5mon_6e79cf36  crew_L1a10mon  1
    d_L3b5mon_6e79cf36  crew_L1b12mon  1
    d_L3b5mon_6e79cf36  crew_L3b5mon  1
    d_L3b5mon_6e79cf36  depot_hub1_mon  1
    d_L3b5mon_8dee2323  obj       905
    d_L3b5mon_8dee2323  crew_L1a9mon  1
    d_L3b5mon_8dee2323  crew_L2a7mon  1
    d_L3b5mon_8dee2323  crew_L3b5mon  1
    d_L3b5mon_8dee2323  depot_hub1_mon  1
    d_L3b5mon_91c6b65d  obj       880
    d_L3b5mon_91c6b65d  crew_L1a9mon  1
    d_L3b5mon_91c6b65d  crew_L2a6mon  1
    d_L3b5mon_91c6b65d  crew_L2b7mon  1
    d_L3b5mon_91c6b65d  crew_L3b5mon  1
    d_L3b5mon_91c6b65d  depot_hub1_mon  1
    d_L3b5mon_9603957a  obj       851
    d_L3b5mon_9603957a  crew_L1a9mon  1
    d_L3b5mon_9603957a  crew_L1a12mon  1
    d_L3b5mon_9603957a  crew_L1b10mon  1
    d_L3b5mon_9603957a  crew_L3b5mon  1
    d_L3b5mon_9603957a  depot_hub1_mon  1
    d_L3b5mon_c6534c37  obj       748
    d_L3b5mon_c6534c37  crew_L1a9mon  1
    d_L3b5mon_c6534c37  crew_L1b12mon  1
    d_L3b5mon_c6534c37  crew_L3b5mon  1
    d_L3b5mon_c6534c37  depot_hub1_mon  1
    d_L3b5mon_d4205f23  obj       637
    d_L3b5mon_d4205f23  crew_L3b5mon  1
    d_L3b5mon_d4205f23  depot_hub1_mon  1
    d_L3b5mon_d8a4864c  obj       880
    d_L3b5mon_d8a4864c  crew_L1a10mon  1
    d_L3b5mon_d8a4864c  crew_L2a6mon  1
    d_L3b5mon_d8a4864c  crew_L2b7mon  1
    d_L3b5mon_d8a4864c  crew_L3b5mon  1
    d_L3b5mon_d8a4864c  depot_hub1_mon  1
    d_L3b5mon_d8f5e6db  obj       666
    d_L3b5mon_d8f5e6db  crew_L1a9mon  1
    d_L3b5mon_d8f5e6db  crew_L3b5mon  1
    d_L3b5mon_d8f5e6db  depot_hub1_mon  1
    d_L3b5mon_e631fa89  obj       851
    d_L3b5mon_e631fa89  crew_L1a12mon  1
    d_L3b5mon_e631fa89  crew_L3a8mon  1
    d_L3b5mon_e631fa89  crew_L3b5mon  1
    d_L3b5mon_e631fa89  crew_L3b9mon  1
    d_L3b5mon_e631fa89  depot_hub1_mon  1
    d_L3b5mon_ed3a46ee  obj       873
    d_L3b5mon_ed3a46ee  crew_L1a13mon  1
    d_L3b5mon_ed3a46ee  crew_L3a7mon  1
    d_L3b5mon_ed3a46ee  crew_L3b5mon  1
    d_L3b5mon_ed3a46ee  crew_L3b10mon  1
    d_L3b5mon_ed3a46ee  depot_hub1_mon  1
    d_L3b5mon_f7ec6c75  obj       666
    d_L3b5mon_f7ec6c75  crew_L1a7mon  1
    d_L3b5mon_f7ec6c75  crew_L3b5mon  1
    d_L3b5mon_f7ec6c75  depot_hub1_mon  1
    d_L3b6mon_0b2e5b0e  obj       873
    d_L3b6mon_0b2e5b0e  crew_L1a14mon  1
    d_L3b6mon_0b2e5b0e  crew_L3a8mon  1
    d_L3b6mon_0b2e5b0e  crew_L3b6mon  1
    d_L3b6mon_0b2e5b0e  crew_L3b9mon  1
    d_L3b6mon_0b2e5b0e  depot_hub1_mon  1
    d_L3b6mon_0c523aa3  obj       843
    d_L3b6mon_0c523aa3  crew_L1a10mon  1
    d_L3b6mon_0c523aa3  crew_L1b14mon  1
    d_L3b6mon_0c523aa3  crew_L2a6mon  1
    d_L3b6mon_0c523aa3  crew_L2b7mon  1
    d_L3b6mon_0c523aa3  crew_L3b6mon  1
    d_L3b6mon_0c523aa3  depot_hub1_mon  1
    d_L3b6mon_1428dd2f  obj       873
    d_L3b6mon_1428dd2f  crew_L1a8mon  1
    d_L3b6mon_1428dd2f  crew_L1b10mon  1
    d_L3b6mon_1428dd2f  crew_L3a10mon  1
    d_L3b6mon_1428dd2f  crew_L3b6mon  1
    d_L3b6mon_1428dd2f  crew_L3b12mon  1
    d_L3b6mon_1428dd2f  depot_hub1_mon  1
    d_L3b6mon_17c31213  obj       833
    d_L3b6mon_17c31213  crew_L1a10mon  1
    d_L3b6mon_17c31213  crew_L2a7mon  1
    d_L3b6mon_17c31213  crew_L3b6mon  1
    d_L3b6mon_17c31213  depot_hub1_mon  1
    d_L3b6mon_1b004673  obj       873
    d_L3b6mon_1b004673  crew_L3a9mon  1
    d_L3b6mon_1b004673  crew_L3b6mon  1
    d_L3b6mon_1b004673  crew_L3b12mon  1
    d_L3b6mon_1b004673  depot_hub1_mon  1
    d_L3b6mon_3ace89f4  obj       843
    d_L3b6mon_3ace89f4  crew_L1a9mon  1
    d_L3b6mon_3ace89f4  crew_L1a13mon  1
    d_L3b6mon_3ace89f4  crew_L1b12mon  1
    d_L3b6mon_3ace89f4  crew_L1b14mon  1
    d_L3b6mon_3ace89f4  crew_L3b6mon  1
    d_L3b6mon_3ace89f4  depot_hub1_mon  1
    d_L3b6mon_4e257a0f  obj       873
    d_L3b6mon_4e257a0f  crew_L1a14mon  1
    d_L3b6mon_4e257a0f  crew_L3a8mon  1
    d_L3b6mon_4e257a0f  crew_L3b6mon  1
    d_L3b6mon_4e257a0f  crew_L3b10mon  1
    d_L3b6mon_4e257a0f  depot_hub1_mon  1
    d_L3b6mon_5f07b616  obj       843
    d_L3b6mon_5f07b616  crew_L1a12mon  1
    d_L3b6mon_5f07b616  crew_L1b14mon  1
    d_L3b6mon_5f07b616  crew_L3a8mon  1
    d_L3b6mon_5f07b616  crew_L3b6mon  1
    d_L3b6mon_5f07b616  crew_L3b9mon  1
    d_L3b6mon_5f07b616  depot_hub1_mon  1
    d_L3b6mon_672f5258  obj       873
    d_L3b6mon_672f5258  crew_L1a11mon  1
    d_L3b6mon_672f5258  crew_L1a14mon  1
    d_L3b6mon_672f5258  crew_L1b13mon  1
    d_L3b6mon_672f5258  crew_L3b6mon  1
    d_L3b6mon_672f5258  depot_hub1_mon  1
    d_L3b6mon_bf09750e  obj       728
    d_L3b6mon_bf09750e  crew_L3a9mon  1
    d_L3b6mon_bf09750e  crew_L3b6mon  1
    d_L3b6mon_bf09750e  depot_hub1_mon  1
    d_L3b6mon_cad40762  obj       769
    d_L3b6mon_cad40762  crew_L3a9mon  1
    d_L3b6mon_cad40762  crew_L3b6mon  1
    d_L3b6mon_cad40762  crew_L3b11mon  1
    d_L3b6mon_cad40762  depot_hub1_mon  1
    d_L3b6mon_d9d811e3  obj       873
    d_L3b6mon_d9d811e3  crew_L3a8mon  1
    d_L3b6mon_d9d811e3  crew_L3a10mon  1
    d_L3b6mon_d9d811e3  crew_L3b6mon  1
    d_L3b6mon_d9d811e3  crew_L3b9mon  1
    d_L3b6mon_d9d811e3  crew_L3b12mon  1
    d_L3b6mon_d9d811e3  depot_hub1_mon  1
    d_L3b6mon_ff9ef4b0  obj       833
    d_L3b6mon_ff9ef4b0  crew_L1a11mon  1
    d_L3b6mon_ff9ef4b0  crew_L2a7mon  1
    d_L3b6mon_ff9ef4b0  crew_L3b6mon  1
    d_L3b6mon_ff9ef4b0  depot_hub1_mon  1
    d_L3b7mon_044570f1  obj       731
    d_L3b7mon_044570f1  crew_L1a13mon  1
    d_L3b7mon_044570f1  crew_L3a8mon  1
    d_L3b7mon_044570f1  crew_L3b7mon  1
    d_L3b7mon_044570f1  crew_L3b10mon  1
    d_L3b7mon_044570f1  depot_hub1_mon  1
    d_L3b7mon_b90ddc42  obj       869
    d_L3b7mon_b90ddc42  crew_L3a9mon  1
    d_L3b7mon_b90ddc42  crew_L3a12mon  1
    d_L3b7mon_b90ddc42  crew_L3b7mon  1
    d_L3b7mon_b90ddc42  crew_L3b11mon  1
    d_L3b7mon_b90ddc42  depot_hub1_mon  1
    d_L3b8mon_19561dae  obj       774
    d_L3b8mon_19561dae  crew_L3a9mon  1
    d_L3b8mon_19561dae  crew_L3b8mon  1
    d_L3b8mon_19561dae  crew_L3b13mon  1
    d_L3b8mon_19561dae  depot_hub1_mon  1
    d_L3b8mon_357b112f  obj       827
    d_L3b8mon_357b112f  crew_L1a11mon  1
    d_L3b8mon_357b112f  crew_L2a8mon  1
    d_L3b8mon_357b112f  crew_L3b8mon  1
    d_L3b8mon_357b112f  depot_hub1_mon  1
    d_L3b8mon_49ef1b37  obj       847
    d_L3b8mon_49ef1b37  crew_L1a12mon  1
    d_L3b8mon_49ef1b37  crew_L1a15mon  1
    d_L3b8mon_49ef1b37  crew_L1b14mon  1
    d_L3b8mon_49ef1b37  crew_L3b8mon  1
    d_L3b8mon_49ef1b37  depot_hub1_mon  1
    d_L3b8mon_684b898c  obj       807
    d_L3b8mon_684b898c  crew_L1a11mon  1
    d_L3b8mon_684b898c  crew_L1b16mon  1
    d_L3b8mon_684b898c  crew_L2a7mon  1
    d_L3b8mon_684b898c  crew_L2b8mon  1
    d_L3b8mon_684b898c  crew_L3b8mon  1
    d_L3b8mon_684b898c  depot_hub1_mon  1
    d_L3b8mon_8aa5b5b2  obj       856
    d_L3b8mon_8aa5b5b2  crew_L1a16mon  1
    d_L3b8mon_8aa5b5b2  crew_L3a9mon  1
    d_L3b8mon_8aa5b5b2  crew_L3b8mon  1
    d_L3b8mon_8aa5b5b2  crew_L3b12mon  1
    d_L3b8mon_8aa5b5b2  depot_hub1_mon  1
    d_L3b9mon_0e01f57f  obj       883
    d_L3b9mon_0e01f57f  crew_L1a17mon  1
    d_L3b9mon_0e01f57f  crew_L3a11mon  1
    d_L3b9mon_0e01f57f  crew_L3b9mon  1
    d_L3b9mon_0e01f57f  crew_L3b13mon  1
    d_L3b9mon_0e01f57f  depot_hub1_mon  1
    d_L3b9mon_1a178e79  obj       840
    d_L3b9mon_1a178e79  crew_L1a13mon  1
    d_L3b9mon_1a178e79  crew_L2a8mon  1
    d_L3b9mon_1a178e79  crew_L2b9mon  1
    d_L3b9mon_1a178e79  crew_L3b9mon  1
    d_L3b9mon_1a178e79  depot_hub1_mon  1
    d_L3b9mon_54345c91  obj       815
    d_L3b9mon_54345c91  crew_L1a16mon  1
    d_L3b9mon_54345c91  crew_L1b17mon  1
    d_L3b9mon_54345c91  crew_L3a10mon  1
    d_L3b9mon_54345c91  crew_L3b9mon  1
    d_L3b9mon_54345c91  crew_L3b12mon  1
    d_L3b9mon_54345c91  depot_hub1_mon  1
    d_L3b9mon_60f55e68  obj       840
    d_L3b9mon_60f55e68  crew_L1a14mon  1
    d_L3b9mon_60f55e68  crew_L2a8mon  1
    d_L3b9mon_60f55e68  crew_L2b9mon  1
    d_L3b9mon_60f55e68  crew_L3b9mon  1
    d_L3b9mon_60f55e68  depot_hub1_mon  1
    d_L3b9mon_6c08e92c  obj       883
    d_L3b9mon_6c08e92c  crew_L1a17mon  1
    d_L3b9mon_6c08e92c  crew_L3a10mon  1
    d_L3b9mon_6c08e92c  crew_L3b9mon  1
    d_L3b9mon_6c08e92c  crew_L3b13mon  1
    d_L3b9mon_6c08e92c  depot_hub1_mon  1
    d_L3b9mon_8f5369c9  obj       776
    d_L3b9mon_8f5369c9  crew_L1a13mon  1
    d_L3b9mon_8f5369c9  crew_L2a9mon  1
    d_L3b9mon_8f5369c9  crew_L3b9mon  1
    d_L3b9mon_8f5369c9  depot_hub1_mon  1
    d_L3b9mon_963353ef  obj       637
    d_L3b9mon_963353ef  crew_L3b9mon  1
    d_L3b9mon_963353ef  depot_hub1_mon  1
    d_L3b9mon_9a276555  obj       932
    d_L3b9mon_9a276555  crew_L1a12mon  1
    d_L3b9mon_9a276555  crew_L1b16mon  1
    d_L3b9mon_9a276555  crew_L3a14mon  1
    d_L3b9mon_9a276555  crew_L3b9mon  1
    d_L3b9mon_9a276555  depot_hub1_mon  1
    d_L3b9mon_a2c4b59c  obj       883
    d_L3b9mon_a2c4b59c  crew_L1a13mon  1
    d_L3b9mon_a2c4b59c  crew_L1a17mon  1
    d_L3b9mon_a2c4b59c  crew_L1b15mon  1
    d_L3b9mon_a2c4b59c  crew_L3b9mon  1
    d_L3b9mon_a2c4b59c  depot_hub1_mon  1
    d_L3b9mon_a59a79c5  obj       803
    d_L3b9mon_a59a79c5  crew_L1a12mon  1
    d_L3b9mon_a59a79c5  crew_L1b14mon  1
    d_L3b9mon_a59a79c5  crew_L3a13mon  1
    d_L3b9mon_a59a79c5  crew_L3b9mon  1
    d_L3b9mon_a59a79c5  crew_L3b14mon  1
    d_L3b9mon_a59a79c5  depot_hub1_mon  1
    d_L3b9mon_a5e53002  obj       666
    d_L3b9mon_a5e53002  crew_L1a14mon  1
    d_L3b9mon_a5e53002  crew_L3b9mon  1
    d_L3b9mon_a5e53002  depot_hub1_mon  1
    d_L3b9mon_b3e9550d  obj       932
    d_L3b9mon_b3e9550d  crew_L3a10mon  1
    d_L3b9mon_b3e9550d  crew_L3a14mon  1
    d_L3b9mon_b3e9550d  crew_L3b9mon  1
    d_L3b9mon_b3e9550d  crew_L3b13mon  1
    d_L3b9mon_b3e9550d  depot_hub1_mon  1
    agency_L1a1mon  obj       1378
    agency_L1a1mon  crew_L1a1mon  1
    agency_L1a2mon  obj       1378
    agency_L1a2mon  crew_L1a2mon  1
    agency_L1a3mon  obj       1378
    agency_L1a3mon  crew_L1a3mon  1
    agency_L1a4mon  obj       1378
    agency_L1a4mon  crew_L1a4mon  1
    agency_L1a5mon  obj       1378
    agency_L1a5mon  crew_L1a5mon  1
    agency_L1a6mon  obj       1378
    agency_L1a6mon  crew_L1a6mon  1
    agency_L1a7mon  obj       1400
    agency_L1a7mon  crew_L1a7mon  1
    agency_L1a8mon  obj       1378
    agency_L1a8mon  crew_L1a8mon  1
    agency_L1a9mon  obj       1378
    agency_L1a9mon  crew_L1a9mon  1
    agency_L1a10mon  obj       1400
    agency_L1a10mon  crew_L1a10mon  1
    agency_L1a11mon  obj       1378
    agency_L1a11mon  crew_L1a11mon  1
    agency_L1a12mon  obj       1378
    agency_L1a12mon  crew_L1a12mon  1
    agency_L1a13mon  obj       1378
    agency_L1a13mon  crew_L1a13mon  1
    agency_L1a14mon  obj       1378
    agency_L1a14mon  crew_L1a14mon  1
    agency_L1a15mon  obj       1400
    agency_L1a15mon  crew_L1a15mon  1
    agency_L1a16mon  obj       1400
    agency_L1a16mon  crew_L1a16mon  1
    agency_L1a17mon  obj       1400
    agency_L1a17mon  crew_L1a17mon  1
    agency_L1b1mon  obj       1378
    agency_L1b1mon  crew_L1b1mon  1
    agency_L1b2mon  obj       1378
    agency_L1b2mon  crew_L1b2mon  1
    agency_L1b3mon  obj       1400
    agency_L1b3mon  crew_L1b3mon  1
    agency_L1b4mon  obj       1378
    agency_L1b4mon  crew_L1b4mon  1
    agency_L1b5mon  obj       1378
    agency_L1b5mon  crew_L1b5mon  1
    agency_L1b6mon  obj       1378
    agency_L1b6mon  crew_L1b6mon  1
    agency_L1b7mon  obj       1378
    agency_L1b7mon  crew_L1b7mon  1
    agency_L1b8mon  obj       1378
    agency_L1b8mon  crew_L1b8mon  1
    agency_L1b9mon  obj       1378
    agency_L1b9mon  crew_L1b9mon  1
    agency_L1b10mon  obj       1400
    agency_L1b10mon  crew_L1b10mon  1
    agency_L1b11mon  obj       1378
    agency_L1b11mon  crew_L1b11mon  1
    agency_L1b12mon  obj       1378
    agency_L1b12mon  crew_L1b12mon  1
    agency_L1b13mon  obj       1400
    agency_L1b13mon  crew_L1b13mon  1
    agency_L1b14mon  obj       1400
    agency_L1b14mon  crew_L1b14mon  1
    agency_L1b15mon  obj       1378
    agency_L1b15mon  crew_L1b15mon  1
    agency_L1b16mon  obj       1400
    agency_L1b16mon  crew_L1b16mon  1
    agency_L1b17mon  obj       1378
    agency_L1b17mon  crew_L1b17mon  1
    agency_L2a1mon  obj       1384
    agency_L2a1mon  crew_L2a1mon  1
    agency_L2a2mon  obj       1408
    agency_L2a2mon  crew_L2a2mon  1
    agency_L2a3mon  obj       1384
    agency_L2a3mon  crew_L2a3mon  1
    agency_L2a4mon  obj       1384
    agency_L2a4mon  crew_L2a4mon  1
    agency_L2a5mon  obj       1384
    agency_L2a5mon  crew_L2a5mon  1
    agency_L2a6mon  obj       1384
    agency_L2a6mon  crew_L2a6mon  1
    agency_L2a7mon  obj       1408
    agency_L2a7mon  crew_L2a7mon  1
    agency_L2a8mon  obj       1408
    agency_L2a8mon  crew_L2a8mon  1
    agency_L2a9mon  obj       1384
    agency_L2a9mon  crew_L2a9mon  1
    agency_L2b1mon  obj       1408
    agency_L2b1mon  crew_L2b1mon  1
    agency_L2b2mon  obj       1384
    agency_L2b2mon  crew_L2b2mon  1
    agency_L2b3mon  obj       1384
    agency_L2b3mon  crew_L2b3mon  1
    agency_L2b4mon  obj       1408
    agency_L2b4mon  crew_L2b4mon  1
    agency_L2b5mon  obj       1384
    agency_L2b5mon  crew_L2b5mon  1
    agency_L2b6mon  obj       1384
    agency_L2b6mon  crew_L2b6mon  1
    agency_L2b7mon  obj       1384
    agency_L2b7mon  crew_L2b7mon  1
    agency_L2b8mon  obj       1384
    agency_L2b8mon  crew_L2b8mon  1
    agency_L2b9mon  obj       1408
    agency_L2b9mon  crew_L2b9mon  1
    agency_L3a1mon  obj       1394
    agency_L3a1mon  crew_L3a1mon  1
    agency_L3a2mon  obj       1394
    agency_L3a2mon  crew_L3a2mon  1
    agency_L3a3mon  obj       1394
    agency_L3a3mon  crew_L3a3mon  1
    agency_L3a4mon  obj       1394
    agency_L3a4mon  crew_L3a4mon  1
    agency_L3a5mon  obj       1394
    agency_L3a5mon  crew_L3a5mon  1
    agency_L3a6mon  obj       1394
    agency_L3a6mon  crew_L3a6mon  1
    agency_L3a7mon  obj       1394
    agency_L3a7mon  crew_L3a7mon  1
    agency_L3a8mon  obj       1394
    agency_L3a8mon  crew_L3a8mon  1
    agency_L3a9mon  obj       1422
    agency_L3a9mon  crew_L3a9mon  1
    agency_L3a10mon  obj       1422
    agency_L3a10mon  crew_L3a10mon  1
    agency_L3a11mon  obj       1394
    agency_L3a11mon  crew_L3a11mon  1
    agency_L3a12mon  obj       1394
    agency_L3a12mon  crew_L3a12mon  1
    agency_L3a13mon  obj       1394
    agency_L3a13mon  crew_L3a13mon  1
    agency_L3a14mon  obj       1394
    agency_L3a14mon  crew_L3a14mon  1
    agency_L3b1mon  obj       1394
    agency_L3b1mon  crew_L3b1mon  1
    agency_L3b2mon  obj       1422
    agency_L3b2mon  crew_L3b2mon  1
    agency_L3b3mon  obj       1422
    agency_L3b3mon  crew_L3b3mon  1
    agency_L3b4mon  obj       1394
    agency_L3b4mon  crew_L3b4mon  1
    agency_L3b5mon  obj       1394
    agency_L3b5mon  crew_L3b5mon  1
    agency_L3b6mon  obj       1394
    agency_L3b6mon  crew_L3b6mon  1
    agency_L3b7mon  obj       1394
    agency_L3b7mon  crew_L3b7mon  1
    agency_L3b8mon  obj       1422
    agency_L3b8mon  crew_L3b8mon  1
    agency_L3b9mon  obj       1394
    agency_L3b9mon  crew_L3b9mon  1
    agency_L3b10mon  obj       1394
    agency_L3b10mon  crew_L3b10mon  1
    agency_L3b11mon  obj       1394
    agency_L3b11mon  crew_L3b11mon  1
    agency_L3b12mon  obj       1394
    agency_L3b12mon  crew_L3b12mon  1
    agency_L3b13mon  obj       1394
    agency_L3b13mon  crew_L3b13mon  1
    agency_L3b14mon  obj       1422
    agency_L3b14mon  crew_L3b14mon  1
    MARKER    'MARKER'                 'INTEND'
RHS
    RHS       crew_L1a1mon  1
    RHS       crew_L1a2mon  1
    RHS       crew_L1a3mon  1
    RHS       crew_L1a4mon  1
    RHS       crew_L1a5mon  1
    RHS       crew_L1a6mon  1
    RHS       crew_L1a7mon  1
    RHS       crew_L1a8mon  1
    RHS       crew_L1a9mon  1
    RHS       crew_L1a10mon  1
    RHS       crew_L1a11mon  1
    RHS       crew_L1a12mon  1
    RHS       crew_L1a13mon  1
    RHS       crew_L1a14mon  1
    RHS       crew_L1a15mon  1
    RHS       crew_L1a16mon  1
    RHS       crew_L1a17mon  1
    RHS       crew_L1b1mon  1
    RHS       crew_L1b2mon  1
    RHS       crew_L1b3mon  1
    RHS       crew_L1b4mon  1
    RHS       crew_L1b5mon  1
    RHS       crew_L1b6mon  1
    RHS       crew_L1b7mon  1
    RHS       crew_L1b8mon  1
    RHS       crew_L1b9mon  1
    RHS       crew_L1b10mon  1
    RHS       crew_L1b11mon  1
    RHS       crew_L1b12mon  1
    RHS       crew_L1b13mon  1
    RHS       crew_L1b14mon  1
    RHS       crew_L1b15mon  1
    RHS       crew_L1b16mon  1
    RHS       crew_L1b17mon  1
    RHS       crew_L2a1mon  1
    RHS       crew_L2a2mon  1
    RHS       crew_L2a3mon  1
    RHS       crew_L2a4mon  1
    RHS       crew_L2a5mon  1
    RHS       crew_L2a6mon  1
    RHS       crew_L2a7mon  1
    RHS       crew_L2a8mon  1
    RHS       crew_L2a9mon  1
    RHS       crew_L2b1mon  1
    RHS       crew_L2b2mon  1
    RHS       crew_L2b3mon  1
    RHS       crew_L2b4mon  1
    RHS       crew_L2b5mon  1
    RHS       crew_L2b6mon  1
    RHS       crew_L2b7mon  1
    RHS       crew_L2b8mon  1
    RHS       crew_L2b9mon  1
    RHS       crew_L3a1mon  1
    RHS       crew_L3a2mon  1
    RHS       crew_L3a3mon  1
    RHS       crew_L3a4mon  1
    RHS       crew_L3a5mon  1
    RHS       crew_L3a6mon  1
    RHS       crew_L3a7mon  1
    RHS       crew_L3a8mon  1
    RHS       crew_L3a9mon  1
    RHS       crew_L3a10mon  1
    RHS       crew_L3a11mon  1
    RHS       crew_L3a12mon  1
    RHS       crew_L3a13mon  1
    RHS       crew_L3a14mon  1
    RHS       crew_L3b1mon  1
    RHS       crew_L3b2mon  1
    RHS       crew_L3b3mon  1
    RHS       crew_L3b4mon  1
    RHS       crew_L3b5mon  1
    RHS       crew_L3b6mon  1
    RHS       crew_L3b7mon  1
    RHS       crew_L3b8mon  1
    RHS       crew_L3b9mon  1
    RHS       crew_L3b10mon  1
    RHS       crew_L3b11mon  1
    RHS       crew_L3b12mon  1
    RHS       crew_L3b13mon  1
    RHS       crew_L3b14mon  1
    RHS       depot_hub1_mon  12
    RHS       depot_hub2_mon  10
BOUNDS
 UP BND       d_L1a10mon_03b99e37  1
 UP BND       d_L1a10mon_13f75d76  1
 UP BND       d_L1a10mon_141f486b  1
 UP BND       d_L1a10mon_18e8c572  1
 UP BND       d_L1a10mon_198d9f28  1
 UP BND       d_L1a10mon_34f81ec6  1
 UP BND       d_L1a10mon_38814796  1
 UP BND       d_L1a10mon_38d22cfa  1
 UP BND       d_L1a10mon_48fd4371  1
 UP BND       d_L1a10mon_5a2376da  1
 UP BND       d_L1a10mon_67d9111c  1
 UP BND       d_L1a10mon_6ac31e55  1
 UP BND       d_L1a10mon_6aeede2c  1
 UP BND       d_L1a10mon_6e5d5d5b  1
 UP BND       d_L1a10mon_7be4f43a  1
 UP BND       d_L1a10mon_9371939c  1
 UP BND       d_L1a10mon_a6ccd086  1
 UP BND       d_L1a10mon_b40751d7  1
 UP BND       d_L1a10mon_c46fed60  1
 UP BND       d_L1a10mon_d2fdd771  1
 UP BND       d_L1a10mon_d822baf9  1
 UP BND       d_L1a10mon_e801f56c  1
 UP BND       d_L1a10mon_f1f45d0b  1
 UP BND       d_L1a10mon_fb2dab87  1
 UP BND       d_L1a11mon_0b33641f  1
 UP BND       d_L1a11mon_0ef0157d  1
 UP BND       d_L1a11mon_297f564c  1
 UP BND       d_L1a11mon_3168eae5  1
 UP BND       d_L1a11mon_3d4116f7  1
 UP BND       d_L1a11mon_3f9cbf04  1
 UP BND       d_L1a11mon_505158d2  1
 UP BND       d_L1a11mon_60150a9c  1
 UP BND       d_L1a11mon_6b1b7385  1
 UP BND       d_L1a11mon_6bc49774  1
 UP BND       d_L1a11mon_6e17037e  1
 UP BND       d_L1a11mon_7786398d  1
 UP BND       d_L1a11mon_7946b2c5  1
 UP BND       d_L1a11mon_88b681e6  1
 UP BND       d_L1a11mon_8b238faf  1
 UP BND       d_L1a11mon_9250f9c4  1
 UP BND       d_L1a11mon_962f0904  1
 UP BND       d_L1a11mon_9e9bdabc  1
 UP BND       d_L1a11mon_ae57737e  1
 UP BND       d_L1a11mon_aff8dab0  1
 UP BND       d_L1a11mon_b10e227f  1
 UP BND       d_L1a11mon_b3053abd  1
 UP BND       d_L1a11mon_b9b20bb3  1
 UP BND       d_L1a11mon_cbf8f67c  1
 UP BND       d_L1a11mon_d8e2c0f7  1
 UP BND       d_L1a11mon_ddab4d2f  1
 UP BND       d_L1a11mon_deae0a25  1
 UP BND       d_L1a11mon_ded3d901  1
 UP BND       d_L1a11mon_e6332594  1
 UP BND       d_L1a11mon_e65b4815  1
 UP BND       d_L1a11mon_e67c469d  1
 UP BND       d_L1a11mon_e9887f04  1
 UP BND       d_L1a11mon_ee727812  1
 UP BND       d_L1a11mon_ffe56ca1  1
 UP BND       d_L1a12mon_026e1e7f  1
 UP BND       d_L1a12mon_2c76cdce  1
 UP BND       d_L1a12mon_3445e780  1
 UP BND       d_L1a12mon_3af7509e  1
 UP BND       d_L1a12mon_6404d190  1
 UP BND       d_L1a12mon_6885f93f  1
 UP BND       d_L1a12mon_7985c4d0  1
 UP BND       d_L1a12mon_7de3a254  1
 UP BND       d_L1a12mon_bbde4e91  1
 UP BND       d_L1a12mon_bc7ce3d1  1
 UP BND       d_L1a12mon_c3ac536e  1
 UP BND       d_L1a12mon_cd6ef605  1
 UP BND       d_L1a12mon_d1d8e2d1  1
 UP BND       d_L1a12mon_dbbea275  1
 UP BND       d_L1a12mon_e638a7f4  1
 UP BND       d_L1a13mon_350c42f9  1
 UP BND       d_L1a13mon_4f02fa47  1
 UP BND       d_L1a13mon_5402c893  1
 UP BND       d_L1a13mon_637e0b60  1
 UP BND       d_L1a13mon_826c2d83  1
 UP BND       d_L1a13mon_ec19b906  1
 UP BND       d_L1a13mon_f10305e6  1
 UP BND       d_L1a14mon_1cc75ea9  1
 UP BND       d_L1a14mon_272422f7  1
 UP BND       d_L1a14mon_59edd638  1
 UP BND       d_L1a14mon_70f23532  1
 UP BND       d_L1a14mon_7f32d197  1
 UP BND       d_L1a14mon_9b656621  1
 UP BND       d_L1a14mon_c610a186  1
 UP BND       d_L1a14mon_cc9b1f98  1
 UP BND       d_L1a14mon_d2c7f343  1
 UP BND       d_L1a14mon_e4cb9936  1
 UP BND       d_L1a14mon_eb91a532  1
 UP BND       d_L1a15mon_4a72936b  1
 UP BND       d_L1a15mon_6c6ed01b  1
 UP BND       d_L1a15mon_9492fdea  1
 UP BND       d_L1a15mon_ed11344a  1
 UP BND       d_L1a16mon_2977b11a  1
 UP BND       d_L1a16mon_3d3d735b  1
 UP BND       d_L1a16mon_e299e12b  1
 UP BND       d_L1a16mon_fa46545a  1
 UP BND       d_L1a1mon_01cfa02a  1
 UP BND       d_L1a1mon_046cdeaa  1
 UP BND       d_L1a1mon_0c07b9e4  1
 UP BND       d_L1a1mon_0ccf498e  1
 UP BND       d_L1a1mon_0cef1476  1
 UP BND       d_L1a1mon_15db9581  1
 UP BND       d_L1a1mon_1968b4e0  1
 UP BND       d_L1a1mon_1b938e1f  1
 UP BND       d_L1a1mon_1f528e9d  1
 UP BND       d_L1a1mon_238a547b  1
 UP BND       d_L1a1mon_2e2cd132  1
 UP BND       d_L1a1mon_35d34673  1
 UP BND       d_L1a1mon_3806f2bf  1
 UP BND       d_L1a1mon_41fd7b73  1
 UP BND       d_L1a1mon_43b0a980  1
 UP BND       d_L1a1mon_453c12cf  1
 UP BND       d_L1a1mon_4e79d263  1
 UP BND       d_L1a1mon_53994641  1
 UP BND       d_L1a1mon_546f9d90  1
 UP BND       d_L1a1mon_58564cf1  1
 UP BND       d_L1a1mon_5cfb889f  1
 UP BND       d_L1a1mon_5d1b5387  1
 UP BND       d_L1a1mon_60eeaa0e  1
 UP BND       d_L1a1mon_618e4e59  1
 UP BND       d_L1a1mon_664d16ed  1
 UP BND       d_L1a1mon_69691905  1
 UP BND       d_L1a1mon_6c969654  1
 UP BND       d_L1a1mon_7123f033  1
 UP BND       d_L1a1mon_7d085751  1
 UP BND       d_L1a1mon_830e07c4  1
 UP BND       d_L1a1mon_9227b828  1
 UP BND       d_L1a1mon_9289af1e  1
 UP BND       d_L1a1mon_9df7ad19  1
 UP BND       d_L1a1mon_9e6765a9  1
 UP BND       d_L1a1mon_a2dd2881  1
 UP BND       d_L1a1mon_ad2ae6dc  1
 UP BND       d_L1a1mon_b11ae91f  1
 UP BND       d_L1a1mon_b65a9bc9  1
 UP BND       d_L1a1mon_bb080ada  1
 UP BND       d_L1a1mon_c60526c5  1
 UP BND       d_L1a1mon_d16f4f37  1
 UP BND       d_L1a1mon_d2545dc2  1
 UP BND       d_L1a1mon_d33a46d5  1
 UP BND       d_L1a1mon_d4eceea3  1
 UP BND       d_L1a1mon_dfb3d4be  1
 UP BND       d_L1a1mon_e06d91a5  1
 UP BND       d_L1a1mon_e10b737e  1
 UP BND       d_L1a1mon_eef217a7  1
 UP BND       d_L1a1mon_f515970d  1
 UP BND       d_L1a1mon_fbaa1d39  1
 UP BND       d_L1a1mon_fc460375  1
 UP BND       d_L1a2mon_002dccc1  1
 UP BND       d_L1a2mon_0182b682  1
 UP BND       d_L1a2mon_070034f8  1
 UP BND       d_L1a2mon_1039bc32  1
 UP BND       d_L1a2mon_108ad383  1
 UP BND       d_L1a2mon_123990b9  1
 UP BND       d_L1a2mon_13273d21  1
 UP BND       d_L1a2mon_1664a6d0  1
 UP BND       d_L1a2mon_17c4bc8f  1
 UP BND       d_L1a2mon_18b1b273  1
 UP BND       d_L1a2mon_193cd9f4  1
 UP BND       d_L1a2mon_20793c1c  1
 UP BND       d_L1a2mon_2169b4f1  1
 UP BND       d_L1a2mon_22869218  1
 UP BND       d_L1a2mon_282cf540  1
 UP BND       d_L1a2mon_33a9a8f5  1
 UP BND       d_L1a2mon_342319fc  1
 UP BND       d_L1a2mon_34b823ec  1
 UP BND       d_L1a2mon_35093b3d  1
 UP BND       d_L1a2mon_432e7eb4  1
 UP BND       d_L1a2mon_479a6047  1
 UP BND       d_L1a2mon_546f7135  1
 UP BND       d_L1a2mon_54f20952  1
 UP BND       d_L1a2mon_5d243be0  1
 UP BND       d_L1a2mon_60b71294  1
 UP BND       d_L1a2mon_677e2f43  1
 UP BND       d_L1a2mon_6954d6f1  1
 UP BND       d_L1a2mon_6ed68df5  1
 UP BND       d_L1a2mon_71327d0a  1
 UP BND       d_L1a2mon_73083116  1
 UP BND       d_L1a2mon_8047e132  1
 UP BND       d_L1a2mon_8bfc96fd  1
 UP BND       d_L1a2mon_913c2146  1
 UP BND       d_L1a2mon_986d1077  1
 UP BND       d_L1a2mon_9a2f4b10  1
 UP BND       d_L1a2mon_9b4fcc50  1
 UP BND       d_L1a2mon_a0fbdb61  1
 UP BND       d_L1a2mon_a54f376f  1
 UP BND       d_L1a2mon_a5d7ed10  1
 UP BND       d_L1a2mon_b0018db0  1
 UP BND       d_L1a2mon_bc9c13ee  1
 UP BND       d_L1a2mon_bf02cd06  1
 UP BND       d_L1a2mon_c20d51a8  1
 UP BND       d_L1a2mon_c272486f  1
 UP BND       d_L1a2mon_cdacbcc3  1
 UP BND       d_L1a2mon_cde9fb63  1
 UP BND       d_L1a2mon_cdf11998  1
 UP BND       d_L1a2mon_cfa0c6c2  1
 UP BND       d_L1a2mon_d0301e20  1
 UP BND       d_L1a2mon_d25e542d  1
 UP BND       d_L1a2mon_d39b4282  1
 UP BND       d_L1a2mon_e7d1b476  1
 UP BND       d_L1a2mon_ea5b8a21  1
 UP BND       d_L1a2mon_edae3078  1
 UP BND       d_L1a2mon_eee5d83e  1
 UP BND       d_L1a2mon_f0171634  1
 UP BND       d_L1a2mon_f4f287fd  1
 UP BND       d_L1a2mon_f6641db9  1
 UP BND       d_L1a2mon_f7e4ba7a  1
 UP BND       d_L1a2mon_ff32301b  1
 UP BND       d_L1a3mon_09c19727  1
 UP BND       d_L1a3mon_0b054391  1
 UP BND       d_L1a3mon_1ddf46c7  1
 UP BND       d_L1a3mon_2e88c433  1
 UP BND       d_L1a3mon_36d49763  1
 UP BND       d_L1a3mon_8fd0bec2  1
 UP BND       d_L1a3mon_ba1f8167  1
 UP BND       d_L1a3mon_d2a5458e  1
 UP BND       d_L1a3mon_e13f730d  1
 UP BND       d_L1a3mon_f284aa7b  1
 UP BND       d_L1a3mon_fcbe9509  1
 UP BND       d_L1a4mon_2c3a9edd  1
 UP BND       d_L1a4mon_47241ddb  1
 UP BND       d_L1a4mon_bbaff186  1
 UP BND       d_L1a4mon_dc372952  1
 UP BND       d_L1a4mon_f334ebc7  1
 UP BND       d_L1a5mon_28b81cc1  1
 UP BND       d_L1a5mon_4ccc1a1e  1
 UP BND       d_L1a5mon_6ffda7e3  1
 UP BND       d_L1a5mon_a6b35dd1  1
 UP BND       d_L1a5mon_cb56bda0  1
 UP BND       d_L1a6mon_1b82fcb1  1
 UP BND       d_L1a6mon_39001cb2  1
 UP BND       d_L1a6mon_838819e6  1
 UP BND       d_L1a7mon_505a364a  1
 UP BND       d_L1a7mon_f04f0b49  1
 UP BND       d_L1a8mon_6ecd18d6  1
 UP BND       d_L1a8mon_78e45bd2  1
 UP BND       d_L1a8mon_7c697c37  1
 UP BND       d_L1a8mon_918f21a4  1
 UP BND       d_L1a8mon_97e76645  1
 UP BND       d_L1a8mon_dc8d329b  1
 UP BND       d_L1a9mon_1a0cb28b  1
 UP BND       d_L1a9mon_1af55596  1
 UP BND       d_L1a9mon_1b0f384a  1
 UP BND       d_L1a9mon_509f5776  1
 UP BND       d_L1a9mon_5187f758  1
 UP BND       d_L1a9mon_584bcc17  1
 UP BND       d_L1a9mon_60d8e5c7  1
 UP BND       d_L1a9mon_6dc0bff7  1
 UP BND       d_L1a9mon_769814f6  1
 UP BND       d_L1a9mon_76ab2867  1
 UP BND       d_L1a9mon_7944ed4f  1
 UP BND       d_L1a9mon_7af5e007  1
 UP BND       d_L1a9mon_881eed26  1
 UP BND       d_L1a9mon_8f50500c  1
 UP BND       d_L1a9mon_954cbcf1  1
 UP BND       d_L1a9mon_95b0a366  1
 UP BND       d_L1a9mon_9889dce3  1
 UP BND       d_L1a9mon_aa4c9791  1
 UP BND       d_L1a9mon_b166b741  1
 UP BND       d_L1a9mon_b4eb1c88  1
 UP BND       d_L1a9mon_ba0d024a  1
 UP BND       d_L1a9mon_c24edd21  1
 UP BND       d_L1a9mon_c6c45407  1
 UP BND       d_L1a9mon_d45992ba  1
 UP BND       d_L1a9mon_eacb118d  1
 UP BND       d_L1a9mon_f8bfa7cd  1
 UP BND       d_L1b10mon_06c1a04d  1
 UP BND       d_L1b10mon_1433856d  1
 UP BND       d_L1b10mon_2b3adcd3  1
 UP BND       d_L1b10mon_3086219e  1
 UP BND       d_L1b10mon_4f1fda81  1
 UP BND       d_L1b10mon_5479de61  1
 UP BND       d_L1b10mon_5e307c8a  1
 UP BND       d_L1b10mon_5e9b1d4e  1
 UP BND       d_L1b10mon_6fb5cf49  1
 UP BND       d_L1b10mon_73705a79  1
 UP BND       d_L1b10mon_75e9c855  1
 UP BND       d_L1b10mon_7b2ec58e  1
 UP BND       d_L1b10mon_90c7e5e5  1
 UP BND       d_L1b10mon_9922585f  1
 UP BND       d_L1b10mon_a30c2bdf  1
 UP BND       d_L1b10mon_ab6ae4a0  1
 UP BND       d_L1b10mon_cb127a2a  1
 UP BND       d_L1b10mon_f33358d3  1
 UP BND       d_L1b10mon_f4e03a12  1
 UP BND       d_L1b11mon_0a78f4c3  1
 UP BND       d_L1b11mon_11dacf28  1
 UP BND       d_L1b11mon_189fbc6b  1
 UP BND       d_L1b11mon_2b9ddecd  1
 UP BND       d_L1b11mon_38335f8e  1
 UP BND       d_L1b11mon_40260b88  1
 UP BND       d_L1b11mon_405807b4  1
 UP BND       d_L1b11mon_415a50f1  1
 UP BND       d_L1b11mon_53aa265c  1
 UP BND       d_L1b11mon_5cfabb7c  1
 UP BND       d_L1b11mon_8d49f58e  1
 UP BND       d_L1b11mon_908446c5  1
 UP BND       d_L1b11mon_ab83a35d  1
 UP BND       d_L1b11mon_b16831d1  1
 UP BND       d_L1b11mon_b4848502  1
 UP BND       d_L1b11mon_ba6e94b3  1
 UP BND       d_L1b11mon_cd9dea6c  1
 UP BND       d_L1b11mon_d07eb3ae  1
 UP BND       d_L1b11mon_e70c588d  1
 UP BND       d_L1b11mon_e71d1acd  1
 UP BND       d_L1b12mon_07957b4f  1
 UP BND       d_L1b12mon_3742e808  1
 UP BND       d_L1b12mon_3d1da6f8  1
 UP BND       d_L1b12mon_4333d7b9  1
 UP BND       d_L1b12mon_4f7ca738  1
 UP BND       d_L1b12mon_528ff214  1
 UP BND       d_L1b12mon_53afbf1b  1
 UP BND       d_L1b12mon_53f0d46c  1
 UP BND       d_L1b12mon_5cfa60b5  1
 UP BND       d_L1b12mon_5d82ebc4  1
 UP BND       d_L1b12mon_6e657f38  1
 UP BND       d_L1b12mon_78b5e74b  1
 UP BND       d_L1b12mon_86380dca  1
 UP BND       d_L1b12mon_89699166  1
 UP BND       d_L1b12mon_8bd82f2d  1
 UP BND       d_L1b12mon_91b56496  1
 UP BND       d_L1b12mon_9ad09bb8  1
 UP BND       d_L1b12mon_b0d3d8c4  1
 UP BND       d_L1b12mon_b0d4653a  1
 UP BND       d_L1b12mon_bc9e5344  1
 UP BND       d_L1b12mon_c6dd9179  1
 UP BND       d_L1b12mon_d048b927  1
 UP BND       d_L1b12mon_d995d077  1
 UP BND       d_L1b12mon_ddc7bab9  1
 UP BND       d_L1b12mon_e1e1a3a7  1
 UP BND       d_L1b12mon_f61b82fe  1
 UP BND       d_L1b13mon_071cd3e8  1
 UP BND       d_L1b13mon_28a6d94f  1
 UP BND       d_L1b13mon_3b6405f7  1
 UP BND       d_L1b13mon_4c5d1448  1
 UP BND       d_L1b13mon_5729e528  1
 UP BND       d_L1b13mon_58767829  1
 UP BND       d_L1b13mon_5bb49186  1
 UP BND       d_L1b13mon_5d3f438e  1
 UP BND       d_L1b13mon_845f7d99  1
 UP BND       d_L1b13mon_923332e9  1
 UP BND       d_L1b13mon_9eea84a6  1
 UP BND       d_L1b13mon_9fa8e649  1
 UP BND       d_L1b13mon_a73657d6  1
 UP BND       d_L1b13mon_a91cdf87  1
 UP BND       d_L1b13mon_a9ba7b2e  1
 UP BND       d_L1b13mon_cb170536  1
 UP BND       d_L1b13mon_d215e6ba  1
 UP BND       d_L1b13mon_ef16c3b7  1
 UP BND       d_L1b13mon_f86ce6f6  1
 UP BND       d_L1b13mon_fe920684  1
 UP BND       d_L1b14mon_01dc1d05  1
 UP BND       d_L1b14mon_0bc72694  1
 UP BND       d_L1b14mon_47aea25b  1
 UP BND       d_L1b14mon_5bf365a5  1
 UP BND       d_L1b14mon_b3d539c4  1
 UP BND       d_L1b14mon_e1c0dcba  1
 UP BND       d_L1b14mon_e2fb7394  1
 UP BND       d_L1b14mon_ea0cafea  1
 UP BND       d_L1b14mon_efd5255a  1
 UP BND       d_L1b15mon_4001646b  1
 UP BND       d_L1b15mon_4cf5f12b  1
 UP BND       d_L1b15mon_eef5fcca  1
 UP BND       d_L1b15mon_f782634a  1
 UP BND       d_L1b16mon_067fd7c4  1
 UP BND       d_L1b16mon_1096f145  1
 UP BND       d_L1b16mon_63e136e5  1
 UP BND       d_L1b16mon_b296fce4  1
 UP BND       d_L1b17mon_56ac16d5  1
 UP BND       d_L1b1mon_1678e8e4  1
 UP BND       d_L1b1mon_249cd832  1
 UP BND       d_L1b1mon_27ab5048  1
 UP BND       d_L1b1mon_31b0db52  1
 UP BND       d_L1b1mon_39cddb70  1
 UP BND       d_L1b1mon_3afb6a4f  1
 UP BND       d_L1b1mon_3deb9ae1  1
 UP BND       d_L1b1mon_3eff0c5e  1
 UP BND       d_L1b1mon_41bbeefb  1
 UP BND       d_L1b1mon_4739b32c  1
 UP BND       d_L1b1mon_5636ddcd  1
 UP BND       d_L1b1mon_5ef7ea05  1
 UP BND       d_L1b1mon_6a160466  1
 UP BND       d_L1b1mon_6f0b1dde  1
 UP BND       d_L1b1mon_755bbb65  1
 UP BND       d_L1b1mon_77bb51fb  1
 UP BND       d_L1b1mon_804383f2  1
 UP BND       d_L1b1mon_87645614  1
 UP BND       d_L1b1mon_8b9f9f0c  1
 UP BND       d_L1b1mon_8ea7caec  1
 UP BND       d_L1b1mon_91585d30  1
 UP BND       d_L1b1mon_94dbb7f2  1
 UP BND       d_L1b1mon_9b21f2ba  1
 UP BND       d_L1b1mon_a36b963f  1
 UP BND       d_L1b1mon_a8a406e8  1
 UP BND       d_L1b1mon_aae903bc  1
 UP BND       d_L1b1mon_b7082158  1
 UP BND       d_L1b1mon_ba424377  1
 UP BND       d_L1b1mon_c117bb6c  1
 UP BND       d_L1b1mon_d4f1c8b3  1
 UP BND       d_L1b1mon_d938c911  1
 UP BND       d_L1b1mon_e1d39782  1
 UP BND       d_L1b1mon_e39e06c5  1
 UP BND       d_L1b1mon_e6a425d5  1
 UP BND       d_L1b1mon_eed2cd4d  1
 UP BND       d_L1b1mon_f38a8289  1
 UP BND       d_L1b1mon_f88351db  1
 UP BND       d_L1b2mon_05f3089f  1
 UP BND       d_L1b2mon_1919c9f6  1
 UP BND       d_L1b2mon_26fe4e56  1
 UP BND       d_L1b2mon_27624b48  1
 UP BND       d_L1b2mon_29396bb7  1
 UP BND       d_L1b2mon_2b18ce98  1
 UP BND       d_L1b2mon_2caf7012  1
 UP BND       d_L1b2mon_2db6d27a  1
 UP BND       d_L1b2mon_55af0060  1
 UP BND       d_L1b2mon_66dae022  1
 UP BND       d_L1b2mon_77facac9  1
 UP BND       d_L1b2mon_7acad900  1
 UP BND       d_L1b2mon_809cb677  1
 UP BND       d_L1b2mon_8b8a241b  1
 UP BND       d_L1b2mon_8f9819bf  1
 UP BND       d_L1b2mon_980d91d6  1
 UP BND       d_L1b2mon_98529d70  1
 UP BND       d_L1b2mon_9902d574  1
 UP BND       d_L1b2mon_99059b20  1
 UP BND       d_L1b2mon_9bdaa8c7  1
 UP BND       d_L1b2mon_a1bb3741  1
 UP BND       d_L1b2mon_a75f2fbc  1
 UP BND       d_L1b2mon_a79a2070  1
 UP BND       d_L1b2mon_acdc3b37  1
 UP BND       d_L1b2mon_ae26f354  1
 UP BND       d_L1b2mon_b03d31b0  1
 UP BND       d_L1b2mon_b55b4cd6  1
 UP BND       d_L1b2mon_bb16395b  1
 UP BND       d_L1b2mon_c07de9e8  1
 UP BND       d_L1b2mon_c2997324  1
 UP BND       d_L1b2mon_cf3de58e  1
 UP BND       d_L1b2mon_d1437c22  1
 UP BND       d_L1b2mon_d2c28727  1
 UP BND       d_L1b2mon_d2e2b2c2  1
 UP BND       d_L1b2mon_d8e41060  1
 UP BND       d_L1b2mon_dc21b548  1
 UP BND       d_L1b2mon_ddb08097  1
 UP BND       d_L1b2mon_e0847b59  1
 UP BND       d_L1b2mon_e62d37a2  1
 UP BND       d_L1b2mon_f6926118  1
 UP BND       d_L1b2mon_fb710e0e  1
 UP BND       d_L1b2mon_fc611128  1
 UP BND       d_L1b3mon_507930db  1
 UP BND       d_L1b3mon_534a8b0f  1
 UP BND       d_L1b3mon_72d9bcc0  1
 UP BND       d_L1b3mon_ebb5c79d  1
 UP BND       d_L1b3mon_ec9452f4  1
 UP BND       d_L1b3mon_eeaee41b  1
 UP BND       d_L1b4mon_5225ae2c  1
 UP BND       d_L1b4mon_a78198cc  1
 UP BND       d_L1b4mon_c0190f08  1
 UP BND       d_L1b4mon_e074dc9f  1
 UP BND       d_L1b4mon_f28375ac  1
 UP BND       d_L1b4mon_f7add7dd  1
 UP BND       d_L1b5mon_130681f8  1
 UP BND       d_L1b5mon_1e46edc1  1
 UP BND       d_L1b5mon_42e4027b  1
 UP BND       d_L1b5mon_49be8b50  1
 UP BND       d_L1b5mon_4e9262cd  1
 UP BND       d_L1b5mon_5a8a635f  1
 UP BND       d_L1b5mon_5e0da59a  1
 UP BND       d_L1b5mon_637adfd1  1
 UP BND       d_L1b5mon_650031bd  1
 UP BND       d_L1b5mon_798de701  1
 UP BND       d_L1b5mon_916e3281  1
 UP BND       d_L1b5mon_94e90604  1
 UP BND       d_L1b5mon_9c4a86dc  1
 UP BND       d_L1b5mon_bdfc5046  1
 UP BND       d_L1b5mon_ce115f02  1
 UP BND       d_L1b5mon_ce6a92ab  1
 UP BND       d_L1b5mon_f13103ac  1
 UP BND       d_L1b5mon_fa894531  1
 UP BND       d_L1b6mon_0224c27b  1
 UP BND       d_L1b6mon_0312412c  1
 UP BND       d_L1b6mon_03bcffa1  1
 UP BND       d_L1b6mon_07fb8e0c  1
 UP BND       d_L1b6mon_1174f5f3  1
 UP BND       d_L1b6mon_1528985f  1
 UP BND       d_L1b6mon_1614892d  1
 UP BND       d_L1b6mon_35bf5279  1
 UP BND       d_L1b6mon_38b6564f  1
 UP BND       d_L1b6mon_47d0dc3d  1
 UP BND       d_L1b6mon_4a844a53  1
 UP BND       d_L1b6mon_4d4eb18a  1
 UP BND       d_L1b6mon_5180083e  1
 UP BND       d_L1b6mon_580b8085  1
 UP BND       d_L1b6mon_5b907a5f  1
 UP BND       d_L1b6mon_609a8e2c  1
 UP BND       d_L1b6mon_6e732cd2  1
 UP BND       d_L1b6mon_99a42cc9  1
 UP BND       d_L1b6mon_a21e2614  1
 UP BND       d_L1b6mon_b2e6021b  1
 UP BND       d_L1b6mon_e07c1c6f  1
 UP BND       d_L1b6mon_e565694f  1
 UP BND       d_L1b6mon_e5931368  1
 UP BND       d_L1b6mon_f726ced9  1
 UP BND       d_L1b6mon_fe2f1b3e  1
 UP BND       d_L1b7mon_1cc55326  1
 UP BND       d_L1b7mon_53dbe631  1
 UP BND       d_L1b7mon_76206ac2  1
 UP BND       d_L1b7mon_9627c69a  1
 UP BND       d_L1b8mon_ca4d64bc  1
 UP BND       d_L1b8mon_e15a267b  1
 UP BND       d_L1b8mon_edea70e7  1
 UP BND       d_L1b9mon_7eec0e45  1
 UP BND       d_L1b9mon_a83da5e6  1
 UP BND       d_L2a1mon_0086be53  1
 UP BND       d_L2a1mon_011c5039  1
 UP BND       d_L2a1mon_0300cc32  1
 UP BND       d_L2a1mon_035d6cb6  1
 UP BND       d_L2a1mon_0810b8a6  1
 UP BND       d_L2a1mon_12cf706e  1
 UP BND       d_L2a1mon_1b1b439e  1
 UP BND       d_L2a1mon_1fb48be6  1
 UP BND       d_L2a1mon_20b7259d  1
 UP BND       d_L2a1mon_224134fd  1
 UP BND       d_L2a1mon_258248f8  1
 UP BND       d_L2a1mon_30fd2db9  1
 UP BND       d_L2a1mon_33bdcb52  1
 UP BND       d_L2a1mon_404544ce  1
 UP BND       d_L2a1mon_46720e83  1
 UP BND       d_L2a1mon_4cc2cb14  1
 UP BND       d_L2a1mon_4ddd3e02  1
 UP BND       d_L2a1mon_54bfef55  1
 UP BND       d_L2a1mon_578ee3d9  1
 UP BND       d_L2a1mon_580cb22c  1
 UP BND       d_L2a1mon_596f090b  1
 UP BND       d_L2a1mon_59e69a67  1
 UP BND       d_L2a1mon_5c14fccf  1
 UP BND       d_L2a1mon_61938efc  1
 UP BND       d_L2a1mon_65636bf1  1
 UP BND       d_L2a1mon_74733d76  1
 UP BND       d_L2a1mon_94c6b905  1
 UP BND       d_L2a1mon_9d25e917  1
 UP BND       d_L2a1mon_9f94b65e  1
 UP BND       d_L2a1mon_a411e130  1
 UP BND       d_L2a1mon_a6d855e6  1
 UP BND       d_L2a1mon_a7a24d6e  1
 UP BND       d_L2a1mon_a8c327a9  1
 UP BND       d_L2a1mon_a973fadd  1
 UP BND       d_L2a1mon_b8a3b665  1
 UP BND       d_L2a1mon_b8c4d900  1
 UP BND       d_L2a1mon_bbda7bf9  1
 UP BND       d_L2a1mon_c27521de  1
 UP BND       d_L2a1mon_c6499daa  1
 UP BND       d_L2a1mon_c69b1ab8  1
 UP BND       d_L2a1mon_c7ab7180  1
 UP BND       d_L2a1mon_ce9c10ab  1
 UP BND       d_L2a1mon_d214f5ec  1
 UP BND       d_L2a1mon_da2387d9  1
 UP BND       d_L2a1mon_e8970e62  1
 UP BND       d_L2a1mon_ec1675be  1
 UP BND       d_L2a1mon_f5a13f3e  1
 UP BND       d_L2a1mon_fed4e3b3  1
 UP BND       d_L2a2mon_008dbbb4  1
 UP BND       d_L2a2mon_3d67887a  1
 UP BND       d_L2a2mon_6863fc7e  1
 UP BND       d_L2a2mon_8be62c33  1
 UP BND       d_L2a2mon_9590a22b  1
 UP BND       d_L2a2mon_979aee92  1
 UP BND       d_L2a2mon_a18e4f3f  1
 UP BND       d_L2a2mon_b6f0bb77  1
 UP BND       d_L2a2mon_b8903b8f  1
 UP BND       d_L2a2mon_bac60167  1
 UP BND       d_L2a3mon_13132abe  1
 UP BND       d_L2a3mon_6aa92288  1
 UP BND       d_L2a3mon_7ce0a79f  1
 UP BND       d_L2a3mon_8c0b1ccf  1
 UP BND       d_L2a3mon_adc59379  1
 UP BND       d_L2a3mon_b32823a9  1
 UP BND       d_L2a3mon_c5cedb80  1
 UP BND       d_L2a3mon_d84c3945  1
 UP BND       d_L2a4mon_15fb1a91  1
 UP BND       d_L2a4mon_a8426638  1
 UP BND       d_L2a4mon_dde004e7  1
 UP BND       d_L2a5mon_662759a2  1
 UP BND       d_L2a5mon_7cbfe0b2  1
 UP BND       d_L2a5mon_990626b8  1
 UP BND       d_L2a5mon_bead32d2  1
 UP BND       d_L2a5mon_dc118749  1
 UP BND       d_L2a6mon_5381e06b  1
 UP BND       d_L2a6mon_55a73c3b  1
 UP BND       d_L2a6mon_5ffa4392  1
 UP BND       d_L2a6mon_65227f08  1
 UP BND       d_L2a6mon_83348180  1
 UP BND       d_L2a6mon_846d1ea2  1
 UP BND       d_L2a6mon_99f99e8c  1
 UP BND       d_L2a6mon_a940f488  1
 UP BND       d_L2a6mon_ae1f4e7c  1
 UP BND       d_L2a6mon_b65398b3  1
 UP BND       d_L2a6mon_e13475e1  1
 UP BND       d_L2a6mon_e1da0a6d  1
 UP BND       d_L2a7mon_1bc0845e  1
 UP BND       d_L2a7mon_1e22196f  1
 UP BND       d_L2a7mon_55bffb2e  1
 UP BND       d_L2a7mon_6becc36f  1
 UP BND       d_L2a7mon_87e1d04c  1
 UP BND       d_L2a7mon_9da0670f  1
 UP BND       d_L2a7mon_cdf5da5e  1
 UP BND       d_L2a7mon_fa060db4  1
 UP BND       d_L2a8mon_d5a3184e  1
 UP BND       d_L2a8mon_d80e0f5d  1
 UP BND       d_L2a9mon_283a4e6e  1
 UP BND       d_L2b1mon_046bb8e2  1
 UP BND       d_L2b1mon_0b07c5b9  1
 UP BND       d_L2b1mon_0e402783  1
 UP BND       d_L2b1mon_232a8941  1
 UP BND       d_L2b1mon_24ee52a8  1
 UP BND       d_L2b1mon_2b11514d  1
 UP BND       d_L2b1mon_31a5a465  1
 UP BND       d_L2b1mon_31f5db3f  1
 UP BND       d_L2b1mon_350bf0a8  1
 UP BND       d_L2b1mon_3d86e55a  1
 UP BND       d_L2b1mon_4769071c  1
 UP BND       d_L2b1mon_4a2cf82c  1
 UP BND       d_L2b1mon_4fb78d4e  1
 UP BND       d_L2b1mon_552e5457  1
 UP BND       d_L2b1mon_59a83af9  1
 UP BND       d_L2b1mon_5cfc5934  1
 UP BND       d_L2b1mon_6791b325  1
 UP BND       d_L2b1mon_73a126c0  1
 UP BND       d_L2b1mon_78668d7f  1
 UP BND       d_L2b1mon_9b5778d7  1
 UP BND       d_L2b1mon_ab418faf  1
 UP BND       d_L2b1mon_b807dbb4  1
 UP BND       d_L2b1mon_b835a2ca  1
 UP BND       d_L2b1mon_c546d0ca  1
 UP BND       d_L2b1mon_c602d055  1
 UP BND       d_L2b1mon_e1f6bae3  1
 UP BND       d_L2b1mon_e292502c  1
 UP BND       d_L2b1mon_f31b9942  1
 UP BND       d_L2b1mon_fb2cc1cb  1
 UP BND       d_L2b2mon_031f9560  1
 UP BND       d_L2b2mon_08bd6fb1  1
 UP BND       d_L2b2mon_1064c40a  1
 UP BND       d_L2b2mon_1dbebb3f  1
 UP BND       d_L2b2mon_29867570  1
 UP BND       d_L2b2mon_3881261e  1
 UP BND       d_L2b2mon_39fbd797  1
 UP BND       d_L2b2mon_436d38ed  1
 UP BND       d_L2b2mon_4730d408  1
 UP BND       d_L2b2mon_57ffb424  1
 UP BND       d_L2b2mon_5f51fdec  1
 UP BND       d_L2b2mon_602ac067  1
 UP BND       d_L2b2mon_651d2865  1
 UP BND       d_L2b2mon_673195b8  1
 UP BND       d_L2b2mon_67fe3bc2  1
 UP BND       d_L2b2mon_73d0b645  1
 UP BND       d_L2b2mon_76dd30d3  1
 UP BND       d_L2b2mon_7efb1ffe  1
 UP BND       d_L2b2mon_8026721d  1
 UP BND       d_L2b2mon_857154e2  1
 UP BND       d_L2b2mon_8670ec7f  1
 UP BND       d_L2b2mon_93a69c9b  1
 UP BND       d_L2b2mon_95ecbf58  1
 UP BND       d_L2b2mon_96ab7508  1
 UP BND       d_L2b2mon_9ca07c74  1
 UP BND       d_L2b2mon_a5d8abdb  1
 UP BND       d_L2b2mon_b29d2235  1
 UP BND       d_L2b2mon_bb4d43a5  1
 UP BND       d_L2b2mon_c6159a74  1
 UP BND       d_L2b2mon_c9d46040  1
 UP BND       d_L2b2mon_cb9469ab  1
 UP BND       d_L2b2mon_cd927c2e  1
 UP BND       d_L2b2mon_d81dce3d  1
 UP BND       d_L2b2mon_e44933b2  1
 UP BND       d_L2b2mon_f63b45ff  1
 UP BND       d_L2b2mon_f8cd2eaa  1
 UP BND       d_L2b3mon_021f67cc  1
 UP BND       d_L2b3mon_309db5d8  1
 UP BND       d_L2b3mon_585ad438  1
 UP BND       d_L2b3mon_88f07629  1
 UP BND       d_L2b3mon_975d1319  1
 UP BND       d_L2b3mon_bf25c9f2  1
 UP BND       d_L2b3mon_c22fd600  1
 UP BND       d_L2b3mon_c41b803b  1
 UP BND       d_L2b3mon_e5b2f284  1
 UP BND       d_L2b3mon_ef5bf4c3  1
 UP BND       d_L2b3mon_f3658f77  1
 UP BND       d_L2b4mon_05dec190  1
 UP BND       d_L2b4mon_0c674845  1
 UP BND       d_L2b4mon_2a7c0d6f  1
 UP BND       d_L2b4mon_412fd5df  1
 UP BND       d_L2b4mon_50ab18ac  1
 UP BND       d_L2b4mon_882c13b5  1
 UP BND       d_L2b4mon_9bc48441  1
 UP BND       d_L2b4mon_d9a42681  1
 UP BND       d_L2b4mon_f71c3933  1
 UP BND       d_L2b5mon_3e1a91ac  1
 UP BND       d_L2b5mon_59f987ce  1
 UP BND       d_L2b5mon_7433326b  1
 UP BND       d_L2b5mon_c6f3b97e  1
 UP BND       d_L2b5mon_d5e15dc1  1
 UP BND       d_L2b5mon_ffbc119c  1
 UP BND       d_L2b6mon_0094b305  1
 UP BND       d_L2b6mon_01d2b311  1
 UP BND       d_L2b6mon_0943c8d4  1
 UP BND       d_L2b6mon_11d90d84  1
 UP BND       d_L2b6mon_1cf64784  1
 UP BND       d_L2b6mon_2826b888  1
 UP BND       d_L2b6mon_46965653  1
 UP BND       d_L2b6mon_4a3314da  1
 UP BND       d_L2b6mon_4e498d48  1
 UP BND       d_L2b6mon_62c89332  1
 UP BND       d_L2b6mon_6758b4a9  1
 UP BND       d_L2b6mon_698aa405  1
 UP BND       d_L2b6mon_76f1f618  1
 UP BND       d_L2b6mon_8a242c19  1
 UP BND       d_L2b6mon_8cb092db  1
 UP BND       d_L2b6mon_97465cbc  1
 UP BND       d_L2b6mon_a3128cf7  1
 UP BND       d_L2b6mon_a4db176e  1
 UP BND       d_L2b6mon_b53af500  1
 UP BND       d_L2b6mon_c024ff29  1
 UP BND       d_L2b6mon_d55f2342  1
 UP BND       d_L2b6mon_f507567f  1
 UP BND       d_L2b6mon_f7923801  1
 UP BND       d_L2b7mon_015f0d9a  1
 UP BND       d_L2b7mon_1d2e1a15  1
 UP BND       d_L2b7mon_1e4c72e4  1
 UP BND       d_L2b7mon_237245af  1
 UP BND       d_L2b7mon_597007e5  1
 UP BND       d_L2b7mon_5a91f09b  1
 UP BND       d_L2b7mon_6835ff15  1
 UP BND       d_L2b7mon_6e78b1f5  1
 UP BND       d_L2b7mon_89f075bf  1
 UP BND       d_L2b7mon_92652a14  1
 UP BND       d_L2b7mon_996bb88c  1
 UP BND       d_L2b7mon_da36fb14  1
 UP BND       d_L2b7mon_ef5cdc2a  1
 UP BND       d_L2b8mon_6dc09a86  1
 UP BND       d_L2b8mon_a6a0d89c  1
 UP BND       d_L2b8mon_a99c46f6  1
 UP BND       d_L2b8mon_c5975e36  1
 UP BND       d_L2b8mon_cbc08ee7  1
 UP BND       d_L2b9mon_f9c88607  1
 UP BND       d_L3a10mon_0ac4b0b7  1
 UP BND       d_L3a10mon_1e71980a  1
 UP BND       d_L3a10mon_47b808cb  1
 UP BND       d_L3a10mon_53635716  1
 UP BND       d_L3a10mon_6a6c3295  1
 UP BND       d_L3a10mon_841b423a  1
 UP BND       d_L3a10mon_abdb6957  1
 UP BND       d_L3a10mon_ba9871a6  1
 UP BND       d_L3a10mon_fe4dcb25  1
 UP BND       d_L3a11mon_41df53b4  1
 UP BND       d_L3a11mon_4226c03b  1
 UP BND       d_L3a11mon_58832b25  1
 UP BND       d_L3a11mon_920b92c5  1
 UP BND       d_L3a11mon_a3a55669  1
 UP BND       d_L3a11mon_a810d4f6  1
 UP BND       d_L3a11mon_e237d1d6  1
 UP BND       d_L3a11mon_e29672c8  1
 UP BND       d_L3a11mon_f83d1407  1
 UP BND       d_L3a11mon_fa8336c4  1
 UP BND       d_L3a12mon_84d672b5  1
 UP BND       d_L3a12mon_f1fa812a  1
 UP BND       d_L3a13mon_7478dd45  1
 UP BND       d_L3a13mon_982423aa  1
 UP BND       d_L3a14mon_244c9e34  1
 UP BND       d_L3a1mon_0341fb0e  1
 UP BND       d_L3a1mon_09bdb25b  1
 UP BND       d_L3a1mon_0fc0a11c  1
 UP BND       d_L3a1mon_1037fd2b  1
 UP BND       d_L3a1mon_1abd7f59  1
 UP BND       d_L3a1mon_1d7394f2  1
 UP BND       d_L3a1mon_1faa11c5  1
 UP BND       d_L3a1mon_206c4991  1
 UP BND       d_L3a1mon_24f672fc  1
 UP BND       d_L3a1mon_2c270c7e  1
 UP BND       d_L3a1mon_2c32052d  1
 UP BND       d_L3a1mon_442d1caf  1
 UP BND       d_L3a1mon_4847eb0b  1
 UP BND       d_L3a1mon_4e9e834a  1
 UP BND       d_L3a1mon_587c217c  1
 UP BND       d_L3a1mon_598c784a  1
 UP BND       d_L3a1mon_5cf55311  1
 UP BND       d_L3a1mon_6687e1b4  1
 UP BND       d_L3a1mon_6d9fd403  1
 UP BND       d_L3a1mon_7458f479  1
 UP BND       d_L3a1mon_775f9331  1
 UP BND       d_L3a1mon_83a8cbce  1
 UP BND       d_L3a1mon_87c48a0b  1
 UP BND       d_L3a1mon_88255c15  1
 UP BND       d_L3a1mon_883ebde2  1
 UP BND       d_L3a1mon_8af4ab9e  1
 UP BND       d_L3a1mon_8d9bdcb9  1
 UP BND       d_L3a1mon_8e0da419  1
 UP BND       d_L3a1mon_973fccd8  1
 UP BND       d_L3a1mon_9ad9cf1a  1
 UP BND       d_L3a1mon_a5b98da4  1
 UP BND       d_L3a1mon_a7f8253f  1
 UP BND       d_L3a1mon_b426c15b  1
 UP BND       d_L3a1mon_bd54243f  1
 UP BND       d_L3a1mon_c3248d5f  1
 UP BND       d_L3a1mon_c8e2d12d  1
 UP BND       d_L3a1mon_cce13f4c  1
 UP BND       d_L3a1mon_ced0a60c  1
 UP BND       d_L3a1mon_d13c8547  1
 UP BND       d_L3a1mon_d1d3fb8f  1
 UP BND       d_L3a1mon_d5233635  1
 UP BND       d_L3a1mon_d7a444e8  1
 UP BND       d_L3a1mon_ded3f41d  1
 UP BND       d_L3a1mon_e09d6e56  1
 UP BND       d_L3a1mon_e2bfacfa  1
 UP BND       d_L3a1mon_ed2919ac  1
 UP BND       d_L3a1mon_f3527932  1
 UP BND       d_L3a1mon_f61e6196  1
 UP BND       d_L3a1mon_f636a44b  1
 UP BND       d_L3a1mon_f7cfffe8  1
 UP BND       d_L3a1mon_f9fab054  1
 UP BND       d_L3a1mon_fd426e73  1
 UP BND       d_L3a2mon_00c33215  1
 UP BND       d_L3a2mon_08372ef4  1
 UP BND       d_L3a2mon_4b2e4df5  1
 UP BND       d_L3a2mon_4cbeece9  1
 UP BND       d_L3a2mon_50144750  1
 UP BND       d_L3a2mon_5424b242  1
 UP BND       d_L3a2mon_6559b9f6  1
 UP BND       d_L3a2mon_7f8d8594  1
 UP BND       d_L3a2mon_84249155  1
 UP BND       d_L3a2mon_96e19385  1
 UP BND       d_L3a2mon_a318a2a6  1
 UP BND       d_L3a2mon_c2bb1917  1
 UP BND       d_L3a2mon_c3552354  1
 UP BND       d_L3a2mon_c60b67fd  1
 UP BND       d_L3a2mon_cb1a5947  1
 UP BND       d_L3a2mon_cd9419ed  1
 UP BND       d_L3a2mon_d0400a80  1
 UP BND       d_L3a3mon_172ceebf  1
 UP BND       d_L3a3mon_197801e8  1
 UP BND       d_L3a3mon_28629245  1
 UP BND       d_L3a3mon_4166c875  1
 UP BND       d_L3a3mon_462f93da  1
 UP BND       d_L3a3mon_768bcbf4  1
 UP BND       d_L3a3mon_7f6a7b88  1
 UP BND       d_L3a3mon_80132fd6  1
 UP BND       d_L3a3mon_8ef1497a  1
 UP BND       d_L3a3mon_a6588000  1
 UP BND       d_L3a3mon_ce6cfb6f  1
 UP BND       d_L3a3mon_d03f6ee7  1
 UP BND       d_L3a3mon_f13a8964  1
 UP BND       d_L3a3mon_f9011209  1
 UP BND       d_L3a3mon_fd32c466  1
 UP BND       d_L3a4mon_0764862a  1
 UP BND       d_L3a4mon_709888a2  1
 UP BND       d_L3a5mon_9baedbf5  1
 UP BND       d_L3a5mon_a5b619ab  1
 UP BND       d_L3a5mon_c7a598f9  1
 UP BND       d_L3a5mon_c83ddcc1  1
 UP BND       d_L3a5mon_e27f3e5d  1
 UP BND       d_L3a5mon_e790d519  1
 UP BND       d_L3a6mon_1a9a3331  1
 UP BND       d_L3a6mon_7150f054  1
 UP BND       d_L3a6mon_d55d9474  1
 UP BND       d_L3a7mon_1b37d576  1
 UP BND       d_L3a7mon_1b4cf2b7  1
 UP BND       d_L3a7mon_428f4b81  1
 UP BND       d_L3a7mon_74d9a6e1  1
 UP BND       d_L3a7mon_82d7bc7f  1
 UP BND       d_L3a7mon_be8f30c5  1
 UP BND       d_L3a7mon_d00f0875  1
 UP BND       d_L3a8mon_149ed208  1
 UP BND       d_L3a8mon_1a900af4  1
 UP BND       d_L3a8mon_1c16335f  1
 UP BND       d_L3a8mon_29ababfd  1
 UP BND       d_L3a8mon_32ab7d6e  1
 UP BND       d_L3a8mon_36a44622  1
 UP BND       d_L3a8mon_37a89eb7  1
 UP BND       d_L3a8mon_39fb335a  1
 UP BND       d_L3a8mon_447ea0a7  1
 UP BND       d_L3a8mon_4fa33ab6  1
 UP BND       d_L3a8mon_5d8729f5  1
 UP BND       d_L3a8mon_718bd3e4  1
 UP BND       d_L3a8mon_8176b0f2  1
 UP BND       d_L3a8mon_81e7164e  1
 UP BND       d_L3a8mon_888d52e7  1
 UP BND       d_L3a8mon_89e54c50  1
 UP BND       d_L3a8mon_91fbc477  1
 UP BND       d_L3a8mon_92f0a943  1
 UP BND       d_L3a8mon_a87fba78  1
 UP BND       d_L3a8mon_b306ad42  1
 UP BND       d_L3a8mon_b9ce710f  1
 UP BND       d_L3a8mon_ec431e35  1
 UP BND       d_L3a8mon_f002b824  1
 UP BND       d_L3a8mon_f81599f8  1
 UP BND       d_L3a9mon_01ff54c5  1
 UP BND       d_L3a9mon_0943c7c4  1
 UP BND       d_L3a9mon_17177d14  1
 UP BND       d_L3a9mon_17f9d0c7  1
 UP BND       d_L3a9mon_26efc747  1
 UP BND       d_L3a9mon_3d3d724b  1
 UP BND       d_L3a9mon_4a72925b  1
 UP BND       d_L3a9mon_4c0cb80b  1
 UP BND       d_L3a9mon_709fc01a  1
 UP BND       d_L3a9mon_7478dc35  1
 UP BND       d_L3a9mon_77a152a5  1
 UP BND       d_L3a9mon_7f40aa1a  1
 UP BND       d_L3a9mon_a1ce4219  1
 UP BND       d_L3a9mon_b396df1b  1
 UP BND       d_L3a9mon_c8efd2e6  1
 UP BND       d_L3a9mon_fa46534a  1
 UP BND       d_L3a9mon_fa74af0a  1
 UP BND       d_L3b10mon_06e924dc  1
 UP BND       d_L3b10mon_1dcb2d32  1
 UP BND       d_L3b10mon_29a0b613  1
 UP BND       d_L3b10mon_445861bd  1
 UP BND       d_L3b10mon_460714de  1
 UP BND       d_L3b10mon_47e47f8e  1
 UP BND       d_L3b10mon_4b47c1f1  1
 UP BND       d_L3b10mon_55199f9e  1
 UP BND       d_L3b10mon_695497ca  1
 UP BND       d_L3b10mon_70270001  1
 UP BND       d_L3b10mon_76433f73  1
 UP BND       d_L3b10mon_7990bde3  1
 UP BND       d_L3b10mon_923f72e3  1
 UP BND       d_L3b10mon_9810be9f  1
 UP BND       d_L3b10mon_a13bf28b  1
 UP BND       d_L3b10mon_a9346dbf  1
 UP BND       d_L3b10mon_ad566638  1
 UP BND       d_L3b10mon_b0b73558  1
 UP BND       d_L3b10mon_bed05e89  1
 UP BND       d_L3b10mon_c01f5241  1
 UP BND       d_L3b10mon_cfadbaf2  1
 UP BND       d_L3b10mon_d41665ac  1
 UP BND       d_L3b10mon_e14b85bc  1
 UP BND       d_L3b10mon_e587470d  1
 UP BND       d_L3b10mon_e8dc4f03  1
 UP BND       d_L3b10mon_f85791d0  1
 UP BND       d_L3b10mon_fb1b82e0  1
 UP BND       d_L3b11mon_03910236  1
 UP BND       d_L3b11mon_42bfae48  1
 UP BND       d_L3b11mon_46882137  1
 UP BND       d_L3b11mon_70cb2876  1
 UP BND       d_L3b11mon_79ba1be9  1
 UP BND       d_L3b11mon_8aa01a29  1
 UP BND       d_L3b11mon_92ebed59  1
 UP BND       d_L3b11mon_97576be6  1
 UP BND       d_L3b11mon_9fa33f16  1
 UP BND       d_L3b11mon_b529d989  1
 UP BND       d_L3b11mon_e783aaf7  1
 UP BND       d_L3b12mon_1f6b05b8  1
 UP BND       d_L3b12mon_27b6d8e8  1
 UP BND       d_L3b12mon_64fd9a78  1
 UP BND       d_L3b12mon_8d65f126  1
 UP BND       d_L3b12mon_a3072e67  1
 UP BND       d_L3b12mon_da4e8ae7  1
 UP BND       d_L3b13mon_4562d86b  1
 UP BND       d_L3b13mon_558257ab  1
 UP BND       d_L3b1mon_03689616  1
 UP BND       d_L3b1mon_049032c2  1
 UP BND       d_L3b1mon_097cde7f  1
 UP BND       d_L3b1mon_0d2b20ed  1
 UP BND       d_L3b1mon_0edec3b8  1
 UP BND       d_L3b1mon_137a8bd0  1
 UP BND       d_L3b1mon_14d15b67  1
 UP BND       d_L3b1mon_1d7f6308  1
 UP BND       d_L3b1mon_213f6979  1
 UP BND       d_L3b1mon_3103c291  1
 UP BND       d_L3b1mon_3c8a8a97  1
 UP BND       d_L3b1mon_3e17efca  1
 UP BND       d_L3b1mon_3f85f12a  1
 UP BND       d_L3b1mon_4444663a  1
 UP BND       d_L3b1mon_44a5c539  1
 UP BND       d_L3b1mon_468bb51d  1
 UP BND       d_L3b1mon_5cd79a09  1
 UP BND       d_L3b1mon_6173c390  1
 UP BND       d_L3b1mon_7051359c  1
 UP BND       d_L3b1mon_758ddec6  1
 UP BND       d_L3b1mon_7b5a6329  1
 UP BND       d_L3b1mon_7f81a998  1
 UP BND       d_L3b1mon_8d50d3e5  1
 UP BND       d_L3b1mon_94f2cb37  1
 UP BND       d_L3b1mon_96b7f42e  1
 UP BND       d_L3b1mon_a78f067a  1
 UP BND       d_L3b1mon_b3fb2b10  1
 UP BND       d_L3b1mon_b6418356  1
 UP BND       d_L3b1mon_b73656d2  1
 UP BND       d_L3b1mon_b9509f6e  1
 UP BND       d_L3b1mon_be0cdfe7  1
 UP BND       d_L3b1mon_dce308b9  1
 UP BND       d_L3b1mon_de961d50  1
 UP BND       d_L3b1mon_ff6380eb  1
 UP BND       d_L3b2mon_05645d4b  1
 UP BND       d_L3b2mon_08400796  1
 UP BND       d_L3b2mon_12ad7729  1
 UP BND       d_L3b2mon_12e3dbc9  1
 UP BND       d_L3b2mon_1529fe86  1
 UP BND       d_L3b2mon_1826a134  1
 UP BND       d_L3b2mon_1e3dfe77  1
 UP BND       d_L3b2mon_1f8bcca5  1
 UP BND       d_L3b2mon_271ed3f5  1
 UP BND       d_L3b2mon_2f070f72  1
 UP BND       d_L3b2mon_30856a38  1
 UP BND       d_L3b2mon_3b38388f  1
 UP BND       d_L3b2mon_3db45019  1
 UP BND       d_L3b2mon_3fd4478f  1
 UP BND       d_L3b2mon_45ca2e7c  1
 UP BND       d_L3b2mon_72d34446  1
 UP BND       d_L3b2mon_7b3c059c  1
 UP BND       d_L3b2mon_824e0a27  1
 UP BND       d_L3b2mon_8350a619  1
 UP BND       d_L3b2mon_90746855  1
 UP BND       d_L3b2mon_91728260  1
 UP BND       d_L3b2mon_976904ec  1
 UP BND       d_L3b2mon_a27b1c0a  1
 UP BND       d_L3b2mon_af326dc7  1
 UP BND       d_L3b2mon_b5381e3a  1
 UP BND       d_L3b2mon_b5827ca8  1
 UP BND       d_L3b2mon_c2813818  1
 UP BND       d_L3b2mon_c4a51c56  1
 UP BND       d_L3b2mon_d42ea3d4  1
 UP BND       d_L3b2mon_d80d57f7  1
 UP BND       d_L3b2mon_dfe8060d  1
 UP BND       d_L3b2mon_e19ec171  1
 UP BND       d_L3b2mon_e4e81c85  1
 UP BND       d_L3b2mon_eb62b538  1
 UP BND       d_L3b2mon_f5c85391  1
 UP BND       d_L3b3mon_08533380  1
 UP BND       d_L3b3mon_114c23a1  1
 UP BND       d_L3b3mon_16ae30f2  1
 UP BND       d_L3b3mon_267efbc9  1
 UP BND       d_L3b3mon_33c7e101  1
 UP BND       d_L3b3mon_35fa3e96  1
 UP BND       d_L3b3mon_42602f83  1
 UP BND       d_L3b3mon_45cf0365  1
 UP BND       d_L3b3mon_4758a100  1
 UP BND       d_L3b3mon_51511261  1
 UP BND       d_L3b3mon_5a697740  1
 UP BND       d_L3b3mon_6169db01  1
 UP BND       d_L3b3mon_6fca0418  1
 UP BND       d_L3b3mon_6ff38086  1
 UP BND       d_L3b3mon_74eb0393  1
 UP BND       d_L3b3mon_7ddaaa77  1
 UP BND       d_L3b3mon_8632243d  1
 UP BND       d_L3b3mon_8d55ed44  1
 UP BND       d_L3b3mon_a06c7176  1
 UP BND       d_L3b3mon_a96b0dcf  1
 UP BND       d_L3b3mon_af98cad2  1
 UP BND       d_L3b3mon_b87281a7  1
 UP BND       d_L3b3mon_b912452e  1
 UP BND       d_L3b3mon_c15b3e61  1
 UP BND       d_L3b3mon_d652bcb8  1
 UP BND       d_L3b3mon_dd822c55  1
 UP BND       d_L3b3mon_f0d69686  1
 UP BND       d_L3b3mon_f9e12e62  1
 UP BND       d_L3b4mon_124d35ea  1
 UP BND       d_L3b4mon_239dc0cf  1
 UP BND       d_L3b4mon_2dfcf432  1
 UP BND       d_L3b4mon_490ad181  1
 UP BND       d_L3b4mon_4c176582  1
 UP BND       d_L3b4mon_893dff72  1
 UP BND       d_L3b4mon_8d8ef4c9  1
 UP BND       d_L3b4mon_9ad99620  1
 UP BND       d_L3b4mon_a9da570c  1
 UP BND       d_L3b4mon_b2a5b40c  1
 UP BND       d_L3b4mon_b885f648  1
 UP BND       d_L3b4mon_b8f9f21f  1
 UP BND       d_L3b4mon_c562b63c  1
 UP BND       d_L3b4mon_d04d0c45  1
 UP BND       d_L3b4mon_d7c6fafd  1
 UP BND       d_L3b4mon_e1eaaa02  1
 UP BND       d_L3b4mon_e39ba1f0  1
 UP BND       d_L3b4mon_eba97260  1
 UP BND       d_L3b5mon_0603f8dd  1
 UP BND       d_L3b5mon_0fd27501  1
 UP BND       d_L3b5mon_308cc402  1
 UP BND       d_L3b5mon_58765aab  1
 UP BND       d_L3b5mon_5dfba183  1
 UP BND       d_L3b5mon_6e79cf36  1
 UP BND       d_L3b5mon_8dee2323  1
 UP BND       d_L3b5mon_91c6b65d  1
 UP BND       d_L3b5mon_9603957a  1
 UP BND       d_L3b5mon_c6534c37  1
 UP BND       d_L3b5mon_d4205f23  1
 UP BND       d_L3b5mon_d8a4864c  1
 UP BND       d_L3b5mon_d8f5e6db  1
 UP BND       d_L3b5mon_e631fa89  1
 UP BND       d_L3b5mon_ed3a46ee  1
 UP BND       d_L3b5mon_f7ec6c75  1
 UP BND       d_L3b6mon_0b2e5b0e  1
 UP BND       d_L3b6mon_0c523aa3  1
 UP BND       d_L3b6mon_1428dd2f  1
 UP BND       d_L3b6mon_17c31213  1
 UP BND       d_L3b6mon_1b004673  1
 UP BND       d_L3b6mon_3ace89f4  1
 UP BND       d_L3b6mon_4e257a0f  1
 UP BND       d_L3b6mon_5f07b616  1
 UP BND       d_L3b6mon_672f5258  1
 UP BND       d_L3b6mon_bf09750e  1
 UP BND       d_L3b6mon_cad40762  1
 UP BND       d_L3b6mon_d9d811e3  1
 UP BND       d_L3b6mon_ff9ef4b0  1
 UP BND       d_L3b7mon_044570f1  1
 UP BND       d_L3b7mon_b90ddc42  1
 UP BND       d_L3b8mon_19561dae  1
 UP BND       d_L3b8mon_357b112f  1
 UP BND       d_L3b8mon_49ef1b37  1
 UP BND       d_L3b8mon_684b898c  1
 UP BND       d_L3b8mon_8aa5b5b2  1
 UP BND       d_L3b9mon_0e01f57f  1
 UP BND       d_L3b9mon_1a178e79  1
 UP BND       d_L3b9mon_54345c91  1
 UP BND       d_L3b9mon_60f55e68  1
 UP BND       d_L3b9mon_6c08e92c  1
 UP BND       d_L3b9mon_8f5369c9  1
 UP BND       d_L3b9mon_963353ef  1
 UP BND       d_L3b9mon_9a276555  1
 UP BND       d_L3b9mon_a2c4b59c  1
 UP BND       d_L3b9mon_a59a79c5  1
 UP BND       d_L3b9mon_a5e53002  1
 UP BND       d_L3b9mon_b3e9550d  1
 UP BND       agency_L1a1mon  1
 UP BND       agency_L1a2mon  1
 UP BND       agency_L1a3mon  1
 UP BND       agency_L1a4mon  1
 UP BND       agency_L1a5mon  1
 UP BND       agency_L1a6mon  1
 UP BND       agency_L1a7mon  1
 UP BND       agency_L1a8mon  1
 UP BND       agency_L1a9mon  1
 UP BND       agency_L1a10mon  1
 UP BND       agency_L1a11mon  1
 UP BND       agency_L1a12mon  1
 UP BND       agency_L1a13mon  1
 UP BND       agency_L1a14mon  1
 UP BND       agency_L1a15mon  1
 UP BND       agency_L1a16mon  1
 UP BND       agency_L1a17mon  1
 UP BND       agency_L1b1mon  1
 UP BND       agency_L1b2mon  1
 UP BND       agency_L1b3mon  1
 UP BND       agency_L1b4mon  1
 UP BND       agency_L1b5mon  1
 UP BND       agency_L1b6mon  1
 UP BND       agency_L1b7mon  1
 UP BND       agency_L1b8mon  1
 UP BND       agency_L1b9mon  1
 UP BND       agency_L1b10mon  1
 UP BND       agency_L1b11mon  1
 UP BND       agency_L1b12mon  1
 UP BND       agency_L1b13mon  1
 UP BND       agency_L1b14mon  1
 UP BND       agency_L1b15mon  1
 UP BND       agency_L1b16mon  1
 UP BND       agency_L1b17mon  1
 UP BND       agency_L2a1mon  1
 UP BND       agency_L2a2mon  1
 UP BND       agency_L2a3mon  1
 UP BND       agency_L2a4mon  1
 UP BND       agency_L2a5mon  1
 UP BND       agency_L2a6mon  1
 UP BND       agency_L2a7mon  1
 UP BND       agency_L2a8mon  1
 UP BND       agency_L2a9mon  1
 UP BND       agency_L2b1mon  1
 UP BND       agency_L2b2mon  1
 UP BND       agency_L2b3mon  1
 UP BND       agency_L2b4mon  1
 UP BND       agency_L2b5mon  1
 UP BND       agency_L2b6mon  1
 UP BND       agency_L2b7mon  1
 UP BND       agency_L2b8mon  1
 UP BND       agency_L2b9mon  1
 UP BND       agency_L3a1mon  1
 UP BND       agency_L3a2mon  1
 UP BND       agency_L3a3mon  1
 UP BND       agency_L3a4mon  1
 UP BND       agency_L3a5mon  1
 UP BND       agency_L3a6mon  1
 UP BND       agency_L3a7mon  1
 UP BND       agency_L3a8mon  1
 UP BND       agency_L3a9mon  1
 UP BND       agency_L3a10mon  1
 UP BND       agency_L3a11mon  1
 UP BND       agency_L3a12mon  1
 UP BND       agency_L3a13mon  1
 UP BND       agency_L3a14mon  1
 UP BND       agency_L3b1mon  1
 UP BND       agency_L3b2mon  1
 UP BND       agency_L3b3mon  1
 UP BND       agency_L3b4mon  1
 UP BND       agency_L3b5mon  1
 UP BND       agency_L3b6mon  1
 UP BND       agency_L3b7mon  1
 UP BND       agency_L3b8mon  1
 UP BND       agency_L3b9mon  1
 UP BND       agency_L3b10mon  1
 UP BND       agency_L3b11mon  1
 UP BND       agency_L3b12mon  1
 UP BND       agency_L3b13mon  1
 UP BND       agency_L3b14mon  1
ENDATA
