//! Lets the consecutive reads of one client request share one confirmation by a quorum.
//!
//! Once a read or a proposal of a request is confirmed, the applied state includes everything that
//! was acknowledged before the request began. So its later reads are linearizable without a quorum,
//! whatever the clock says. The time limit only keeps the detection of a lost quorum prompt.
//!
//! The scope also owns the space guards and the pins of the blobs that the request has stored.

use std::cell::{Cell, RefCell};

use tokio::time::Instant;

use crate::blob_store::BlobReference;
use crate::node::Node;
use crate::space_check::SpaceGuard;

tokio::task_local! {
    static CONFIRMED_AT: Cell<Option<Instant>>;
    static SPACE_GUARDS: RefCell<Vec<SpaceGuard>>;
    static BLOB_PINS: RefCell<Vec<BlobReference>>;
}

/// Runs `request`, which must serve one client request on one replica. A read that follows a
/// confirmation of the same request within one round trip does not ask the quorum again.
pub async fn run_in_request_scope<T>(request: impl Future<Output = T>) -> T {
    CONFIRMED_AT
        .scope(
            Cell::new(None),
            SPACE_GUARDS.scope(RefCell::default(), BLOB_PINS.scope(RefCell::default(), request)),
        )
        .await
}

pub(crate) fn is_in_request_scope() -> bool {
    BLOB_PINS.try_with(|_| ()).is_ok()
}

/// Keeps `reference` until the current request ends, if there is one. The commit of the same blob
/// by another request can end its retention.
pub(crate) fn add_blob_pin(reference: BlobReference) {
    BLOB_PINS.try_with(|pins| pins.borrow_mut().push(reference)).ok();
}

/// Keeps `guard` until the current request ends or is abandoned. Returns false outside a request.
pub(crate) fn add_space_guard(guard: SpaceGuard) -> bool {
    SPACE_GUARDS.try_with(|guards| guards.borrow_mut().push(guard)).is_ok()
}

pub(crate) fn record_confirmation() {
    CONFIRMED_AT.try_with(|time| time.set(Some(Instant::now()))).ok();
}

pub(crate) fn has_recent_confirmation(node: &Node) -> bool {
    let confirmed_at = CONFIRMED_AT.try_with(Cell::get).ok().flatten();
    confirmed_at.is_some_and(|time| time.elapsed() < node.round_trips.get_maximum())
        && node.leadership.borrow().is_leader
}
