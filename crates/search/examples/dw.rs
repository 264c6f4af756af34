use shunter_cuts::{decomposition::*,*};
use shunter_presolve::*;
use shunter_search::*;
use std::time::*;
fn e(n:&str,d:f64)->f64{std::env::var(n).map_or(d,|v|v.parse().unwrap())}
fn main(){
 let a:Vec<String>=std::env::args().collect();
 let m=shunter_model::read_model(std::path::Path::new(&a[1]),None).unwrap();
 let p=presolve(&m.problem,&Options::new(Mode::Full),&false.into()).unwrap();
 let t=e("T",2.0) as usize;
 let mut root=FirstOrderRoot::new(&p);
 for _ in 0..e("R",10.0) as usize { root.run_round(t,&||false,&mut |_|{}); }
 for (seed,size) in a[2].split(',').enumerate(){ let st=Instant::now();
 let s=root.get_solver(); let base=root.get_bound().get_value();
 let r=Relaxation{problem:root.get_problem(),model_row_count:p.problem.row_count(),values:s.get_primal_values(),duals:s.get_row_duals()};
  let blocks=r.create_blocks(size.parse().unwrap(),seed as u64); let ct=st.elapsed().as_secs_f64();
  let next=std::sync::atomic::AtomicUsize::new(0); let tot=std::sync::Mutex::new((0.0,0.0,0,vec![]));
  std::thread::scope(|sc|{for _ in 0..t{sc.spawn(||{ while let Some(b)=blocks.get(next.fetch_add(1,std::sync::atomic::Ordering::Relaxed)){
   let st=Instant::now();
   let o=solve(&b.problem,&SolveOptions{time_limit:Some(Duration::from_secs_f64(e("L",3.0))),gap:0.02,settings:Settings{sub_mip_depth:0,..Default::default()},..Default::default()});
   if e("V",0.0)>0.0 {println!("  {}x{} f{} {:?} {:.1} {:.1?} {:.2}s n{}",b.problem.row_count(),b.problem.column_count(),b.fractional_count,o.status,o.bound,o.objective,st.elapsed().as_secs_f64(),o.statistics.node_count);}
   let mut g=tot.lock().unwrap(); g.3.push(0); g.0+=o.bound.max(0.0); g.1+=o.objective.unwrap_or(0.0); g.2+=(o.status==SolveStatus::TimeLimit) as usize;
  }});}});
  let g=tot.into_inner().unwrap();
  println!("size {size} base {base:.0} + {:.0} = {:.0} (ub {:.0}) blocks {} unsolved {} cluster {ct:.1}s total {:.1}s",g.0,base+g.0,g.1,blocks.len(),g.2,st.elapsed().as_secs_f64());
 }
}
