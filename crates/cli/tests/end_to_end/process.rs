//! Runs the binary in a temporary directory.

use std::{
    path::PathBuf,
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// Only a hang reaches this timeout.
const TIMEOUT: Duration = Duration::from_secs(120);

/// The working directory of a test's commands, so that they can use relative paths.
pub struct Sandbox {
    directory: tempfile::TempDir,
    pub cluster_file: Option<&'static str>,
}

#[derive(Debug)]
pub struct Outcome {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

/// A child that is stopped when the test ends.
pub struct Process(Option<Child>);

impl Sandbox {
    pub fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir(directory.path().join("tmp")).unwrap();
        Self { directory, cluster_file: None }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_file(&self, name: &str, text: &str) {
        std::fs::write(self.get_path(name), text).unwrap();
    }

    pub fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub fn build_command(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.current_dir(&self.directory).env_remove("SHUNTER_CLUSTER");
        command.env("TMPDIR", self.get_path("tmp")).env("XDG_CACHE_HOME", self.get_path("cache"));
        command.envs(self.cluster_file.map(|name| ("SHUNTER_CLUSTER", self.get_path(name))));
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    /// Starts `shunter ARGUMENTS`, which are split as a shell splits them.
    pub fn spawn_command(&self, arguments: &str) -> Process {
        let mut command = self.build_command(env!("CARGO_BIN_EXE_shunter"));
        Process::spawn(command.args(shlex::split(arguments).unwrap()))
    }

    /// Starts a node, whose output could fill a pipe.
    pub fn spawn_node(&self, arguments: &str) -> Process {
        let mut command = self.build_command(env!("CARGO_BIN_EXE_shunter"));
        command.args(shlex::split(arguments).unwrap()).stdout(Stdio::null()).stderr(Stdio::null());
        Process::spawn(&mut command)
    }

    pub fn run_command(&self, arguments: &str) -> Outcome {
        self.spawn_command(arguments).wait_for_exit()
    }

    /// Runs a command that must succeed, and returns its JSON.
    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        self.run_command(&format!("{arguments} --json")).expect_json(0)
    }

    /// Runs a command that must fail with `exit_code` and `error`, and returns the message.
    #[track_caller]
    pub fn expect_error(&self, arguments: &str, exit_code: i32, error: &str) -> String {
        let body = self.run_command(&format!("{arguments} --json")).expect_json(exit_code);
        assert_eq!(body["error"], error, "{body}");
        body["message"].as_str().unwrap().to_owned()
    }

    /// Returns the status of `job_id` as soon as it satisfies `condition`.
    #[track_caller]
    pub fn wait_for_status(&self, job_id: &str, condition: impl Fn(&Value) -> bool) -> Value {
        wait_until("the job's status", || {
            let outcome = self.run_command(&format!("status {job_id} --json"));
            (outcome.exit_code == Some(0)).then(|| outcome.expect_json(0)).filter(&condition)
        })
    }
}

impl Outcome {
    #[track_caller]
    pub fn expect_json(&self, exit_code: i32) -> Value {
        assert_eq!(self.exit_code, Some(exit_code), "{self:?}");
        serde_json::from_str(&self.stdout).unwrap_or_else(|error| panic!("{error}: {self:?}"))
    }
}

impl Process {
    pub fn spawn(command: &mut Command) -> Self {
        Self(Some(command.spawn().unwrap()))
    }

    pub fn get_pid(&self) -> u32 {
        self.0.as_ref().unwrap().id()
    }

    pub fn is_running(&mut self) -> bool {
        self.0.as_mut().unwrap().try_wait().unwrap().is_none()
    }

    pub fn stop_with(self, signal: Signal) -> Outcome {
        send_signal(self.get_pid(), signal);
        self.wait_for_exit()
    }

    pub fn wait_for_exit(mut self) -> Outcome {
        let (child, (sender, receiver)) = (self.0.take().unwrap(), std::sync::mpsc::channel());
        let pid = child.id();
        std::thread::spawn(move || sender.send(child.wait_with_output().unwrap()));
        let output = receiver.recv_timeout(TIMEOUT).unwrap_or_else(|_| {
            send_signal(pid, Signal::KILL);
            panic!("the command did not exit: {:?}", receiver.recv())
        });
        Outcome {
            exit_code: output.status.code(),
            stdout: String::from_utf8(output.stdout).unwrap(),
            stderr: String::from_utf8(output.stderr).unwrap(),
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if self.0.is_some() && self.is_running() {
            send_signal(self.get_pid(), Signal::CONT);
            Self(self.0.take()).stop_with(Signal::TERM);
        }
    }
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
    // The other threads keep running until the one that receives SIGSTOP is scheduled.
    if signal == Signal::STOP {
        wait_until("the stop of all threads", || are_all_threads_stopped(pid).then_some(()));
    }
}

fn are_all_threads_stopped(pid: u32) -> bool {
    (std::fs::read_dir(format!("/proc/{pid}/task")).unwrap())
        .filter_map(|task| std::fs::read_to_string(task.ok()?.path().join("status")).ok())
        .all(|status| status.contains("T (stopped)"))
}

#[track_caller]
pub fn wait_until<T>(subject: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(Instant::now() < deadline, "timeout while waiting for {subject}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "{expected:?} is not in {text:?}");
}
