-- name: vwap_window_by_local_time
SELECT symbol, sum(price*size)/sum(size) vwap, sum(size) vol FROM trades WHERE date = '2026-01-05' AND (ts AT TIME ZONE 'America/New_York')::TIME BETWEEN '09:30' AND '10:00' GROUP BY 1 ORDER BY vol DESC, symbol LIMIT 20;

-- name: opening_range_breakout
with r as (select symbol, date, max(price) hi, min(price) lo from trades where ts < date + interval '15 hours' group by all)
select t.symbol, t.date, min(t.ts) filter (price > hi) first_up, min(t.ts) filter (price < lo) first_down from trades t join r using (symbol, date) group by all order by all;

-- name: amihud_illiquidity
select symbol, avg(abs(ln(c/o))/dv)*1e6 amihud from (select symbol, date, first(price order by ts, trade_id) o, last(price order by ts, trade_id) c, sum(price*size) dv from trades group by 1,2) group by 1 order by 1;

-- name: format_notional
select venue, format('{:,.0f}', sum(price*size)::double) notional, printf('%5.1f%%', 100.0*count(*)/sum(count(*)) over ()) AS share from trades group by 1 order by 1;

-- name: thousands_separator
select venue, format('{:,}', sum(size)::bigint) shares, printf('%,d', count(*)) n from trades group by 1 order by 1;

-- name: top_three_prints
select symbol, max(size, 3) top_sizes, arg_max(trade_id, size::bigint*100000000000+trade_id%100000000000, 3) ids from trades group by 1 order by 1 limit 20;

-- name: approximate_top_symbols
select len(approx_top_k(venue, 3)) n from trades;

-- name: hash_sample
select count(*) > 0 has_rows from trades where hash(trade_id) % 100 = 0;

-- name: table_sample
select count(*) between 1 and 20000 ok from trades tablesample 10 percent (bernoulli);

-- name: seeded_sample
select count(*) n from (select * from trades using sample reservoir(500 rows) repeatable (42));

-- name: trading_calendar_recursive
with recursive days(d) as (select date '2026-01-01' union all select d + 1 from days where d < date '2026-01-12') select d, count(t.trade_id) n from days left join trades t on t.date = d group by d order by d;

-- name: recursive_horizons
with recursive h(ms) as (select 1 union all select ms*10 from h where ms < 10000) select ms, count(*) filter (where epoch_ns(ts)-epoch_ns(venue_ts) > ms*1000) n from h, trades group by ms order by ms;

-- name: json_summary
select venue, to_json({n: count(*), vol: sum(size)})::varchar j from trades group by 1 order by 1;

-- name: json_object_rows
select json_object('symbol', symbol, 'size', size)::varchar j from trades order by trade_id limit 5;

-- name: glob_symbols
select count(*) n from symbols where symbol glob 'A?*';

-- name: case_insensitive_lookup
select count(*) n from trades where venue collate nocase = 'xnas';

-- name: size_buckets
select width, count(*) n from (select floor(log10(size))::int width from trades) group by 1 order by 1;

-- name: equi_width_histogram
select histogram(size, [100, 500, 1000, 10000]) h from trades;

-- name: equi_width_bins
select equi_width_bins(0, max(size), 5, true) bins from trades;

-- name: quantile_list
select venue, quantile_cont(size, [0.25,0.5,0.75]) q, quantile(price, 0.99) p99 from trades group by venue order by venue;

-- name: zscore_outliers
select symbol, trade_id, (size - avg(size) over w)/nullif(stddev(size) over w,0) z from trades window w as (partition by symbol) qualify z > 6 order by trade_id;

-- name: max_drawdown
select symbol, min(price/peak-1) mdd from (select symbol, price, max(price) over (partition by symbol order by ts, trade_id) peak from trades) group by 1 order by 1;

-- name: tick_rule
with s as (select symbol, ts, trade_id, size, sign(price-lag(price) over (partition by symbol order by ts, trade_id)) s from trades)
select symbol, sum(size*d) imb from (select *, last_value(nullif(s,0) ignore nulls) over (partition by symbol order by ts, trade_id) d from s) group by 1 order by 1;

-- name: volume_bars
select symbol, cum // 10000 bar, count(*) n, min(price) lo from (select *, sum(size) over (partition by symbol order by ts, trade_id) cum from trades) group by all order by all limit 200;

-- name: window_order_argument
select trade_id, first_value(price order by size desc, trade_id) over (partition by symbol, date) biggest from trades order by trade_id limit 100;

-- name: window_string_agg_ordered
select distinct symbol, string_agg(venue, ',' order by venue) over (partition by symbol) v from (select distinct symbol, venue from trades) order by 1 limit 20;

-- name: lag_with_default_column
select trade_id, price - lag(price, 1, price) over (partition by symbol order by ts, trade_id) d from trades order by trade_id limit 300;

-- name: variable_round
select trade_id, round(price::double, case when price < 1 then 4 else 2 end) p from trades order by trade_id limit 50;

-- name: interval_from_column
select h, count(*) n from trades, (values (1),(5)) v(h) where ts + h * interval 1 hour > timestamptz '2026-01-07 20:00:00+00' group by h order by h;

-- name: interval_string_concat
select h, (timestamp '2026-01-05 14:30' + (h || ' minutes')::interval) t from range(1,4) r(h) order by h;

-- name: half_hour_profile
select strftime(time_bucket(interval '30 min', ts::timestamptz, 'America/New_York') at time zone 'America/New_York', '%H:%M') slot, sum(size) v from trades group by 1 order by 1;

-- name: time_bucket_offset
select time_bucket(interval 1 hour, ts::timestamp, interval 30 minute) b, count(*) n from trades group by 1 order by 1;

-- name: date_part_list
select date_part(['hour','minute'], ts::timestamp) p, count(*) n from trades group by 1 order by n desc, p limit 5;

-- name: seconds_since_midnight
select (epoch(ts::timestamp::time) // 3600)::int h, count(*) n from trades group by 1 order by 1;

-- name: julian_and_era
select distinct julian(date) j, weekofyear(date) w, dayofmonth(date) d, era(date) e from trades order by 1;

-- name: time_difference
select venue, max(datediff('millisecond', venue_ts::timestamp, ts::timestamp)) d from quotes group by 1 order by 1;

-- name: time_with_zone_literal
select count(*) n from trades where ts::timestamptz::timetz >= timetz '15:00:00+00';

-- name: beta_to_market
with b as (select symbol, date_trunc('minute', ts) m, arg_max(price, trade_id)::double p from trades group by all), r as (select symbol, m, ln(p/lag(p) over (partition by symbol order by m)) r from b), mk as (select m, avg(r) mr from r group by m)
select symbol, regr_slope(r, mr) beta, regr_r2(r, mr) r2 from r natural join mk group by 1 having count(r) > 50 order by 1;

-- name: normal_cdf
select venue, round(0.5*(1+tanh(avg(size)/1000)),6) a, round(lgamma(count(*)),4) b, round(gamma(4.5),4) c from trades group by 1 order by 1;

-- name: cosine_similarity_profiles
with p as (select venue, list(v order by h) x from (select venue, hour(ts) h, sum(size)::double v from trades where hour(ts) between 15 and 19 group by all) group by 1)
select a.venue, b.venue, list_cosine_similarity(a.x, b.x) s, list_dot_product(a.x,b.x) d, list_distance(a.x,b.x) e from p a, p b where a.venue < b.venue order by 1,2;

-- name: herfindahl
select symbol, sum(pow(s,2)) hhi from (select symbol, sum(size)/sum(sum(size)) over (partition by symbol) s from trades group by symbol, venue) group by 1 order by 1;

-- name: create_plain_table
create table big as select * from trades where size >= 1000; select venue, count(*) n from big group by 1 order by 1;

-- name: create_or_replace_view
create or replace view mids as select symbol, ts, (bid+ask)/2 mid from quotes; select symbol, max(mid) m from mids group by 1 order by 1;

-- name: table_macro
create macro big(n) as table select * from trades where size >= n; select count(*) n from big(1000);

-- name: macro_default
create macro bps(a, b, scale := 10000) as (a-b)/b*scale; select venue, avg(bps(ask,bid)) x, avg(bps(ask,bid,scale := 100)) y from quotes group by 1 order by 1;

-- name: set_threads
set threads = 4; select count(*) n from trades;

-- name: positional_join
select * from (select distinct venue from trades order by 1) a positional join (select distinct venue v2 from quotes order by 1 desc) b order by 1;

-- name: asof_using
select count(*) n, count(q.venue) m from (select symbol, ts from trades) t asof left join (select symbol, ts, min(venue) venue from quotes group by all) q using (symbol, ts);

-- name: grid_fill
with g as (select unnest(generate_series(timestamptz '2026-01-05 14:30:00+00', timestamptz '2026-01-05 21:00:00+00', interval 30 minute)) t), p as (select symbol, ts::timestamptz ts, max(price) price from trades group by all)
select s.symbol, g.t, p.price from g cross join (select symbol from symbols order by 1 limit 3) s asof left join p on p.symbol = s.symbol and g.t >= p.ts order by 1,2;

-- name: pivot_two_aggregates
pivot (select sector, date, size from trades join symbols using (symbol)) on date using sum(size) as v, count(*) as n group by sector order by sector;

-- name: unpivot_sides
select side, avg(px) p from (unpivot (select bid, ask from quotes) on bid, ask into name side value px) group by 1 order by 1;

-- name: columns_regex_rename
select max(columns('(.*)_size')) as "max_\1" from quotes;

-- name: null_counts
select count(*) - count(columns(*)) from trades;

-- name: count_distinct_pairs
select count(distinct (symbol, venue)) n, count(distinct symbol || venue) m from trades;

-- name: order_by_nulls_first_position
select condition, count(*) from trades group by 1 order by 2 desc nulls first, 1;

-- name: cast_enum
select venue::enum('XNAS','XNYS') v, count(*) n from trades where venue in ('XNAS','XNYS') group by 1 order by 1;

-- name: fixed_array
select [bid, ask]::double[2] a from quotes order by bid desc, ask desc limit 3;

-- name: struct_cast
select ({b: bid, a: ask}::struct(b double, a double)).a x from quotes order by 1 desc limit 3;

-- name: information_schema
select column_name, data_type from information_schema.columns where table_name = 'trades' order by ordinal_position;

-- name: show_table
select column_name from (show trades);

-- name: like_any_list
select count(*) n from symbols where list_bool_or([symbol like p for p in ['A%','%Z']]);

-- name: regexp_named_groups
select regexp_extract(symbol, '(.)(.*)', ['head','tail']) x from symbols order by symbol limit 5;

-- name: fuzzy_tickers
select a.symbol, b.symbol, jaro_winkler_similarity(a.symbol,b.symbol) s, damerau_levenshtein(a.symbol,b.symbol) d, jaccard(a.symbol,b.symbol) j from symbols a, symbols b where a.symbol < b.symbol and s > 0.8 order by 1,2;

-- name: readable_bytes
select format_bytes(count(*)*64) b from quotes;

-- name: bit_flags
select bit_count(size) b, count(*) n from trades group by 1 order by 1;

-- name: sub_penny
select venue, count_if(price*100 != floor(price*100)) n, countif(price % 0.01 <> 0) m from trades group by 1 order by 1;

-- name: boolean_average
select venue, avg((size >= 100)::int) a, sum(size < 100) odd from trades group by 1 order by 1;

-- name: isnull_postfix
select count(*) n from trades where condition notnull and not (price isnull);

-- name: between_symmetric_not
select count(*) n from trades where size not between 100 and 200 and date not in ('2026-01-05', '2026-01-06');

-- name: underscores_in_numbers
select count(*) n from trades where price*size > 1_000_000 or size = 1e2;

-- name: dollar_quoted
select count(*) n from trades where venue = $$XNAS$$ or venue = E'XN\x59S';

-- name: trailing_commas
select venue, count(*) n, from trades where venue in ('XNAS','XNYS',) group by venue, order by venue;

-- name: lateral_top_two
select s.symbol, t.size from symbols s left join lateral (select size from trades where symbol = s.symbol order by size desc limit 2) t on true order by 1,2;

-- name: winsorize
with b as (select symbol, quantile_cont(size,.01) lo, quantile_cont(size,.99) hi from trades group by 1) select symbol, avg(least(greatest(size,lo),hi)) w from trades join b using(symbol) group by 1 order by 1;

-- name: ewma_by_list
select symbol, list_reduce(list(price::double order by ts, trade_id), lambda a, x: a*0.94+x*0.06) e from trades where date='2026-01-05' group by 1 order by 1;

-- name: moving_median
select trade_id, median(price) over (partition by symbol order by ts, trade_id rows 20 preceding) m, mad(size) over (partition by symbol order by ts, trade_id rows 20 preceding) d from trades order by trade_id limit 300;

-- name: range_frame_seconds
select trade_id, sum(size) over (partition by symbol order by ts::timestamptz range interval 5 minutes preceding) v from trades order by trade_id limit 300;

-- name: sessionize
select symbol, max(sid) n from (select symbol, sum(gap::int) over (partition by symbol order by ts, trade_id) sid from (select *, coalesce(ts::timestamptz - lag(ts::timestamptz) over (partition by symbol order by ts, trade_id) > interval '1 minute', true) gap from trades)) group by 1 order by 1;

-- name: kahan_and_favg
select venue, kahan_sum(price::double) k, favg(size) f, arbitrary(date is not null) a, mean(size) m, sumkahan(size) s from trades group by 1 order by 1;

-- name: array_agg_distinct_sorted
select symbol, array_agg(distinct venue order by venue) v, listagg(distinct condition, '|' order by condition) c from trades group by 1 order by 1 limit 30;

-- name: mode_and_entropy
select date, mode(size) m, entropy(venue) e, geometric_mean(price) g, wavg(price, size) w from trades group by 1 order by 1;

-- name: list_quantile
select venue, list_aggregate(list(size), 'quantile_cont', 0.9) q, list_skewness(list(size)) s, list_mad(list(size)) m from trades group by 1 order by 1;

-- name: list_step_slice
select list(size order by trade_id)[1:10:2] x from trades;

-- name: struct_star
select symbol, unnest(arg_max({price: price, size: size}, trade_id)) from trades group by 1 order by 1 limit 10;

-- name: whole_row_struct
select arg_max(s, symbol).symbol x from symbols s;

-- name: fetch_with_offset
select trade_id from trades order by size desc, trade_id offset 5 rows fetch next 5 rows only;

-- name: union_all_by_name_events
select kind, count(*) n, count(price) p from (select 'T' kind, ts, price from trades union all by name select 'Q' kind, ts, bid from quotes) group by 1 order by 1;

-- name: rollup_with_labels
select coalesce(sector,'ALL') sector, coalesce(venue,'ALL') venue, sum(size) v from trades join symbols using(symbol) group by rollup(sector, venue) order by grouping(sector), 1, grouping(venue), 2;

-- name: positional_reference
select #2, count(*) n from trades group by 1 order by 1 limit 5;

-- name: to_days_business
select distinct date + to_days(case isodow(date) when 5 then 3 else 1 end) settle, make_date(year(date), month(date), 1) m, date_trunc('week', date) w from trades order by 1;

-- name: date_as_integer
select strftime(date,'%Y%m%d')::int d, strptime(['2026-01-05','05/01/2026'][1+day(date)%2], ['%Y-%m-%d','%d/%m/%Y']) p from trades group by date order by 1;

-- name: infinity_end
select symbol, count(*) n from (select symbol, date d, lead(date,1,'infinity'::date) over (partition by symbol order by date) e from (select distinct symbol, date from trades)) where e > date '2026-01-06' group by 1 order by 1;

-- name: nbbo_by_pivot
with q as (select ts, venue, max(bid) bid from quotes where symbol = (select min(symbol) from quotes) group by all)
select ts, greatest(last_value(if(venue='XNAS',bid,null) ignore nulls) over w, last_value(if(venue='XNYS',bid,null) ignore nulls) over w) nbb from q window w as (order by ts, venue) order by ts, nbb;

-- name: overlay_and_initials
select overlay(symbol placing '*' from 2 for 1) a, symbol[1:2] b, symbol[-1] c, strip_accents(lower(symbol)) d from symbols order by symbol limit 10;

-- name: uuid_column
select count(distinct uuid()) n from symbols;

-- name: round_to_tick
select round(price/0.05)*0.05 p, signbit(price::double) s, nextafter(1.0::double,2) x, count(*) n from trades group by all order by n desc, p limit 10;

-- name: exists_band
select count(*) n from trades t where exists (from trades u where u.symbol = t.symbol and u.size = t.size and u.trade_id <> t.trade_id and u.ts between t.ts and t.ts + interval 1 second);

-- name: cumulative_product
select symbol, date, exp(sum(ln(1+r)) over w) - 1 a, product(1+r) over w - 1 b from (select symbol, date, max(price)/min(price)-1 r from trades group by all) window w as (partition by symbol order by date) order by 1,2;

-- name: interval_totals
select venue, sum(epoch(ts::timestamptz - venue_ts::timestamptz)) s, max(ts::timestamptz - venue_ts::timestamptz) m, extract(microseconds from max(ts::timestamptz - venue_ts::timestamptz)) u from trades group by 1 order by 1;
