//! Checks every ordering that a plan node declares, in all tests of this crate.

use std::sync::Arc;

use coldq_fragment::{BatchStream, Operator, Plan, Specializer, evaluate_expressions};
use coldq_operators::SPECIALIZER;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::{LexicographicalComparator, SortColumn, concat_batches};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::exec_err;
use datafusion::common::float_semantics::normalize_floats;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::PlanProperties;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::StreamExt;

use crate::declared_partitioning::replace_marker;
use crate::test_database::{TestDatabase, create_options};

pub const VERIFYING_SPECIALIZER: Specializer = Specializer { specialize_node, ..SPECIALIZER };

fn specialize_node(node: Plan) -> Result<Plan> {
    let node = replace_marker(node)?;
    // A window runs the sort directly below it itself. The sort's consumer declares its ordering again.
    let is_verified = !node.properties().eq_properties.oeq_class().is_empty()
        && !node.is::<SortExec>()
        && node.properties().partitioning.partition_count() == 1;
    let node = (SPECIALIZER.specialize_node)(node)?;
    if is_verified { VerifyOrderings.into_plan(vec![node]) } else { Ok(node) }
}

fn check_orderings(node: &Plan, rows: &RecordBatch) -> Result<()> {
    for ordering in node.properties().eq_properties.oeq_class().iter() {
        let keys = evaluate_expressions(ordering.iter().map(|key| &key.expr), rows)?;
        let columns = std::iter::zip(&keys, ordering)
            .map(|(values, key)| SortColumn { values: normalize_floats(values), options: Some(key.options) });
        let comparator = LexicographicalComparator::try_new(&Vec::from_iter(columns))?;
        if (1..rows.num_rows()).any(|row_index| comparator.compare(row_index - 1, row_index).is_gt()) {
            return exec_err!("{} declares the ordering {ordering}, which its rows do not have", node.name());
        }
    }
    Ok(())
}

#[derive(Debug, Clone)]
struct VerifyOrderings;

impl Operator for VerifyOrderings {
    const NAME: &'static str = "VerifyOrderingsExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(children[0].schema())
    }

    fn get_properties(&self, children: &[Plan]) -> Result<Arc<PlanProperties>> {
        Ok(Arc::clone(children[0].properties()))
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let (node, mut last_row) = (Arc::clone(&children[0]), RecordBatch::new_empty(Arc::clone(&schema)));
        let check_batch = move |batch: Result<RecordBatch>| {
            let batch = batch?;
            let rows = concat_batches(&schema, [&last_row, &batch])?;
            last_row = rows.slice(rows.num_rows().saturating_sub(1), rows.num_rows().min(1));
            check_orderings(&node, &rows).map(|()| batch)
        };
        Ok(children[0].execute(0, context)?.map(check_batch).boxed())
    }
}

#[tokio::test]
async fn sorted_inputs_do_not_change_the_result_of_any_operator() -> anyhow::Result<()> {
    const QUERIES: &[&str] = &[
        "SELECT l.key, r.key, count(*) FROM $a l JOIN $b r USING (value) GROUP BY ALL ORDER BY ALL",
        "SELECT l.key, max(r.text) FROM $a l JOIN (SELECT id, repeat('x', 900) || id AS text FROM a) r USING (id) \
         GROUP BY ALL ORDER BY ALL",
        "SELECT l.key, count(r.id) FROM $a l LEFT JOIN $b r USING (id, key) GROUP BY ALL ORDER BY 1",
        "SELECT r.key, count(l.id) FROM $b l RIGHT JOIN $a r ON l.id = r.id AND l.value < r.value GROUP BY ALL ORDER BY 1",
        "SELECT l.key, r.key, count(*) FROM $a l FULL JOIN $b r USING (id) GROUP BY ALL ORDER BY ALL",
        "SELECT key, count(*) FROM $a l ANTI JOIN $b r USING (id) GROUP BY ALL ORDER BY 1",
        "SELECT l.key, r.key, count(*) FROM $b l JOIN $b r ON l.id + r.id < 70 GROUP BY ALL ORDER BY ALL",
        "SELECT l.key, count(*) FROM $a l JOIN $b r ON l.id BETWEEN r.id AND r.id + 2 GROUP BY ALL ORDER BY 1",
        "SELECT l.key, sum(r.id) FROM $a l ASOF JOIN $b r USING (name, id) GROUP BY ALL ORDER BY 1",
        "SELECT key, count(*) FROM (FROM $a UNION ALL FROM $b) GROUP BY ALL ORDER BY 1",
        "SELECT key, element, count(*) FROM (SELECT key, unnest([2, 1]) AS element FROM $a) GROUP BY ALL ORDER BY ALL",
        "SELECT -key, key::VARCHAR, key % 3, count(*) FROM $a GROUP BY ALL ORDER BY 2",
        "SELECT key, name, count(*) FROM $a GROUP BY ROLLUP (key, name) ORDER BY ALL",
    ];
    let mut database = TestDatabase::new();
    database.add_random_table("a", 30_000, 20).await?;
    database.add_random_table("b", 1000, 20).await?;
    let replace_tables =
        |sql: &str, table: &str| sql.replace("$a", &table.replace('$', "a")).replace("$b", &table.replace('$', "b"));
    for sql in QUERIES {
        database.memory_limit_bytes = 500 << 20;
        let expected_rows = database.run_stages(&replace_tables(sql, "$"), Default::default(), 1).await?;
        let sorted_tables =
            ["(FROM $ QUALIFY rank() OVER (PARTITION BY key ORDER BY id) > 0)", "(FROM $ ORDER BY key LIMIT 50000)"];
        for (table, memory_limit_bytes, worker_count) in
            itertools::iproduct!(sorted_tables, [500 << 20, 12 << 20], [1, 5])
        {
            database.memory_limit_bytes = memory_limit_bytes;
            let sql = replace_tables(sql, table);
            let rows = database.run_stages(&sql, create_options(Some(worker_count), None), 1).await?;
            assert!(
                rows == expected_rows,
                "{sql}\nmemory_limit_bytes={memory_limit_bytes}, worker_count={worker_count}"
            );
        }
    }
    Ok(())
}
