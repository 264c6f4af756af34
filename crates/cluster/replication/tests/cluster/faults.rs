//! A network and a disk whose faults a test controls. Hosts are numbered like their addresses.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use shunter_replication::{AppendMode, Disk};
use shunter_transport::{BoxStream, Listener, MemoryNetwork, Network};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use crate::fixture::create_member;

const CHUNK_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Faults {
    /// The round trip of every link of a host.
    pub round_trips: BTreeMap<u64, Duration>,
    /// The round trips before a new connection carries data: 2 with TCP and TLS.
    pub handshake_round_trip_count: u32,
    /// These hosts reach only each other. Other bytes wait until the set changes.
    pub isolated_hosts: BTreeSet<u64>,
    /// Likewise for the bytes between the two hosts of each pair.
    pub cut_links: Vec<[u64; 2]>,
    /// The host at which a source host finds a replica, by source and replica id.
    pub moved_addresses: BTreeMap<(u64, u64), u64>,
    /// The rate of each direction of each connection.
    pub bytes_per_second: Option<u32>,
    /// A connection stalls once one of these hosts has sent over 1,400 bytes at once on it.
    pub small_packet_hosts: BTreeSet<u64>,
    /// The duration of each write of a host.
    pub write_delays: BTreeMap<u64, Duration>,
    /// The next write of each of these hosts panics.
    pub panicking_hosts: BTreeSet<u64>,
}

/// The network as `host` sees it.
pub struct FaultyNetwork {
    pub host: u64,
    pub network: Arc<MemoryNetwork>,
    pub faults: Arc<Mutex<Faults>>,
}

impl Network for FaultyNetwork {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxStream>> {
        Box::pin(async move {
            let id = address.trim_start_matches("replica").trim_end_matches(":1").parse().unwrap();
            let target = *self.faults.lock().moved_addresses.get(&(self.host, id)).unwrap_or(&id);
            let handshake_duration = {
                let Faults { round_trips, handshake_round_trip_count, .. } = &*self.faults.lock();
                let round_trip = round_trips.get(&self.host).max(round_trips.get(&target));
                round_trip.copied().unwrap_or_default() * *handshake_round_trip_count
            };
            if !handshake_duration.is_zero() {
                sleep(handshake_duration).await;
            }
            let remote = self.network.connect(&create_member(target).address).await?;
            let (client, local) = tokio::io::duplex(CHUNK_BYTES);
            let (local_reader, local_writer) = tokio::io::split(Box::new(local) as BoxStream);
            let (remote_reader, remote_writer) = tokio::io::split(remote);
            for (reader, writer, hosts) in [
                (local_reader, remote_writer, [self.host, target]),
                (remote_reader, local_writer, [target, self.host]),
            ] {
                tokio::spawn(forward_bytes(reader, writer, hosts, self.faults.clone()));
            }
            Ok(Box::new(client) as BoxStream)
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.network.listen(address)
    }
}

async fn forward_bytes(
    mut reader: ReadHalf<BoxStream>,
    mut writer: WriteHalf<BoxStream>,
    hosts: [u64; 2],
    faults: Arc<Mutex<Faults>>,
) {
    let (sender, mut chunks) = mpsc::unbounded_channel();
    let get_delay = || hosts.map(|host| faults.lock().round_trips.get(&host).copied());
    let is_cut = || {
        let Faults { isolated_hosts, cut_links, .. } = &*faults.lock();
        isolated_hosts.contains(&hosts[0]) != isolated_hosts.contains(&hosts[1])
            || cut_links.iter().any(|link| hosts.iter().all(|host| link.contains(host)))
    };
    let read = async {
        let (sender, mut buffer) = (sender, vec![0; 1 << 14]);
        while let Ok(length @ 1..) = reader.read(&mut buffer).await {
            let arrival = get_delay().into_iter().max().flatten().map(|d| Instant::now() + d / 2);
            sender.send((arrival, buffer[..length].to_vec())).ok();
        }
    };
    let write = async {
        while let Some((arrival, chunk)) = chunks.recv().await {
            if let Some(arrival) = arrival {
                sleep_until(arrival).await;
            }
            let rate = faults.lock().bytes_per_second;
            if let Some(rate) = rate {
                sleep(Duration::from_secs(chunk.len() as u64) / rate).await;
            }
            while is_cut()
                || chunk.len() > 1400 && faults.lock().small_packet_hosts.contains(&hosts[0])
            {
                sleep(Duration::from_millis(50)).await;
            }
            writer.write_all(&chunk).await.ok();
        }
        writer.shutdown().await.ok();
    };
    tokio::join!(read, write);
}

pub struct FaultyDisk {
    pub host: u64,
    pub disk: Arc<dyn Disk>,
    pub faults: Arc<Mutex<Faults>>,
}

impl Disk for FaultyDisk {
    fn list_files(&self) -> BoxFuture<'_, io::Result<Vec<String>>> {
        self.disk.list_files()
    }

    fn read_file(&self, name: &str) -> BoxFuture<'_, io::Result<Bytes>> {
        self.disk.read_file(name)
    }

    fn append_to_file(
        &self,
        name: &str,
        data: Bytes,
        mode: AppendMode,
    ) -> BoxFuture<'_, io::Result<()>> {
        let (name, start) = (name.to_owned(), Instant::now());
        let get_delay = || self.faults.lock().write_delays.get(&self.host).copied();
        Box::pin(async move {
            while get_delay().is_some_and(|delay| start.elapsed() < delay) {
                sleep(Duration::from_millis(50)).await;
            }
            let must_panic = self.faults.lock().panicking_hosts.remove(&self.host);
            assert!(!must_panic, "an injected panic");
            self.disk.append_to_file(&name, data, mode).await
        })
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> BoxFuture<'_, io::Result<()>> {
        self.disk.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> BoxFuture<'_, io::Result<()>> {
        self.disk.remove_file(name)
    }
}
