//! Keeps slices of the commits that this invocation has won, so that its own later tasks need not read them.
//!
//! They are outside the executor's memory pool, so their total is bounded, however many tasks the invocation runs.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::commit_object::SliceRecord;
use crate::plan::{InputSource, TaskId};

/// Four commits of the largest output that is not moved to segments.
const MAX_BYTE_COUNT: usize = 16 << 20;

/// A consumer, one of its input indices and a producer.
type ReadId = (TaskId, u32, TaskId);

#[derive(Default)]
pub struct OwnSlices {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    records: BTreeMap<ReadId, Vec<SliceRecord>>,
    byte_count: usize,
}

fn count_bytes(records: &[SliceRecord]) -> usize {
    size_of_val(records) + records.iter().flat_map(|record| &record.data).map(|chunk| chunk.len()).sum::<usize>()
}

impl OwnSlices {
    /// Keeps those of an output's `records` that `source` reads, unless that would exceed the bound.
    pub fn insert_records(&self, source: &InputSource, producer: TaskId, records: &[SliceRecord]) {
        let is_read = |index: u32| source.slices.contains(&index) || index as usize + 1 == records.len();
        let select_record =
            |(index, record): (u32, &SliceRecord)| if is_read(index) { record.clone() } else { SliceRecord::default() };
        let (records, mut state) = (Vec::from_iter((0..).zip(records).map(select_record)), self.state.lock());
        let byte_count = state.byte_count + count_bytes(&records);
        if byte_count <= MAX_BYTE_COUNT {
            let previous_records = state.records.insert((source.consumer, source.input_index, producer), records);
            state.byte_count = byte_count - previous_records.map_or(0, |records| count_bytes(&records));
        }
    }

    pub fn find_records(&self, source: &InputSource, producer: TaskId) -> Option<Vec<SliceRecord>> {
        self.state.lock().records.get(&(source.consumer, source.input_index, producer)).cloned()
    }

    pub fn remove_records(&self, consumer: TaskId) {
        let State { records, byte_count } = &mut *self.state.lock();
        let removed = records.extract_if(.., |read_id, _| read_id.0 == consumer);
        *byte_count -= removed.map(|(_, records)| count_bytes(&records)).sum::<usize>();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outputs_of_many_producers_are_kept_only_up_to_the_bound() {
        let (slices, consumer) = (OwnSlices::default(), TaskId { stage_index: 1, task_index: 0 });
        let producers = Vec::from_iter(0..800);
        let source = InputSource { consumer, input_index: 0, stage_index: 0, output_index: 0, producers, slices: 0..1 };
        let records = [SliceRecord { data: vec![vec![0; 3 << 20].into()], ..SliceRecord::default() }];
        let count_kept_outputs = || {
            let producers = source.producers.iter().map(|&index| source.get_producer(index));
            producers.filter(|&producer| slices.find_records(&source, producer).is_some()).count()
        };
        for _ in 0..2 {
            (0..800).for_each(|index| slices.insert_records(&source, source.get_producer(index), &records));
            assert_eq!(count_kept_outputs(), 5);
            slices.remove_records(consumer);
            assert_eq!(count_kept_outputs(), 0);
        }
    }
}
