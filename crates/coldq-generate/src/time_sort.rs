//! Sorts the rows of one time slice.
//!
//! Times are spread nearly evenly over a slice. So a counting sort into about as many buckets as there are rows leaves
//! few rows out of order, and an insertion sort finishes in linear time. Both are stable.

use std::ops::Range;

use crate::tables::TickRow;

/// Up to this many rows, the insertion sort alone is faster.
const MAX_UNBUCKETED_ROW_COUNT: usize = 8;

#[derive(Default)]
pub struct TimeSorter {
    bucket_offsets: Vec<u32>,
}

impl TimeSorter {
    /// Appends `rows`, whose times lie in `unix_ns`, to `output`. Rows of equal time keep their order.
    pub fn append_sorted<Row: TickRow>(&mut self, rows: &[Row], unix_ns: Range<i64>, output: &mut Vec<Row>) {
        let start = output.len();
        output.extend_from_slice(rows);
        let sorted_rows = &mut output[start..];
        if rows.len() > MAX_UNBUCKETED_ROW_COUNT {
            self.distribute_rows(rows, unix_ns, sorted_rows);
        }
        for end in 1..sorted_rows.len() {
            let unix_ns = sorted_rows[end].get_unix_ns();
            if sorted_rows[end - 1].get_unix_ns() > unix_ns {
                let (row, mut position) = (sorted_rows[end], end);
                while position > 0 && sorted_rows[position - 1].get_unix_ns() > unix_ns {
                    sorted_rows[position] = sorted_rows[position - 1];
                    position -= 1;
                }
                sorted_rows[position] = row;
            }
        }
    }

    fn distribute_rows<Row: TickRow>(&mut self, rows: &[Row], unix_ns: Range<i64>, output: &mut [Row]) {
        // Two to four buckets per row.
        let bucket_bits = ((unix_ns.end - unix_ns.start) / (2 * rows.len() as i64)).max(1).ilog2();
        let get_bucket_index = |time: i64| ((time - unix_ns.start) >> bucket_bits) as usize;
        self.bucket_offsets.clear();
        self.bucket_offsets.resize(get_bucket_index(unix_ns.end) + 1, 0);
        let bucket_offsets = &mut self.bucket_offsets[..];
        rows.iter().for_each(|row| bucket_offsets[get_bucket_index(row.get_unix_ns())] += 1);
        let mut row_count = 0;
        for offset in &mut *bucket_offsets {
            row_count += std::mem::replace(offset, row_count);
        }
        for row in rows {
            let offset = &mut bucket_offsets[get_bucket_index(row.get_unix_ns())];
            output[*offset as usize] = *row;
            *offset += 1;
        }
    }
}
