//! Seeded random sequences, in which listings and parts are committed after other commands.

use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use coldq_aws::{ObjectSummary, StorageClass};
use rand::prelude::*;

use super::model::Model;
use crate::{MissingFiles, Part, PartSelection, RefreshChoices};

const DEFAULT_SEED_COUNT: u64 = 500;
const OPERATION_COUNT: u64 = 80;

struct Sequence {
    model: Model,
    random: StdRng,
    /// Parts that are written and not committed.
    pending_parts: Vec<Part>,
    /// The listing of a refresh that has started and not committed.
    pending_listing: Option<Vec<ObjectSummary>>,
}

impl Sequence {
    /// The directory of day 9 makes the column a `VARCHAR`.
    fn choose_key(&mut self) -> String {
        let day = if self.random.random_bool(0.05) { 9 } else { self.random.random_range(10..14) };
        format!("day={day:02}/{}.parquet", self.random.random_range(0..3))
    }

    fn choose_refresh_options(&mut self, objects: &[ObjectSummary]) -> RefreshChoices {
        let missing_files = self.random.random_bool(0.5).then_some(MissingFiles::Drop);
        let mut choices = RefreshChoices { missing_files, ..RefreshChoices::default() };
        let types = [
            ("price", DataType::Float32),
            ("price", DataType::Float64),
            ("day", DataType::Int64),
            ("day", DataType::Utf8View),
        ];
        let declaration = types.get(self.random.random_range(0..20)).cloned();
        choices.declared_types.extend(declaration.map(|(name, data_type)| (name.to_owned(), data_type)));
        for ObjectSummary { key, etag, .. } in objects {
            let is_base_file =
                self.model.state.iterate_listed_files().any(|file| (&file.key, &file.etag) == (key, etag));
            match self.random.random_range(0..if is_base_file { 100 } else { 6 }) {
                0 => choices.retired_names.push(key.clone()),
                1 | 2 => choices.accepted_names.push(key.clone()),
                _ => {}
            }
        }
        choices
    }

    fn change_objects(&mut self, id: u64) {
        let (key, model) = (self.choose_key(), &mut self.model);
        match (self.random.random_range(0..12), model.objects.keys().choose(&mut self.random).cloned()) {
            (0 | 1, Some(old_key)) => drop(model.objects.remove(&old_key)),
            (2, Some(old_key)) => model.copy_file(&old_key, &key),
            (3, Some(old_key)) => {
                model.copy_file(&old_key, &key);
                model.objects.remove(&old_key);
            }
            (4, Some(old_key)) => model.objects.get_mut(&old_key).unwrap().storage_class = StorageClass::Archived,
            (5, _) => model.objects.values_mut().for_each(|object| object.storage_class = StorageClass::Standard),
            (6, _) => model.put_file(&key, &[id], DataType::Float64),
            _ => model.put_file(&key, &[id + 1, id], DataType::Int32),
        }
    }

    /// Returns the name of the operation and of its outcome.
    fn run_operation(&mut self, id: u64) -> String {
        let day = self.random.random_range(10..14);
        let unit = self.random.random_bool(0.8).then_some(day);
        match self.random.random_range(0..23) {
            0..7 => self.change_objects(id),
            7 => self.model.insert_row(id, day),
            8..11 => self.model.optimize_table(unit),
            11 => self.pending_parts.extend(self.model.write_part(unit)),
            12 | 13 => return format!("part {:?}", self.pending_parts.pop().map(|part| self.model.commit_part(part))),
            14 => self.pending_listing = Some(self.model.list_objects()),
            15 => {
                let partition = PartSelection::Partitions(vec![("day".into(), day.to_string())]);
                let selections = [PartSelection::UnreadableSources, PartSelection::All, partition];
                let result = self.model.promote_parts(selections.choose(&mut self.random).unwrap());
                return format!("promotion {:?}", result.ok().map(|part_count| part_count > 0));
            }
            20..23 => {
                let divisor = *[1, 2, 3, 5].choose(&mut self.random).unwrap();
                let remainder = self.random.random_range(0..divisor);
                return format!("deletion {}", self.model.delete_rows(unit, |id| id % divisor == remainder));
            }
            _ => {
                self.model.rereads_footers = self.random.random_bool(0.1);
                let objects = self.pending_listing.take().unwrap_or_else(|| self.model.list_objects());
                let choices = self.choose_refresh_options(&objects);
                let result = self.model.refresh_table(&objects, &choices);
                let outcome = result.map_or_else(|error| format!("{error:?}"), |()| "Ok".to_owned());
                return format!("refresh {}", outcome.split(['(', ' ']).next().unwrap());
            }
        }
        "other".to_owned()
    }
}

#[test]
fn random_sequences_give_the_rows_of_the_model_or_a_justified_refusal() {
    let seed_count = std::env::var("COLDQ_TABLE_SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap());
    let mut outcome_counts: BTreeMap<String, u64> = BTreeMap::new();
    for seed in 0..seed_count {
        println!("seed={seed}");
        let (mut model, random) = (Model::default(), StdRng::seed_from_u64(seed));
        model.put_file("day=10/0.parquet", &[1, 0], DataType::Int32);
        model.refresh_table(&model.list_objects(), &RefreshChoices::default()).unwrap();
        let mut sequence = Sequence { model, random, pending_parts: Vec::new(), pending_listing: None };
        for index in 1..=OPERATION_COUNT {
            *outcome_counts.entry(sequence.run_operation(2 * index)).or_default() += 1;
        }
    }
    println!("{outcome_counts:#?}");
    let refresh_outcomes = [
        "Ok",
        "SourcesMissing",
        "SourcesArchived",
        "RetiredRowsReturned",
        "RetiredFilesUndecided",
        "RetirementRemovesRows",
        "PromotedTypeChanged",
    ];
    let other_outcomes = [
        "part Some(true)",
        "part Some(false)",
        "promotion Some(true)",
        "promotion None",
        "deletion of base files",
        "deletion of whole parts",
        "deletion within parts",
    ];
    for outcome in
        refresh_outcomes.map(|name| format!("refresh {name}")).into_iter().chain(other_outcomes.map(String::from))
    {
        assert!(outcome_counts.contains_key(&outcome), "no operation had the outcome `{outcome}`");
    }
}
