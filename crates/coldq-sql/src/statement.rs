//! Plans one SQL statement.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use coldq_functions::kernels::calendar::Zone;
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::catalog::TableProvider;
use datafusion::common::{Result, ScalarValue, not_impl_err, plan_datafusion_err, plan_err};
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{DescribeAlias, Statement};

use crate::binder::{Binder, BoundQuery};
use crate::definitions::Definitions;
use crate::naive_timestamps::bind_naive_timestamps;
use crate::overloads::Resolver;
use crate::parser::{self, list_positional_parameters, parse_query, parse_statements};
use crate::session::SessionDefinitions;
use crate::type_rules::{AddedTimes, TypeRules};
use crate::{AttachedNames, MaterializedView};

/// The tables that a statement may read, by name. Names match without regard to case.
pub type Tables = BTreeMap<String, Arc<dyn TableProvider>>;

/// The catalog's views and macros, and what depends on them.
#[derive(Debug, Clone, Default)]
pub struct SharedDefinitions {
    /// The result of [`crate::References::select_definitions`].
    pub statements: Vec<String>,
    /// Those of all views, reachable or not.
    pub view_names: Vec<String>,
    /// The reachable ones among them that are materialized.
    pub materialized_views: BTreeMap<String, MaterializedView>,
    pub attached: AttachedNames,
    /// The tables that the views may read.
    pub tables: Tables,
    /// [`crate::Dependencies::relation_statements`], which a shared macro can add to.
    pub session_relation_statements: Vec<String>,
}

/// Which columns of a table get those of a query.
#[derive(Debug, Clone)]
pub enum InsertColumns {
    ByPosition,
    ByName,
    Listed(Vec<String>),
}

#[derive(Debug, Clone)]
pub struct InsertTarget {
    pub column_types: Vec<(String, DataType)>,
    pub columns: InsertColumns,
}

/// What the first table in the query of a `DELETE` stands for.
#[derive(Debug, Clone)]
pub enum DeleteTarget {
    Table,
    /// Other files with some of the table's rows. A condition that may tell them from the table's own is refused.
    Sources(Arc<dyn TableProvider>),
}

#[derive(Debug, Clone)]
pub struct SqlOptions {
    /// An IANA time zone name. A leading `SET TimeZone` overrides it.
    pub time_zone: String,
    /// The values of `?` and `$1` parameters, in order.
    pub positional_parameters: Vec<ScalarValue>,
    /// The values of `$name` parameters.
    pub named_parameters: BTreeMap<String, ScalarValue>,
    /// The names or numbers of the parameters whose `TIMESTAMP_NS` values count as `TIMESTAMP`s with more digits.
    pub naive_timestamp_parameters: BTreeSet<String>,
    /// The results of the queries that came as [`PlannedStatement::PivotValues`], in order.
    pub pivot_values: Vec<Vec<String>>,
    /// The value of `now()`, for a statement that is planned several times. The default is the current time.
    pub now_microseconds: Option<i64>,
    /// The original schemas of tables whose files hold each interval as a struct of months, days and nanoseconds, and
    /// whose untyped NULLs are scanned as `INTEGER`s.
    pub original_schemas: BTreeMap<String, SchemaRef>,
    /// True if some table of the statement has UUIDs, so that two different texts may both equal one value.
    pub reads_uuids: bool,
    pub type_rules: TypeRules,
    pub shared: SharedDefinitions,
    pub session: SessionDefinitions,
    /// True if other statements of the text use some of `positional_parameters`.
    pub allows_unused_parameters: bool,
    /// Set if the result must have the columns of a table.
    pub insert_target: Option<InsertTarget>,
    /// Set if the result is the positions of the selected rows of the first table, as Roaring bitmaps.
    pub delete_target: Option<DeleteTarget>,
    /// True if the result is stored as a table or as files. It then has the query's row order even without `ORDER BY`.
    pub preserves_row_order: bool,
    /// True if the result is a temporary table. Any other has the type `INTEGER` for a column of untyped NULLs.
    pub keeps_untyped_nulls: bool,
}

impl SqlOptions {
    pub(crate) fn get_parameter(&self, placeholder: &str) -> Result<&ScalarValue> {
        let name = placeholder.trim_start_matches(['$', '?']);
        let value = match name.parse::<usize>() {
            Ok(position) => self.positional_parameters.get(position.wrapping_sub(1)),
            Err(_) => {
                self.named_parameters.iter().find(|(key, _)| key.eq_ignore_ascii_case(name)).map(|(_, value)| value)
            }
        };
        value.ok_or_else(|| plan_datafusion_err!("parameter {placeholder} has no value"))
    }
}

impl Default for SqlOptions {
    fn default() -> Self {
        Self {
            time_zone: "UTC".to_owned(),
            positional_parameters: Vec::new(),
            named_parameters: BTreeMap::new(),
            naive_timestamp_parameters: BTreeSet::new(),
            pivot_values: Vec::new(),
            now_microseconds: None,
            original_schemas: BTreeMap::new(),
            reads_uuids: false,
            type_rules: TypeRules::default(),
            shared: SharedDefinitions::default(),
            session: SessionDefinitions::default(),
            allows_unused_parameters: false,
            insert_target: None,
            delete_target: None,
            preserves_row_order: false,
            keeps_untyped_nulls: false,
        }
    }
}

#[derive(Debug)]
pub enum PlannedStatement {
    /// A query. `DESCRIBE` and `SHOW TABLES` are queries over constant rows.
    Query(PlannedQuery),
    /// The columns of a `PIVOT` depend on the data. Run this query, append its one column of strings to
    /// [`SqlOptions::pivot_values`], and plan the statement again.
    PivotValues(PlannedQuery),
    Explain {
        query: PlannedQuery,
        is_analyze: bool,
    },
}

#[derive(Debug)]
pub struct PlannedQuery {
    /// Not yet optimized. Its field names are internal; `column_names` has those of the result.
    pub plan: LogicalPlan,
    /// The result's column names as DuckDB gives them. They may repeat.
    pub column_names: Vec<String>,
    /// The time zone to pass to [`coldq_functions::create_task_context`].
    pub time_zone: String,
    /// The result's types if naive timestamp parameters had microseconds, unless they are the same.
    pub narrow_types: Option<Vec<DataType>>,
}

/// Parses and binds `sql`: one query, `EXPLAIN`, `DESCRIBE` or `SHOW TABLES`, after any definitions.
pub fn plan_sql(sql: &str, tables: &Tables, options: &SqlOptions) -> Result<PlannedStatement> {
    let mut statements = parse_statements(sql)?;
    let statement = statements.pop().ok_or_else(|| plan_datafusion_err!("the SQL text has no statement"))?;
    if !options.allows_unused_parameters {
        check_parameter_count(sql, options.positional_parameters.len())?;
    }
    let mut definitions = Definitions::default();
    statements.into_iter().try_for_each(|statement| definitions.add_statement(statement))?;
    let SessionDefinitions { variables, macros, .. } = &options.session;
    let session_statements = variables.values().chain(macros.values());
    definitions.add_session_statements(session_statements.chain(&options.shared.session_relation_statements))?;
    definitions.add_shared_statements(&options.shared.statements)?;
    let time_zone = definitions.time_zone.unwrap_or(Zone::parse(&options.time_zone)?.get_name());
    let now_microseconds = options.now_microseconds.unwrap_or_else(|| chrono::Utc::now().timestamp_micros());
    let statement = match statement {
        parser::Statement::Query(statement) | parser::Statement::Setting(statement) => statement,
        parser::Statement::Definition { name, .. } => return plan_err!("no query follows the definition of `{name}`"),
        parser::Statement::Command(keyword) => return refuse_statement(&keyword),
    };
    let (statement, explain_analyze) = match statement {
        Statement::Explain { describe_alias: DescribeAlias::Explain, analyze, options, statement, .. } => {
            let is_option_set =
                options.iter().flatten().any(|option| option.name.value.eq_ignore_ascii_case("analyze"));
            (*statement, Some(analyze || is_option_set))
        }
        other => (other, None),
    };
    let (BoundQuery { plan, column_names, is_for_pivot_values }, narrow_types) =
        bind_naive_timestamps(options, time_zone, |options, zone_choices| {
            AddedTimes::bind_until_settled(|added_times| {
                zone_choices.clear_choices();
                let zone_choices = Rc::clone(zone_choices);
                let resolver =
                    Resolver { time_zone, now_microseconds: Some(now_microseconds), added_times, zone_choices };
                bind_statement(&statement, Binder::new(&resolver, tables, options, &definitions))
            })
        })?;
    let query = PlannedQuery { plan, column_names, time_zone: time_zone.to_owned(), narrow_types };
    Ok(match explain_analyze {
        Some(is_analyze) => PlannedStatement::Explain { query, is_analyze },
        None if is_for_pivot_values => PlannedStatement::PivotValues(query),
        None => PlannedStatement::Query(query),
    })
}

/// Ignoring a surplus value would make `symbol IN (?)` with two symbols match only the first.
pub fn check_parameter_count(sql: &str, value_count: usize) -> Result<()> {
    let numbers = if value_count == 0 { Default::default() } else { list_positional_parameters(sql)? };
    if let Some(number) = numbers.last().filter(|&&number| number > value_count) {
        return plan_err!("parameter ${number} has no value");
    }
    match (1..=value_count).find(|number| !numbers.contains(number)) {
        Some(number) => plan_err!(
            "the statement has {} positional parameters, but {value_count} values were given; ${number} is unused",
            numbers.len()
        ),
        None => Ok(()),
    }
}

fn bind_statement(statement: &Statement, binder: Binder) -> Result<BoundQuery> {
    match statement {
        Statement::Query(query) => binder.bind_statement(query),
        Statement::ShowTables { show_options, .. } => {
            let qualifier = show_options.show_in.as_ref().and_then(|clause| clause.parent_name.as_ref());
            let sql = binder.format_table_listing(qualifier)?;
            binder.bind_statement(&*parse_query(&sql)?)
        }
        _ => refuse_statement(statement.to_string().split(' ').next().unwrap_or_default()),
    }
}

fn refuse_statement<T>(keyword: &str) -> Result<T> {
    not_impl_err!(
        "{keyword} here; coldq runs queries, EXPLAIN of a query, DESCRIBE, SUMMARIZE, SHOW TABLES, CREATE, DROP, INSERT, \
         DELETE and COPY TO"
    )
}
