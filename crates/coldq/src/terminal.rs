//! The progress line on stderr, and signals.

use std::io::{IsTerminal, Write};
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::Result;
use coldq_client::{Change, ClientError, QueryWatcher, describe_progress};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::input_mode::restore_input_mode;

/// The status of a process that SIGINT ended.
pub const INTERRUPTED_EXIT_CODE: u8 = 130;
pub const LAYOUT_CHARACTERS: &[char] = &['\n', '\t'];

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

/// That of the main thread. The shell and `coldq serve` run statements on other threads.
pub const STATEMENT_STACK_BYTES: usize = 8 << 20;

/// Runs a client command. Two threads keep downloads going while the calling thread decodes and writes rows.
pub fn run_client_command(command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .thread_stack_size(STATEMENT_STACK_BYTES)
        .enable_all()
        .build()?;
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
pub fn is_signal_ignored(signal_number: i32) -> bool {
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
            ..QueryWatcher::default()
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
        ..QueryWatcher::default()
    }
}
