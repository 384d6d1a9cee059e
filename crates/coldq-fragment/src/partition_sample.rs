//! A uniform sample of the partitions of an attempt's input rows, from which pieces get ranges of equal size.

use datafusion::arrow::array::RecordBatch;
use datafusion::error::Result;

use crate::Routing;

/// At this size the sample is halved. A sample costs about 2 µs, so ten million rows cost 4 ms.
const MAX_SAMPLE_COUNT: usize = 256;

#[derive(Debug, Default)]
pub struct PartitionSample {
    pub partitions: Vec<u32>,
    /// On average, one row in 2 to this power is sampled.
    halving_count: u32,
    /// Counts from the start of the next batch.
    next_row_index: usize,
}

impl PartitionSample {
    pub(crate) fn add_batch(&mut self, batch: &RecordBatch, routing: &Routing) -> Result<()> {
        while self.next_row_index < batch.num_rows() {
            let partitions = routing.compute_partitions(&batch.slice(self.next_row_index, 1))?;
            self.partitions.push(partitions.map_or(0, |partitions| partitions[0]));
            if self.partitions.len() == MAX_SAMPLE_COUNT {
                self.partitions.sort_unstable();
                self.partitions = self.partitions.iter().copied().step_by(2).collect();
                self.halving_count += 1;
            }
            // A constant distance would see only some of the keys that repeat with a period.
            let random_bits = (self.partitions.len() as u64).pow(2).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 24;
            self.next_row_index += 1 + random_bits as usize % ((2 << self.halving_count) - 1);
        }
        self.next_row_index -= batch.num_rows();
        Ok(())
    }
}
