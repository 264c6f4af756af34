//! Accepts the connections of other workers.

use std::{io, sync::Arc, time::Duration};

use shunter_protocol::Request;
use shunter_transport::{Acceptor, Connection};
use tokio::{
    sync::{Semaphore, mpsc},
    task::JoinSet,
    time::timeout,
};

use super::IncomingLink;
use crate::blob_store::BlobStore;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_REQUEST_COUNT: usize = 256;
const MAX_TRANSFER_COUNT: usize = 16;

pub(crate) async fn serve_peers(
    mut acceptor: Acceptor,
    blobs: BlobStore,
    links: mpsc::Sender<IncomingLink>,
) {
    let (mut requests, transfers) = (JoinSet::new(), Arc::new(Semaphore::new(MAX_TRANSFER_COUNT)));
    loop {
        tokio::select! {
            biased;
            Some(_) = requests.join_next() => {}
            connection = acceptor.accept(), if requests.len() < MAX_REQUEST_COUNT => {
                requests.spawn(serve_request(connection, blobs.clone(), transfers.clone(), links.clone()));
            }
        }
    }
}

async fn serve_request(
    mut connection: Connection,
    blobs: BlobStore,
    transfers: Arc<Semaphore>,
    links: mpsc::Sender<IncomingLink>,
) -> io::Result<()> {
    match timeout(REQUEST_TIMEOUT, connection.reader.receive()).await?? {
        Request::FetchBlob(hash) => {
            let _permit = transfers.acquire().await;
            blobs.serve_blob(hash, connection).await?;
        }
        Request::OpenLink { scope, sender, recipient } => {
            _ = links.send(IncomingLink { scope, sender, recipient, connection }).await;
        }
        _ => {}
    }
    Ok(())
}
