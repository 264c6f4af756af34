//! Replaces this process with the same program and arguments, which discards every cache and connection and
//! keeps the process id.
#![allow(unsafe_code)]

use std::{
    env,
    ffi::{CString, OsString, c_char, c_int},
    io,
    os::unix::ffi::OsStringExt,
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use nix::sys::signal::{SigHandler, SigSet, Signal, signal};

/// Passes a note to the next process only.
const NOTE_VARIABLE: &str = "SHUNTER_RESTART_NOTE";
const STOP_SIGNALS: [Signal; 2] = [Signal::SIGINT, Signal::SIGTERM];

static IS_STOP_REQUESTED: AtomicBool = AtomicBool::new(false);

/// Turns each restart after one of [`STOP_SIGNALS`] into an exit, also if the event loop has not seen the signal.
pub fn record_stop_signals() -> io::Result<()> {
    let record_signal = || IS_STOP_REQUESTED.store(true, SeqCst);
    STOP_SIGNALS.into_iter().try_for_each(|stop_signal| {
        // SAFETY: The action only stores to an atomic.
        unsafe { signal_hook_registry::register(stop_signal as c_int, record_signal) }.map(drop)
    })
}

/// Delivers a signal that [`Restart::execute_program`] has kept pending. Call it after the handlers are installed.
pub fn unblock_stop_signals() -> io::Result<()> {
    Ok(SigSet::from_iter(STOP_SIGNALS).thread_unblock()?)
}

extern "C" fn exit_process(_: c_int) {
    // SAFETY: `_exit` is async-signal-safe.
    unsafe { nix::libc::_exit(0) }
}

/// A null-terminated array of C strings.
struct StringArray {
    _strings: Vec<CString>,
    pointers: Vec<*const c_char>,
}

// SAFETY: The pointers refer to the strings that the array owns, and nothing changes either.
unsafe impl Send for StringArray {}

impl StringArray {
    fn new(strings: impl Iterator<Item = OsString>) -> io::Result<Self> {
        let strings: Vec<_> =
            strings.map(|text| CString::new(text.into_vec())).collect::<Result<_, _>>()?;
        let pointers = strings.iter().map(|text| text.as_ptr()).chain([std::ptr::null()]).collect();
        Ok(Self { _strings: strings, pointers })
    }
}

pub struct Restart {
    program: CString,
    arguments: StringArray,
    variables: StringArray,
}

impl Restart {
    /// The next process gets `note` from [`read_restart_note`].
    pub fn new(program: PathBuf, note: Option<String>) -> io::Result<Self> {
        let variables = (env::vars_os().filter(|(name, _)| name != NOTE_VARIABLE))
            .chain(note.map(|note| (NOTE_VARIABLE.into(), note.into())))
            .map(|(name, value)| OsString::from_iter([name, "=".into(), value]));
        Ok(Self {
            program: CString::new(program.into_os_string().into_vec())?,
            arguments: StringArray::new(env::args_os())?,
            variables: StringArray::new(variables)?,
        })
    }

    /// Does not allocate, and returns only an error. Exits instead if a stop signal has arrived or arrives meanwhile.
    ///
    /// `Command::exec` would first reset SIGPIPE, which then kills the process if another thread writes
    /// to a closed connection.
    pub fn execute_program(&self) -> io::Error {
        for stop_signal in STOP_SIGNALS {
            // SAFETY: The handler is async-signal-safe.
            _ = unsafe { signal(stop_signal, SigHandler::Handler(exit_process)) };
        }
        if IS_STOP_REQUESTED.load(SeqCst) {
            exit_process(0);
        }
        // The kernel discards a signal to process 1 that is neither handled nor blocked. Elsewhere `program`
        // can have been replaced by a version that does not call `unblock_stop_signals`.
        if std::process::id() == 1 {
            _ = SigSet::from_iter(STOP_SIGNALS).thread_block();
        }
        let [arguments, variables] =
            [&self.arguments, &self.variables].map(|array| array.pointers.as_ptr());
        // SAFETY: All strings and both arrays are null-terminated, and outlive the call.
        unsafe { nix::libc::execve(self.program.as_ptr(), arguments, variables) };
        let error = io::Error::last_os_error();
        _ = unblock_stop_signals();
        error
    }
}

/// Returns only an error.
pub fn restart_process(program: io::Result<PathBuf>) -> io::Error {
    let restart = program.and_then(|program| Restart::new(program, None));
    restart.map_or_else(|error| error, |restart| restart.execute_program())
}

pub fn read_restart_note() -> Option<String> {
    env::var(NOTE_VARIABLE).ok()
}
