//! The Raft log: read from memory, written to one append-only file with group commit.
//!
//! A new snapshot replaces the whole file atomically, which is also how the log is compacted.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};
use parking_lot::Mutex;
use shunter_defects::{Defect, is_enabled};
use shunter_transport::run_blocking;
use tokio::sync::{Notify, oneshot};

use crate::admission::Admissions;
use crate::disk::{AppendMode, Disk, replace_file};
use crate::log_format::{
    Identity, LOG_END_FILE_NAME, LOG_FILE_NAME, decode_log_end, encode_frame, encode_log,
};
use crate::log_image::{LogImage, Record};
use crate::types::{Entry, LogId, Snapshot, Types, Vote, estimate_entry_bytes};

/// A replication request ends with the entry that reaches this size.
const MAX_BATCH_BYTES: usize = 2 << 20;

/// The changes that the next write makes durable.
#[derive(Default)]
struct PendingWrite {
    records: Vec<Record>,
    is_rewrite: bool,
    on_durable: Vec<Box<dyn FnOnce() + Send>>,
}

#[derive(Default)]
struct LogMemory {
    image: LogImage,
    /// The last entry that is no longer in `image`. It needs no record: Raft purges only what a
    /// durable snapshot covers, and the file holds exactly the entries after its snapshot.
    last_purged_log_id: Option<LogId>,
    pending: PendingWrite,
    is_closed: bool,
    is_saving_vote: bool,
    bytes_since_snapshot: u64,
    /// The newest appended membership entry, until its commit is recorded.
    uncommitted_membership: Option<LogId>,
    /// [`LogImage::has_single_voter`], which is too slow to compute for each write.
    has_single_voter: bool,
}

impl LogMemory {
    fn add_record(&mut self, record: Record) {
        let mut may_change_voters = matches!(record, Record::TruncateAfter(_));
        if let Record::Append(entry) = &record {
            self.bytes_since_snapshot += estimate_entry_bytes(entry) as u64;
            if matches!(entry.payload, EntryPayload::Membership(_)) {
                (self.uncommitted_membership, may_change_voters) = (Some(entry.log_id), true);
            }
        }
        self.pending.records.push(record.clone());
        self.image.apply_record(record);
        if may_change_voters {
            self.has_single_voter = self.image.has_single_voter();
        }
    }

    /// Replaces the snapshot. Entries that do not connect to it are obsolete and are dropped.
    fn set_snapshot(&mut self, snapshot: Snapshot) {
        let last_log_id = snapshot.meta.last_log_id;
        if last_log_id > self.last_purged_log_id
            && !last_log_id.is_some_and(|log_id| self.image.contains_log_id(log_id))
        {
            self.image.entries.clear();
            self.last_purged_log_id = last_log_id;
        }
        self.image.set_snapshot(snapshot);
        self.has_single_voter = self.image.has_single_voter();
        let later_entries =
            self.image.entries.range(self.image.count_entries_through(last_log_id)..);
        self.bytes_since_snapshot = later_entries.map(estimate_entry_bytes).sum::<usize>() as u64;
        self.pending.is_rewrite = true;
    }
}

#[derive(Clone, Default)]
pub(crate) struct LogStore {
    memory: Arc<Mutex<LogMemory>>,
    write_request: Arc<Notify>,
}

impl LogStore {
    pub fn with_image<T>(&self, read: impl FnOnce(&LogImage) -> T) -> T {
        read(&self.memory.lock().image)
    }

    pub fn is_saving_vote(&self) -> bool {
        self.memory.lock().is_saving_vote
    }

    pub fn get_admissions(&self) -> Admissions {
        self.with_image(|image| image.admissions.clone())
    }

    /// The result is durable before any entry that is appended later.
    pub fn merge_admissions(&self, admissions: &Admissions) {
        let mut memory = self.memory.lock();
        if !memory.image.admissions.includes_all(admissions) {
            memory.add_record(Record::MergeAdmissions(admissions.clone()));
        }
    }

    /// Replaces the contents, and keeps the admissions of the new history. The next write replaces
    /// the file. Only valid before Raft runs.
    pub fn replace_image(&self, mut image: LogImage) {
        let mut memory = self.memory.lock();
        image.admissions.merge_from(&memory.image.admissions);
        image.admissions.retain_history(image.history.get_id());
        memory.has_single_voter = image.has_single_voter();
        let entry_bytes = image.entries.iter().map(estimate_entry_bytes);
        memory.bytes_since_snapshot = entry_bytes.sum::<usize>() as u64;
        memory.last_purged_log_id = image.get_snapshot_log_id();
        memory.image = image;
        memory.pending.is_rewrite = true;
    }

    /// Stores `snapshot` durably, unless the current one is at least as recent.
    pub async fn save_snapshot(&self, snapshot: Snapshot) -> io::Result<()> {
        {
            let mut memory = self.memory.lock();
            if snapshot.meta.last_log_id > memory.image.get_snapshot_log_id() {
                memory.set_snapshot(snapshot);
            }
        }
        self.flush_log().await
    }

    pub fn get_bytes_since_snapshot(&self) -> u64 {
        self.memory.lock().bytes_since_snapshot
    }

    /// Returns once every earlier change is durable. Never succeeds after a disk error.
    pub async fn flush_log(&self) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.request_write(move || sender.send(()).unwrap_or(()));
        receiver.await.map_err(|_| io::Error::other("the log writer has stopped"))
    }

    fn request_write(&self, on_durable: impl FnOnce() + Send + 'static) {
        let mut memory = self.memory.lock();
        if !memory.is_closed {
            memory.pending.on_durable.push(Box::new(on_durable));
            self.write_request.notify_one();
        }
    }

    /// Writes one batch at a time, until a disk error.
    pub async fn write_batches(&self, disk: &dyn Disk, identity: Identity) -> io::Result<()> {
        let mut saved_end = match disk.read_file(LOG_END_FILE_NAME).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            file => decode_log_end(&file?)?.flatten(),
        };
        loop {
            self.write_request.notified().await;
            let (pending, image, end, has_single_voter) = {
                let mut memory = self.memory.lock();
                let pending = std::mem::take(&mut memory.pending);
                let image = pending.is_rewrite.then(|| memory.image.copy_compacted());
                (pending, image, memory.image.get_last_log_id(), memory.has_single_voter)
            };
            let replace_end = || replace_file(disk, LOG_END_FILE_NAME, encode_frame(&end).into());
            // After a crash, a log that ends before the recorded entry would count as damaged.
            if end < saved_end {
                replace_end().await?;
            }
            if let Some(image) = image {
                let file = run_blocking(move || encode_log(identity, &image)).await;
                replace_file(disk, LOG_FILE_NAME, file.into()).await?;
                replace_end().await?;
            } else if !pending.records.is_empty() {
                let mode = AppendMode { is_new: false, is_synced: !is_enabled(Defect::SkipFsync) };
                let frame = encode_frame(&pending.records);
                disk.append_to_file(LOG_FILE_NAME, frame.into(), mode).await?;
                if end > saved_end {
                    let mode = AppendMode { is_synced: mode.is_synced && has_single_voter, ..mode };
                    disk.append_to_file(LOG_END_FILE_NAME, encode_frame(&end).into(), mode).await?;
                }
            }
            saved_end = end;
            pending.on_durable.into_iter().for_each(|callback| callback());
        }
    }

    /// Fails every current and later [`Self::flush_log`].
    pub fn close_log(&self) {
        let mut memory = self.memory.lock();
        memory.is_closed = true;
        memory.pending.on_durable.clear();
    }

    fn copy_entries(&self, range: impl RangeBounds<u64>, max_bytes: usize) -> Vec<Entry> {
        let start = match range.start_bound() {
            Bound::Included(index) => *index,
            Bound::Excluded(index) => index + 1,
            Bound::Unbounded => 0,
        };
        let entries = &self.memory.lock().image.entries;
        let mut total_bytes = 0;
        let is_selected = |entry: &&Entry| {
            let has_room = total_bytes < max_bytes;
            total_bytes += estimate_entry_bytes(entry);
            has_room && range.contains(&entry.log_id.index)
        };
        let position = entries.partition_point(|entry| entry.log_id.index < start);
        entries.range(position..).take_while(is_selected).cloned().collect()
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        Ok(self.copy_entries(range, usize::MAX))
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        Ok(self.copy_entries(start..end, MAX_BATCH_BYTES))
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.with_image(|image| image.vote))
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let LogMemory { image, last_purged_log_id, .. } = &*self.memory.lock();
        Ok(LogState {
            last_purged_log_id: *last_purged_log_id,
            last_log_id: image.get_last_log_id().max(*last_purged_log_id),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.memory.lock().add_record(Record::SetVote(*vote));
        self.memory.lock().is_saving_vote = true;
        let result = self.flush_log().await;
        self.memory.lock().is_saving_vote = false;
        result
    }

    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        let mut memory = self.memory.lock();
        memory.add_record(Record::SetCommitted(committed));
        // The record normally waits for the next append. But until a membership is known to be
        // committed, the recovery barrier also waits for the replicas that it removed.
        if memory.uncommitted_membership.take_if(|log_id| Some(*log_id) <= committed).is_some() {
            memory.has_single_voter = memory.image.has_single_voter();
            self.write_request.notify_one();
        }
        Ok(())
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        Ok(self.with_image(|image| image.committed.min(image.get_last_log_id())))
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        let mut memory = self.memory.lock();
        entries.into_iter().for_each(|entry| memory.add_record(Record::Append(entry)));
        drop(memory);
        self.request_write(|| callback.io_completed(Ok(())));
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let mut memory = self.memory.lock();
        let committed = memory.image.committed.min(memory.image.get_last_log_id());
        if let Some(LogId { index, .. }) = committed
            && last_log_id.is_none_or(|last| last.index < index)
        {
            return Err(io::Error::other(format!("the leader lacks the committed entry {index}")));
        }
        memory.add_record(Record::TruncateAfter(last_log_id));
        Ok(())
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        let LogMemory { image, last_purged_log_id, .. } = &mut *self.memory.lock();
        *last_purged_log_id = Some(log_id).max(*last_purged_log_id);
        image.entries.drain(..image.count_entries_through(Some(log_id)));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::blob_store::BlobReference;
    use crate::types::{SnapshotMeta, create_log_id};

    #[test]
    fn entries_after_a_snapshot_count_towards_the_next_one() {
        let create_entry =
            |index| Entry { log_id: create_log_id(1, 1, index), payload: EntryPayload::Blank };
        let mut memory = LogMemory::default();
        (0..10).for_each(|index| memory.add_record(Record::Append(create_entry(index))));
        let meta = SnapshotMeta { last_log_id: Some(create_log_id(1, 1, 2)), ..Default::default() };
        memory.set_snapshot(Snapshot {
            meta,
            state: BlobReference::new([0; 32]),
            blobs: Vec::new(),
            term_starts: Default::default(),
        });
        assert_eq!(memory.bytes_since_snapshot, 7 * estimate_entry_bytes(&create_entry(0)) as u64);
    }
}
