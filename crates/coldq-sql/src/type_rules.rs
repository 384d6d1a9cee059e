//! What the binder asks the planner about UUIDs and zoned times, which it sees only as text and `TIME`, and
//! about untyped columns.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, HashMap};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

use coldq_functions::types::TIME;
use datafusion::catalog::TableProvider;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Expr, LogicalPlan};

use crate::overloads::Typed;

/// Each binding settles at least the first operand that the previous one had wrong.
const MAX_BINDING_COUNT: usize = 32;

/// The substituted types of a column, as the masks of two kernels. Each is `None` if no leaf has that type.
#[derive(Debug, Clone, Default)]
pub struct LeafMasks {
    /// For `mark_uuids`.
    pub uuid_mask: Option<String>,
    /// For `mark_zoned_times`.
    pub zoned_time_mask: Option<String>,
}

/// A plan of plain text and times, which needs nothing more for its UUIDs and zoned times, and the masks of its columns.
pub type ResolvedPlan = (LogicalPlan, Vec<LeafMasks>);

/// The default is right only for tables without those types.
#[derive(Debug, Clone, Copy)]
pub struct TypeRules {
    /// Takes a plan and its time zone. The result has the same columns and rows.
    pub resolve_types: fn(LogicalPlan, &str) -> Result<ResolvedPlan>,
    /// Returns the IDs of the calls of `mark_added_time` whose time is zoned.
    pub list_zoned_operands: fn(LogicalPlan) -> BTreeSet<u64>,
    /// Returns true if the named column of a table is scanned as an `INTEGER`, but has only Parquet's null type.
    pub is_untyped_column: fn(&dyn TableProvider, &str) -> bool,
}

impl Default for TypeRules {
    fn default() -> Self {
        Self {
            resolve_types: |plan, _| Ok((plan.clone(), vec![LeafMasks::default(); plan.schema().fields().len()])),
            list_zoned_operands: |_| BTreeSet::new(),
            is_untyped_column: |_, _| false,
        }
    }
}

/// The times that a statement adds to dates. The sum with a zoned one is a `TIMESTAMPTZ`, but only a finished plan shows
/// which are zoned. So a binding assumes what the previous one has found, and the planner refuses a wrong assumption.
#[derive(Debug, Default)]
pub(crate) struct AddedTimes {
    assumed_ids: BTreeSet<u64>,
    found_ids: RefCell<BTreeSet<u64>>,
    /// For the generated name of each lambda parameter, a hash of the expressions that give it its values.
    parameter_hashes: RefCell<HashMap<Column, u64>>,
    pub operand_count: Cell<usize>,
}

impl AddedTimes {
    /// Calls `bind` until it finds what it has assumed. That is once for a statement without such a sum.
    pub fn bind_until_settled<T>(bind: impl Fn(Rc<Self>) -> Result<T>) -> Result<T> {
        let (mut added_times, mut binding_count) = (Rc::new(Self::default()), 1);
        loop {
            let (result, found_ids) = (bind(Rc::clone(&added_times)), added_times.found_ids.take());
            if found_ids == added_times.assumed_ids || binding_count == MAX_BINDING_COUNT {
                return result;
            }
            added_times = Rc::new(Self { assumed_ids: found_ids, ..Self::default() });
            binding_count += 1;
        }
    }

    /// Returns `time` with its marker, and whether it is assumed to be zoned. Equal operands get equal markers, so that
    /// their sums still match as grouping keys.
    pub fn mark_operand(&self, time: &Typed) -> Result<(Typed, bool)> {
        if time.expr.as_literal().is_some() {
            return Ok((time.clone(), false));
        }
        self.operand_count.update(|count| count + 1);
        let id = self.hash_values(&[time])?;
        let is_zoned = self.assumed_ids.contains(&id);
        Ok((time.apply("mark_added_time", [Typed::from_value(id), Typed::from_value(is_zoned)], TIME)?, is_zoned))
    }

    /// `parameter` of a lambda takes its values from `sources`.
    pub fn register_parameter(&self, parameter: Column, sources: &[&Typed]) -> Result<()> {
        let hash = self.hash_values(sources)?;
        self.parameter_hashes.borrow_mut().insert(parameter, hash);
        Ok(())
    }

    /// Hashes the sources of a lambda's parameter instead of its name, which differs between two equal lambdas.
    fn hash_values(&self, values: &[&Typed]) -> Result<u64> {
        let (parameter_hashes, mut hasher) = (self.parameter_hashes.borrow(), DefaultHasher::new());
        let replace_parameter = |node: Expr| {
            Ok(match node.try_as_col().and_then(|column| parameter_hashes.get(column)) {
                Some(hash) => Transformed::yes(Expr::Column(Column::from_name(format!("#parameter {hash}")))),
                None => Transformed::no(node),
            })
        };
        for value in values {
            value.expr.clone().transform_up(replace_parameter)?.data.hash(&mut hasher);
        }
        Ok(hasher.finish())
    }

    pub fn inspect_plan(&self, rules: &TypeRules, plan: LogicalPlan) {
        self.found_ids.borrow_mut().extend((rules.list_zoned_operands)(plan));
    }
}
