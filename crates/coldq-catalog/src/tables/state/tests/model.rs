//! A bucket, a table's state, and the files whose rows the table should have. Each command checks the invariants.

mod deletion;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, UInt64Array};
use arrow::datatypes::{DataType, Field, Schema};
use arrow::util::display::array_value_to_string;
use coldq_aws::{ObjectLocation, ObjectSummary, StorageClass};
use itertools::Itertools;
use parquet::arrow::ArrowSchemaConverter;

use crate::footers::layout::encode_schema;
use crate::tables::state::{FileStatistics, RefreshStatistics, StateMessage, WrittenChanges, iterate_keys};
use crate::tables::table::find_column;
use crate::tables::table_builder::IndexSource;
use crate::{
    CatalogError, ColumnStatistics, Containers, DataFile, IndexedFile, MissingFiles, Part, PartSelection,
    RefreshChoices, Result, TableColumn, TableOrder, TableSettings, TableState,
};

/// Neither this price nor one a quarter higher is a `FLOAT`.
const PRICE: f64 = 16_777_217.0;

#[derive(Debug, Clone, PartialEq, PartialOrd)]
struct Row {
    id: u64,
    price: f64,
    /// Empty in a listed file, whose directory gives it.
    day: String,
}

/// A key and an ETag.
type FileVersion = (String, String);

#[derive(Default)]
pub struct Model {
    pub objects: BTreeMap<String, ObjectSummary>,
    pub state: TableState,
    pub rereads_footers: bool,
    /// The description and the stored rows of each file, by ETag.
    contents: HashMap<String, (IndexedFile, Vec<Row>)>,
    listed_files: BTreeSet<FileVersion>,
    /// The inserted and the promoted files.
    written_files: Vec<FileVersion>,
    /// The numbers of the deleted rows of those two kinds of files.
    deleted_rows: HashMap<FileVersion, BTreeSet<usize>>,
    /// The listed files that had deleted rows when they disappeared.
    absent_files: Vec<FileVersion>,
    retired_files: BTreeSet<FileVersion>,
    /// Each with true if the table had its rows.
    remembered_files: Vec<(FileVersion, bool)>,
}

fn get_version(IndexedFile { file, .. }: &IndexedFile) -> FileVersion {
    (file.key.clone(), file.etag.clone())
}

fn get_directory(key: &str) -> &str {
    key.rsplit_once('/').unwrap().0
}

fn parse_day(column: &TableColumn, path: &str) -> ArrayRef {
    TableColumn { is_partition: true, ..column.clone() }.parse_constant(path).unwrap()
}

fn sort_rows(rows: impl Iterator<Item = Row>) -> Vec<Row> {
    rows.sorted_by(|left, right| left.partial_cmp(right).unwrap()).collect()
}

fn list_versions(files: &[IndexedFile]) -> Vec<FileVersion> {
    files.iter().map(get_version).collect()
}

impl Model {
    fn store_contents(&mut self, fields: Vec<Field>, rows: Vec<Row>) -> IndexedFile {
        let layout =
            encode_schema(Arc::new(ArrowSchemaConverter::new().convert(&Schema::new(fields)).unwrap())).unwrap();
        let etag = format!("{:032x}", self.contents.len());
        let key = format!("s3://bucket/coldq/catalog/data/{etag}/0/{etag}.parquet");
        let file = DataFile { key, etag: etag.clone(), row_count: rows.len() as u64, ..DataFile::default() };
        let indexed = IndexedFile { file, layout, index: IndexSource::Footer };
        self.contents.insert(etag, (indexed.clone(), rows));
        indexed
    }

    fn write_file(&mut self, rows: Vec<Row>) -> IndexedFile {
        let fields = self.state.columns.iter().map(|column| Field::new(&column.name, column.data_type.clone(), true));
        self.store_contents(fields.collect(), rows)
    }

    /// A file with `DOUBLE` prices has a further column.
    pub fn put_file(&mut self, key: &str, ids: &[u64], price_type: DataType) {
        let price = if price_type.is_floating() { PRICE + 0.25 } else { PRICE };
        let note = price_type.is_floating().then(|| Field::new("note", DataType::Utf8, true));
        let fields = [Field::new("id", DataType::Int64, true), Field::new("price", price_type, true)];
        let rows = ids.iter().map(|&id| Row { id, price, day: String::new() }).collect();
        let etag = self.store_contents(fields.into_iter().chain(note).collect(), rows).file.etag;
        self.objects.insert(key.into(), ObjectSummary { key: key.into(), etag, ..ObjectSummary::default() });
    }

    pub fn copy_file(&mut self, source_key: &str, key: &str) {
        let etag = self.objects[source_key].etag.clone();
        self.objects.insert(key.into(), ObjectSummary { key: key.into(), etag, ..ObjectSummary::default() });
    }

    fn read_file(&self, state: &TableState, (key, etag): &FileVersion) -> Vec<Row> {
        let [price, day] = ["price", "day"].map(|name| find_column(&state.columns, name).unwrap());
        let read_row = |row: &Row| {
            let path = if row.day.is_empty() { key } else { &format!("day={}/", row.day) };
            Row {
                id: row.id,
                price: if price.data_type == DataType::Float32 { f64::from(row.price as f32) } else { row.price },
                day: array_value_to_string(&parse_day(day, path), 0).unwrap(),
            }
        };
        self.contents[etag].1.iter().map(read_row).collect()
    }

    /// Returns what a scan of `files` returns: each row that is not in a bitmap, with its position.
    fn scan_files(&self, files: &[IndexedFile]) -> Vec<(Row, u64)> {
        let read_file = |indexed: &IndexedFile| {
            let bitmap = indexed.file.decode_deleted_rows().unwrap();
            let rows = self.read_file(&self.state, &get_version(indexed)).into_iter().zip(0..);
            rows.map(move |(row, number)| (!bitmap.contains(number)).then_some(row))
        };
        files.iter().flat_map(read_file).zip(0..).filter_map(|(row, position)| Some((row?, position))).collect()
    }

    fn read_sorted_rows(&self, files: &[IndexedFile]) -> Vec<Row> {
        sort_rows(self.scan_files(files).into_iter().map(|(row, _)| row))
    }

    /// Returns the rows that the table should have from `file`, with their numbers.
    fn list_expected_rows(&self, file: &FileVersion) -> Vec<(usize, Row)> {
        let is_deleted = |number: &usize| self.deleted_rows.get(file).is_some_and(|numbers| numbers.contains(number));
        self.read_file(&self.state, file).into_iter().enumerate().filter(|(number, _)| !is_deleted(number)).collect()
    }

    /// Returns the IDs in the table's row order.
    pub fn read_ids(&self) -> Vec<u64> {
        self.scan_files(&self.state.compute_scan_list()).iter().map(|(row, _)| row.id).collect()
    }

    fn compute_statistics(&self, state: &TableState) -> FileStatistics {
        self.describe_files(state, &state.compute_scan_list())
    }

    fn describe_files(&self, state: &TableState, files: &[IndexedFile]) -> FileStatistics {
        let (column, files) = (find_column(&state.columns, "day").unwrap(), list_versions(files));
        let describe_row = |row: Row| {
            let value = parse_day(column, &format!("day={}/", row.day));
            let [null_counts, byte_counts] = [0, 0].map(|count| UInt64Array::from_value(count, 1));
            let chunks = BinaryArray::new_null(1);
            let statistics =
                ColumnStatistics { minimums: value.clone(), maximums: value, null_counts, byte_counts, chunks };
            Containers { row_counts: vec![1], columns: vec![statistics] }
        };
        let describe_file = |file| {
            let rows = self.read_file(state, file).into_iter().map(describe_row).collect_vec();
            Containers::concatenate(&rows).unwrap().merge_all().unwrap()
        };
        let containers =
            [Containers::create_empty([&column.data_type])].into_iter().chain(files.iter().map(describe_file));
        FileStatistics {
            day_column: None,
            columns: vec![column.clone()],
            containers: Containers::concatenate(&containers.collect_vec()).unwrap(),
            indices: files.iter().map(|(key, _)| key.clone()).zip(0..).collect(),
        }
    }

    /// Stores and loads `state`, after appending `inserted_files` to its scan list, and checks the result.
    fn commit_state(&mut self, state: TableState, inserted_files: &[IndexedFile]) {
        let mut message = StateMessage::default();
        state.encode_chunks().unwrap().iter().for_each(|chunk| message.add_chunk(chunk).unwrap());
        let scan_list = [&state.compute_scan_list(), inserted_files].concat();
        self.state = message.into_state(state.columns, scan_list.clone()).unwrap();

        assert_eq!(list_versions(&self.state.compute_scan_list()), list_versions(&scan_list));
        let base_files = list_versions(&self.state.base_files);
        assert_eq!(base_files, list_versions(&[&state.base_files, inserted_files].concat()));
        let listed_files = self.state.iterate_listed_files().map(|file| (file.key.clone(), file.etag.clone()));
        assert_eq!(listed_files.collect_vec(), self.listed_files.iter().cloned().collect_vec());
        let expected_files = self.listed_files.iter().chain(&self.written_files);
        let expected_rows =
            sort_rows(expected_files.flat_map(|file| self.list_expected_rows(file)).map(|(_, row)| row));
        assert_eq!(self.read_sorted_rows(&scan_list), expected_rows);
        assert_eq!(self.read_sorted_rows(&self.state.base_files), expected_rows);
    }

    pub fn list_objects(&self) -> Vec<ObjectSummary> {
        self.objects.values().cloned().collect()
    }

    fn compute_refresh(&self, objects: &[ObjectSummary], choices: &RefreshChoices) -> Result<TableState> {
        let (url, settings) =
            (ObjectLocation::new("bucket", ""), TableSettings { has_deletions: true, ..Default::default() });
        let mut plan = self.state.plan_refresh(&url, objects, choices, &settings, !self.rereads_footers, false)?;
        CatalogError::combine_refusals(std::mem::take(&mut plan.refusals))?;
        let read_footer = |object: &&ObjectSummary| {
            assert_ne!(object.storage_class, StorageClass::Archived);
            let mut indexed = self.contents[&object.etag].0.clone();
            indexed.file.key.clone_from(&object.key);
            indexed
        };
        let mut state = plan.add_files(plan.new_objects.iter().map(read_footer).collect());
        state.infer_columns(&url, &choices.declared_types)?;
        state.drop_invalid_parts(&WrittenChanges::new())?;
        let ignored_objects = plan.decisions.list_ignored_objects().into_iter();
        let statistics = RefreshStatistics {
            previous_scan_list: self.compute_statistics(if self.state.columns.is_empty() {
                &state
            } else {
                &self.state
            }),
            next_scan_list: self.compute_statistics(&state),
            ignored_files: self
                .describe_files(&state, &ignored_objects.map(|object| read_footer(&object)).collect_vec()),
        };
        plan.decisions.check_decisions(&self.state, &mut state, &settings, &statistics)?;
        Ok(state)
    }

    /// Pairs each of `files` that becomes a base file with an absent file that has its ETag and directory.
    fn match_moved_files(
        &self,
        files: &BTreeSet<FileVersion>,
        choices: &RefreshChoices,
    ) -> HashMap<FileVersion, FileVersion> {
        let mut absent_files = self.absent_files.iter().chain(self.listed_files.difference(files)).collect_vec();
        let match_file = |file @ (key, etag): &FileVersion| {
            let stays_retired = self.retired_files.contains(file) && !choices.accepted_names.contains(key);
            if stays_retired || choices.retired_names.contains(key) {
                return None;
            }
            let is_same = |other: &&FileVersion| other.1 == *etag && get_directory(&other.0) == get_directory(key);
            let index = absent_files.iter().rposition(is_same)?;
            Some((file.clone(), absent_files.remove(index).clone()))
        };
        files.difference(&self.listed_files).filter_map(match_file).collect()
    }

    /// `objects` may be an earlier result of [`Self::list_objects`]. `choices` names files by their keys.
    pub fn refresh_table(&mut self, objects: &[ObjectSummary], choices: &RefreshChoices) -> Result<()> {
        let files = objects.iter().map(|object| (object.key.clone(), object.etag.clone()));
        let all_files: BTreeSet<_> = files.clone().collect();
        let moves = self.match_moved_files(&all_files, choices);
        let is_accepted = |file: &FileVersion| choices.accepted_names.contains(&file.0) || moves.contains_key(file);
        let (ignored_files, files): (BTreeSet<_>, BTreeSet<_>) = files
            .filter(|file| is_accepted(file) || !self.retired_files.contains(file))
            .partition(|(key, _)| choices.retired_names.contains(key));
        let sources = self.state.parts.iter().flat_map(|part| list_versions(&part.sources));
        let sources = sources.filter(|source| self.listed_files.contains(source)).collect_vec();
        let lacks_source = choices.missing_files != Some(MissingFiles::Drop)
            && sources.iter().any(|source| files.iter().chain(moves.values()).all(|file| file.0 != source.0));
        let remembered_files = self.remembered_files.iter().cloned();
        let remembered_files =
            remembered_files.chain(ignored_files.iter().map(|file| (file.clone(), false))).collect_vec();
        let repeats_file = files.difference(&self.listed_files).filter(|file| !is_accepted(file)).any(|file| {
            remembered_files.iter().any(|((key, etag), had_rows)| {
                *key == file.0 || *etag == file.1 || *had_rows && get_directory(key) == get_directory(&file.0)
            })
        });
        let archived_objects = objects.iter().filter(|object| object.storage_class == StorageClass::Archived);
        let archived_files = archived_objects.map(|object| (object.key.clone(), object.etag.clone()));
        let archived_sources = archived_files.filter(|file| sources.contains(file)).collect_vec();

        let check_error = |error: &CatalogError| match error {
            CatalogError::SourcesMissing { .. } => assert!(lacks_source),
            CatalogError::RetiredRowsReturned { .. } => assert!(repeats_file),
            CatalogError::SourcesArchived(_) => assert!(!archived_sources.is_empty()),
            CatalogError::RetiredFilesUndecided { keys, .. } => {
                assert!(keys.iter().all(|key| self.retired_files.iter().any(|file| file.0 == *key)));
            }
            CatalogError::RetirementRemovesRows(_) => assert_ne!(choices.missing_files, Some(MissingFiles::Drop)),
            CatalogError::ArchivedFiles { .. }
            | CatalogError::BaseFileRetired(_)
            | CatalogError::NoFiles(_)
            | CatalogError::PromotedTypeChanged(_)
            | CatalogError::SchemaConflict(_) => {}
            _ => panic!("{error}"),
        };
        let state = self.compute_refresh(objects, choices).inspect_err(|error| match error {
            CatalogError::SeveralRefusals(errors) => errors.iter().for_each(check_error),
            error => check_error(error),
        })?;
        assert!(!lacks_source && !repeats_file);
        assert!(list_versions(&state.compute_scan_list()).iter().all(|file| !archived_sources.contains(file)));
        if state.columns == self.state.columns && files.is_superset(&self.listed_files) {
            assert_eq!(state.parts.len(), self.state.parts.len());
        }
        let later_keys: BTreeSet<_> = files.iter().chain(&ignored_files).map(|(key, _)| key).collect();
        self.retired_files.retain(|(key, _)| !later_keys.contains(key));
        self.retired_files.extend(ignored_files.iter().cloned());
        self.remembered_files = remembered_files;
        let bitmaps = moves.iter().filter_map(|(file, old)| Some((file.clone(), self.deleted_rows.remove(old)?)));
        for (file, numbers) in bitmaps.collect_vec() {
            self.remembered_files.push((file.clone(), true));
            self.deleted_rows.insert(file, numbers);
        }
        // An accepted file may end the retirement, or drop the bitmap, of one that is not listed.
        let has_accepted_file = !choices.accepted_names.is_empty();
        let find_entries = |file: &FileVersion| {
            let entries = state.iterate_remembered_files();
            entries.filter(|entry| entry.key == file.0 && entry.etag == file.1).collect_vec()
        };
        self.retired_files.retain(|file| {
            !has_accepted_file || all_files.contains(file) || find_entries(file).iter().any(|entry| entry.is_retired)
        });
        self.deleted_rows.retain(|file, _| match files.contains(file) {
            true => self.listed_files.contains(file) || moves.contains_key(file),
            false if self.written_files.contains(file) || !has_accepted_file => true,
            false => find_entries(file).iter().any(|entry| entry.deleted_rows.is_some()),
        });
        let absent_files = state.iterate_remembered_files().filter(|file| file.deleted_rows.is_some());
        self.absent_files = absent_files.map(|file| (file.key.clone(), file.etag.clone())).collect();
        let is_absent = |file: &&FileVersion| !files.contains(*file) && !self.written_files.contains(file);
        itertools::assert_equal(self.deleted_rows.keys().filter(is_absent).sorted(), self.absent_files.iter().sorted());
        self.listed_files = files;
        self.commit_state(state, &[]);
        Ok(())
    }

    pub fn insert_row(&mut self, id: u64, day: u32) {
        let file = self.write_file(vec![Row { id, price: 7.0, day: day.to_string() }]);
        self.written_files.push(get_version(&file));
        self.commit_state(self.state.clone(), &[file]);
    }

    /// Writes a part of the files with a row of `day`, or of all files, and of the other files of their parts.
    pub fn write_part(&mut self, day: Option<u32>) -> Option<Part> {
        let has_day = |indexed: &IndexedFile| {
            let rows = self.read_file(&self.state, &get_version(indexed));
            day.is_none_or(|day| rows.iter().any(|row| row.day.parse() == Ok(day)))
        };
        let mut inputs = self.state.compute_scan_list();
        inputs.retain(|indexed| {
            let part = self.state.parts.iter().find(|part| iterate_keys(&part.files).contains(&&*indexed.file.key));
            part.map_or_else(|| has_day(indexed), |part| part.files.iter().any(has_day))
        });
        let rows = self.read_sorted_rows(&inputs);
        let order = TableOrder { partition_columns: vec!["day".into()], sort_columns: vec!["id".into()] };
        let inputs: Vec<_> = inputs.into_iter().map(|indexed| indexed.file).collect();
        let mut part = self.state.plan_parts([&inputs[..]].into_iter(), &order).unwrap().remove(0);
        part.files = rows.chunks(3).map(|rows| self.write_file(rows.to_vec())).collect();
        (!rows.is_empty()).then_some(part)
    }

    /// `part` may have been written before other commits.
    pub fn commit_part(&mut self, part: Part) -> bool {
        let mut state = self.state.clone();
        let is_added = state.add_parts(&[part]).unwrap();
        self.commit_state(state, &[]);
        is_added
    }

    pub fn optimize_table(&mut self, day: Option<u32>) {
        assert!(self.write_part(day).is_none_or(|part| self.commit_part(part)));
    }

    /// A refresh must infer the same columns from `state` as from the present state.
    fn check_same_columns(&self, state: &TableState) {
        let [old_types, new_types] = [self.state.clone(), state.clone()].map(|mut state| {
            state.infer_columns(&ObjectLocation::new("bucket", ""), &[]).unwrap();
            BTreeMap::from_iter(state.columns.into_iter().map(|column| (column.name, column.data_type)))
        });
        assert_eq!(new_types, old_types);
    }

    fn retire_file(&mut self, file: FileVersion) {
        self.written_files.retain(|other| *other != file);
        self.deleted_rows.remove(&file);
        if self.listed_files.remove(&file) {
            self.retired_files.insert(file.clone());
            self.remembered_files.push((file, true));
        }
    }

    pub fn promote_parts(&mut self, selection: &PartSelection) -> Result<usize> {
        let written_objects = self.written_files.iter().map(|(key, _)| (key.clone(), ObjectSummary::default()));
        let objects = self.objects.clone().into_iter().chain(written_objects).collect();
        let (mut state, statistics) = (self.state.clone(), self.compute_statistics(&self.state));
        let part_indices = state.select_parts(&ObjectLocation::new("bucket", ""), selection, &objects, &statistics)?;
        for part in part_indices.iter().map(|&index| &state.parts[index]) {
            list_versions(&part.sources).into_iter().for_each(|source| self.retire_file(source));
            self.written_files.extend(list_versions(&part.files));
            for indexed in part.files.iter().filter(|indexed| indexed.file.deleted_rows.is_some()) {
                let numbers = indexed.file.decode_deleted_rows().unwrap().into_iter().map(|number| number as usize);
                self.deleted_rows.insert(get_version(indexed), numbers.collect());
            }
        }
        state.promote_parts(&part_indices, &statistics)?;
        assert_eq!(list_versions(&state.compute_scan_list()), list_versions(&self.state.compute_scan_list()));
        self.check_same_columns(&state);
        self.commit_state(state, &[]);
        Ok(part_indices.len())
    }
}
