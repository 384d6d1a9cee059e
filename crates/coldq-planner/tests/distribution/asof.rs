//! Compares distributed ASOF joins with a nested loop, and checks which rows their plans read and move.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use coldq_planner::PlanOptions;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::graph_runner::RowCounts;
use crate::test_database::{TestDatabase, create_options};
use crate::ticks::{Layout, Tick, TickTable, create_tick_database};

type RowFilter = (&'static str, fn(&Tick) -> bool);

const LEFT_FILTERS: [RowFilter; 6] = [
    ("true", |_| true),
    ("true", |_| true),
    ("day = 2", |tick| tick.day == 2),
    ("day = 5 AND second >= 5150", |tick| tick.day == 5 && tick.second >= Some(5150)),
    ("day = 3 AND symbol = 'S020'", |tick| tick.day == 3 && tick.symbol == Some(20)),
    ("id = 77", |tick| tick.id == 77),
];
const RIGHT_FILTERS: [RowFilter; 4] = [
    ("true", |_| true),
    ("true", |_| true),
    ("venue = 1", |tick| tick.venue == Some(1)),
    ("id % 50 = 0", |tick| tick.id % 50 == 0),
];

#[derive(Debug)]
struct Probe {
    shift: i64,
    operator: &'static str,
    is_inner: bool,
}

#[derive(Debug)]
struct Query {
    left_filter: RowFilter,
    right_filter: RowFilter,
    /// Hides a table behind a limit, so that the planner cannot use its statistics.
    is_opaque: [bool; 2],
    key_count: usize,
    right_shift: i64,
    has_timestamps: bool,
    probes: Vec<Probe>,
}

impl Query {
    fn generate(random: &mut StdRng) -> Self {
        let operators = *[[">=", ">"], [">=", ">"], ["<=", "<"]].choose(random).unwrap();
        let generate_probe = |random: &mut StdRng| Probe {
            shift: *[0, 0, 3, -20, 900].choose(random).unwrap(),
            operator: operators.choose(random).unwrap(),
            is_inner: random.random_bool(0.3),
        };
        Self {
            left_filter: *LEFT_FILTERS.choose(random).unwrap(),
            right_filter: *RIGHT_FILTERS.choose(random).unwrap(),
            is_opaque: [random.random_bool(0.2), random.random_bool(0.2)],
            key_count: *[0, 1, 1, 1, 2].choose(random).unwrap(),
            right_shift: *[0, 0, 0, 5].choose(random).unwrap(),
            has_timestamps: random.random(),
            probes: (0..*[1, 1, 3].choose(random).unwrap()).map(|_| generate_probe(random)).collect(),
        }
    }

    /// The tie rule applies only to a filtered table, so for an opaque right input the query returns the match's time.
    fn build_sql(&self) -> String {
        let select_rows = |table, (filter, _): RowFilter, is_opaque| match is_opaque {
            true => {
                format!("(SELECT DISTINCT * FROM {table} WHERE {filter} UNION ALL SELECT * FROM {table} WHERE id < 0)")
            }
            false => format!("(SELECT * FROM {table} WHERE {filter})"),
        };
        let build_time = |table: &str, shift: i64| match (self.has_timestamps, shift) {
            (true, 0) => format!("{table}.ts"),
            (true, _) => format!("{table}.ts + INTERVAL '{shift} seconds'"),
            (false, _) => format!("{table}.second + {shift}"),
        };
        let build_join = |(index, probe): (usize, &Probe)| {
            let keys = ["symbol", "venue"][..self.key_count]
                .iter()
                .map(|key| format!(" AND t.{key} = q{index}.{key}"))
                .join("");
            let (left_time, right_time) =
                (build_time("t", probe.shift), build_time(&format!("q{index}"), self.right_shift));
            let (kind, rows) =
                (if probe.is_inner { "" } else { "LEFT" }, select_rows("quotes", self.right_filter, self.is_opaque[1]));
            format!("ASOF {kind} JOIN {rows} q{index} ON {left_time} {} {right_time}{keys}", probe.operator)
        };
        let match_column = if self.is_opaque[1] { "second" } else { "id" };
        format!(
            "SELECT t.id, {} FROM {} t {}",
            (0..self.probes.len()).map(|index| format!("q{index}.{match_column}")).join(", "),
            select_rows("trades", self.left_filter, self.is_opaque[0]),
            self.probes.iter().enumerate().map(build_join).join(" ")
        )
    }

    fn compute_expected_rows(&self, trades: &[Tick], quotes: &[Tick]) -> Vec<String> {
        let quotes = quotes.iter().filter(|quote| self.right_filter.1(quote)).collect_vec();
        let find_match = |trade: &Tick, probe: &Probe| {
            let sign = if probe.operator.starts_with('>') { 1 } else { -1 };
            let bound = sign * (trade.second? + probe.shift - self.right_shift) - i64::from(probe.operator.len() == 1);
            let has_equal_keys = |quote: &Tick| {
                let keys = [(trade.symbol, quote.symbol), (trade.venue, quote.venue)];
                keys[..self.key_count].iter().all(|(left, right)| left.is_some() && left == right)
            };
            let ranks = quotes
                .iter()
                .filter(|quote| has_equal_keys(quote))
                .filter_map(|quote| Some((sign * quote.second?, sign * quote.id)));
            let (second, id) = ranks.filter(|&(second, _)| second <= bound).max()?;
            Some(sign * if self.is_opaque[1] { second } else { id })
        };
        let join_trade = |trade: &Tick| {
            let format_match = |probe: &Probe| match find_match(trade, probe) {
                Some(value) => Some(value.to_string()),
                None => (!probe.is_inner).then(|| "NULL".to_owned()),
            };
            Some(format!(
                "{} | {}",
                trade.id,
                self.probes.iter().map(format_match).collect::<Option<Vec<_>>>()?.join(" | ")
            ))
        };
        trades.iter().filter(|trade| self.left_filter.1(trade)).filter_map(join_trade).sorted().collect()
    }
}

/// The environment variable `COLDQ_TEST_SEED_COUNT` lengthens the run.
#[tokio::test]
async fn random_joins_match_a_nested_loop_in_every_strategy() -> Result<()> {
    let seed_count = std::env::var("COLDQ_TEST_SEED_COUNT").map_or(Ok(40), |count| count.parse())?;
    let markers = [
        "mode=complete",
        "mode=cell",
        "mode=reduce",
        "RouteToCellsExec",
        "HistoryScanExec",
        "AssignRangesExec",
        "probes_dictionaries=true",
        "DivideCellsExec",
    ];
    let mut seen_markers = BTreeSet::new();
    for seed in 0..seed_count {
        let mut random = StdRng::seed_from_u64(seed);
        let mut database = TestDatabase::new();
        let quote_table = TickTable {
            layout: *[Layout::Sorted, Layout::Sorted, Layout::Arrival, Layout::Arrival, Layout::Unsorted]
                .choose(&mut random)
                .unwrap(),
            day_count: 8,
            row_count: *[20, 3000, 3000, 3000].choose(&mut random).unwrap(),
            symbol_count: 40,
            null_probability: *[0.0, 0.02].choose(&mut random).unwrap(),
            row_group_size: *[25, 100].choose(&mut random).unwrap(),
        };
        let layout = *[quote_table.layout, Layout::ALL[seed as usize % 3]].choose(&mut random).unwrap();
        let trades =
            TickTable { layout, row_count: 600, ..quote_table }.add_to(&mut database, "trades", &mut random).await?;
        let quotes = quote_table.add_to(&mut database, "quotes", &mut random).await?;
        for _ in 0..10 {
            let query = Query::generate(&mut random);
            let options = create_options(
                *[None, Some(1), Some(3), Some(7), Some(7), Some(40)].choose(&mut random).unwrap(),
                *[None, None, Some(2)].choose(&mut random).unwrap(),
            );
            let (sql, piece_count) = (query.build_sql(), random.random_range(1..=2));
            let description = format!("seed={seed}, {quote_table:?}, {options:?}, piece_count={piece_count}\n{sql}");
            let stages = database.plan_stages(&sql, options).await.context(description.clone())?.describe_stages()?;
            seen_markers.extend(markers.iter().filter(|marker| stages.contains(**marker)));

            let rows = database.run_stages(&sql, options, piece_count).await.context(description.clone())?;

            let (rows, expected_rows) =
                (rows.into_iter().sorted().collect_vec(), query.compute_expected_rows(&trades, &quotes));
            let difference =
                rows.iter().zip_longest(&expected_rows).find(|pair| pair.as_ref().left() != pair.as_ref().right());
            assert!(difference.is_none(), "{difference:?}\n{description}\n{stages}");
        }
    }
    assert_eq!(seen_markers, BTreeSet::from(markers));
    Ok(())
}

/// Returns the rows that the stages of `sql` scan, and those that they send to other stages.
async fn measure_rows(database: &TestDatabase, sql: &str, worker_count: Option<u32>) -> Result<RowCounts> {
    database.count_rows(sql, create_options(worker_count, Some(1))).await
}

#[tokio::test]
async fn only_boundary_rows_cross_an_exchange_and_horizons_share_one_scan() -> Result<()> {
    let join_horizon = |seconds: i64| {
        format!(
            "ASOF JOIN quotes q{seconds} ON t.symbol = q{seconds}.symbol AND t.ts + INTERVAL {seconds} SECOND >= q{seconds}.ts"
        )
    };
    let sql =
        format!("SELECT sum(q0.id), sum(q1.id), sum(q5.venue) FROM trades t {}", [0, 1, 5].map(join_horizon).join(" "));
    for layout in [Layout::Sorted, Layout::Arrival] {
        let database = create_tick_database(layout, 100_000, 0.0).await?;
        let counts = measure_rows(&database, &sql, Some(7)).await?;
        assert!(counts.scanned < 130_000 && counts.exchanged < 2_000, "{layout:?}, {counts:?}");
    }
    Ok(())
}

#[tokio::test]
async fn one_day_of_trades_reads_few_earlier_quotes() -> Result<()> {
    let build_sql = |quotes: &str| {
        format!(
            "SELECT sum(q.id) FROM trades t ASOF JOIN {quotes} q USING (symbol, ts) WHERE t.day = 6 AND symbol < 'S030'"
        )
    };
    for (layout, worker_count) in itertools::iproduct!([Layout::Sorted, Layout::Arrival], [None, Some(7)]) {
        let database = create_tick_database(layout, 100_000, 0.0).await?;
        let one_day = measure_rows(&database, &build_sql("(FROM quotes WHERE day = 6)"), worker_count).await?;
        let all_days = measure_rows(&database, &build_sql("quotes"), worker_count).await?;
        // Each of the six earlier days has 12,500 quotes.
        let extra_count = all_days.scanned - one_day.scanned;
        assert!(
            (1..14_000).contains(&extra_count),
            "{layout:?}, worker_count={worker_count:?}, extra_count={extra_count}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn a_key_without_quotes_reads_only_the_dictionaries_of_a_long_history() -> Result<()> {
    let (mut database, random) = (TestDatabase::new(), &mut StdRng::seed_from_u64(0));
    let table = TickTable {
        layout: Layout::Arrival,
        day_count: 200,
        row_count: 300_000,
        symbol_count: 40,
        null_probability: 0.0,
        row_group_size: 250,
    };
    table.add_to(&mut database, "quotes", random).await?;
    let build_sql = |quotes: &str| {
        format!(
            "SELECT count(q.id), count(*) FROM (SELECT ts, CASE WHEN id % 9 = 0 THEN symbol || '.new' ELSE symbol END AS symbol \
             FROM quotes WHERE day = 199) t ASOF LEFT JOIN {quotes} q USING (symbol, ts)"
        )
    };
    for worker_count in [None, Some(7)] {
        let one_day = measure_rows(&database, &build_sql("(FROM quotes WHERE day = 199)"), worker_count).await?;
        let all_days = measure_rows(&database, &build_sql("quotes"), worker_count).await?;
        // Each day has 1,500 quotes.
        let extra_count = all_days.scanned - one_day.scanned;
        assert!(extra_count < 20_000, "worker_count={worker_count:?}, extra_count={extra_count}");
    }
    database.check_query(&build_sql("quotes")).await
}

#[tokio::test]
async fn a_symbol_filter_anywhere_prunes_both_tables_in_one_task() -> Result<()> {
    let database = create_tick_database(Layout::Sorted, 100_000, 0.0).await?;
    let (condition, filter) = ("ON t.symbol = q.symbol AND t.ts >= q.ts", "symbol = 'S015'");
    for sql in [
        format!("FROM trades t ASOF LEFT JOIN quotes q {condition} WHERE t.{filter}"),
        format!("FROM trades t ASOF LEFT JOIN quotes q {condition} WHERE q.{filter}"),
        format!("FROM (FROM trades WHERE {filter}) t ASOF LEFT JOIN quotes q {condition}"),
        format!("FROM trades t ASOF JOIN (FROM quotes WHERE {filter}) q {condition}"),
    ] {
        let plan = database.plan_stages(&sql, PlanOptions::default()).await?;
        let stages = plan.describe_stages()?;
        assert_eq!((plan.get_graph().stages.len(), plan.estimate.worker_count), (1, 1), "{stages}");
        assert!(
            stages.lines().filter(|line| line.contains("TableScanExec")).all(|line| line.contains("S015")),
            "{stages}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn the_rows_of_a_frequent_symbol_are_not_broadcast() -> Result<()> {
    for layout in [Layout::Sorted, Layout::Arrival] {
        let database = create_tick_database(layout, 100_000, 0.0).await?;
        for (left_filter, key) in [("symbol = 'S020'", "symbol, "), ("true", "")] {
            let sql = format!(
                "SELECT sum(q.id) FROM (FROM trades WHERE {left_filter}) ASOF JOIN (FROM quotes WHERE symbol = 'S020') q USING ({key}ts)"
            );
            let counts = measure_rows(&database, &sql, Some(7)).await?;
            assert!(counts.exchanged < 500, "{layout:?}, {counts:?}, {sql}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn joins_feed_limits_other_joins_and_windows() -> Result<()> {
    let database = create_tick_database(Layout::Arrival, 3000, 0.02).await?;
    let joined = "SELECT t.id, t.symbol, t.ts, q.second FROM trades t ASOF LEFT JOIN quotes q USING (symbol, ts)";
    for sql in [
        format!("SELECT count(*) FROM ({joined} LIMIT 290)"),
        format!("SELECT j.id FROM ({joined}) j JOIN (FROM trades WHERE id + venue < 0) e USING (id)"),
        format!("SELECT j.id, j.second, n.second FROM ({joined}) j ASOF JOIN quotes n ON j.symbol = n.symbol AND j.ts < n.ts"),
        format!("SELECT q.id, j.ts FROM quotes q ASOF JOIN ({joined}) j ON j.symbol = q.symbol AND q.ts > j.ts"),
        format!("SELECT id, lag(second) OVER (PARTITION BY symbol ORDER BY ts, id) FROM ({joined})"),
        format!("{joined} ORDER BY t.id -- ordered"),
        "SELECT t.id, h, q.second FROM trades t CROSS JOIN (VALUES (0), (30)) v(h) ASOF JOIN quotes q ON t.symbol = q.symbol AND t.second + h >= q.second".to_owned(),
    ] {
        database.check_query(&sql).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_tolerance_may_be_any_bound_on_a_monotonic_distance() -> Result<()> {
    let database = create_tick_database(Layout::Sorted, 3000, 0.02).await?;
    let run_join = async |condition: &str| {
        let sql = format!(
            "SELECT t.id, q.id FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.ts >= q.ts {condition} ORDER BY 1"
        );
        database.run_stages(&sql, Default::default(), 1).await
    };
    let expected_rows = run_join("WHERE t.second - q.second <= 5").await?;
    for tolerance in [
        "date_diff('second', q.ts, t.ts) <= 5",
        "epoch(t.ts - q.ts) < 5.5",
        "epoch(t.ts) - epoch(q.ts) <= 5",
        "abs(epoch_ns(q.ts) - epoch_ns(t.ts)) / 1e9 <= 5",
        "t.ts - q.ts BETWEEN INTERVAL 0 SECOND AND INTERVAL 5 SECOND",
        "q.ts BETWEEN t.ts - INTERVAL 5 SECOND AND t.ts",
    ] {
        assert_eq!(
            run_join(&format!("AND {tolerance}")).await.map_err(|error| error.context(tolerance))?,
            expected_rows,
            "{tolerance}"
        );
    }
    for condition in
        ["epoch(t.ts - q.ts) > 0", "abs(epoch(t.ts - q.ts) - 3) < 1", "date_diff('second', t.ts, q.ts) < -1"]
    {
        let sql = format!(
            "SELECT t.id, last(q.id ORDER BY q.ts, q.id) FROM trades t JOIN quotes q \
             ON t.symbol = q.symbol AND t.ts >= q.ts AND {condition} GROUP BY 1 ORDER BY 1"
        );
        let expected_rows = database.run_stages(&sql, Default::default(), 1).await?;
        assert_eq!(run_join(&format!("AND {condition}")).await?, expected_rows, "{condition}");
    }
    Ok(())
}

#[tokio::test]
async fn long_horizons_are_resolved_by_key_and_period() -> Result<()> {
    for (layout, operator, filter) in
        itertools::iproduct!([Layout::Sorted, Layout::Arrival], [">=", "<"], ["true", "day = 1"])
    {
        let (mut database, random) = (TestDatabase::new(), &mut StdRng::seed_from_u64(0));
        let table = TickTable {
            layout,
            day_count: 3,
            row_count: 12_000,
            symbol_count: 10,
            null_probability: 0.001,
            row_group_size: 50,
        };
        table.add_to(&mut database, "quotes", random).await?;
        TickTable { row_count: 6000, ..table }.add_to(&mut database, "trades", random).await?;
        // With few quotes, most matches are in another cell than their probe.
        for quotes in ["quotes", "(FROM quotes WHERE id % 40 <> 0 IS FALSE)"] {
            let joins = [("a", 0), ("b", -25), ("c", 12)].map(|(name, seconds)| {
                format!(
                    "ASOF LEFT JOIN {quotes} {name} ON t.symbol = {name}.symbol \
                     AND t.ts + INTERVAL '{seconds} seconds' {operator} {name}.ts"
                )
            });
            let sql = format!("SELECT t.id, a.id, b.id, c.id FROM (FROM trades WHERE {filter}) t {}", joins.join(" "));
            let stages = database.plan_stages(&sql, create_options(Some(70), None)).await?.describe_stages()?;
            assert!(stages.contains("DivideCellsExec"), "{layout:?}, {sql}\n{stages}");
            database.check_query(&sql).await?;
        }
    }
    Ok(())
}
