//! `DELETE` in the model, which applies the condition to each base file and knows nothing of parts.

use super::{Model, Row};
use crate::tables::deleted_rows::FileDeletions;
use crate::{IndexedFile, SelectedRows, TableOrder};

impl Model {
    fn select_rows(&self, files: &[IndexedFile], is_selected: impl Fn(&Row) -> bool) -> FileDeletions {
        let selected = self.scan_files(files).into_iter().filter(|(row, _)| is_selected(row));
        let mut rows = SelectedRows::default();
        rows.bitmaps.push(selected.map(|(_, position)| position).collect());
        rows.divide_among_files(files.iter().map(|indexed| &indexed.file), &Default::default()).unwrap()
    }

    /// Returns the number of deleted rows.
    fn delete_expected_rows(&mut self, is_selected: impl Fn(&Row) -> bool) -> u64 {
        let (files, mut row_count) = (Vec::from_iter(self.listed_files.iter().chain(&self.written_files).cloned()), 0);
        for file in files {
            let (deleted, kept): (Vec<_>, Vec<_>) =
                self.list_expected_rows(&file).into_iter().partition(|(_, row)| is_selected(row));
            row_count += deleted.len() as u64;
            if kept.is_empty() {
                self.retire_file(file);
            } else if !deleted.is_empty() {
                self.remembered_files.extend(self.listed_files.get(&file).map(|file| (file.clone(), true)));
                self.deleted_rows.entry(file).or_default().extend(deleted.iter().map(|(number, _)| number));
            }
        }
        row_count
    }

    /// Deletes the rows with a selected ID of `day`, or of all days. Returns the kind of the deletion.
    pub fn delete_rows(&mut self, day: Option<u32>, is_selected_id: impl Fn(u64) -> bool) -> &'static str {
        let is_selected = |row: &Row| day.is_none_or(|day| row.day.parse() == Ok(day)) && is_selected_id(row.id);
        let (mut state, scan_list) = (self.state.clone(), self.state.compute_scan_list());
        let mut deletions = self.select_rows(&scan_list, is_selected);
        let row_count: u64 = deletions.values().map(|deletion| deletion.row_count).sum();
        assert_eq!(row_count, self.delete_expected_rows(is_selected));

        let promoted_file_count = state.promoted_parts.iter().flat_map(|part| &part.file_keys).count();
        let sources = state.list_divided_sources(&deletions);
        deletions.extend(self.select_rows(&sources, is_selected));
        let statistics = self.describe_files(&state, &[&scan_list[..], &sources].concat());
        state.delete_rows(&deletions, &statistics, &TableOrder::default()).unwrap();
        assert_eq!(state.columns, self.state.columns);
        // A promoted file may have been the only reason for a wider type, which the next refresh then narrows.
        if state.promoted_parts.iter().flat_map(|part| &part.file_keys).count() == promoted_file_count {
            self.check_same_columns(&state);
        }
        let has_same_parts = state.parts.len() == self.state.parts.len();
        let rows = self.scan_files(&scan_list).into_iter().map(|(row, _)| row);
        let expected_ids: Vec<u64> = rows.filter(|row| !is_selected(row)).map(|row| row.id).collect();
        self.commit_state(state, &[]);
        assert_eq!(self.read_ids(), expected_ids);
        match () {
            _ if row_count == 0 => "of nothing",
            _ if !sources.is_empty() => "within parts",
            _ if has_same_parts => "of base files",
            _ => "of whole parts",
        }
    }
}
