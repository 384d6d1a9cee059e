//! A mock executor whose tasks read, compute and write as much as real ones.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coldq_protocol::{Piece, TaskError, TaskExecutor, TaskIo, TaskMetrics, TaskRequest};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::rows::{MockRow, RowScale, compute_block_checksum, create_batch, list_rows, sum_checksums};
use super::transfers::{BLOCK_BYTES, CommitPadder, EXCHANGE_KEY, TABLE_KEY};
use crate::process::Process;
use crate::processor::Thread;
use crate::scan_progress::{POSITION_COUNT, ScanProgress};

/// With [`BLOCK_BYTES`], this is the initial prefetch window of a real scan.
const PREFETCHED_STEP_COUNT: usize = 4;
const MAX_STEP_SECONDS: f64 = 0.1;
/// Its multiples are spread evenly over the unit interval, so that few mock rows add no skew of their own.
const GOLDEN_RATIO_FRACTION: f64 = 0.618_033_988_749_895;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Program {
    pub input_scales: Vec<RowScale>,
    pub output_scale: RowScale,
    /// These two count the represented bytes of the table and of all inputs.
    pub cpu_seconds_per_byte: f64,
    pub output_rows_per_byte: f64,
    pub frequent_key_fraction: f64,
    pub is_relay: bool,
    pub is_stoppable: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ScanParameters {
    /// Each position is one block.
    pub first_block_id: u64,
    pub byte_count: f64,
}

pub struct ScaledExecutor {
    pub process: Process,
    pub store: Arc<CommitPadder>,
}

impl ScaledExecutor {
    async fn process_bytes(&self, program: &Program, byte_count: f64) {
        let cpu_seconds = program.cpu_seconds_per_byte * byte_count;
        let step_count = (cpu_seconds / MAX_STEP_SECONDS).ceil();
        for _ in 0..step_count as u32 {
            self.process.processor.run_step(Thread::Executor, cpu_seconds / step_count).await;
        }
    }

    /// Returns the positions that it has scanned.
    async fn scan_table(
        &self,
        program: &Program,
        bytes_per_position: f64,
        progress: &ScanProgress,
    ) -> Result<Range<u64>, TaskError> {
        let Range { start, end } = progress.positions;
        let step_bytes = (MAX_STEP_SECONDS / program.cpu_seconds_per_byte).min(BLOCK_BYTES as f64);
        let step_length = ((step_bytes / bytes_per_position) as u64).max(1);
        let steps = stream::iter((start..end).step_by(step_length as usize)).map(|position| async move {
            let step_end = end.min(position + step_length);
            let byte_count = (step_end - position) as f64 * bytes_per_position;
            self.store.download_bytes(TABLE_KEY, byte_count as usize).await?;
            self.process_bytes(program, byte_count).await;
            Ok::<_, TaskError>(step_end)
        });
        let mut steps = steps.buffered(PREFETCHED_STEP_COUNT);
        while let Some(step_end) = steps.try_next().await? {
            if let Some(stop_position) = progress.advance_unless_stopped(step_end) {
                return Ok(start..stop_position);
            }
        }
        Ok(start..end)
    }

    /// Returns rows whose checksums add up to `checksum`. They differ between attempts.
    fn draw_output_rows(&self, program: &Program, row_count: u32, checksum: u64, partition_count: u32) -> Vec<MockRow> {
        let mut rng = SmallRng::seed_from_u64(self.process.world.draw_seed());
        let (offset, mut remainder) = (rng.random::<f64>(), checksum);
        let draw_row = |index: u32| {
            let quantile = (offset + f64::from(index) * GOLDEN_RATIO_FRACTION).fract();
            let key = (quantile - program.frequent_key_fraction) / (1.0 - program.frequent_key_fraction);
            let checksum = if index + 1 < row_count { rng.random() } else { remainder };
            remainder = remainder.wrapping_sub(checksum);
            MockRow { checksum, partition: (if key < 0.0 { 0.5 } else { key } * f64::from(partition_count)) as u32 }
        };
        (0..row_count).map(draw_row).collect()
    }
}

#[async_trait]
impl TaskExecutor for ScaledExecutor {
    async fn execute_task(&self, request: TaskRequest, io: Arc<dyn TaskIo>) -> Result<TaskMetrics, TaskError> {
        self.process.world.record_attempt(request.piece);
        let program: Program = postcard::from_bytes(&request.program).expect("the program arrives unchanged");
        let (mut rows, mut byte_count, mut metrics) = (Vec::new(), 0.0, TaskMetrics::default());
        let progress = Arc::new(ScanProgress::new(request.piece, program.is_stoppable));
        io.set_progress_meter(progress.clone());
        let partitions = request.piece.get_partitions().unwrap_or(0..u32::MAX);
        for (input_index, scale) in (0..).zip(&program.input_scales) {
            // Polling the stream during a computation would count as waiting for producers.
            let mut batches = io.read_input(input_index);
            while let Some(batch) = batches.try_next().await? {
                // A piece downloads whole slices, and computes only the rows of its partitions.
                let own_rows = Vec::from_iter(list_rows(&batch).filter(|row| partitions.contains(&row.partition)));
                let [slice_bytes, batch_bytes] =
                    [batch.num_rows(), own_rows.len()].map(|row_count| row_count as f64 * scale.byte_count);
                let download = self.store.download_bytes(EXCHANGE_KEY, slice_bytes as usize);
                futures::join!(download, self.process_bytes(&program, batch_bytes)).0?;
                progress.input_partitions.lock().extend(own_rows.iter().map(|row| row.partition));
                rows.extend(own_rows);
                byte_count += batch_bytes;
            }
        }
        if !request.parameters.is_empty() {
            let scan: ScanParameters = postcard::from_bytes(&request.parameters).expect("they arrive unchanged");
            let bytes_per_position = scan.byte_count / POSITION_COUNT as f64;
            let positions = self.scan_table(&program, bytes_per_position, &progress).await?;
            metrics.bytes_scanned = ((positions.end - positions.start) as f64 * bytes_per_position) as u64;
            byte_count += metrics.bytes_scanned as f64;
            let has_first_position = positions.contains(&0);
            let checksums = positions.map(|position| compute_block_checksum(scan.first_block_id + position));
            // Each piece of a scan reads the whole input, as a join's other side.
            rows.retain(|_| has_first_position);
            rows.push(MockRow { checksum: sum_checksums(checksums), partition: 0 });
        }
        if !program.is_relay && !rows.is_empty() {
            let row_count = (byte_count * program.output_rows_per_byte).round().max(1.0) as u32;
            let checksum = sum_checksums(rows.iter().map(|row| row.checksum));
            rows = self.draw_output_rows(&program, row_count, checksum, io.count_partitions(0));
        }
        let partitions = Vec::from_iter(rows.iter().map(|row| row.partition));
        io.write_output(0, create_batch(&rows, program.output_scale), Some(&partitions)).await?;
        let output_bytes = (rows.len() as f64 * program.output_scale.byte_count) as usize;
        match request.piece {
            Piece::WHOLE_TASK => self.store.set_commit_padding(request.task_index, output_bytes),
            _ => self.store.upload_segments(output_bytes).await?,
        }
        Ok(metrics)
    }

    fn get_active_time(&self) -> Duration {
        *self.process.processor.active_time.lock()
    }
}
