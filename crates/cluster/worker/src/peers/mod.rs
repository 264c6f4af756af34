//! Keeps a link to each neighbour of the topology. The session decides what the links carry.

mod link;
mod server;

use std::collections::BTreeMap;

use futures::{
    StreamExt,
    stream::{self, BoxStream, SelectAll},
};
use shunter_protocol::{LinkScope, Neighbour, PeerId, PeerMessage, Request, TaskMessage};
use shunter_transport::{Connection, Endpoint};
use tokio::{sync::mpsc, task::JoinSet, time::Instant};

use link::{ConnectionSource, LinkTask, QueuedMessage};
pub(crate) use server::serve_peers;

/// A connection that began with [`Request::OpenLink`].
pub(crate) struct IncomingLink {
    pub scope: LinkScope,
    pub sender: PeerId,
    pub recipient: PeerId,
    pub connection: Connection,
}

pub(crate) enum LinkEvent {
    Opened,
    Received(PeerMessage),
    /// Also ends a failed attempt to open the link.
    Closed {
        is_timeout: bool,
    },
    /// The link closed before it had written this message.
    Unsent(TaskMessage),
}

struct Link {
    /// Tells its events from those of an earlier link to the same peer.
    serial: u64,
    address: Option<String>,
    /// The senders' limits on unsent bytes bound it.
    queue: mpsc::UnboundedSender<QueuedMessage>,
    connections: mpsc::Sender<Connection>,
}

pub(crate) struct PeerLinks {
    endpoint: Endpoint,
    own_id: PeerId,
    scope: Option<LinkScope>,
    links: BTreeMap<PeerId, Link>,
    next_serial: u64,
    tasks: JoinSet<()>,
    events: SelectAll<BoxStream<'static, (PeerId, u64, LinkEvent)>>,
}

impl PeerLinks {
    pub fn new(endpoint: Endpoint, own_id: PeerId) -> Self {
        let (links, tasks, events) = Default::default();
        Self { endpoint, own_id, scope: None, links, next_serial: 0, tasks, events }
    }

    /// Also discards the events of the links.
    pub fn close_links(&mut self) {
        *self = Self::new(self.endpoint.clone(), self.own_id);
    }

    /// `scope` changes only after [`Self::close_links`].
    pub fn set_neighbours(&mut self, scope: LinkScope, neighbours: &[Neighbour]) {
        self.scope = Some(scope);
        while self.tasks.try_join_next().is_some() {}
        let mut previous_links = std::mem::take(&mut self.links);
        for neighbour in neighbours {
            let link = (previous_links.remove(&neighbour.id))
                .filter(|link| link.address == neighbour.address)
                .unwrap_or_else(|| self.start_link(scope, neighbour));
            self.links.insert(neighbour.id, link);
        }
    }

    /// Closes the connection unless it is from a neighbour.
    pub fn accept_link(&self, incoming: IncomingLink) {
        if (Some(incoming.scope), incoming.recipient) == (self.scope, self.own_id)
            && let Some(link) = self.links.get(&incoming.sender)
        {
            _ = link.connections.try_send(incoming.connection);
        }
    }

    pub fn send_message(&self, peer: PeerId, message: PeerMessage, now: Instant) {
        self.links.get(&peer).map(|link| link.queue.send((now, message)));
    }

    /// Returns `None` without any link. Cancel safe.
    pub async fn receive_event(&mut self) -> Option<(PeerId, LinkEvent)> {
        loop {
            let (peer, serial, event) = self.events.next().await?;
            let is_current = self.links.get(&peer).is_some_and(|link| link.serial == serial);
            if is_current || matches!(event, LinkEvent::Received(_) | LinkEvent::Unsent(_)) {
                return Some((peer, event));
            }
        }
    }

    fn start_link(&mut self, scope: LinkScope, neighbour: &Neighbour) -> Link {
        let (peer, serial) = (neighbour.id, self.next_serial);
        self.next_serial += 1;
        let (queue_sender, queue) = mpsc::unbounded_channel();
        let (events, mut event_receiver) = mpsc::unbounded_channel();
        let (connections, connection_receiver) = mpsc::channel(1);
        let source = match neighbour.address.clone() {
            Some(address) => ConnectionSource::Dial {
                endpoint: self.endpoint.clone(),
                address,
                request: Request::OpenLink { scope, sender: self.own_id, recipient: peer },
            },
            None => ConnectionSource::Accept(connection_receiver),
        };
        self.tasks.spawn(LinkTask { peer, source, queue, events }.run_link());
        let events = stream::poll_fn(move |context| event_receiver.poll_recv(context));
        self.events.push(events.map(move |event| (peer, serial, event)).boxed());
        Link { serial, address: neighbour.address.clone(), queue: queue_sender, connections }
    }
}
