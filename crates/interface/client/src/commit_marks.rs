//! Keeps the latest commit marks, with which a leader notices that it has lost acknowledged writes.
//!
//! All clients of one user share a directory, the Python client included. Each mark has its own
//! file, which is removed only after a mark that supersedes it is durable. So a concurrent or
//! paused client can neither lower the stored marks nor block another client.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use parking_lot::Mutex;
use shunter_transport::ClusterId;

const MAX_MARK_BYTES: usize = 1024;
/// Limits the size of the header. Each restore, and each copy of the cluster, adds one mark.
const MAX_MARK_COUNT: usize = 16;
const MAX_LISTING_COUNT: usize = 8;

/// The text `INDEX.TERM_ID.HISTORY_IDS[.KEY_ID.ENDORSEMENT].SIGNATURE`.
#[derive(Clone, PartialEq)]
struct Mark {
    text: String,
    index: u64,
    term_id: String,
    /// The history of the commit, and then its ancestors.
    history_ids: Vec<String>,
    key_id: Option<String>,
    signature: String,
}

impl Mark {
    fn parse_mark(text: &str) -> Option<Self> {
        let is_allowed = |byte: u8| byte.is_ascii_hexdigit() || b".-".contains(&byte);
        if text.len() > MAX_MARK_BYTES || !text.bytes().all(is_allowed) {
            return None;
        }
        let (content, signature) = text.rsplit_once('.')?;
        let mut fields = content.split('.');
        Some(Self {
            text: text.to_owned(),
            index: fields.next()?.parse().ok()?,
            term_id: fields.next()?.to_owned(),
            history_ids: fields.next()?.split('-').map(String::from).collect(),
            key_id: fields.next().map(String::from),
            signature: signature.to_owned(),
        })
    }

    /// Returns whether this mark shows every rollback that `other` shows. Its leader has checked
    /// those of `sent_marks` that have its key and its history.
    fn supersedes_mark(&self, other: &Self, sent_marks: &[String]) -> bool {
        let position = self.history_ids.iter().position(|id| *id == other.history_ids[0]);
        match position.filter(|_| self.key_id == other.key_id) {
            Some(0) => {
                self.index > other.index
                    && (self.term_id == other.term_id || sent_marks.contains(&other.text))
            }
            position => position.is_some(),
        }
    }

    fn is_covered_by(&self, other: &Self) -> bool {
        other == self || other.supersedes_mark(self, &[])
    }
}

pub(crate) struct MarkStore {
    /// Suffice for one process that cannot write the files. The latest is the first.
    received_marks: Mutex<Vec<Mark>>,
    directory: Option<PathBuf>,
    file_prefix: String,
}

impl MarkStore {
    pub fn new(cluster_id: ClusterId) -> Self {
        Self {
            received_marks: Mutex::default(),
            directory: dirs::state_dir().map(|path| path.join("shunter/commit-marks")),
            file_prefix: cluster_id.to_string(),
        }
    }

    /// Returns the marks to send.
    pub fn load_marks(&self) -> Vec<String> {
        let stored_marks = self.read_stored_marks().into_iter().map(|(_, mark)| mark);
        let received_marks = self.received_marks.lock().clone();
        let mut marks = Vec::from_iter(stored_marks.chain(received_marks).map(|mark| mark.text));
        marks.sort();
        marks.dedup();
        marks
    }

    /// Keeps the mark `text`, from the reply to a request with `sent_marks`.
    pub fn save_mark(&self, text: &str, sent_marks: &[String]) {
        let Some(mark) = Mark::parse_mark(text) else { return };
        {
            let mut marks = self.received_marks.lock();
            if !marks.iter().any(|other| mark.is_covered_by(other)) {
                marks.retain(|other| !mark.supersedes_mark(other, sent_marks));
                marks.insert(0, mark.clone());
                marks.truncate(MAX_MARK_COUNT);
            }
        }
        // The request has succeeded, whatever the state of the home directory.
        self.store_mark(&mark, sent_marks).ok();
    }

    fn store_mark(&self, mark: &Mark, sent_marks: &[String]) -> io::Result<()> {
        let Some(directory) = &self.directory else { return Ok(()) };
        let stored_marks = self.read_stored_marks();
        if stored_marks.iter().any(|(_, other)| mark.is_covered_by(other)) {
            return Ok(());
        }
        write_synced_file(
            directory,
            &format!("{}.{}", self.file_prefix, mark.signature),
            &mark.text,
        )?;
        let (superseded, others): (Vec<_>, Vec<_>) =
            stored_marks.iter().partition(|(_, other)| mark.supersedes_mark(other, sent_marks));
        for (path, _) in superseded.into_iter().chain(others.into_iter().skip(MAX_MARK_COUNT - 1)) {
            fs::remove_file(path).ok();
        }
        Ok(())
    }

    /// Returns the latest file first.
    fn read_stored_marks(&self) -> Vec<(PathBuf, Mark)> {
        let mut marks = Vec::new();
        for _ in 0..MAX_LISTING_COUNT {
            marks.clear();
            let mut has_removed_file = false;
            let entries = self.directory.iter().flat_map(fs::read_dir).flatten().flatten();
            for entry in entries {
                if !entry.file_name().as_encoded_bytes().starts_with(self.file_prefix.as_bytes()) {
                    continue;
                }
                match fs::read_to_string(entry.path()) {
                    Ok(text) => marks.extend(Mark::parse_mark(&text).map(|m| (entry.path(), m))),
                    Err(error) => has_removed_file |= error.kind() == io::ErrorKind::NotFound,
                }
            }
            // The mark that has superseded a removed one may be newer than the listing.
            if !has_removed_file {
                break;
            }
        }
        marks.sort_by_cached_key(|(path, _)| {
            std::cmp::Reverse(path.metadata().and_then(|metadata| metadata.modified()).ok())
        });
        marks
    }
}

fn write_synced_file(directory: &Path, file_name: &str, text: &str) -> io::Result<()> {
    let missing_count = directory.ancestors().take_while(|path| !path.exists()).count();
    fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist(directory.join(file_name))?;
    for path in directory.ancestors().take(missing_count + 1) {
        // Some file systems cannot sync a directory.
        File::open(path).and_then(|directory| directory.sync_all()).ok();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_store(directory: &Path) -> MarkStore {
        MarkStore { directory: Some(directory.join("marks")), ..MarkStore::new(ClusterId(7)) }
    }

    #[test]
    fn mark_replaces_only_the_marks_that_it_supersedes() {
        let stored_mark = "10.a.c1-c0.e1.0.51";
        for (mark, is_sent, expected) in [
            ("11.a.c1-c0.e1.0.52", false, [false, true]),
            ("9.a.c1-c0.e1.0.52", false, [true, false]),
            ("11.b.c1-c0.e1.0.52", true, [false, true]),
            ("11.b.c1-c0.e1.0.52", false, [true, true]),
            ("11.a.c1-c0.e2.0.52", true, [true, true]),
            ("11.b.c2-c0.e1.0.52", true, [true, true]),
            ("2.b.c2-c1-c0.e1.0.52", false, [false, true]),
            ("2.b.c2-c1-c0.e2.0.52", true, [true, true]),
            ("11.a.c1-c0.e1.0./52", true, [true, false]),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let store = create_store(directory.path());
            store.save_mark(stored_mark, &[]);
            store.save_mark(mark, &if is_sent { store.load_marks() } else { Vec::new() });
            for marks in [store.load_marks(), create_store(directory.path()).load_marks()] {
                let actual = [stored_mark, mark].map(|text| marks.contains(&text.to_owned()));
                assert_eq!(actual, expected, "{mark}");
            }
        }
    }

    #[test]
    fn file_of_an_earlier_release_is_read_unless_it_is_damaged() {
        let directory = tempfile::tempdir().unwrap();
        let store = create_store(directory.path());
        store.save_mark("10.a.c0.e1.0.51", &[]);
        let path = directory.path().join("marks").join(ClusterId(7).to_string());
        fs::write(&path, "12.a.c0.52").unwrap();
        assert_eq!(store.load_marks(), ["10.a.c0.e1.0.51", "12.a.c0.52"]);
        fs::write(&path, "\0\n").unwrap();
        assert_eq!(store.load_marks(), ["10.a.c0.e1.0.51"]);
    }

    #[test]
    fn received_mark_outlasts_the_damage_of_its_file() {
        let directory = tempfile::tempdir().unwrap();
        let store = create_store(directory.path());
        store.save_mark("10.a.c0.e1.0.51", &[]);
        let [(path, _)] = &store.read_stored_marks()[..] else { panic!("expected one file") };
        fs::write(path, "\0\n").unwrap();
        assert!(create_store(directory.path()).load_marks().is_empty());
        assert_eq!(store.load_marks(), ["10.a.c0.e1.0.51"]);
        store.save_mark("10.a.c0.e1.0.51", &store.load_marks());
        assert_eq!(create_store(directory.path()).load_marks(), ["10.a.c0.e1.0.51"]);
    }

    #[test]
    fn mark_count_is_limited() {
        let directory = tempfile::tempdir().unwrap();
        let store = create_store(directory.path());
        for history_id in 0..2 * MAX_MARK_COUNT {
            store.save_mark(&format!("1.a.{history_id}.e1.0.{history_id}"), &[]);
        }
        assert_eq!(store.read_stored_marks().len(), MAX_MARK_COUNT);
        assert_eq!(store.received_marks.lock().len(), MAX_MARK_COUNT);
    }
}
