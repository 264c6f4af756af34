//! A network inside one process, for the embedded solver.

use std::collections::BTreeMap;
use std::io;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::{BoxStream, Listener, Network};

const PIPE_CAPACITY_BYTES: usize = 1 << 20;
const BACKLOG: usize = 1024;

/// Connects tasks of one process through in-memory pipes. Any string is an address.
#[derive(Default)]
pub struct MemoryNetwork {
    listeners: Mutex<BTreeMap<String, mpsc::Sender<BoxStream>>>,
}

struct MemoryListener {
    address: String,
    streams: mpsc::Receiver<BoxStream>,
}

impl Network for MemoryNetwork {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxStream>> {
        Box::pin(async move {
            let listener = self.listeners.lock().get(address).cloned();
            let listener = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
            let (client, server) = tokio::io::duplex(PIPE_CAPACITY_BYTES);
            listener.send(Box::new(server)).await.map_err(|_| io::ErrorKind::ConnectionRefused)?;
            Ok(Box::new(client) as BoxStream)
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(async move {
            let mut listeners = self.listeners.lock();
            if listeners.get(address).is_some_and(|sender| !sender.is_closed()) {
                return Err(io::ErrorKind::AddrInUse.into());
            }
            let (sender, streams) = mpsc::channel(BACKLOG);
            listeners.insert(address.to_owned(), sender);
            Ok(Box::new(MemoryListener { address: address.to_owned(), streams })
                as Box<dyn Listener>)
        })
    }
}

impl Listener for MemoryListener {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<(BoxStream, String)>> {
        Box::pin(async move {
            let stream = self.streams.recv().await.ok_or(io::ErrorKind::NotConnected)?;
            Ok((stream, "memory:0".to_owned()))
        })
    }

    fn get_local_address(&self) -> io::Result<String> {
        Ok(self.address.clone())
    }
}
