-- name: daily_bars
SELECT symbol, date, first(price ORDER BY ts, trade_id) AS open, max(price) AS high, min(price) AS low, last(price ORDER BY ts, trade_id) AS close, sum(size) AS volume, round(sum(price*size)/sum(size), 4) AS vwap FROM trades GROUP BY ALL ORDER BY ALL;

-- name: overnight_gap
with d as (select symbol, date, arg_min(price, trade_id) open, arg_max(price, trade_id) close from trades group by all)
select symbol, date, round(100*(open/lag(close) over (partition by symbol order by date)-1), 2) gap_pct from d qualify gap_pct is not null order by abs(gap_pct) desc, symbol, date limit 25;

-- name: parkinson
select symbol, sqrt(252*avg(pow(ln(h/l),2))/(4*ln(2))) vol from (select symbol, date, max(price) h, min(price) l from trades group by 1,2) group by 1 order by 1;

-- name: roll_spread
select symbol, 2*sqrt(greatest(-covar_samp(dp, dp1), 0)) roll from (select symbol, dp, lag(dp) over (partition by symbol order by ts, trade_id) dp1 from (select *, price - lag(price) over (partition by symbol order by ts, trade_id) dp from trades)) group by symbol having count(dp1) > 30 order by 1;

-- name: microprice
select venue, avg((bid*ask_size + ask*bid_size)/(bid_size+ask_size) - (bid+ask)/2) tilt from quotes where bid_size+ask_size > 0 group by venue order by venue;

-- name: spread_in_ticks
select least(((ask-bid)/0.01)::int, 10) ticks, count(*) n, round(100.0*n/sum(n) over (), 2) pct from quotes group by 1 order by 1;

-- name: market_share_pivot
pivot (select date, venue, round(100*sum(size)/sum(sum(size)) over (partition by date),1) pct from trades group by date, venue) on venue using any_value(pct) order by date;

-- name: close_auction_share
set timezone = 'America/New_York'; select symbol, sum(size) filter (where ts::timestamp::time >= time '15:55') / sum(size) s from trades group by 1 order by 1;

-- name: rsi
with m as (select symbol, time_bucket('5 minutes', ts::timestamptz) t, arg_max(price, trade_id) c from trades group by all), d as (select *, c - lag(c) over (partition by symbol order by t) d from m)
select symbol, t, 100 - 100/(1 + avg(greatest(d,0)) over w / nullif(avg(greatest(-d,0)) over w,0)) rsi from d window w as (partition by symbol order by t rows between 13 preceding and current row) order by 1,2 limit 500;

-- name: ema_recursive
with recursive b as (select symbol, row_number() over (partition by symbol order by t) i, c::double c from (select symbol, date_trunc('hour', ts) t, arg_max(price, trade_id) c from trades group by all)),
e as (select symbol, i, c ema from b where i = 1 union all select b.symbol, b.i, 0.2*b.c + 0.8*e.ema from e join b on b.symbol = e.symbol and b.i = e.i + 1)
select symbol, arg_max(ema, i) ema from e group by 1 order by 1;

-- name: lee_ready
select t.venue, sum(case when price > (bid+ask)/2 then size when price < (bid+ask)/2 then -size else 0 end) net from trades t asof join (select symbol, ts, max(bid) bid, min(ask) ask from quotes group by all) q on t.symbol = q.symbol and t.ts > q.ts group by 1 order by 1;

-- name: asof_tolerance_where
select count(*) n from trades t asof join (select symbol, ts, max(bid) bid from quotes group by all) q on t.symbol = q.symbol and t.ts >= q.ts where epoch_ns(t.ts) - epoch_ns(q.ts) <= 1e9;

-- name: turnover_vs_float
select s.sector, median(v/shares_outstanding) t from (select symbol, sum(size) v from trades group by 1) join symbols s using (symbol) where not is_etf group by 1 order by 1 nulls last;

-- name: deciles
select decile, min(v) lo, max(v) hi, count(*) n from (select symbol, sum(size) v, ntile(10) over (order by sum(size), symbol) decile from trades group by 1) group by 1 order by 1;

-- name: corr_matrix
with r as (select symbol, t, ln(c/lag(c) over (partition by symbol order by t)) r from (select symbol, date_trunc('hour', ts) t, arg_max(price, trade_id) c from trades where symbol in (select symbol from symbols where liquidity_rank <= 5) group by all))
select a.symbol s1, b.symbol s2, round(corr(a.r, b.r), 6) c from r a join r b using (t) where a.symbol < b.symbol group by all order by all;

-- name: missing_minutes
select count(*) n from range(timestamp '2026-01-05 14:30', timestamp '2026-01-05 21:00', interval 1 minute) g(m) anti join (select distinct date_trunc('minute', ts::timestamp) m from trades where venue = 'XNAS') using (m);

-- name: duplicates
select symbol, ts, price, size, count(*) c from trades group by all having c > 1 order by all;

-- name: latency_percentiles
select venue, unnest([50,90,99]) p, unnest(quantile_disc((epoch_ns(ts)-epoch_ns(venue_ts))/1e3, [.5,.9,.99])) us from quotes group by 1 order by 1,2;

-- name: approx_latency
select venue, approx_quantile(bid_size, 0.5) between 1 and 100000 ok, approx_count_distinct(symbol) > 10 many from quotes group by 1 order by 1;

-- name: ascii_histogram
select hour(ts) h, bar(count(*), 0, 8000, 30) b from trades group by h order by h;

-- name: histogram_table
select count(*) > 0 ok from histogram(trades, size);

-- name: binned_sizes
select unnest(map_keys(h)) upper_bound, unnest(map_values(h)) n from (select histogram(size, [99, 100, 1000, 10000]) h from trades);

-- name: longest_run
select symbol, max(n) n from (select symbol, count(*) n from (select symbol, up, row_number() over (partition by symbol order by ts, trade_id) - row_number() over (partition by symbol, up order by ts, trade_id) g from (select *, price > lag(price) over (partition by symbol order by ts, trade_id) up from trades)) where up group by symbol, g) group by 1 order by 1;

-- name: twap_with_lead
select symbol, sum(mid*dt)/sum(dt) twap from (select symbol, mid, date_diff('microsecond', t, lead(t, 1, date + time '21:00') over (partition by symbol, date order by t)) dt from (select symbol, date, ts::timestamptz::timestamp t, avg((bid+ask)/2) mid from quotes group by all)) group by 1 order by 1;

-- name: validity_ranges
with v as (select symbol, date lo, coalesce(lead(date) over (partition by symbol order by date), 'infinity') hi, sum(size) vol from trades group by symbol, date) select count(*) n, sum(vol) s from trades t join v on t.symbol = v.symbol and t.date >= lo and t.date < hi;

-- name: wash_trades
select a.symbol, count(*) n from trades a join trades b on a.symbol = b.symbol and a.price = b.price and a.size = b.size and a.venue <> b.venue and abs(epoch_ms(a.ts::timestamptz) - epoch_ms(b.ts::timestamptz)) < 5000 group by 1 order by 1;

-- name: above_own_average
select count(*) n from trades t where size > 5*(select avg(size) from trades where symbol = t.symbol and date = t.date);

-- name: traded_everywhere
select symbol from trades group by symbol having count(distinct venue) = (select count(distinct venue) from trades) order by 1;

-- name: new_symbols
select distinct symbol from quotes where date = '2026-01-06' except select symbol from quotes where date = '2026-01-05' order by 1;

-- name: last_day_filter
select count(*) n from trades where date = (select max(date) from trades) and date >= current_date - interval 10 year;

-- name: text_report
select symbol || ': ' || round(sum(price*size)/1e6, 1) || 'M (' || count(*) || ' trades)' line from trades group by symbol order by symbol limit 20;

-- name: json_export
select json_group_array(symbol)::varchar j from (select symbol from symbols order by symbol limit 3);

-- name: json_config
with c as (select '{"limit": 5000, "venues": ["XNAS"]}'::json j) select count(*) n from trades, c where size > (j->>'limit')::int;

-- name: variables
set variable d = date '2026-01-06'; set variable syms = (select list(symbol) from symbols where liquidity_rank <= 3); select symbol, count(*) n from trades where date = getvariable('d') and symbol in getvariable('syms') group by 1 order by 1;

-- name: values_weights
select sum(w*p) idx from (values (1, 0.5), (2, 0.3), (3, 0.2)) w(liquidity_rank, w) join symbols using (liquidity_rank) join (select symbol, max(price) p from trades group by 1) using (symbol);

-- name: distinct_on
select distinct on (symbol) symbol, ts, price from trades order by symbol, ts desc, trade_id desc;

-- name: grouping_sets
select date, venue, grouping_id(date, venue) g, count(*) n from trades group by grouping sets ((date, venue), (date), ()) order by all;

-- name: skew_kurtosis
select symbol, skewness(r) s, kurtosis(r) k from (select symbol, ln(price/lag(price) over (partition by symbol order by ts, trade_id)) r from trades) group by 1 having count(*) > 200 order by 1;

-- name: var_es
with r as (select ln(price/lag(price) over (partition by symbol order by ts, trade_id)) r from trades), v as (select percentile_cont(0.01) within group (order by r) var from r) select any_value(var) var, avg(r) es from r, v where r <= var;

-- name: rolling_corr
select trade_id, regr_slope(price, size) over (partition by symbol order by ts, trade_id rows 50 preceding) is null x from trades order by trade_id limit 100;

-- name: rolling_quantile
select trade_id, quantile_cont(size, 0.9) over (partition by symbol order by ts::timestamptz range between interval 10 minutes preceding and current row) q from trades order by trade_id limit 300;

-- name: lags_by_horizon
select k, count(p0) n from (select k, lag(price, k) over (partition by symbol, k order by ts, trade_id) p0 from trades, (select unnest([1,5,10]) k)) group by k order by k;

-- name: exclude_replace
select * exclude (venue_ts, condition) replace (price::double as price, lower(venue) as venue) from trades order by trade_id limit 5;

-- name: summarize_columns
select min(columns(['bid','ask'])), round(avg(columns('.*size')), 2) from quotes;

-- name: bucket_labels
select ['odd','round','block'][1 + (size >= 100)::int + (size >= 10000)::int] k, count(*) n from trades group by k order by k;

-- name: map_lookup
select map {'XNAS': 'Nasdaq', 'XNYS': 'NYSE'}[venue] name, count(*) n from trades group by 1 order by 1;

-- name: condition_flags
select c, count(*) n from (select unnest(string_split(coalesce(condition,'@'), '')) c from trades) group by 1 order by 1;

-- name: fee_schedule
select venue, sum(size * fee)::decimal(18,2) fees from trades left join (values ('XNAS', 0.0030), ('XNYS', 0.00275)) f(venue, fee) using (venue) group by 1 order by 1;

-- name: fifo_position
select trade_id, sum(if(trade_id % 2 = 0, size, -size)) over w pos, sum(if(trade_id % 2 = 0, -1, 1)*size*price) over w + pos*price pnl from trades window w as (partition by symbol order by ts, trade_id) order by trade_id limit 100;

-- name: week_and_month
select date_trunc('week', date)::date wk, strftime(date, '%G-W%V') w, monthname(date) m, count(*) n from trades group by all order by all;

-- name: london_time
select extract(hour from timezone('Europe/London', ts::timestamptz)) h, count(*) n from trades group by 1 order by 1;

-- name: time_since_open
select ((ts at time zone 'America/New_York')::time - time '09:30') < interval 30 minute early, count(*) n from trades group by 1 order by 1;

-- name: floor_epoch_bucket
select to_timestamp(floor(epoch(ts)/900)*900) b, count(*) n from trades group by b order by b;

-- name: interval_literal_forms
select count(*) n from trades where ts::timestamptz >= timestamptz '2026-01-05 09:30 America/New_York' + '00:05:00'::interval and ts < '2026-01-06T00:00:00Z';

-- name: interarrival
select symbol, median(g) m, stddev(g)/avg(g) cv from (select symbol, extract(epoch from ts::timestamptz - lag(ts::timestamptz) over (partition by symbol, date order by ts)) g from trades) group by 1 having count(g) > 100 order by 1;

-- name: width_bucket_by_hand
select (floor((price - lo)/(hi - lo)*10))::int b, sum(size) v from trades, (select min(price) lo, max(price)+0.01 hi from trades) group by b order by b;

-- name: price_clustering
select (price*100 % 10)::int digit, count(*) n from trades group by 1 order by 1;

-- name: benford
select left(size::varchar,1) d, count(*)/(select count(*) from trades) f, log(1+1/d::int) e from trades group by d order by d;

-- name: top_n_per_sector
select sector, list(symbol order by v desc, symbol)[:3] top from (select sector, symbol, sum(size) v from trades natural join symbols group by all) group by 1 order by 1;

-- name: share_cumulative
select count(*) filter (cum <= 0.8) n from (select sum(sum(size)) over (order by sum(size) desc, symbol)/sum(sum(size)) over () cum from trades group by symbol);

-- name: full_outer_reconcile
select count(*) n, count(t.n) a, count(q.n) b from (select symbol, date, count(*) n from trades group by all) t full join (select symbol, date, count(*) n from quotes group by all) q using (symbol, date);

-- name: any_all
select count(*) n from symbols where shares_outstanding >= all (select shares_outstanding from symbols where is_etf) or listing_venue = any (['XNYS']);

-- name: name_search
select count(*) n from symbols where name ~* 'inc|corp' or name similar to '.*ETF' or contains(lower(name), 'trust');

-- name: initcap_words
select array_to_string([upper(w[1]) || lower(w[2:]) for w in split(name, ' ')], ' ') n from symbols order by symbol limit 5;

-- name: monte_carlo
select avg(x) between -0.2 and 0.2 ok from (select sqrt(-2*ln(1-random()))*cos(2*pi()*random()) x from range(10000));

-- name: seeded_random
select setseed(0.42); select count(*) > 0 ok from trades where random() < 0.5;

-- name: sample_with_seed
select count(*) > 0 ok from trades using sample 20% (bernoulli, 7);

-- name: order_by_random
select count(*) n from (from trades order by random() limit 10);

-- name: checksum
select bit_xor(hash(trade_id, symbol, price)) x, md5(string_agg(symbol, '' order by trade_id)) m from trades;

-- name: typeof_columns
select typeof(price*size) a, typeof(sum(size)) b, typeof(avg(price)) c from trades group by price, size limit 1;

-- name: describe_query
describe select symbol, avg(price) p from trades group by 1;

-- name: pragma_info
select name, type from pragma_table_info('symbols');

-- name: unpivot_statistics
unpivot (select min(size) lo, median(size) mid, max(size) hi from trades) on columns(*) into name stat value v;

-- name: cross_venue_lock
with l as (select symbol, venue, time_bucket(interval 1 minute, ts::timestamptz) t, max(bid) b, min(ask) a from quotes group by all) select x.venue bidder, y.venue seller, count(*) n from l x join l y using (symbol, t) where x.b >= y.a and x.venue != y.venue group by all order by all;

-- name: markout_lateral_values
select h, avg((q.m - t.price)/t.price*1e4) bps from trades t cross join unnest([1, 10, 60]) u(h) asof join (select symbol, ts::timestamptz ts, avg((bid+ask)/2) m from quotes group by all) q on q.symbol = t.symbol and q.ts <= t.ts::timestamptz + to_seconds(h) group by h order by h;

-- name: rank_ties
select symbol, dense_rank() over (order by count(*) desc) r, percent_rank() over (order by count(*)) p from trades group by symbol order by r, symbol limit 10;

-- name: window_filter_distinct
select trade_id, count(distinct venue) over (partition by symbol order by ts, trade_id rows 9 preceding) v, max(price) filter (where size >= 200) over (partition by symbol order by ts, trade_id) m from trades order by trade_id limit 200;

-- name: nested_field_access
select symbol, x.lo, x.hi from (select symbol, {'lo': min(price), 'hi': max(price)} x from trades group by 1) order by 1 limit 5;

-- name: boolean_checks
select bool_and(ask >= bid) a, bool_or(bid is null) b, every_day from quotes, (select count(distinct date) = 3 every_day from quotes) group by all;

-- name: case_insensitive_order
select name from symbols order by name collate nocase, symbol limit 10;

-- name: numeric_strings
select count(*) n from trades where price > '100' and size in ('100', '200') and date between '2026-01-05' and '2026-01-06';

-- name: divide_by_zero
select count(*) filter (isinf(bid_size/(ask_size-bid_size))) n, max(try(bid_size // (ask_size - bid_size))) m from quotes;

-- name: huge_products
select sum(size::hugeint*size*size) c, sum(price*price*size) s from trades;

-- name: business_days
select d::date d from generate_series(date '2026-01-01', date '2026-01-14', interval '1 day') t(d) where dayofweek(d) not in (0,6) and d not in (select date from trades) order by 1;

-- name: third_friday
select distinct date_trunc('month', date)::date + ((5 - isodow(date_trunc('month', date)) + 7) % 7 + 14)::int expiry, last_day(date) - date left_days from trades order by all;

-- name: limit_percent
select count(*) n from (select * from trades order by size desc limit 1%);

-- name: chained_calls
select symbol.lower().replace('a','_') s, (price).round(1) p from trades order by trade_id limit 5;

-- name: with_columns_alias
with t(s, n) as (select symbol, count(*) from trades group by 1) from t select s, n where n > 100 order by n desc, s;

-- name: mode_per_symbol
select symbol, max_by(venue, (n, venue)) v from (select symbol, venue, count() n from trades group by all) group by all order by all;

-- name: interpolation
select t, fill(p) over (order by t) p from (select g.t, max(price) p from range(14, 22) g(t) left join trades on hour(ts) = t and t % 2 = 0 group by 1) order by t;

-- name: ols_residuals
with f as (select regr_slope(ln(n), ln(liquidity_rank)) b, regr_intercept(ln(n), ln(liquidity_rank)) a from (select symbol, count(*) n from quotes group by 1) join symbols using (symbol)) select round(a, 6) a, round(b, 6) b, round(exp(a), 1) c from f;

-- name: prepared_style_temp
create temp table tops as select symbol from trades group by 1 order by sum(size) desc, 1 limit 5; create temp macro mid(b, a) as (a + b) / 2; select symbol, avg(mid(bid, ask)) m from quotes semi join tops using (symbol) group by 1 order by 1;

-- name: time_arithmetic
select min(ts)::timestamp::time + interval 90 minutes a, max(ts::timestamp::time) b, datediff('minute', min(ts::timestamp::time), max(ts::timestamp::time)) m from trades;

-- name: sum_of_time_at_best
select venue, to_microseconds(sum(dt)::bigint) d from (select venue, (lead(epoch_ns(ts)) over (partition by symbol, date order by ts, venue, bid) - epoch_ns(ts)) // 1000 dt from quotes) group by 1 order by 1;

-- name: weighted_median
select symbol, min(price) filter (cum >= total/2) m from (select symbol, price, sum(size) over (partition by symbol order by price) cum, sum(size) over (partition by symbol) total from trades) group by 1 order by 1;

-- name: list_statistics
select symbol, list_avg(p[-5:]) a, list_stddev_samp(p) s, list_max(p) - list_min(p) r, list_position(p, list_max(p)) i from (select symbol, list(price::double order by trade_id) p from trades group by 1) order by 1;

-- name: ols_ordinal
select row_number() over (order by symbol) as "#", symbol as "Ticker", format('{:>10,.2f}', shares_outstanding/1e6) as "Shares (M)" from symbols order by "Ticker" limit 5;

-- name: except_columns_lambda
select sum(columns(c -> c like '%size')) from quotes;

-- name: ratio_to_previous_day
select date, count(*) n, n / lag(n) over (order by date) - 1 growth from quotes group by date order by date;

-- name: scientific_report
select printf('%-6s %8.3e', venue, var_pop(price)) line from trades group by venue order by venue;
