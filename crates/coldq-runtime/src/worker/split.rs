//! Runs a backup of one task as pieces on several workers.
//!
//! The pieces of a task partition its rows in the same way in every backup, and each has a key that is created once.
//! Any worker that has read all those keys can commit the task, with one commit that names the data of every piece.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use coldq_protocol::{AttemptKind, Piece, TaskError};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::attempt::AttemptOutput;
use super::context::Worker;
use crate::error::classify_cloud_error;
use crate::plan::TaskId;

/// The workers of this many pieces wait for the others, so that the loss of one delays nothing.
const MERGER_COUNT: u32 = 2;
const PIECE_POLL_INTERVAL: Duration = Duration::from_millis(40);
/// The spread of cold starts: how much later than the own piece a healthy one may finish.
const MIN_PIECE_DELAY: Duration = Duration::from_millis(250);

impl Worker {
    pub async fn attempt_split_task(self: &Arc<Self>, task: TaskId, piece_index: u32) -> Result<(), TaskError> {
        let count = self.query.plan.count_pieces(task.stage_index);
        let started_at = Instant::now();
        let own_piece = self.run_piece(task, Piece { index: piece_index, count }).await?;
        if piece_index >= MERGER_COUNT {
            return Ok(());
        }
        let overdue_at = Instant::now() + MIN_PIECE_DELAY.max(started_at.elapsed() / 3);
        let mut pieces: Vec<Option<AttemptOutput>> = (0..count).map(|_| None).collect();
        pieces[piece_index as usize] = Some(own_piece);
        loop {
            let polled_indices: Vec<u32> = (0..count).filter(|&index| pieces[index as usize].is_none()).collect();
            let found_pieces =
                try_join_all(polled_indices.clone().into_iter().map(|index| self.find_piece(task, index))).await?;
            polled_indices.into_iter().zip(found_pieces).for_each(|(index, piece)| pieces[index as usize] = piece);
            // The two mergers start from opposite ends.
            let first_missing = pieces.iter().position(Option::is_none);
            let missing_position =
                if piece_index == 0 { first_missing } else { pieces.iter().rposition(Option::is_none) };
            let Some(index) = missing_position.map(|position| position as u32) else {
                return self.commit_task(task, merge_pieces(task, pieces.into_iter().flatten())).await;
            };
            if Instant::now() < overdue_at {
                sleep(PIECE_POLL_INTERVAL).await;
                continue;
            }
            pieces[index as usize] = Some(tokio::select! {
                biased;
                piece = self.run_piece(task, Piece { index, count }) => piece?,
                piece = self.wait_for_piece(task, index) => piece?,
            });
        }
    }

    /// Returns the stored output of the piece, whichever attempt wrote it.
    async fn run_piece(self: &Arc<Self>, task: TaskId, piece: Piece) -> Result<AttemptOutput, TaskError> {
        let mut output = self.compute_attempt(task, piece, AttemptKind::Piece, None).await?;
        self.add_usage_to_report(task, &mut output.report);
        let location = self.query.plan.locate_piece(task, piece.index);
        let stored = self.query.scratch.create_object(&location, vec![encode_piece(&output)], None).await;
        let Some(stored) = stored.map_err(classify_cloud_error)? else {
            return Ok(output);
        };
        decode_piece(stored.body).ok_or_else(|| TaskError::Transient(format!("{location} is corrupt")))
    }

    async fn find_piece(&self, task: TaskId, piece_index: u32) -> Result<Option<AttemptOutput>, TaskError> {
        let location = self.query.plan.locate_piece(task, piece_index);
        let stored = self.query.platform.find_object(&location, None).await.map_err(classify_cloud_error)?;
        let describe_corruption = || TaskError::Transient(format!("{location} is corrupt"));
        stored.map(|stored| decode_piece(stored.body).ok_or_else(describe_corruption)).transpose()
    }

    async fn wait_for_piece(&self, task: TaskId, piece_index: u32) -> Result<AttemptOutput, TaskError> {
        let started_at = Instant::now();
        loop {
            sleep(PIECE_POLL_INTERVAL + started_at.elapsed() / 10).await;
            if let Some(piece) = self.find_piece(task, piece_index).await? {
                return Ok(piece);
            }
        }
    }
}

fn encode_piece(output: &AttemptOutput) -> Bytes {
    let mut bytes = postcard::to_stdvec(output).expect("a piece is serializable");
    bytes.put_u32_le(crc32fast::hash(&bytes));
    bytes.into()
}

fn decode_piece(mut bytes: Bytes) -> Option<AttemptOutput> {
    let checksum = bytes.split_off(bytes.len().checked_sub(size_of::<u32>())?).get_u32_le();
    postcard::from_bytes(&bytes).ok().filter(|_| checksum == crc32fast::hash(&bytes))
}

fn merge_pieces(task: TaskId, pieces: impl Iterator<Item = AttemptOutput>) -> AttemptOutput {
    let merged = pieces.reduce(|mut merged, piece| {
        for (target, record) in merged.outputs.iter_mut().flatten().zip(piece.outputs.into_iter().flatten()) {
            target.append_record(record);
        }
        merged.report.merge_report(piece.report);
        merged.task_ms += piece.task_ms;
        merged
    });
    let mut merged = merged.expect("a task has at least one piece");
    merged.report.count_as_one_backup(task.stage_index);
    merged
}
