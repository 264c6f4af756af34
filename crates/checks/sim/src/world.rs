//! The hosts of one simulation, and the loop that advances them together.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use shunter_transport::{ClusterId, Endpoint, Role};

use crate::context::Context;
use crate::disk::{Files, SimulatedDisk};
use crate::network::{HostId, SimulatedNetwork};
use crate::process::Process;

/// Segments arrive, and faults strike, between steps.
pub const STEP_MS: u64 = 4;

/// What a process gets at each boot.
pub struct Boot {
    pub host: HostId,
    pub seed: u64,
    pub endpoint: Endpoint,
    pub disk: SimulatedDisk,
}

/// The main function of a host's process. When it returns, the process exits.
pub type Program = Arc<dyn Fn(Boot) -> BoxFuture<'static, ()>>;

pub struct Host {
    pub role: Role,
    pub disk: SimulatedDisk,
    /// An earlier state of the disk, for a rollback.
    pub backup: Files,
    pub process: Option<Process>,
    program: Program,
}

pub struct World {
    pub context: Context,
    pub network: SimulatedNetwork,
    pub hosts: BTreeMap<HostId, Host>,
}

impl World {
    pub fn new(context: Context) -> Self {
        shunter_transport::set_inline_blocking(true);
        Self { network: SimulatedNetwork::new(context.clone()), context, hosts: BTreeMap::new() }
    }

    pub fn add_host(&mut self, id: HostId, role: Role, program: Program) {
        let disk = SimulatedDisk::new(self.context.clone());
        self.hosts
            .insert(id, Host { role, disk, backup: Files::default(), process: None, program });
        self.boot_host(id);
    }

    pub fn get_host(&mut self, id: HostId) -> &mut Host {
        self.hosts.get_mut(&id).expect("hosts are never removed")
    }

    pub fn list_hosts(&self, role: Role) -> Vec<HostId> {
        self.hosts.iter().filter(|(_, host)| host.role == role).map(|(id, _)| *id).collect()
    }

    /// Starts the host's process unless it is running.
    pub fn boot_host(&mut self, id: HostId) {
        let host = self.hosts.get_mut(&id).expect("hosts are never removed");
        if host.process.is_none() {
            let endpoint =
                Endpoint::new_in_process(self.network.attach_host(id), ClusterId(1), host.role);
            let seed = self.context.draw_seed();
            let main = (host.program)(Boot { host: id, seed, endpoint, disk: host.disk.clone() });
            host.process = Some(Process::start(seed, main));
        }
    }

    /// SIGKILL: connections close, and the page cache survives.
    pub fn kill_process(&mut self, id: HostId) {
        self.get_host(id).process = None;
    }

    pub fn cut_power(&mut self, id: HostId) {
        self.network.power_off_host(id);
        self.kill_process(id);
        self.get_host(id).disk.lose_unsynced_writes();
    }

    /// Returns the hosts whose process exited by itself.
    pub fn run_step(&mut self) -> Vec<HostId> {
        self.network.deliver_segments();
        let mut exited = Vec::new();
        for (id, host) in &mut self.hosts {
            let Some(process) = &mut host.process else { continue };
            let _span = tracing::error_span!("host", id, ms = self.context.get_time_ms()).entered();
            let is_intact = process.run_step(STEP_MS);
            self.context.check_condition(is_intact, || format!("a task of host {id} panicked"));
            if !is_intact || process.has_exited() {
                host.process = None;
                exited.push(*id);
            }
        }
        self.context.advance_time(STEP_MS);
        exited
    }
}

impl Drop for World {
    fn drop(&mut self) {
        self.hosts.clear();
        self.network.clear_state();
    }
}
