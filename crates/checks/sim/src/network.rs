//! A simulated TCP network.
//!
//! The product sees byte streams, so faults appear as they do through TCP. A lost packet delays its
//! stream by a retransmission, and a reset loses whatever was in flight. Streams overtake each
//! other. Duplication is a replay of all that a client once sent, on a new connection.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use shunter_transport::{BoxStream, Listener, Network};
use tokio::sync::mpsc;

use crate::context::Context;
use crate::pipe::{Pipe, SharedPipe, SimulatedStream};

pub type HostId = u64;

const SYN_RETRY_DELAY: Duration = Duration::from_secs(1);
const RETRANSMISSION_MS: std::ops::Range<u64> = 200..2000;
const MAX_RECORDING_BYTES: usize = 1 << 20;
/// The number of recent connections that can be reset or replayed even if they are closed.
const RECENT_CONNECTION_COUNT: usize = 16;

pub fn get_host_address(host: HostId) -> String {
    format!("host{host}:7000")
}

fn parse_host(address: &str) -> Option<HostId> {
    address.strip_prefix("host")?.split_once(':')?.0.parse().ok()
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    pub max_delay_ms: u64,
    pub loss_probability: f64,
}

struct ConnectionRecord {
    address: String,
    to_server: SharedPipe,
    to_client: SharedPipe,
}

#[derive(Default)]
struct State {
    conditions: Conditions,
    /// `(source, target)` pairs between which nothing arrives.
    blocked_links: BTreeSet<(HostId, HostId)>,
    /// Hosts that neither answer nor close their connections.
    powered_off_hosts: BTreeSet<HostId>,
    listeners: BTreeMap<String, mpsc::UnboundedSender<SimulatedStream>>,
    connections: Vec<ConnectionRecord>,
    pipe_count: u64,
    /// The pipes with segments in flight, by id.
    busy_pipes: BTreeMap<u64, SharedPipe>,
}

impl State {
    fn is_link_up(&self, source: HostId, target: HostId) -> bool {
        !self.blocked_links.contains(&(source, target)) && !self.powered_off_hosts.contains(&target)
    }
}

#[derive(Clone)]
pub struct SimulatedNetwork {
    context: Context,
    state: Arc<Mutex<State>>,
}

impl SimulatedNetwork {
    pub fn new(context: Context) -> Self {
        Self { context, state: Arc::default() }
    }

    pub fn attach_host(&self, host: HostId) -> Arc<dyn Network> {
        self.state.lock().powered_off_hosts.remove(&host);
        Arc::new(HostNetwork { network: self.clone(), host })
    }

    pub fn power_off_host(&self, host: HostId) {
        self.state.lock().powered_off_hosts.insert(host);
    }

    pub fn set_conditions(&self, conditions: Conditions) {
        self.state.lock().conditions = conditions;
    }

    pub fn set_blocked_links(&self, links: BTreeSet<(HostId, HostId)>) {
        self.state.lock().blocked_links = links;
    }

    /// Returns the accepting host of each open or recent connection.
    pub fn list_server_hosts(&self) -> Vec<HostId> {
        self.state
            .lock()
            .connections
            .iter()
            .filter_map(|record| parse_host(&record.address))
            .collect()
    }

    /// Resets one direction of a random connection. The other end learns of it when this one closes.
    pub fn reset_connection(&self) {
        let state = self.state.lock();
        let pipes =
            state.connections.iter().flat_map(|record| [&record.to_server, &record.to_client]);
        if let Some(pipe) = self.context.draw_item(pipes) {
            pipe.lock().reset_pipe();
        }
    }

    /// Delivers once more what the client of a random connection has sent so far.
    pub fn replay_connection(&self) {
        let state = self.state.lock();
        let Some(record) = self.context.draw_item(&state.connections) else { return };
        let (address, pipe) = (record.address.clone(), record.to_server.lock());
        let (source, recording) = (pipe.source, pipe.recording.clone());
        drop(pipe);
        drop(state);
        if let (Some(data), Some(client)) = (recording, self.open_connection(source, &address)) {
            // Replies go nowhere, and do not reset the connection.
            let SimulatedStream { outgoing, .. } = &client;
            self.send_segment(outgoing, data.into());
            let incoming = client.incoming.clone();
            drop(client);
            incoming.lock().is_abandoned = false;
        }
    }

    /// Delivers every segment that is due and whose link is up.
    pub fn deliver_segments(&self) {
        let (now_ms, state) = (self.context.get_time_ms(), &mut *self.state.lock());
        let mut busy_pipes = std::mem::take(&mut state.busy_pipes);
        busy_pipes.retain(|_, shared_pipe| {
            let mut pipe = shared_pipe.lock();
            if state.is_link_up(pipe.source, pipe.target) {
                pipe.deliver_segments(now_ms);
            }
            if pipe.is_abandoned
                && !pipe.arrived.is_empty()
                && state.is_link_up(pipe.target, pipe.source)
            {
                pipe.reset_pipe();
            }
            !pipe.in_flight.is_empty()
        });
        state.busy_pipes = busy_pipes;
    }

    /// Breaks the reference cycles through queued streams, at the end of a simulation.
    pub fn clear_state(&self) {
        let state = std::mem::take(&mut *self.state.lock());
        drop(state);
    }

    pub(crate) fn send_segment(&self, shared_pipe: &SharedPipe, data: Bytes) {
        let (mut state, mut pipe) = (self.state.lock(), shared_pipe.lock());
        self.context.add_to_trace((pipe.source, pipe.target, &data));
        let mut delay_ms = self.context.draw_number(0..state.conditions.max_delay_ms + 1);
        if self.context.draw_bool(state.conditions.loss_probability) {
            delay_ms += self.context.draw_log_uniform(RETRANSMISSION_MS);
        }
        pipe.recording.take_if(|recording| recording.len() > MAX_RECORDING_BYTES);
        if let Some(recording) = &mut pipe.recording {
            recording.extend_from_slice(&data);
        }
        state.busy_pipes.insert(pipe.id, shared_pipe.clone());
        pipe.unread_bytes += data.len();
        pipe.in_flight.push_back((self.context.get_time_ms() + delay_ms, data));
    }

    /// Draws no random number: a runtime drops its tasks in an order that is not reproducible.
    pub(crate) fn close_pipe(&self, shared_pipe: &SharedPipe) {
        let (mut state, mut pipe) = (self.state.lock(), shared_pipe.lock());
        if !state.powered_off_hosts.contains(&pipe.source) {
            state.busy_pipes.insert(pipe.id, shared_pipe.clone());
            pipe.in_flight.push_back((0, Bytes::new()));
        }
    }

    /// Returns the client's end, or `None` if nothing listens on `address`.
    fn open_connection(&self, source: HostId, address: &str) -> Option<SimulatedStream> {
        let (target, mut state) = (parse_host(address)?, self.state.lock());
        let listener = state.listeners.get(address).filter(|sender| !sender.is_closed())?.clone();
        let mut create_pipe = |source, target, recording| {
            state.pipe_count += 1;
            Arc::new(Mutex::new(Pipe {
                id: state.pipe_count,
                source,
                target,
                recording,
                ..Pipe::default()
            }))
        };
        let to_server = create_pipe(source, target, Some(Vec::new()));
        let to_client = create_pipe(target, source, None);
        let old_count = state.connections.len().saturating_sub(RECENT_CONNECTION_COUNT);
        let is_closed = |record: &mut ConnectionRecord| record.to_client.lock().is_abandoned;
        state.connections.extract_if(..old_count, is_closed).for_each(drop);
        state.connections.push(ConnectionRecord {
            address: address.to_owned(),
            to_server: to_server.clone(),
            to_client: to_client.clone(),
        });
        drop(state);
        let create_stream =
            |incoming, outgoing| SimulatedStream { network: self.clone(), incoming, outgoing };
        listener.send(create_stream(to_server.clone(), to_client.clone())).ok()?;
        Some(create_stream(to_client, to_server))
    }
}

struct HostNetwork {
    network: SimulatedNetwork,
    host: HostId,
}

impl HostNetwork {
    fn can_exchange_packets(&self, peer: HostId) -> bool {
        let state = self.network.state.lock();
        state.is_link_up(self.host, peer) && state.is_link_up(peer, self.host)
    }
}

impl Network for HostNetwork {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxStream>> {
        Box::pin(async move {
            let peer = parse_host(address).ok_or(io::ErrorKind::AddrNotAvailable)?;
            tokio::time::sleep(Duration::from_millis(1)).await;
            while !self.can_exchange_packets(peer) {
                tokio::time::sleep(SYN_RETRY_DELAY).await;
            }
            let stream = self.network.open_connection(self.host, address);
            Ok(Box::new(stream.ok_or(io::ErrorKind::ConnectionRefused)?) as BoxStream)
        })
    }

    fn listen<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        let (address, (sender, streams)) = (get_host_address(self.host), mpsc::unbounded_channel());
        let _previous = self.network.state.lock().listeners.insert(address.clone(), sender);
        Box::pin(async { Ok(Box::new(HostListener { address, streams }) as Box<dyn Listener>) })
    }
}

struct HostListener {
    address: String,
    streams: mpsc::UnboundedReceiver<SimulatedStream>,
}

impl Listener for HostListener {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<(BoxStream, String)>> {
        Box::pin(async {
            let stream = self.streams.recv().await.ok_or(io::ErrorKind::NotConnected)?;
            let peer_address = get_host_address(stream.incoming.lock().source);
            Ok((Box::new(stream) as BoxStream, peer_address))
        })
    }

    fn get_local_address(&self) -> io::Result<String> {
        Ok(self.address.clone())
    }
}
