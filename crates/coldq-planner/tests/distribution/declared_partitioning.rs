//! Checks the partitioning and the order that each fragment declares on the rows that its tasks emit, in every test.
//!
//! The planner puts a marker above the fragment: a limit that no input reaches, whose value identifies the declaration.
//! The executor replaces it by the check. Unlike a node with task parameters, it leaves the stage elastic.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use coldq_fragment::{BatchStream, Expression, Operator, Partitioner, Plan, Routing, evaluate_to_array};
use coldq_operators::cells::{CellColumns, ShiftRange};
use coldq_planner::{CellPlacement, FragmentInspector, Partitioning, PlanOptions, SortColumn};
use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::exec_err;
use datafusion::common::float_semantics::normalize_floats;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::PlanProperties;
use datafusion::physical_plan::limit::GlobalLimitExec;
use futures::StreamExt;
use itertools::Itertools;
use parking_lot::Mutex;

use crate::test_database::{TestDatabase, create_options};
use crate::ticks::{Layout, create_tick_database};

const FIRST_MARKER_LIMIT: usize = 0x0123_4567_89AB_0000;

tokio::task_local! {
    /// Those of the query that is planned and run in the scope.
    pub static DECLARATIONS: RefCell<Vec<Arc<Declaration>>>;
    pub static RUNNING_TASK: RunningTask;
}

#[derive(Debug, Clone)]
pub struct RunningTask {
    pub stage_index: usize,
    /// It also counts the tasks that do not run, because a join filter has left them no split.
    pub task_index: u32,
}

/// The least and the greatest value that each task of each stage has emitted.
#[derive(Debug, Default)]
struct TaskRanges<T>(Mutex<HashMap<usize, BTreeMap<u32, [T; 2]>>>);

impl<T: Ord + Clone> TaskRanges<T> {
    /// Returns true if each task of the stage still has only values below those of the next one.
    fn add_values(&self, task: &RunningTask, values: impl Iterator<Item = T>) -> bool {
        let mut stages = self.0.lock();
        let ranges = stages.entry(task.stage_index).or_default();
        let range = values.chain(ranges.remove(&task.task_index).into_iter().flatten()).minmax().into_option();
        ranges.extend(range.map(|range| (task.task_index, range.into())));
        ranges.values().tuple_windows().all(|(earlier, later)| earlier[1] < later[0])
    }
}

#[derive(Debug)]
pub struct Declaration {
    partitioning: Partitioning,
    order: Vec<SortColumn>,
    hashes: TaskRanges<u32>,
    sort_keys: TaskRanges<Vec<u8>>,
}

impl Declaration {
    fn is_satisfied_by(&self, task: &RunningTask, rows: &RecordBatch) -> Result<bool> {
        let get_column = |index: usize| Arc::new(Column::new(rows.schema().field(index).name(), index)) as Expression;
        let mut is_satisfied = true;
        if !self.order.is_empty() {
            let describe_key = |&(index, options): &SortColumn| {
                (
                    SortField::new_with_options(rows.column(index).data_type().clone(), options),
                    normalize_floats(rows.column(index)),
                )
            };
            let (fields, columns): (Vec<_>, Vec<_>) = self.order.iter().map(describe_key).unzip();
            let keys = RowConverter::new(fields)?.convert_columns(&columns)?;
            is_satisfied = self.sort_keys.add_values(task, keys.iter().map(|key| key.data().to_vec()));
        }
        match &self.partitioning {
            Partitioning::Unknown => {}
            // At any width, a task has a range of the hashes.
            Partitioning::Hash(keys) => {
                for columns in
                    keys.iter().map(|columns| columns.iter().copied().map(get_column)).multi_cartesian_product()
                {
                    let routing = Routing { partitioner: Partitioner::Hash(columns), partition_count: u32::MAX };
                    is_satisfied &=
                        self.hashes.add_values(task, routing.compute_partitions(rows)?.unwrap().iter().copied());
                }
            }
            Partitioning::Cells(CellPlacement { tree, key_column, time_columns, shift }) => {
                for time_column in time_columns {
                    let columns = CellColumns { key: key_column.map(get_column), time: get_column(*time_column) };
                    let predicates =
                        tree.build_predicates(&columns, &[ShiftRange::from_shift(*shift)], rows.schema_ref())?;
                    let is_in_cell = evaluate_to_array(&predicates[task.task_index as usize], rows)?;
                    is_satisfied &= is_in_cell.as_boolean().true_count() == rows.num_rows();
                }
            }
        }
        Ok(is_satisfied)
    }
}

pub fn mark_fragment(plan: Plan, partitioning: &Partitioning, order: &[SortColumn]) -> Plan {
    if matches!(partitioning, Partitioning::Unknown) && order.is_empty() {
        return plan;
    }
    DECLARATIONS.with(|declarations| {
        let limit = FIRST_MARKER_LIMIT + declarations.borrow().len();
        let declaration = Declaration {
            partitioning: partitioning.clone(),
            order: order.to_vec(),
            hashes: TaskRanges::default(),
            sort_keys: TaskRanges::default(),
        };
        declarations.borrow_mut().push(Arc::new(declaration));
        Arc::new(GlobalLimitExec::new(plan, 0, Some(limit)))
    })
}

pub fn replace_marker(node: Plan) -> Result<Plan> {
    let find_declaration = |index: usize| DECLARATIONS.try_with(|all| all.borrow().get(index).cloned()).ok()?;
    match node.fetch().and_then(|limit| find_declaration(limit.checked_sub(FIRST_MARKER_LIMIT)?)) {
        Some(declaration) => {
            VerifyPartitioning { declaration, task: RUNNING_TASK.get() }.into_plan(vec![Arc::clone(node.children()[0])])
        }
        None => Ok(node),
    }
}

#[derive(Debug, Clone)]
struct VerifyPartitioning {
    declaration: Arc<Declaration>,
    task: RunningTask,
}

impl Operator for VerifyPartitioning {
    const NAME: &'static str = "VerifyPartitioningExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(children[0].schema())
    }

    fn get_properties(&self, children: &[Plan]) -> Result<Arc<PlanProperties>> {
        Ok(Arc::clone(children[0].properties()))
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let Self { declaration, task } = self.clone();
        let check_batch = move |batch: Result<RecordBatch>| {
            let batch = batch?;
            if !declaration.is_satisfied_by(&task, &batch)? {
                return exec_err!(
                    "a row of task {} violates the declared partitioning: {declaration:?}",
                    task.task_index
                );
            }
            Ok(batch)
        };
        Ok(children[0].execute(0, context)?.map(check_batch).boxed())
    }
}

fn mark_wrong_hash(plan: Plan, partitioning: &Partitioning, _: &[SortColumn]) -> Plan {
    let Partitioning::Hash(keys) = partitioning else { return plan };
    mark_fragment(plan, &Partitioning::Hash([&keys[..], keys].concat()), &[])
}

/// Declares times that are 10,000 s later.
fn mark_wrong_cells(plan: Plan, partitioning: &Partitioning, _: &[SortColumn]) -> Plan {
    let Partitioning::Cells(cells) = partitioning else { return plan };
    mark_fragment(plan, &Partitioning::Cells(CellPlacement { shift: 10_i64.pow(13), ..cells.clone() }), &[])
}

fn mark_reverse_order(plan: Plan, _: &Partitioning, order: &[SortColumn]) -> Plan {
    mark_fragment(plan, &Partitioning::Unknown, &order.iter().map(|&(index, options)| (index, !options)).collect_vec())
}

/// The run with `mark_wrongly` proves that the plan has such a declaration, and that rows reach its check.
async fn check_declarations(database: &TestDatabase, sql: &str, mark_wrongly: FragmentInspector) -> anyhow::Result<()> {
    let options = create_options(Some(6), None);
    database.run_stages(sql, options, 3).await?;
    let result = database.run_stages(sql, PlanOptions { inspect_fragment: Some(mark_wrongly), ..options }, 3).await;
    let is_rejected = result.is_err_and(|error| format!("{error:#}").contains("violates the declared partitioning"));
    assert!(is_rejected, "{sql}\n{}", database.plan_stages(sql, options).await?.describe_stages()?);
    Ok(())
}

#[tokio::test]
async fn operators_that_declare_hash_partitions_produce_them() -> anyhow::Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("a", 30_000, 20_000).await?;
    database.add_random_table("b", 20_000, 20_000).await?;
    database.memory_limit_bytes = 2 << 20;
    for sql in [
        "SELECT key, name, count(*) FROM a GROUP BY ALL",
        "SELECT a.key, b.key FROM a JOIN b ON a.key = b.key",
        "SELECT a.key, b.key FROM a LEFT JOIN b ON a.key = b.key",
        "SELECT a.key, b.key FROM a RIGHT JOIN b ON a.key = b.key",
        "SELECT key, list(id) OVER (PARTITION BY key) FROM a",
        "SELECT a.key, b.key FROM a ASOF LEFT JOIN b ON a.key = b.key AND a.value / 2 > b.value / 2",
    ] {
        check_declarations(&database, sql, mark_wrong_hash).await?;
    }
    Ok(())
}

#[tokio::test]
async fn operators_that_declare_cells_produce_them() -> anyhow::Result<()> {
    let gaps = "SELECT *, second - lag(second) OVER (PARTITION BY symbol ORDER BY ts) AS gap FROM quotes";
    let markouts = "SELECT t.*, a.id AS a, b.id AS b FROM quotes t \
                    ASOF JOIN quotes a ON t.symbol = a.symbol AND t.ts + INTERVAL 9 SECOND >= a.ts \
                    ASOF JOIN quotes b ON t.symbol = b.symbol AND t.ts - INTERVAL 5 SECOND >= b.ts";
    for layout in [Layout::Sorted, Layout::Arrival] {
        let mut database = create_tick_database(layout, 200_000, 0.0).await?;
        // A cell has 2 MB of rows.
        database.memory_limit_bytes = 4 << 20;
        for sql in [
            gaps.to_owned(),
            markouts.to_owned(),
            "SELECT *, count(*) OVER (PARTITION BY symbol ORDER BY ts DESC RANGE INTERVAL 2 SECOND PRECEDING) FROM quotes".to_owned(),
            "SELECT *, median(id) OVER (PARTITION BY symbol, ts ORDER BY venue) FROM quotes".to_owned(),
            format!("SELECT ts, symbol, sum(gap) OVER (PARTITION BY symbol ORDER BY ts DESC) FROM ({gaps})"),
            format!("SELECT ts, symbol, lag(a + b) OVER (PARTITION BY venue, symbol ORDER BY ts) FROM ({markouts})"),
            format!(
                "SELECT name, ts, symbol, gap FROM ({gaps}) LEFT JOIN (VALUES (1, 'a')) v(venue, name) USING (venue)"
            ),
        ] {
            check_declarations(&database, &sql, mark_wrong_cells).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_sort_keeps_the_order_of_cells_and_of_sampled_ranges() -> anyhow::Result<()> {
    for (layout, sql, expected_sample_count) in [
        (Layout::Arrival, "FROM quotes ORDER BY ts", 0),
        (Layout::Sorted, "FROM quotes ORDER BY symbol, ts, venue DESC", 0),
        (
            Layout::Arrival,
            "SELECT ts, id, sum(venue) OVER (PARTITION BY symbol ORDER BY ts) FROM quotes ORDER BY ts, id",
            0,
        ),
        (
            Layout::Unsorted,
            "SELECT id, rank() OVER (ORDER BY symbol DESC, venue) FROM quotes ORDER BY symbol DESC, venue, id",
            1,
        ),
    ] {
        let database = create_tick_database(layout, 20_000, 0.0).await?;
        let stages = database.plan_stages(sql, create_options(Some(6), None)).await?.describe_stages()?;
        assert_eq!(stages.matches("AssignRangesExec").count(), expected_sample_count, "{stages}");
        check_declarations(&database, sql, mark_reverse_order).await?;
        database.check_query(&format!("{sql} -- ordered")).await?;
    }
    Ok(())
}
