//! The shell on a terminal.
//!
//! Invariant: inputs run in the order in which they were typed, and Ctrl-C discards all that precede it and have not
//! started. Input normally waits in the terminal's queue, which the kernel empties at Ctrl-C. A full queue hides Ctrl-C,
//! so statements run in a second thread, and the editor then reads ahead into an [`InputQueue`].
//! No input starts until the editor has caught up, because the bytes that it has yet to read may have Ctrl-C.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rustyline::error::ReadlineError;
use rustyline::history::DefaultHistory;
use rustyline::{
    Behavior, Cmd, CompletionType, ConditionalEventHandler, Config, Editor, Event, EventContext, EventHandler,
    ExternalPrinter, KeyCode, KeyEvent, Modifiers, RepeatCount,
};

use super::Shell;
use super::editing::{HAS_EDITED_TEXT, HAS_NEW_EDIT, SqlHelper};
use crate::input_mode::{
    FULL_QUEUE_BYTES, QueuedInputMode, drain_full_queue, has_queued_bytes, is_output_blocked, restore_input_mode,
};
use crate::terminal::{InterruptListener, exit_if_terminated, is_interruption, print_message};

const MAX_HISTORY_LENGTH: usize = 10_000;
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The editor does not expose its own buffer, so that counts as empty if it sleeps after this long without an edit.
const EDITOR_IDLE_INTERVAL: Duration = Duration::from_millis(50);
/// The editor reads Escape and the next key as one with Alt, and Ctrl-X and the next as a sequence, however late that is.
const INTERRUPT_KEYS: [&[KeyEvent]; 3] = [
    &[KeyEvent(KeyCode::Char('C'), Modifiers::CTRL)],
    &[KeyEvent(KeyCode::Char('C'), Modifiers::CTRL_ALT)],
    &[KeyEvent(KeyCode::Char('X'), Modifiers::CTRL), KeyEvent(KeyCode::Char('C'), Modifiers::CTRL)],
];

#[derive(Default)]
struct InputQueue {
    inputs: VecDeque<String>,
    /// True once the statement thread takes no further input.
    is_closed: bool,
    is_editor_reading: bool,
    editor_thread_id: libc::pid_t,
    /// True once the editor has read ahead and stopped.
    has_editor_stopped: bool,
}

impl InputQueue {
    fn pop_or_close(&mut self) -> Option<String> {
        self.is_closed = self.inputs.is_empty();
        self.inputs.pop_front()
    }
}

/// Whether the editor waits for a CPU or for the terminal to take its output, and so may have unread bytes in its buffer.
fn is_editor_delayed(thread_id: libc::pid_t) -> bool {
    let is_awake = |status: String| !status.contains("\nState:\tS");
    is_output_blocked() || std::fs::read_to_string(format!("/proc/self/task/{thread_id}/status")).is_ok_and(is_awake)
}

/// Takes the next input once no byte that may be Ctrl-C waits for the editor.
fn wait_for_input(queue: &Mutex<InputQueue>) -> Option<String> {
    loop {
        let mut queue = queue.lock();
        let has_unread_bytes = match queue.is_editor_reading {
            true => {
                has_queued_bytes(1)
                    || is_editor_delayed(queue.editor_thread_id)
                    || HAS_NEW_EDIT.swap(false, Ordering::Relaxed)
            }
            false => !queue.is_closed && !queue.has_editor_stopped && has_queued_bytes(FULL_QUEUE_BYTES),
        };
        if !has_unread_bytes {
            return queue.pop_or_close();
        }
        drop(queue);
        std::thread::sleep(EDITOR_IDLE_INTERVAL);
    }
}

/// Ends the line and sets its flag. `Cmd::Interrupt` would also drop the editor's buffer, which has later input.
struct InterruptHandler(Arc<AtomicBool>);

impl ConditionalEventHandler for InterruptHandler {
    fn handle(&self, _: &Event, _: RepeatCount, _: bool, _: &EventContext) -> Option<Cmd> {
        self.0.store(true, Ordering::Relaxed);
        Some(Cmd::AcceptLine)
    }
}

struct LineEditor {
    editor: Editor<SqlHelper, DefaultHistory>,
    config: Config,
    history_path: PathBuf,
}

impl LineEditor {
    fn new() -> Result<Self> {
        let config = Config::builder()
            .behavior(Behavior::PreferTerm)
            .completion_type(CompletionType::List)
            .max_history_size(MAX_HISTORY_LENGTH)?
            .build();
        let mut editor = Editor::with_config(config.clone())?;
        let history_path = std::env::home_dir().unwrap_or_default().join(".coldq_history");
        // The shell works without a history file, which is missing at first and may be read-only.
        editor.load_history(&history_path).ok();
        Ok(Self { editor, config, history_path })
    }

    /// Returns `None` after Ctrl-C.
    fn read_input(&mut self, is_reading_ahead: bool) -> Result<Option<String>> {
        let is_interrupted = Arc::new(AtomicBool::new(false));
        for key in INTERRUPT_KEYS.map(|keys| Event::KeySeq(keys.to_vec())) {
            let handler = EventHandler::Conditional(Box::new(InterruptHandler(is_interrupted.clone())));
            match is_reading_ahead {
                true => self.editor.bind_sequence(key, handler),
                false => self.editor.unbind_sequence(key),
            };
        }
        let input = match self.editor.readline("coldq> ") {
            Ok(_) if is_interrupted.load(Ordering::Relaxed) => return Ok(None),
            Err(ReadlineError::Interrupted) => return Ok(None),
            Err(ReadlineError::Eof) => return Ok(Some(".quit".into())),
            input => input?,
        };
        self.editor.add_history_entry(input.trim())?;
        self.editor.append_history(&self.history_path).ok();
        Ok(Some(input))
    }

    /// Fills `queue` until Ctrl-C, or returns the first input that ends after the queue was closed.
    fn read_ahead(&mut self, queue: &Mutex<InputQueue>) -> Result<Option<String>> {
        let mut queue = queue.lock();
        while !queue.is_closed {
            queue.is_editor_reading = true;
            let input = parking_lot::MutexGuard::unlocked(&mut queue, || self.read_input(true));
            queue.is_editor_reading = false;
            match input? {
                input if queue.is_closed => return Ok(input),
                Some(input) => queue.inputs.push_back(input),
                None => {
                    queue.inputs.clear();
                    // SAFETY: `raise` has no preconditions.
                    unsafe { libc::raise(libc::SIGINT) };
                    break;
                }
            }
        }
        Ok(None)
    }

    /// A new editor lacks the bytes that this one has taken from the terminal's queue.
    fn discard_buffer(&mut self) -> Result<()> {
        self.editor = Editor::with_history(self.config.clone(), std::mem::take(self.editor.history_mut()))?;
        Ok(())
    }
}

#[derive(PartialEq, Eq)]
enum QueueOutcome {
    Completed,
    Interrupted,
    Quit,
}

/// Repaints the prompt below the output. The editor erases as many lines as its text had, so blank ones come first.
fn repaint_prompt(mut printer: impl ExternalPrinter) {
    if HAS_EDITED_TEXT.load(Ordering::Relaxed) {
        print_message(&"\n".repeat(console::Term::stderr().size().0.into()));
    }
    printer.print(String::new()).ok();
}

impl Shell {
    async fn run_queued_inputs(&mut self, queue: &Mutex<InputQueue>, listener: InterruptListener) -> QueueOutcome {
        let mut outcome = QueueOutcome::Completed;
        for input in std::iter::from_fn(|| wait_for_input(queue)) {
            let result = self.run_script(&input, &listener).await;
            outcome = match result.inspect_err(|error| print_message(&format!("error: {error:#}"))) {
                Ok(ControlFlow::Break(())) => QueueOutcome::Quit,
                Err(error) if is_interruption(&error) => QueueOutcome::Interrupted,
                _ if listener.get_interrupt().is_cancelled() => QueueOutcome::Interrupted,
                _ => continue,
            };
            let mut queue = queue.lock();
            queue.inputs.clear();
            queue.is_closed = true;
        }
        if outcome == QueueOutcome::Quit
            && let Err(error) = self.close_session().await
        {
            print_message(&format!("error: {error:#}"));
        }
        exit_if_terminated();
        outcome
    }

    /// Runs `input` and all that is read ahead meanwhile. Continues with the next input, if that has been read too.
    fn run_input(&mut self, editor: &mut LineEditor, input: String) -> Result<ControlFlow<(), Option<String>>> {
        let input_mode = QueuedInputMode::enable();
        // SAFETY: `gettid` has no preconditions.
        let editor_thread_id = unsafe { libc::gettid() };
        let queue = &Mutex::new(InputQueue { inputs: [input].into(), editor_thread_id, ..InputQueue::default() });
        let printer = input_mode.as_ref().map(|_| editor.editor.create_external_printer()).transpose()?;
        let (listener, runtime) = (InterruptListener::start()?, tokio::runtime::Handle::current());
        let (end_sender, end_receiver) = mpsc::channel::<()>();
        let run_statements = move || {
            let _end_sender = end_sender;
            let outcome = runtime.block_on(self.run_queued_inputs(queue, listener));
            if let Some(printer) = printer.filter(|_| queue.lock().is_editor_reading) {
                if outcome == QueueOutcome::Quit {
                    // The editor's read cannot be cancelled.
                    restore_input_mode();
                    std::process::exit(0);
                }
                repaint_prompt(printer);
            }
            outcome
        };
        std::thread::scope(|scope| {
            let thread = std::thread::Builder::new()
                .stack_size(crate::terminal::STATEMENT_STACK_BYTES)
                .spawn_scoped(scope, run_statements)?;
            let next_input = loop {
                let next_input = drain_full_queue(|| editor.read_ahead(queue));
                if next_input.is_some()
                    || end_receiver.recv_timeout(QUEUE_POLL_INTERVAL) != Err(RecvTimeoutError::Timeout)
                {
                    break next_input;
                }
            };
            queue.lock().has_editor_stopped = true;
            match thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)) {
                QueueOutcome::Quit => return Ok(ControlFlow::Break(())),
                QueueOutcome::Interrupted if next_input.is_none() => editor.discard_buffer()?,
                _ => {}
            }
            Ok(ControlFlow::Continue(next_input.transpose()?.flatten()))
        })
    }

    pub(super) async fn run_interactively(&mut self) -> Result<()> {
        let mut editor = LineEditor::new()?;
        let catalog_tables = self.list_columns().await?;
        eprintln!("coldq {}. Enter .help for help.", env!("CARGO_PKG_VERSION"));
        let mut next_input = None;
        loop {
            let temporary_tables =
                self.session.list_temporary_relations(None).into_iter().map(|name| (name, Vec::new()));
            let tables = catalog_tables.iter().cloned().chain(temporary_tables).collect();
            editor.editor.set_helper(Some(SqlHelper { tables }));
            next_input = match next_input {
                None => editor.read_input(false)?,
                Some(input) => match self.run_input(&mut editor, input)? {
                    ControlFlow::Continue(input) => input,
                    ControlFlow::Break(()) => return Ok(()),
                },
            };
        }
    }
}
