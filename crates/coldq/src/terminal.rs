//! The progress line on stderr, the input mode, and signals.

use std::fs::File;
use std::io::{IsTerminal, Write};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{LazyLock, Mutex, PoisonError};
use std::time::Duration;

use anyhow::Result;
use coldq_client::{Change, ClientError, QueryWatcher, describe_progress};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

/// The status of a process that SIGINT ended.
pub const INTERRUPTED_EXIT_CODE: u8 = 130;
const LAYOUT_CHARACTERS: &[char] = &['\n', '\t'];

#[derive(Debug, thiserror::Error)]
#[error("interrupted{0}")]
pub struct Interrupted(pub String);

#[derive(Debug, thiserror::Error)]
#[error("stdout was closed")]
pub struct StdoutClosed;

pub fn is_interruption(error: &anyhow::Error) -> bool {
    error.is::<Interrupted>() || error.downcast_ref::<ClientError>().is_some_and(ClientError::is_cancellation)
}

pub fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.is::<StdoutClosed>()
}

/// Runs a client command. Two threads keep downloads going while the calling thread decodes and writes rows.
pub fn run_client_command(command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let result = runtime.block_on(async {
        listen_for_termination()?;
        command.await
    });
    runtime.shutdown_background();
    result
}

/// The number of the SIGTERM or SIGHUP that has arrived. Each [`InterruptListener`] holds a receiver.
static TERMINATION: LazyLock<watch::Sender<Option<i32>>> = LazyLock::new(|| watch::Sender::new(None));
/// The longest time that a terminated process waits for its cancellation to be stored.
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(5);

fn exit_after_signal(signal_number: i32, detail: &str) -> ! {
    restore_input_mode();
    // After SIGHUP the terminal may be closed.
    writeln!(std::io::stderr(), "error: terminated by signal {signal_number}{detail}").ok();
    std::process::exit(128 + signal_number)
}

/// Ends the process after SIGTERM or SIGHUP. Call it once the outcome of the interrupted command is printed.
pub fn exit_if_terminated() {
    if let Some(signal_number) = *TERMINATION.borrow() {
        exit_after_signal(signal_number, "");
    }
}

/// SIGTERM and SIGHUP end the process at once if no [`InterruptListener`] exists.
fn listen_for_termination() -> Result<()> {
    for kind in [SignalKind::terminate(), SignalKind::hangup()] {
        if is_signal_ignored(kind.as_raw_value()) {
            continue;
        }
        let mut signals = signal(kind)?;
        tokio::spawn(async move {
            signals.recv().await;
            TERMINATION.send_replace(Some(kind.as_raw_value()));
            tokio::time::timeout(TERMINATION_TIMEOUT, TERMINATION.closed()).await.ok();
            exit_after_signal(kind.as_raw_value(), "; if a change was in progress, its outcome is unknown")
        });
    }
    Ok(())
}

/// `nohup` starts a process with SIGHUP ignored.
fn is_signal_ignored(signal_number: i32) -> bool {
    // SAFETY: zero bytes are a valid `sigaction`, and a null action only reads the current one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal_number, std::ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}

/// Turns SIGINT, SIGTERM and SIGHUP into notifications while it exists. Call [`exit_if_terminated`] after dropping it.
pub struct InterruptListener {
    /// Stays cancelled after the first signal.
    interrupt: CancellationToken,
    signals: watch::Receiver<()>,
    termination: watch::Receiver<Option<i32>>,
    _task: AbortOnDropHandle<()>,
}

impl Drop for InterruptListener {
    fn drop(&mut self) {
        if self.termination.borrow().is_some() {
            // The command has yet to print its error, which may say that a commit's outcome is unknown.
            std::mem::forget(self.termination.clone());
        }
    }
}

impl InterruptListener {
    pub fn start() -> Result<Self> {
        let (mut signals, interrupt) = (signal(SignalKind::interrupt())?, CancellationToken::new());
        let (token, mut termination) = (interrupt.clone(), TERMINATION.subscribe());
        let (sender, receiver) = watch::channel(());
        let task = tokio::spawn(async move {
            // The first signal cancels, and the second stops a download. A third means that neither responds.
            for _ in 0..2 {
                tokio::select! {
                    _ = signals.recv() => {}
                    _ = termination.changed() => {}
                }
                sender.send_replace(());
                token.cancel();
            }
            signals.recv().await;
            restore_input_mode();
            std::process::exit(INTERRUPTED_EXIT_CODE.into());
        });
        Ok(Self {
            interrupt,
            signals: receiver,
            termination: TERMINATION.subscribe(),
            _task: AbortOnDropHandle::new(task),
        })
    }

    pub fn get_interrupt(&self) -> CancellationToken {
        self.interrupt.clone()
    }

    /// Drops `operation` at the next interruption. `hint` continues the error message.
    pub async fn run_interruptible<T>(&self, operation: impl Future<Output = Result<T>>, hint: String) -> Result<T> {
        let (mut termination, mut signals) = (self.termination.clone(), self.signals.clone());
        signals.mark_unchanged();
        tokio::select! {
            biased;
            _ = termination.wait_for(Option::is_some) => Err(Interrupted(hint).into()),
            result = operation => result,
            _ = signals.changed() => Err(Interrupted(hint).into()),
        }
    }
}

/// rustyline reads plain lines if `TERM` is one of these.
const UNSUPPORTED_TERMINALS: [&str; 3] = ["dumb", "cons25", "emacs"];
const BRACKETED_PASTE_ON: &[u8] = b"\x1b[?2004h";
const BRACKETED_PASTE_OFF: &[u8] = b"\x1b[?2004l";
const KEYBOARD_SIGNALS: [i32; 2] = [libc::SIGTSTP, libc::SIGQUIT];
/// The terminal and its attributes before [`QueuedInputMode`].
static ORIGINAL_INPUT_MODE: Mutex<Option<(File, libc::termios)>> = Mutex::new(None);
/// Whether Ctrl-Z has restored the original mode, and [`QueuedInputMode`] is yet to be applied again.
static IS_INPUT_MODE_SUSPENDED: AtomicBool = AtomicBool::new(false);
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
fn restore_input_mode() -> bool {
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
pub fn run_in_original_input_mode<T>(operation: impl FnOnce() -> T) -> T {
    let was_queued = restore_input_mode();
    let result = operation();
    if was_queued {
        enter_queued_mode();
    }
    result
}

/// Keeps stored text from acting as terminal escape sequences. The `kept_characters` stay as they are.
pub fn escape_control_characters(text: &str, kept_characters: &[char]) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        let is_kept = !character.is_control() || kept_characters.contains(&character);
        if is_kept { escaped.push(character) } else { escaped.extend(character.escape_default()) }
    }
    escaped
}

/// Prints to stderr. Ignores a failure, which must not make a committed statement look failed.
pub fn print_message(message: &str) {
    writeln!(std::io::stderr(), "{}", escape_control_characters(message, LAYOUT_CHARACTERS)).ok();
}

/// Prints text other than rows to stdout.
pub fn print_line(line: &str) -> Result<()> {
    match writeln!(std::io::stdout(), "{}", escape_control_characters(line, LAYOUT_CHARACTERS)) {
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => Err(StdoutClosed.into()),
        result => Ok(result?),
    }
}

/// Prints the number of a version that has been committed, so a failure is only a warning.
pub fn print_version(number: u64) {
    if let Err(error) = print_line(&number.to_string()) {
        print_message(&format!("warning: cannot print dataset version {number}: {error}"));
    }
}

fn print_change(change: &Change) {
    if !change.description.is_empty() {
        print_message(&change.describe_summary());
    }
}

/// Prints each query's ID and each change and, on a terminal, shows a progress line until the watcher is dropped.
pub fn create_watcher(interrupt: CancellationToken) -> QueryWatcher {
    if !std::io::stderr().is_terminal() {
        return QueryWatcher {
            interrupt,
            on_change: Some(Box::new(print_change)),
            on_launch: Some(Box::new(|query_id| print_message(&format!("query {query_id}")))),
            on_progress: None,
        };
    }
    let style = ProgressStyle::with_template("{spinner} {elapsed} {wide_msg}").expect("the template is valid");
    let line =
        ProgressBar::new_spinner().with_style(style).with_message("planning").with_finish(ProgressFinish::AndClear);
    line.enable_steady_tick(Duration::from_millis(100));
    let (launch_line, change_line) = (line.clone(), line.clone());
    QueryWatcher {
        interrupt,
        on_change: Some(Box::new(move |change| change_line.suspend(|| print_change(change)))),
        on_launch: Some(Box::new(move |query_id| {
            launch_line.suspend(|| print_message(&format!("query {query_id}")));
            launch_line.set_message("running");
        })),
        on_progress: Some(Box::new(move |progress| line.set_message(describe_progress(progress)))),
    }
}
