//! What a scan reads and returns, apart from its splits.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use bytes::Bytes;
use coldq_catalog::TableColumn;
use coldq_fragment::Expression;
use datafusion::error::Result;
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_expr::utils::{collect_columns, reassign_expr_columns};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::TopRows;
use crate::join_keys::JoinKeyIndex;
use crate::read::{FetchOffers, RequestBudget};

pub(crate) fn create_schema<'a>(columns: impl IntoIterator<Item = &'a TableColumn>) -> SchemaRef {
    let create_field = |column: &TableColumn| Field::new(&column.name, column.data_type.clone(), true);
    Arc::new(Schema::new(columns.into_iter().map(create_field).collect_vec()))
}

/// A set of a scan's conjuncts. Those past the 64th are never members.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ConjunctSet(u64);

impl ConjunctSet {
    pub fn contains(self, conjunct_index: usize) -> bool {
        conjunct_index < 64 && self.0 >> conjunct_index & 1 == 1
    }

    pub fn insert(&mut self, conjunct_index: usize) {
        self.0 |= 1_u64.checked_shl(conjunct_index as u32).unwrap_or(0);
    }

    pub fn unite(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn intersect(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

/// One term of a scan's filter, over the scan's columns.
#[derive(Debug, Clone)]
pub(crate) struct Conjunct {
    pub expression: Expression,
    pub column_indices: Vec<usize>,
}

impl Conjunct {
    pub fn new(expression: Expression) -> Self {
        let column_indices = collect_columns(&expression).iter().map(|column| column.index()).sorted().collect();
        Self { expression, column_indices }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ScanDefinition {
    pub bucket: String,
    /// The encoded Parquet schemas that [`crate::ScanFile::layout_index`] refers to.
    pub layouts: Vec<Bytes>,
    /// The columns of the output and of the filter.
    pub columns: Vec<TableColumn>,
    /// The index in `columns` of each output column.
    pub projection: Vec<usize>,
    /// A row is returned if all are true. The codec serializes them.
    #[serde(skip)]
    pub conjuncts: Vec<Conjunct>,
    /// The client drops the splits that have no row of one of these.
    #[serde(skip)]
    pub join_keys: Vec<Arc<JoinKeyIndex>>,
    /// If set, a task may omit all rows but these. The key reads `columns`, and the codec serializes it.
    #[serde(skip)]
    pub top_rows: Option<TopRows>,
    /// If set, the output is read only by these expressions, which may let a constant stand for a row group's times.
    #[serde(skip)]
    pub only_readers: Option<Vec<Expression>>,
    /// Each task may stop after this many rows.
    pub limit: Option<usize>,
    /// The codec sets it for each task.
    #[serde(skip)]
    pub request_budget: Arc<RequestBudget>,
    /// The codec sets it for each task.
    #[serde(skip)]
    pub fetch_offers: Arc<FetchOffers>,
    /// The names of the columns by which the files probably ascend.
    pub sort_hint: Vec<String>,
}

impl ScanDefinition {
    pub fn create_output_schema(&self) -> SchemaRef {
        create_schema(self.projection.iter().map(|&index| &self.columns[index]))
    }

    /// Appends the terms of `filter`, whose columns are matched by name.
    pub fn add_filter(&mut self, filter: &Expression) -> Result<()> {
        let filter = reassign_expr_columns(Arc::clone(filter), &create_schema(&self.columns))?;
        self.conjuncts.extend(split_conjunction(&filter).into_iter().cloned().map(Conjunct::new));
        Ok(())
    }

    pub fn list_open_conjuncts(&self, satisfied: ConjunctSet) -> impl Iterator<Item = (usize, &Conjunct)> {
        self.conjuncts.iter().enumerate().filter(move |(index, _)| !satisfied.contains(*index))
    }

    /// Returns true if the output or a conjunct outside `satisfied` uses the column.
    pub fn is_column_needed(&self, column_index: usize, satisfied: ConjunctSet) -> bool {
        self.projection.contains(&column_index)
            || self.list_open_conjuncts(satisfied).any(|(_, conjunct)| conjunct.column_indices.contains(&column_index))
    }
}
