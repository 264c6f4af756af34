//! Solves a linear program for the leader, on one thread beside any job.

use std::{io, sync::Arc};

use shunter_ledger::BlobHash;
use shunter_protocol::{
    PROGRAM_HEARTBEAT_INTERVAL, PackedBlob, ProgramProgress, Request, receive_blob_if, send_blob,
};
use shunter_transport::run_blocking;
use tokio::time::sleep;

use crate::{SearchBackend, blob_store::BlobStore, job_tasks::StopOnDrop, memory::measure_memory};

/// The memory of a program and its solvers without the fill of the factors, as a multiple of its blob.
const MEMORY_FACTOR: u64 = 8;

/// An error closes the connection, and the leader then solves the program itself.
pub(crate) async fn solve_program(
    backend: impl SearchBackend,
    blobs: BlobStore,
    id: u64,
    memory_limit_bytes: Option<u64>,
) -> io::Result<()> {
    let (mut connection, boot_id) = blobs.connect_to_leader().await?;
    connection.writer.send(&Request::TakeProgram { boot_id, id }).await?;
    let has_memory = |length: u64| {
        measure_memory(memory_limit_bytes)
            .is_none_or(|usage| usage.get_spare_bytes() >= MEMORY_FACTOR * length)
    };
    let (_, program) = receive_blob_if(&mut connection.reader, has_memory).await?;
    let stop = StopOnDrop(Arc::default());
    let flag = stop.0.clone();
    let mut solve = std::pin::pin!(run_blocking(move || {
        let result = backend.solve_program(program, memory_limit_bytes, flag)?;
        Some(PackedBlob::from_plain(BlobHash::hash_bytes(&result), result))
    }));
    let result = loop {
        tokio::select! {
            biased;
            result = &mut solve => break result.ok_or(io::ErrorKind::OutOfMemory)?,
            // It fails soon after the leader has closed the connection.
            () = sleep(PROGRAM_HEARTBEAT_INTERVAL) => {
                connection.writer.send(&ProgramProgress::Running).await?
            }
        }
    };
    connection.writer.enqueue(&ProgramProgress::Solved)?;
    send_blob(&mut connection.writer, &result).await
}
