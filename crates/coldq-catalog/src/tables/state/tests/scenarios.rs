//! The ways in which producers and vendors change the files of a sorted table.

use arrow::datatypes::DataType;

use super::model::Model;
use crate::{CatalogError, MissingFiles, PartSelection, RefreshChoices, Result};

type Files = &'static [(&'static str, &'static [u64])];

/// Generations of files, each of which replaces the one before.
const REPLACEMENTS: [&[Files]; 10] = [
    // Compactions that keep, add, drop, deduplicate and change rows.
    &[&[("day=1/a", &[1, 10]), ("day=1/c", &[2, 9])], &[("day=1/o", &[1, 10, 2, 9])]],
    &[&[("day=1/a", &[1])], &[("day=1/o", &[1, 2])]],
    &[&[("day=1/a", &[1, 2, 3])], &[("day=1/o", &[1, 3])]],
    &[&[("day=1/a", &[1, 7, 7]), ("day=1/c", &[2])], &[("day=1/o", &[1, 2, 7])]],
    &[&[("day=1/a", &[1])], &[("day=1/o", &[2])]],
    // Two generations of a compaction, and one into more files.
    &[&[("day=1/a", &[1]), ("day=1/c", &[2])], &[("day=1/o", &[1, 2])], &[("day=1/p", &[1, 2, 3])]],
    &[&[("day=1/a", &[1, 2])], &[("day=1/o", &[1]), ("day=1/p", &[2])]],
    // Files with a common row move to another partition, and one moves back.
    &[&[("day=1/a", &[1, 3]), ("day=1/c", &[3, 5])], &[("day=2/a", &[1, 3]), ("day=2/c", &[3, 5])]],
    &[&[("day=1/a", &[1])], &[("day=2/a", &[1])], &[("day=1/a", &[1])]],
    // A withdrawal.
    &[&[("day=1/a", &[1])], &[]],
];

impl Model {
    fn run_nightly_job(&mut self, missing_files: Option<MissingFiles>) -> Result<()> {
        self.refresh_table(&self.list_objects(), &RefreshChoices { missing_files, ..RefreshChoices::default() })?;
        (1..=2).for_each(|day| self.optimize_table(Some(day)));
        Ok(())
    }

    fn declare_price_type(&mut self, data_type: DataType) -> Result<()> {
        let choices = RefreshChoices { declared_types: vec![("price".into(), data_type)], ..RefreshChoices::default() };
        self.refresh_table(&self.list_objects(), &choices)
    }
}

fn create_sorted_table() -> Result<Model> {
    let mut model = Model::default();
    model.put_file("day=1/b", &[101, 100], DataType::Int32);
    model.run_nightly_job(None).map(|()| model)
}

#[test]
fn replaced_sources_are_refused_until_the_table_may_follow_its_files() -> Result<()> {
    for (generations, sorts_both_generations) in itertools::iproduct!(REPLACEMENTS, [false, true]) {
        let (mut model, mut old_files): (_, Files) = (create_sorted_table()?, &[]);
        model.insert_row(1, 1);
        for &files in generations {
            files.iter().for_each(|(key, ids)| model.put_file(key, ids, DataType::Int32));
            if sorts_both_generations {
                model.run_nightly_job(None)?;
            }
            for (key, _) in std::mem::replace(&mut old_files, files) {
                model.objects.remove(*key);
                assert!(matches!(model.run_nightly_job(None), Err(CatalogError::SourcesMissing { .. })));
            }
            model.run_nightly_job(Some(MissingFiles::Drop))?;
            let expected_ids = files.iter().flat_map(|(_, ids)| ids.iter().copied()).chain([1, 100, 101]);
            itertools::assert_equal(itertools::sorted(model.read_ids()), itertools::sorted(expected_ids));
        }
    }
    Ok(())
}

#[test]
fn refusal_names_every_retired_file_that_a_new_file_overlaps() -> Result<()> {
    let mut model = Model::default();
    for (key, id) in [("day=1/a", 100), ("day=1/b", 101), ("day=2/a", 102)] {
        model.put_file(key, &[id], DataType::Int32);
    }
    model.run_nightly_job(None)?;
    model.promote_parts(&PartSelection::All)?;
    model.put_file("day=1/v2", &[101, 100], DataType::Int32);
    let Err(CatalogError::RetiredRowsReturned { added_keys, retired_keys, .. }) = model.run_nightly_job(None) else {
        panic!("the refresh was not refused for retired rows");
    };
    assert_eq!(added_keys, ["day=1/v2"]);
    assert_eq!(retired_keys, ["day=1/a", "day=1/b"]);
    Ok(())
}

#[test]
fn retired_rows_return_under_no_name_unless_accepted() -> Result<()> {
    for (key, is_copy) in [("day=1/b", false), ("day=1/v2", false), ("day=2/b", true)] {
        let mut model = create_sorted_table()?;
        assert_eq!(model.promote_parts(&PartSelection::All)?, 1);
        if is_copy {
            model.copy_file("day=1/b", key)
        } else {
            model.put_file(key, &[101, 100], DataType::Int32)
        }
        assert!(matches!(
            model.run_nightly_job(Some(MissingFiles::Drop)),
            Err(CatalogError::RetiredRowsReturned { .. })
        ));
        let choices = RefreshChoices { accepted_names: vec![key.into()], ..RefreshChoices::default() };
        model.refresh_table(&model.list_objects(), &choices)?;
        assert_eq!(model.read_ids(), [100, 101, 101, 100]);
    }
    Ok(())
}

#[test]
fn inserted_files_return_in_their_order_when_a_part_is_dropped() -> Result<()> {
    let mut model = create_sorted_table()?;
    [(3, 1), (2, 2), (1, 1), (0, 2)].into_iter().for_each(|(id, day)| model.insert_row(id, day));
    model.optimize_table(Some(1));
    assert_eq!(model.read_ids(), [1, 3, 100, 101, 2, 0]);
    model.declare_price_type(DataType::Float32)?;
    assert_eq!(model.read_ids(), [101, 100, 3, 2, 1, 0]);
    Ok(())
}

#[test]
fn part_survives_other_days_a_new_column_and_an_exact_widening() -> Result<()> {
    let mut model = create_sorted_table()?;
    let pending_part = model.write_part(Some(1)).unwrap();
    model.insert_row(0, 1);
    model.put_file("day=2/a", &[2, 1], DataType::Float64);
    model.refresh_table(&model.list_objects(), &RefreshChoices::default())?;
    assert_eq!(model.read_ids(), [100, 101, 2, 1, 0]);
    assert!(model.commit_part(pending_part));
    Ok(())
}

#[test]
fn part_is_refused_after_its_source_has_gained_a_deletion_bitmap() -> Result<()> {
    let mut model = create_sorted_table()?;
    let pending_part = model.write_part(Some(1)).unwrap();
    model.delete_rows(None, |id| id == 100);
    assert!(!model.commit_part(pending_part));
    Ok(())
}
