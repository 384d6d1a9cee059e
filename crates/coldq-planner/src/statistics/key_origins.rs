//! Follows a set of keys one node down, for estimates of their distinct values.

use coldq_fragment::{Expression, Operator, Plan};
use datafusion::common::JoinType;
use datafusion::error::Result;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::joins::HashJoinExec;
use itertools::Itertools;

use crate::columns::{create_column, get_column_index};
use crate::distribute::list_projected_columns;
use crate::distribute::shared_rows::SharedRows;
use crate::join_columns::{JoinColumns, LEFT, RIGHT};
use crate::row_pipeline::{substitute_all, substitute_columns};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;

/// Returns ways to express `keys`, which are evaluated on `node`, on its children. Each has a list for each child.
pub(super) fn lower_keys(keys: &[Expression], node: &Plan) -> Result<Vec<Vec<Vec<Expression>>>> {
    let children = node.children();
    let columns = if keys.iter().any(is_volatile) {
        return Ok(Vec::new());
    } else if let Some(projection) = node.downcast_ref::<ProjectionExec>() {
        projection.expr().iter().map(|column| column.expr.clone()).collect_vec()
    } else if let Some(filter) = node.downcast_ref::<FilterExec>() {
        let indices = list_projected_columns(filter.projection().as_deref(), node).into_iter().flatten();
        indices.map(|index| create_column(&children[0].schema(), index)).collect()
    } else if SharedRows::find_in(node).is_some() {
        return Ok(vec![vec![keys.to_vec()]]);
    } else if let Some(join) = JoinColumns::detect(node) {
        let [left, right] = [LEFT, RIGHT].map(|side| lower_join_keys(keys, node, &join, side));
        return Ok([left?, right?].into_iter().flatten().dedup().collect());
    } else {
        return Ok(Vec::new());
    };
    Ok(vec![vec![substitute_all(keys, &columns)?]])
}

/// Takes each column that the join equates from `preferred_side`. Returns `None` if a key reads both sides.
fn lower_join_keys(
    keys: &[Expression],
    node: &Plan,
    join: &JoinColumns,
    preferred_side: usize,
) -> Result<Option<Vec<Vec<Expression>>>> {
    let hash_join = node.downcast_ref::<HashJoinExec>().filter(|_| join.join_type == JoinType::Inner);
    let pairs = hash_join.into_iter().flat_map(HashJoinExec::on);
    let pairs =
        pairs.filter_map(|(left, right)| Some([get_column_index(left)?, get_column_index(right)?])).collect_vec();
    let prefer_side = |(side, index): (usize, usize)| {
        let pair = pairs.iter().find(|pair| pair[side] == index);
        pair.map_or((side, index), |pair| (preferred_side, pair[preferred_side]))
    };
    let Some(sources) = join.sources.iter().map(|source| source.map(prefer_side)).collect::<Option<Vec<_>>>() else {
        return Ok(None);
    };
    let schemas = [LEFT, RIGHT].map(|side| node.children()[side].schema());
    let columns = sources.iter().map(|&(side, index)| create_column(&schemas[side], index)).collect_vec();
    let mut child_keys = vec![Vec::new(); 2];
    for key in keys {
        let sides = collect_columns(key).into_iter().map(|column| sources[column.index()].0).unique().collect_vec();
        match (&sides[..], substitute_columns(key, &columns)?) {
            (&[side], key) if !child_keys[side].contains(&key) => child_keys[side].push(key),
            ([_, _], _) => return Ok(None),
            _ => {}
        }
    }
    Ok(Some(child_keys))
}
