//! A lost worker is noticed soon at any age of the query, and a live one is not replaced.

use std::time::Duration;

use coldq_runtime::Policy;
use coldq_simulation::measure_query;

use crate::{create_builder, run_with_seeds};

#[test]
fn pause_is_noticed_as_soon_in_an_old_query_as_in_a_young_one() {
    let mut builder = create_builder(1.5);
    builder.add_scan(40, 8);
    (0..24).for_each(|_| builder.add_direct_exchange(40));
    let workload = builder.build_workload();
    for pause_seconds in [3, 40] {
        let delays = run_with_seeds("fault-free", 4, async |world| {
            let paused_at = world.started_at + Duration::from_secs(pause_seconds);
            world.change_faults(|faults| faults.worker_pause = Some((20, paused_at)));
            measure_query(&world, &workload, Policy::default(), false).await?;
            let mut workers = world.list_workers().into_iter();
            let replacement =
                workers.find(|worker| worker.worker_index == 20 && !worker.is_helper && !worker.is_paused);
            Ok(replacement.map_or(Duration::MAX, |worker| worker.called_at - paused_at))
        });
        assert!(
            delays.iter().all(|&delay| delay < Duration::from_millis(2500)),
            "pause_seconds={pause_seconds}: {delays:?}"
        );
    }
}
