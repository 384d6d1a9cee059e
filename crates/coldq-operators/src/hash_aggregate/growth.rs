//! Decides whether a table of groups should grow beyond the cache.
//!
//! It should if its old groups still receive rows. They do not if the input is clustered by the keys, such as ticks by
//! a time bucket, or if nearly every key is unique. While the table doubles from `n` groups, uniformly random keys out
//! of `domain_size` revisit about `n / domain_size` of those groups, which gives an estimate of `domain_size`.

/// Tables of this many groups are measured for the first time, while they double.
const FIRST_OLD_GROUP_COUNT: usize = 1 << 15;
/// A task has too few rows to repeat the keys of a larger domain.
const MAX_DOMAIN_SIZE: usize = 2_000_000;

#[derive(Default)]
pub(super) struct GrowthMonitor {
    /// For each old group, whether it had a row since it became old. The last entry stands for all newer groups.
    is_revisited: Vec<bool>,
}

impl GrowthMonitor {
    /// Takes the groups of a batch's rows, and returns false if the table should be emitted.
    pub fn should_keep_table(&mut self, group_indices: &[usize], group_count: usize) -> bool {
        let Some(old_count) = self.is_revisited.len().checked_sub(1) else {
            if group_count >= FIRST_OLD_GROUP_COUNT {
                self.is_revisited = vec![false; group_count + 1];
            }
            return true;
        };
        group_indices.iter().for_each(|&group_index| self.is_revisited[group_index.min(old_count)] = true);
        if group_count < 2 * old_count {
            return true;
        }
        let revisited_count = self.is_revisited[..old_count].iter().filter(|&&is_revisited| is_revisited).count();
        self.is_revisited = vec![false; group_count + 1];
        old_count * old_count <= MAX_DOMAIN_SIZE * revisited_count
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Returns the size at which a table is emitted within the first 1,000,000 rows.
    fn find_emitted_size(mut create_key: impl FnMut(usize) -> usize) -> Option<usize> {
        let (mut monitor, mut group_ids) = (GrowthMonitor::default(), HashMap::new());
        (0..1_000_000).step_by(8000).find_map(|offset| {
            let resolve_row = |row_index| {
                let next_id = group_ids.len();
                *group_ids.entry(create_key(row_index)).or_insert(next_id)
            };
            let group_indices: Vec<usize> = (offset..offset + 8000).map(resolve_row).collect();
            (!monitor.should_keep_table(&group_indices, group_ids.len())).then_some(group_ids.len())
        })
    }

    #[test]
    fn only_a_table_whose_old_groups_receive_rows_grows() {
        let mut random = StdRng::seed_from_u64(1);
        assert_eq!(find_emitted_size(|_| random.random_range(0..500_000)), None);
        assert_eq!(find_emitted_size(|row_index| row_index), Some(80_000));
        assert_eq!(find_emitted_size(|row_index| row_index / 8), Some(66_000));
        assert_eq!(find_emitted_size(|row_index| row_index % 2 * row_index), Some(76_001));
    }
}
