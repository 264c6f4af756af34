//! What a process does instead of aborting when an allocation fails: a worker restarts, and any other
//! command exits with an error. Both are prepared while there is memory.
//!
//! The allocator cannot know whether its caller handles a failure, so this runs in the handler of SIGABRT.
#![allow(unsafe_code)]

use std::{
    ffi::c_int,
    io,
    path::PathBuf,
    sync::{Mutex, OnceLock, PoisonError},
};

use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};
use shunter_client::ApiError;
use shunter_worker::RunAttempt;

use crate::{
    allocator,
    output::Output,
    restart::{Restart, read_restart_note},
};

const MESSAGE: &str =
    "out of memory; raise `ulimit -v` and `ulimit -d`, or use fewer threads or a larger machine";
/// Twice the largest stack of a thread, since other threads can free memory between a failure and the probe.
const STACK_PROBE_BYTES: usize = 32 << 20;

struct Response {
    restart: Option<Restart>,
    /// Is written if there is no restart, or it fails.
    error_text: String,
    is_json: bool,
}

/// Nothing allocates while it holds this lock.
static RESPONSE: Mutex<Response> =
    Mutex::new(Response { restart: None, error_text: String::new(), is_json: false });
/// The program of a worker, and its stated memory limit.
static WORKER: OnceLock<(Option<PathBuf>, Option<u64>)> = OnceLock::new();

fn lock_response() -> std::sync::MutexGuard<'static, Response> {
    RESPONSE.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn install_handler(output: Output) {
    prepare_error(output, None);
    // A restart would inherit the blocked signal.
    let action =
        SigAction::new(SigHandler::Handler(handle_abort), SaFlags::SA_NODEFER, SigSet::empty());
    // SAFETY: The handler acts only on a thread that aborts by itself, and then makes only system calls.
    _ = unsafe { sigaction(Signal::SIGABRT, &action) };
}

/// The standard library maps the stacks of a thread without the allocator, and a failure ends in a panic. This
/// makes a panic without room for a stack count as a failed allocation.
pub fn install_panic_hook() {
    let previous_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        if !can_map_stack() {
            allocator::record_failure(STACK_PROBE_BYTES);
            std::process::abort();
        }
        previous_hook(info);
    }));
}

fn can_map_stack() -> bool {
    use nix::libc::{MAP_ANONYMOUS, MAP_FAILED, MAP_PRIVATE, PROT_READ, PROT_WRITE, mmap, munmap};
    let (protection, flags) = (PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
    // SAFETY: The kernel selects an unused address, and nothing refers to the mapping.
    unsafe {
        let address = mmap(std::ptr::null_mut(), STACK_PROBE_BYTES, protection, flags, -1, 0);
        if address != MAP_FAILED {
            munmap(address, STACK_PROBE_BYTES);
        }
        address != MAP_FAILED
    }
}

pub fn prepare_error(Output { is_json, .. }: Output, hint: Option<&str>) {
    let error =
        ApiError::failed(hint.map_or(MESSAGE.to_owned(), |hint| format!("{MESSAGE}. {hint}")));
    let json = serde_json::to_string(&error).ok().filter(|_| is_json);
    let error_text = json.unwrap_or_else(|| format!("error: {error}")) + "\n";
    let mut response = lock_response();
    (response.error_text, response.is_json) = (error_text, is_json);
}

/// Call this on the thread of the event loop. Returns the attempt that the previous process has failed.
pub fn prepare_worker(limit_bytes: Option<u64>) -> Option<RunAttempt> {
    WORKER.get_or_init(|| (std::env::current_exe().ok(), limit_bytes));
    allocator::enable_waiting();
    record_attempt(None);
    serde_json::from_str(&read_restart_note()?).ok()
}

/// Enforces the stated limit during an attempt, and reports the attempt to the process after a restart.
pub fn record_attempt(attempt: Option<RunAttempt>) {
    let Some((Some(program), limit_bytes)) = WORKER.get() else { return };
    if !allocator::is_exhausted() {
        let note = attempt.and_then(|attempt| serde_json::to_string(&attempt).ok());
        let restart = Restart::new(program.clone(), note).ok();
        lock_response().restart = restart;
        allocator::set_resident_limit(attempt.and(*limit_bytes));
    }
}

/// Returns only an error.
pub fn restart_worker() -> io::Error {
    let response = lock_response();
    response.restart.as_ref().map_or(io::ErrorKind::NotFound.into(), Restart::execute_program)
}

extern "C" fn handle_abort(_: c_int) {
    if !allocator::has_failed() {
        // SAFETY: The default action runs no code.
        _ = unsafe { nix::sys::signal::signal(Signal::SIGABRT, SigHandler::SigDfl) };
        _ = nix::sys::signal::raise(Signal::SIGABRT);
        return;
    }
    let response = lock_response();
    response.restart.iter().for_each(|restart| _ = restart.execute_program());
    let file = if response.is_json { nix::libc::STDOUT_FILENO } else { nix::libc::STDERR_FILENO };
    let text = &response.error_text;
    // SAFETY: The pointer and the length are those of one string. Another thread may hold the lock of `stdout`.
    unsafe {
        nix::libc::write(file, text.as_ptr().cast(), text.len());
        nix::libc::_exit(1)
    }
}
