//! The socket interface, and its TCP implementation.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::Duration;

use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Every worker reconnects at once after a failover. The kernel caps this at `somaxconn`.
const LISTEN_BACKLOG: u32 = 16_384;
/// No connection gets one of the last descriptors under the limit, so that a replica can still open
/// its log.
const FILE_RESERVE: u64 = 48;
/// Incoming connections, which need no credentials, leave this many more for outgoing ones.
const CONNECT_RESERVE: u64 = 16;
/// Between the attempts on the addresses of one host name, as in RFC 8305.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// An ordered, reliable byte stream.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

pub type BoxStream = Box<dyn Stream>;

/// A source of sockets. Addresses have the form `HOST:PORT`.
pub trait Network: Send + Sync + 'static {
    /// Connects to `address`, whose host name is resolved on every call.
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxStream>>;

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>>;
}

/// A bound socket. Dropping it releases the address.
pub trait Listener: Send {
    /// Returns the next stream and the address of its peer. Cancel safe.
    fn accept(&mut self) -> BoxFuture<'_, io::Result<(BoxStream, String)>>;

    /// Returns the bound address, with the chosen port if port 0 was requested.
    fn get_local_address(&self) -> io::Result<String>;
}

/// The operating system's TCP, with Nagle's algorithm disabled.
pub struct TcpNetwork;

impl Network for TcpNetwork {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxStream>> {
        Box::pin(async move {
            let stream = connect_to_any(tokio::net::lookup_host(address).await?.collect()).await?;
            configure_stream(stream, FILE_RESERVE)
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(async move {
            let resolved = tokio::net::lookup_host(address).await?.next();
            let resolved = resolved.ok_or(io::ErrorKind::AddrNotAvailable)?;
            let socket =
                if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(resolved)?;
            Ok(Box::new(socket.listen(LISTEN_BACKLOG)?) as Box<dyn Listener>)
        })
    }
}

impl Listener for TcpListener {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<(BoxStream, String)>> {
        Box::pin(async move {
            let (stream, peer_address) = TcpListener::accept(self).await?;
            Ok((
                configure_stream(stream, FILE_RESERVE + CONNECT_RESERVE)?,
                peer_address.to_string(),
            ))
        })
    }

    fn get_local_address(&self) -> io::Result<String> {
        Ok(self.local_addr()?.to_string())
    }
}

/// The attempts overlap, so that an address which drops packets does not use up the caller's timeout.
async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut attempts, mut last_error) =
        (FuturesUnordered::new(), io::ErrorKind::AddrNotAvailable.into());
    let mut addresses = addresses.into_iter();
    loop {
        attempts.extend(addresses.next().map(TcpStream::connect));
        match tokio::time::timeout(ATTEMPT_DELAY, attempts.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

/// Closes `stream` if it has one of the last `reserved_count` descriptors, or of the last half under
/// a very low limit. The kernel assigns the lowest free descriptor, so all below it are in use.
fn configure_stream(stream: TcpStream, reserved_count: u64) -> io::Result<BoxStream> {
    if let Some(limit) = getrlimit(Resource::Nofile).current
        && stream.as_raw_fd() as u64 >= limit - reserved_count.min(limit / 2)
    {
        return Err(io::Error::other(format!(
            "connections have used up the limit of {limit} open files"
        )));
    }
    stream.set_nodelay(true)?;
    Ok(Box::new(stream))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn address_that_drops_packets_does_not_hide_the_next_one() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let silent = socket.listen(0).unwrap();
        // The kernel drops further requests while this connection fills the backlog.
        let _pending = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        let live = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [&silent, &live].map(|listener| listener.local_addr().unwrap());
        let attempt =
            tokio::time::timeout(Duration::from_secs(60), connect_to_any(addresses.into()));
        assert_eq!(attempt.await.unwrap().unwrap().peer_addr().unwrap(), addresses[1]);
    }
}
