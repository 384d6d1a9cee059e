//! The terminal's input mode while the shell runs a statement.

use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio_util::task::AbortOnDropHandle;

use crate::terminal::is_signal_ignored;

/// rustyline reads plain lines if `TERM` is one of these.
const UNSUPPORTED_TERMINALS: [&str; 3] = ["dumb", "cons25", "emacs"];
const BRACKETED_PASTE_ON: &[u8] = b"\x1b[?2004h";
const BRACKETED_PASTE_OFF: &[u8] = b"\x1b[?2004l";
const KEYBOARD_SIGNALS: [i32; 2] = [libc::SIGTSTP, libc::SIGQUIT];
/// The terminal and its attributes before [`QueuedInputMode`].
static ORIGINAL_INPUT_MODE: Mutex<Option<(File, libc::termios)>> = Mutex::new(None);
/// Whether Ctrl-Z has restored the original mode, and [`QueuedInputMode`] is yet to be applied again.
static IS_INPUT_MODE_SUSPENDED: AtomicBool = AtomicBool::new(false);
/// Held by whoever reads the terminal during a statement.
static TERMINAL_READER: Mutex<()> = Mutex::new(());
/// Linux queues at most 4,095 bytes, and a few less with `PARMRK`.
pub const FULL_QUEUE_BYTES: libc::c_int = 4000;
/// bash sends no signal when `fg` gives the terminal to a job that already runs.
const FOREGROUND_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// While it exists, the terminal queues input unchanged for the line editor. Otherwise the kernel truncates long lines,
/// and the editor takes a pasted tab for a request to complete a name.
pub struct QueuedInputMode {
    _task: AbortOnDropHandle<()>,
}

impl QueuedInputMode {
    /// Returns `None` without a terminal that the line editor supports.
    pub fn enable() -> Option<Self> {
        if UNSUPPORTED_TERMINALS.contains(&std::env::var("TERM").unwrap_or_default().to_lowercase().as_str()) {
            return None;
        }
        enter_queued_mode()?;
        let task = tokio::spawn(async {
            loop {
                tokio::time::sleep(FOREGROUND_POLL_INTERVAL).await;
                access_original_mode(|mode| {
                    if IS_INPUT_MODE_SUSPENDED.load(Ordering::SeqCst)
                        && let Some((terminal, original)) = mode
                    {
                        apply_queued_mode(terminal, original);
                    }
                });
            }
        });
        Some(Self { _task: AbortOnDropHandle::new(task) })
    }
}

impl Drop for QueuedInputMode {
    fn drop(&mut self) {
        restore_input_mode();
    }
}

/// Blocks [`KEYBOARD_SIGNALS`] in this thread meanwhile, since their handler takes the same lock.
/// `operation` must not allocate: that handler may have interrupted the allocator.
fn access_original_mode<T>(operation: impl FnOnce(&mut Option<(File, libc::termios)>) -> T) -> T {
    // SAFETY: zero bytes are an empty `sigset_t`, and the pointers are valid during the calls.
    let previous_mask = unsafe {
        let (mut mask, mut previous_mask) = (std::mem::zeroed(), std::mem::zeroed());
        for signal_number in KEYBOARD_SIGNALS {
            libc::sigaddset(&mut mask, signal_number);
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, &mask, &mut previous_mask);
        previous_mask
    };
    let result = operation(&mut ORIGINAL_INPUT_MODE.lock().unwrap_or_else(PoisonError::into_inner));
    // SAFETY: the pointer is valid during the call.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &previous_mask, std::ptr::null_mut()) };
    result
}

fn enter_queued_mode() -> Option<()> {
    let terminal = File::options().read(true).write(true).open("/dev/tty").ok()?;
    let original = read_attributes(&terminal)?;
    access_original_mode(|mode| {
        apply_queued_mode(&terminal, &original);
        *mode = Some((terminal, original));
    });
    Some(())
}

fn read_attributes(terminal: &File) -> Option<libc::termios> {
    // SAFETY: zero bytes are a valid `termios`, and the descriptor and the pointer are valid during the call.
    unsafe {
        let mut attributes: libc::termios = std::mem::zeroed();
        (libc::tcgetattr(terminal.as_raw_fd(), &mut attributes) == 0).then_some(attributes)
    }
}

fn create_queued_attributes(original: &libc::termios) -> libc::termios {
    libc::termios { c_lflag: original.c_lflag & !(libc::ICANON | libc::ECHO), ..*original }
}

fn has_queued_attributes(terminal: &File, original: &libc::termios) -> bool {
    let get_input_settings = |attributes: libc::termios| (attributes.c_iflag, attributes.c_lflag, attributes.c_cc);
    read_attributes(terminal).map(get_input_settings) == Some(get_input_settings(create_queued_attributes(original)))
}

fn apply_queued_mode(terminal: &File, original: &libc::termios) {
    set_keyboard_signal_handler(handle_keyboard_signal as *const () as libc::sighandler_t);
    let attributes = create_queued_attributes(original);
    IS_INPUT_MODE_SUSPENDED.store(!set_input_mode(terminal, &attributes, BRACKETED_PASTE_ON), Ordering::SeqCst);
}

/// Returns false in a background job, which leaves the terminal to its owner, since a change would raise SIGTTOU.
fn set_input_mode(terminal: &File, attributes: &libc::termios, paste_sequence: &[u8]) -> bool {
    // SAFETY: the descriptor is valid during the call.
    let is_foreground = unsafe { libc::tcgetpgrp(terminal.as_raw_fd()) == libc::getpgrp() };
    is_foreground && write_input_mode(terminal, attributes, paste_sequence)
}

fn write_input_mode(mut terminal: &File, attributes: &libc::termios, paste_sequence: &[u8]) -> bool {
    // SAFETY: the descriptor and the pointer are valid during the call.
    let is_set = unsafe { libc::tcsetattr(terminal.as_raw_fd(), libc::TCSANOW, attributes) == 0 };
    is_set && terminal.write_all(paste_sequence).is_ok()
}

/// Sets `handler` for [`KEYBOARD_SIGNALS`], unless they are ignored. SIGTTOU is blocked while it runs.
fn set_keyboard_signal_handler(handler: libc::sighandler_t) {
    for signal_number in KEYBOARD_SIGNALS.into_iter().filter(|&number| !is_signal_ignored(number)) {
        // SAFETY: zero bytes are a valid `sigaction`, and `handler` is `SIG_DFL` or `handle_keyboard_signal`.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = handler;
            action.sa_flags = libc::SA_NODEFER | libc::SA_RESTART;
            libc::sigaddset(&mut action.sa_mask, libc::SIGTTOU);
            libc::sigaction(signal_number, &action, std::ptr::null_mut());
        }
    }
}

/// Takes the signal's default action in the original input mode.
/// Tokio's handlers are permanent, and so would keep the line editor from suspending the process at the prompt.
extern "C" fn handle_keyboard_signal(signal_number: i32) {
    access_original_mode(|mode| {
        let was_applied = !IS_INPUT_MODE_SUSPENDED.load(Ordering::SeqCst);
        apply_original_mode(mode.as_ref());
        // If the signal stopped a wrapper script first, the parent owns the terminal already. dash keeps its mode.
        if was_applied
            && let Some((terminal, original)) = mode
            && has_queued_attributes(terminal, original)
        {
            write_input_mode(terminal, original, BRACKETED_PASTE_OFF);
        }
    });
    // SAFETY: `raise` has no preconditions.
    unsafe { libc::raise(signal_number) };
    IS_INPUT_MODE_SUSPENDED.store(true, Ordering::SeqCst);
}

/// Returns whether [`QueuedInputMode`] was enabled.
pub fn restore_input_mode() -> bool {
    access_original_mode(|mode| apply_original_mode(mode.take().as_ref()))
}

/// Returns false without a `mode`.
fn apply_original_mode(mode: Option<&(File, libc::termios)>) -> bool {
    let Some((terminal, original)) = mode else { return false };
    IS_INPUT_MODE_SUSPENDED.store(false, Ordering::SeqCst);
    set_input_mode(terminal, original, BRACKETED_PASTE_OFF);
    set_keyboard_signal_handler(libc::SIG_DFL);
    true
}

/// Lets `operation` read the terminal with echo, until Ctrl-D.
pub fn run_in_original_input_mode<T>(operation: impl FnOnce() -> Result<T>) -> Result<T> {
    let _reader =
        TERMINAL_READER.try_lock().ok().context("the shell is reading queued statements from the terminal")?;
    let was_queued = restore_input_mode();
    let result = operation();
    if was_queued {
        enter_queued_mode();
    }
    result
}

fn count_queued_bytes(terminal: &File) -> libc::c_int {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: the descriptor and the pointer are valid during the call.
    unsafe { libc::ioctl(terminal.as_raw_fd(), libc::FIONREAD, &mut byte_count) };
    byte_count
}

/// Returns false unless [`QueuedInputMode`] is applied.
pub fn has_queued_bytes(min_byte_count: libc::c_int) -> bool {
    access_original_mode(|mode| {
        !IS_INPUT_MODE_SUSPENDED.load(Ordering::SeqCst)
            && mode.as_ref().is_some_and(|(terminal, _)| count_queued_bytes(terminal) >= min_byte_count)
    })
}

/// Whether a write to the terminal would block. Returns false unless [`QueuedInputMode`] is enabled.
pub fn is_output_blocked() -> bool {
    access_original_mode(|mode| {
        mode.as_ref().is_some_and(|(terminal, _)| {
            let mut request = libc::pollfd { fd: terminal.as_raw_fd(), events: libc::POLLOUT, revents: 0 };
            // SAFETY: the descriptor and the pointer are valid during the call.
            unsafe { libc::poll(&mut request, 1, 0) == 0 }
        })
    })
}

/// Runs `read_input` if the terminal's queue is full, since the kernel then no longer looks for Ctrl-C.
/// Meanwhile Ctrl-C is a byte instead of a signal, so that `read_input` sees its position in the input.
pub fn drain_full_queue<T>(read_input: impl FnOnce() -> T) -> Option<T> {
    let _reader = access_original_mode(|mode| {
        let (terminal, original) = mode.as_ref().filter(|_| !IS_INPUT_MODE_SUSPENDED.load(Ordering::SeqCst))?;
        let reader = (count_queued_bytes(terminal) >= FULL_QUEUE_BYTES).then(|| TERMINAL_READER.try_lock())?.ok()?;
        let mut attributes = create_queued_attributes(original);
        attributes.c_lflag &= !libc::ISIG;
        set_input_mode(terminal, &attributes, BRACKETED_PASTE_ON).then_some(reader)
    })?;
    let result = read_input();
    access_original_mode(|mode| mode.iter().for_each(|(terminal, original)| apply_queued_mode(terminal, original)));
    Some(result)
}
