import time, os
from support.cluster import Cluster
from support.log_growth import grow_log
def test_state(directory):
    with Cluster(directory, 1) as c:
        c.bootstrap_cluster()
        j = c.submit_job(c.write_file("m.lp", "Minimize\n x\nSubject To\n c: x >= 3\nEnd\n"))
        p = c.get_data_directory(1)
        s0=(p/"log").stat().st_size; time.sleep(0); print("idle growth", (p/"log").stat().st_size-s0)
        t=time.time(); [(grow_log(c, 1, j, (7*i)<<10), time.sleep(1)) for i in range(1,101)]; print("grown", time.time()-t)
        k = c.submit_job(c.write_file("m2.lp", "Minimize\n x\nSubject To\n c: x >= 4\nEnd\n")); c.run_command("cancel", k); c.run_command("delete", k); time.sleep(7)
        print([(f.name[:14], f.stat().st_size) for f in p.iterdir()])
