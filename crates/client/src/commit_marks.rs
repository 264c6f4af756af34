//! Keeps the latest commit mark, with which a leader notices that it has lost acknowledged writes.
//!
//! All clients of one user share a file for each cluster, the Python client included.

use std::{
    fs, io,
    io::Write,
    path::{Path, PathBuf},
};

use parking_lot::Mutex;
use shunter_transport::ClusterId;

const MAX_MARK_BYTES: usize = 1024;

pub(crate) struct MarkStore {
    /// Suffices for one process that cannot write the file.
    latest_mark: Mutex<Option<String>>,
    path: Option<PathBuf>,
}

impl MarkStore {
    pub fn new(cluster_id: ClusterId) -> Self {
        let path =
            dirs::state_dir().map(|path| path.join(format!("shunter/commit-marks/{cluster_id}")));
        Self { latest_mark: Mutex::default(), path }
    }

    /// Returns the marks to send. Only the leader can order them.
    pub fn load_marks(&self) -> Vec<String> {
        let stored_mark = self.path.as_deref().and_then(read_mark);
        let mut marks =
            Vec::from_iter(self.latest_mark.lock().clone().into_iter().chain(stored_mark));
        marks.dedup();
        marks
    }

    /// Keeps `mark`, from the reply to a request with `sent_marks`, unless a later one has arrived.
    pub fn save_mark(&self, mark: &str, sent_marks: &[String]) {
        let is_outdated = |other: &String| {
            other != mark && (sent_marks.contains(other) || parse_index(other) < parse_index(mark))
        };
        let mut latest_mark = self.latest_mark.lock();
        if latest_mark.as_ref().is_none_or(is_outdated) {
            *latest_mark = Some(mark.to_owned());
        }
        if let Some(path) = &self.path
            && read_mark(path).as_ref().is_none_or(is_outdated)
        {
            // The request has succeeded, whatever the state of the home directory.
            write_mark(path, mark).ok();
        }
    }
}

fn parse_index(mark: &str) -> Option<u64> {
    mark.split_once('.')?.0.parse().ok()
}

fn read_mark(path: &Path) -> Option<String> {
    let is_header_value = |text: &String| {
        text.len() <= MAX_MARK_BYTES && text.bytes().all(|byte| byte.is_ascii_graphic())
    };
    fs::read_to_string(path).ok().filter(is_header_value)
}

/// Does not sync, which would delay every request.
fn write_mark(path: &Path, mark: &str) -> io::Result<()> {
    let directory = path.parent().expect("the path ends with a file name");
    fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(mark.as_bytes())?;
    Ok(file.persist(path).map(drop)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_reply_replaces_only_the_marks_that_its_leader_has_checked() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("marks/cluster");
        let create_store = || MarkStore { latest_mark: Mutex::default(), path: Some(path.clone()) };
        let (first, second) = (create_store(), create_store());
        first.save_mark("10.a", &[]);
        second.save_mark("9.a", &[]);
        assert_eq!(second.load_marks(), ["9.a", "10.a"]);
        second.save_mark("2.b", &second.load_marks());
        assert_eq!(create_store().load_marks(), ["2.b"]);
        fs::write(&path, "\0\n").unwrap();
        assert_eq!(first.load_marks(), ["10.a"]);
    }
}
