//! The log of a server process. A full or hung disk loses log lines, and never fails or blocks the code that logs.

use std::io::{self, Write};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;

use tracing_subscriber::EnvFilter;

const MAX_QUEUED_LINE_COUNT: usize = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

enum LogMessage {
    Line(Vec<u8>),
    /// Dropping the sender signals that the earlier lines have been written.
    Flush(SyncSender<()>),
}

#[derive(Clone)]
struct LogQueue(SyncSender<LogMessage>);

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let _ = self.0.try_send(LogMessage::Line(line.to_vec()));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Waits for the queued lines when it is dropped, so that they precede the process's final error message.
pub struct LogGuard(LogQueue);

impl Drop for LogGuard {
    fn drop(&mut self) {
        let (sender, receiver) = mpsc::sync_channel(0);
        let _ = self.0.0.try_send(LogMessage::Flush(sender));
        let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
    }
}

/// Logs to standard error. `default_filter` applies unless `RUST_LOG` is set.
pub fn start_logging(default_filter: &str) -> io::Result<LogGuard> {
    let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_LINE_COUNT);
    std::thread::Builder::new().name("log".into()).spawn(move || write_lines(receiver))?;
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| default_filter.into());
    let guard = LogGuard(LogQueue(sender));
    let queue = guard.0.clone();
    tracing_subscriber::fmt().with_env_filter(filter).with_writer(move || queue.clone()).with_ansi(false).init();
    Ok(guard)
}

fn write_lines(receiver: Receiver<LogMessage>) {
    for message in receiver {
        match message {
            LogMessage::Line(line) => drop(io::stderr().write_all(&line)),
            LogMessage::Flush(sender) => drop(sender),
        }
    }
}
