-- name: garman_klass
with d as (select symbol, date, arg_min(price, trade_id) o, max(price) h, min(price) l, arg_max(price, trade_id) c from trades group by all)
select symbol, sqrt(252 * avg(0.5 * ln(h/l)^2 - (2*ln(2) - 1) * ln(c/o)^2)) gk from d group by symbol having count(*) = 3 order by symbol;

-- name: kyle_lambda
with b as (select symbol, time_bucket(interval '5 minutes', ts) t, last(price order by trade_id) - first(price order by trade_id) dp, sum(size * sign(price - p0)) flow from (select *, lag(price) over (partition by symbol order by trade_id) p0 from trades) group by 1, 2)
select symbol, regr_slope(dp, flow) * 1e6 as kyle, regr_count(dp, flow) n from b group by symbol having n > 50 order by symbol;

-- name: order_flow_imbalance
select symbol, sum((bid >= pb)::int * bid_size - (bid <= pb)::int * pbs) ofi from (select symbol, bid, bid_size, lag(bid) over w pb, lag(bid_size) over w pbs from quotes where venue = 'XNAS' window w as (partition by symbol order by ts, venue_ts, bid, bid_size)) group by 1 order by 1;

-- name: vpin
with v as (select symbol, floor(sum(size) over (partition by symbol order by trade_id) / 5000) bucket, size * sign(price - lag(price) over (partition by symbol order by trade_id)) s, size from trades)
select symbol, avg(abs(imbalance)) vpin from (select symbol, bucket, sum(s) / sum(size) imbalance from v group by all) group by all order by all;

-- name: bollinger_touches
with m as (select symbol, date_trunc('minute', ts) t, max_by(price, trade_id)::double c from trades group by all)
select symbol, count_if(c > mu + 2 * sd + 1e-6) up from (select *, avg(c) over w mu, stddev(c) over w sd from m window w as (partition by symbol order by t rows between 19 preceding and current row)) group by 1 order by 1;

-- name: moving_average_cross
with m as (select symbol, date_trunc('minute', ts) t, max(price) c from trades group by all), s as (select symbol, t, sum(c) over (w rows 4 preceding) * 4 > sum(c) over (w rows 19 preceding) above from m window w as (partition by symbol order by t))
select symbol, count(*) n from (from s qualify above is distinct from lag(above) over (partition by symbol order by t)) group by 1 order by 1;

-- name: true_range
select symbol, date, greatest(h - l, abs(h - lag(c) over w), abs(l - lag(c) over w)) tr from (select symbol, date, max(price) h, min(price) l, max_by(price, trade_id) c from trades group by all) window w as (partition by symbol order by date) order by 1, 2;

-- name: volume_profile
select round(price, 1) as level, sum(size) v, repeat('#', (30 * v / max(v) over ())::int) chart from trades where symbol = (select symbol from symbols where liquidity_rank = 1) group by level order by level desc;

-- name: participation_schedule
select strftime(time_bucket(interval 30 minutes, ts::timestamptz), '%H:%M') slot, round(sum(size) / sum(sum(size)) over (), 4) weight, ceil(100000 * weight)::bigint shares from trades group by slot order by slot;

-- name: relative_volume
select symbol, date, v / avg(v) over (partition by symbol order by date range between interval 20 days preceding and interval 1 day preceding) rvol from (select symbol, date, sum(size) v from trades group by all) order by 1, 2;

-- name: sector_neutral_score
with r as (select symbol, max(price) / min(price) - 1 r from trades group by 1)
select symbol, (r - median(r) over s) / nullif(mad(r) over s, 0) z from r join symbols using (symbol) window s as (partition by sector) order by symbol;

-- name: rank_correlation
select corr(a, b) rho from (select rank() over (order by count(*)) a, rank() over (order by sum(size)) b from trades group by symbol);

-- name: gini
select 2 * sum(i * v) / (count(*) * sum(v)) - (count(*) + 1) / count(*) gini from (select sum(size) v, row_number() over (order by v) i from trades group by symbol);

-- name: sharpe_ratio
select symbol, avg(r) / stddev_samp(r) * sqrt(252 * 6.5) sharpe from (select symbol, c / lag(c) over (partition by symbol order by t) - 1 r from (select symbol, date_trunc('hour', ts) t, max_by(price, trade_id) c from trades group by all)) group by 1 having stddev_samp(r) > 0 order by 1;

-- name: breadth
select date, count(*) filter (c > o) advancers, count(*) filter (c < o) decliners, advancers / nullif(decliners, 0) ratio from (select date, symbol, min_by(price, trade_id) o, max_by(price, trade_id) c from trades group by all) group by date order by date;

-- name: cap_weighted_index
select date, sum(c * shares_outstanding) / first(sum(c * shares_outstanding)) over (order by date) * 100 as level from (select date, symbol, max_by(price, trade_id)::double c from trades group by all) join symbols using (symbol) group by date order by date;

-- name: split_adjustment
with splits(rank, ex_date, ratio) as (values (1, date '2026-01-06', 4), (2, date '2026-01-07', 2))
select t.symbol, t.date, max(price / coalesce(ratio, 1)) adjusted from trades t join symbols s using (symbol) asof left join splits x on s.liquidity_rank = x.rank and t.date < x.ex_date where liquidity_rank <= 3 group by all order by all;

-- name: events_window_join
with e as (select symbol, ts, trade_id from trades order by size desc, trade_id limit 10)
select e.trade_id, count(q.ts) filter (q.ts < e.ts) n_before, count(q.ts) filter (q.ts >= e.ts) n_after from e left join quotes q on q.symbol = e.symbol and q.ts between e.ts - interval '30 seconds' and e.ts + interval '30 seconds' group by 1 order by 1;

-- name: next_quote
select count(q.ts) n, median(epoch_ns(q.ts) - epoch_ns(t.ts)) / 1e6 ms from trades t asof left join (select distinct symbol, ts from quotes) q on t.symbol = q.symbol and t.ts < q.ts;

-- name: per_venue_book_at_time
select venue, arg_max(bid, (ts, bid)) bid from quotes where symbol = (select min(symbol) from quotes) and ts <= '2026-01-06 12:00:00-05' group by venue order by venue;

-- name: trade_through
with n as (select symbol, ts, min(ask) ask from quotes group by all) select t.venue, round(100 * avg((price > ask)::int), 3) pct from trades t asof join n using (symbol, ts) group by 1 order by 1;

-- name: halts
select symbol, prev, ts from (select symbol, date, ts, lag(ts) over (partition by symbol, date order by ts) prev from trades) where date_diff('minute', prev::timestamptz, ts::timestamptz) >= 45 order by all;

-- name: sequence_gaps
select count(*) n, coalesce(max(gap), 0) largest from (select trade_id - lag(trade_id) over (order by trade_id) - 1 gap from trades) where gap > 0;

-- name: clock_skew
select venue, count(*) filter (venue_ts > ts) n, min(nanosecond(ts) % 1000) a from quotes group by rollup (venue) order by venue nulls first;

-- name: stuffing
select symbol, date_trunc('second', ts) s, count(*) n from quotes group by all having n >= 12 order by n desc, symbol, s limit 20;

-- name: peak_rate
select max(n) peak from (select count(*) over (order by epoch_ns(ts) range between 1000000 preceding and current row) n from quotes where date = date '2026-01-05');

-- name: luld_band
select count(*) n from (select price, avg(price) over (partition by symbol order by ts::timestamptz range interval '5' minute preceding) ref from trades) where price not between ref * 0.995 and ref * 1.005;

-- name: fat_finger
select trade_id, price from trades qualify abs(price / median(price) over (partition by symbol order by trade_id rows between 5 preceding and 5 following exclude current row) - 1) > 0.004 order by 1;

-- name: iceberg_runs
select symbol, price, size, count(*) n, list(distinct venue order by venue) venues from trades group by symbol, price, size having count(*) >= 5 order by n desc, symbol, price, size limit 10;

-- name: odd_lot_share
select case when price < 25 then '<25' when price < 100 then '25-100' else '100+' end band, avg(case when size % 100 <> 0 then 1.0 else 0 end) odd from trades group by band order by min(price);

-- name: bucket_table_join
select label, count(*) n from trades join (values ('S', 0, 99), ('M', 100, 999), ('L', 1000, null)) b(label, lo, hi) on size >= lo and (size <= hi or hi is null) group by label order by n;

-- name: pivot_hours
from (select venue, hour(ts) h, size from trades) pivot (sum(size) for h in (14, 15, 20 as last_hour)) order by venue;

-- name: transposed_summary
select * from (select count(*)::double trades, avg(size) mean_size, max(price)::double top from trades) unpivot (value for metric in (trades, mean_size, top)) order by metric;

-- name: cube_margins
select is_etf, listing_venue, count(*) n, grouping(is_etf, listing_venue) g from symbols group by cube (1, 2) order by g, 1, 2;

-- name: venue_overlap
with v as (select venue, list(distinct symbol) s from trades where size > 2000 group by 1) select a.venue x, b.venue y, len(list_intersect(a.s, b.s)) / len(list_distinct(a.s || b.s)) j from v a join v b on a.venue < b.venue order by 1, 2;

-- name: retention
select a.date, count(b.symbol) / count(*) kept from (select distinct date, symbol from quotes) a left join (select distinct date, symbol from quotes) b on a.symbol = b.symbol and b.date = a.date + 1 group by 1 order by 1;

-- name: not_in_subquery
select count(*) n from symbols where symbol not in (select symbol from quotes where date = '2026-01-07');

-- name: intersect_days
select count(*) n from ((select symbol from trades where date = '2026-01-05' and size > 5000) intersect (select symbol from trades where date = '2026-01-06' and size > 5000));

-- name: select_list_subqueries
select s.symbol, (select count(*) from trades t where t.symbol = s.symbol) n, (select price from trades t where t.symbol = s.symbol order by trade_id desc limit 1) last_price from symbols s where liquidity_rank <= 10 order by n desc, 1;

-- name: transition_matrix
select prev, venue, count(*) / sum(count(*)) over (partition by prev) p from (select venue, lag(venue) over (partition by symbol order by trade_id) prev from trades) where prev notnull group by prev, venue order by all;

-- name: inventory_with_limits
with recursive t as (select row_number() over (order by trade_id) i, if(trade_id % 2 = 0, size, -size) q from trades order by trade_id limit 200), p(i, pos) as (select 0::bigint, 0 union all select t.i, least(greatest(pos + q, -500), 500) from p join t on t.i = p.i + 1) select max(i) i, sum(pos) s from p;

-- name: ewma_weights
select symbol, sum(r * r * pow(0.94, age)) / sum(pow(0.94, age)) v from (select symbol, ln(price / lag(price) over (partition by symbol order by trade_id)) r, row_number() over (partition by symbol order by trade_id desc) - 1 age from trades) where age < 100 and r is not null group by 1 order by 1;

-- name: black_scholes_macro
create macro cdf(x) as 1 / (1 + exp(-1.702 * x)); create macro d1(s, k, v, t := 0.25) as (ln(s / k) + v * v * t / 2) / (v * sqrt(t)); select symbol, cdf(d1(max(price), min(price), 0.3)) delta from trades group by 1 order by 1;

-- name: signature_plot
select s, sum(r * r) rv from (select s, ln(c / lag(c) over (partition by s order by t)) r from (select s, epoch(ts)::bigint // s t, max_by(price, trade_id) c from trades, (values (60), (300), (900)) v(s) where symbol = (select min(symbol) from trades) group by all)) group by s order by s;

-- name: lead_lag_correlation
with r as (select date_trunc('minute', ts) t, sum(size) v from trades group by 1) select k, corr(a.v, b.v) c from range(-3, 4) x(k), r a, r b where b.t = a.t + k * interval '1 minute' group by k order by k;

-- name: forward_fill
select t, last(p ignore nulls) over (order by t) p from (select t, max(price) p from generate_series(timestamp '2026-01-05 14:00', timestamp '2026-01-05 22:00', interval 15 minutes) g(t) left join trades on time_bucket(interval 15 minutes, ts::timestamp) = t and size > 9000 group by t) order by t;

-- name: session_labels
set TimeZone to 'America/New_York'; select case when hour(ts) * 60 + minute(ts) < 600 then 'open' when hour(ts) >= 15 then 'close' else 'midday' end phase, avg(ask - bid) s from quotes group by all order by all;

-- name: epoch_round_trip
select make_timestamp(epoch_ns(ts) // 1000) a, epoch_ms(epoch_ns(ts) // 1000000) b, strftime(ts, '%H:%M:%S.%n') c from trades order by trade_id limit 5;

-- name: year_fraction
select distinct (date '2026-03-20' - date) / 365.0 t, datediff('week', date, date '2026-03-20') w, age(date '2026-03-20', date)::varchar a from trades order by 1;

-- name: elapsed_text
select symbol, (max(ts::timestamptz) - min(ts::timestamptz))::varchar span from trades group by 1 order by 1 limit 10;

-- name: occ_symbol
select rpad(symbol, 6, ' ') || strftime(date, '%y%m%d') || 'C' || lpad((round(price) * 1000)::int::text, 8, '0') occ from trades order by trade_id limit 5;

-- name: ticker_suffix
select regexp_extract(symbol, '[A-Z]$') s, count(*) n from symbols where symbol ~ '[A-Z]{3,}' group by 1 order by 1;

-- name: csv_watchlist
select count(*) n from trades where venue in (select trim(unnest(string_split('XNAS, XNYS, ARCX', ','))));

-- name: struct_rows
select symbol, list({'t': trade_id, 'p': price} order by trade_id)[1:2] firsts from trades group by 1 order by 1 limit 5;

-- name: map_by_venue
select symbol, map(list(venue order by venue), list(v order by venue)) m from (select symbol, venue, sum(size)::bigint v from trades group by all) group by 1 order by 1 limit 5;

-- name: histogram_of_venues
select date, histogram(venue) h, histogram(venue)['XNAS'] n from trades group by 1 order by 1;

-- name: sorted_list_depth
select symbol, list_reverse_sort(list(distinct bid))[1:5] levels from quotes group by 1 order by 1 limit 10;

-- name: cumulative_list
select list_transform(v, lambda x, i: list_sum(v[:i])) c from (select list(n order by h) v from (select hour(ts) h, count(*) n from trades group by 1));

-- name: iqr_fences
select count(*) n from trades join (select symbol, quantile_cont(size, [0.25, 0.75]) q from trades group by 1) using (symbol) where size > q[2] + 1.5 * (q[2] - q[1]);

-- name: trimmed_mean
select avg(size) m from (select size, percent_rank() over (order by size) p from trades) where p between 0.05 and 0.95;

-- name: t_statistic
select venue, avg(size - 100) / sem(size) t, stddev_pop(size) s from trades group by 1 order by 1;

-- name: chi_square
select sum(pow(n - e, 2) / e) chi from (select count(*) n, sum(n) over (partition by venue) * sum(n) over (partition by date) / sum(n) over () e from trades group by venue, date);

-- name: empirical_cdf
select distinct size, cume_dist() over (order by size) f from trades order by size limit 20;

-- name: log_bins
select 2 ** floor(log2(size)) lo, count(*) n from trades group by 1 order by 1;

-- name: summarize_trades
select column_name, min, max, count, null_percentage from (summarize select price, size, condition from trades);

-- name: null_profile
select count(columns(* exclude (ts, venue_ts))) from quotes;

-- name: compare_snapshots
select count(*) n from (select * exclude (date) from trades where date = '2026-01-05' except all select * exclude (date) from trades where date = '2026-01-05' and size > 100);

-- name: train_test_split
select hash(symbol) % 5 = 0 is_test, count(*) n from trades group by 1 order by 1;

-- name: stratified_sample
select venue, count(*) n from (from trades qualify row_number() over (partition by venue order by random()) <= 25) group by 1 order by 1;

-- name: every_nth
select trade_id from trades qualify row_number() over (order by trade_id) % 2000 = 0 order by 1;

-- name: nth_trade
select distinct symbol, nth_value(price, 10) over (partition by symbol order by trade_id rows between unbounded preceding and unbounded following) p from trades order by 1;

-- name: new_highs
select symbol, count(*) n from (from trades qualify price > max(price) over (partition by symbol order by trade_id rows between unbounded preceding and 1 preceding)) group by 1 order by 1;

-- name: time_of_high
select symbol, date, arg_max(ts, (price, -trade_id))::timestamptz::timestamp::time t from trades group by all order by all limit 30;

-- name: rolling_argmax
select trade_id, arg_max(trade_id, size * 1e12 + trade_id % 1000000) over (partition by symbol order by trade_id rows 50 preceding) = trade_id is_largest from trades order by 1 limit 200;

-- name: triple_barrier
select e.trade_id, min(t.trade_id) filter (t.price >= e.price * 1.002) up, min(t.trade_id) filter (t.price <= e.price * 0.998) down from trades e left join trades t on t.symbol = e.symbol and t.ts > e.ts and t.ts <= e.ts + interval 10 minute where e.size >= 8000 group by 1 order by 1;

-- name: decimal_fees
select venue, sum(ceil(price * size * 0.0000278 * 100) / 100) sec_fee, sum(least(size * 0.000166, 8.30)) taf from trades group by 1 order by 1;

-- name: currency_conversion
select date, sum(price * size / rate)::decimal(20, 2) eur from trades asof join (values (date '2026-01-02', 1.0825), (date '2026-01-06', 1.0910)) fx(date, rate) using (date) group by 1 order by 1;

-- name: bit_flags
select (size >= 100)::int | ((condition is not null)::int << 1) flags, count(*) n from trades group by 1 order by 1;

-- name: boolean_ordering
select symbol from symbols order by is_etf desc, sector = 'Technology' desc, symbol limit 10;

-- name: custom_order
select venue, count(*) n from trades group by 1 order by list_position(['XNYS', 'XNAS'], venue), venue;

-- name: with_ties
select size from trades qualify rank() over (order by size desc) <= 3 order by 1;

-- name: union_total_row
select venue, sum(size) v from trades group by venue union all select 'TOTAL', sum(size) from trades order by v;

-- name: lateral_unnest_sides
select side, avg(px) p from quotes, lateral (values ('bid', bid), ('ask', ask)) v(side, px) group by 1 order by 1;

-- name: lateral_expression
select venue, avg(spread / mid) r from quotes, lateral (select ask - bid spread, (ask + bid) / 2 mid) group by 1 order by 1;

-- name: materialized_cte
with m as materialized (select symbol, date, sum(size) v from trades group by all) select a.symbol, b.v / a.v g from m a join m b on a.symbol = b.symbol and a.date = '2026-01-05' and b.date = '2026-01-06' order by g desc, 1 limit 10;

-- name: prefix_aliases
select n: count(*), notional: sum(price * size), avg_notional: notional / n from trades;

-- name: rename_columns
select * rename (price as px, size as qty) from (select trade_id, price, size from trades) order by trade_id limit 3;

-- name: any_value_dimension
select symbol, any_value(name) as name, count(*) n from trades join symbols using (symbol) group by symbol order by n desc, symbol limit 5;

-- name: dashboard_json
select {'venue': venue, 'n': count(*)}::json::varchar j from trades group by venue order by venue;

-- name: percent_text
select venue, concat(round(100.0 * count(*) / (select count(*) from trades), 1), '%') pct from trades group by 1 order by 1;

-- name: date_spine_by_recursion
with recursive m(t) as (select timestamp '2026-01-05 14:30' union all select t + interval 1 hour from m where t < '2026-01-05 20:00') select t, (select count(*) from trades where ts::timestamp >= t and ts::timestamp < t + interval 1 hour) n from m order by t;

-- name: holiday_offsets
select d, (select count(*) from range(d, date '2026-01-16', interval 1 day) r(x) where isodow(x) < 6) business_days from (select distinct date d from trades) order by d;

-- name: tick_size_inference
select symbol, min(d) tick from (select symbol, price - lag(price) over (partition by symbol order by price) d from (select distinct symbol, price from trades)) where d > 0 group by 1 order by 1;

-- name: weighted_regression
select sum(w * (x - mx) * (y - my)) / sum(w * (x - mx) ** 2) b from (select size w, ln(price) x, ln(size) y, weighted_avg(x, w) over () mx, weighted_avg(y, w) over () my from trades);

-- name: duration_buckets
select date_trunc('second', ts::timestamptz - lag(ts::timestamptz) over (order by ts, trade_id)) < interval 1 second quick from trades order by ts, trade_id limit 50;

-- name: exists_or_flag
select symbol, exists (select 1 from trades t where t.symbol = s.symbol and size > 9000) has_block from symbols s order by 1;

-- name: semi_join_inequality
select count(*) n from trades t semi join trades u on t.symbol = u.symbol and t.date = u.date and u.size > 50 * t.size;

-- name: is_weekend_or_expiry
select distinct date, dayname(date) ilike 'mon%' monday, date = last_day(date) month_end, quarter(date) q from trades order by 1;

-- name: column_types
select column_name, column_type from (describe quotes) where column_type like 'DECIMAL%' order by 1;
