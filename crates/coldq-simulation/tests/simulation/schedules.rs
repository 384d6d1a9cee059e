//! Random fault schedules, and evidence that they notice protocol bugs.

use coldq_runtime::Policy;
use coldq_simulation::{Counters, InjectedBug, measure_query, run_schedule, run_schedule_with_policy, run_seeds};

#[test]
fn random_schedules_keep_every_promise() {
    let summaries = run_seeds(0..3000, |seed| run_schedule(seed, None).unwrap_or_else(|error| panic!("{error:#}")));

    let count_schedules =
        |has_fault: fn(&Counters) -> bool| summaries.iter().filter(|run| has_fault(&run.counters)).count();
    assert!(count_schedules(|counters| counters.crash_count > 0) > 1000);
    assert!(count_schedules(|counters| counters.pause_count > 0) > 1000);
    assert!(count_schedules(|counters| counters.duplicate_count > 0) > 1000);
    assert!(count_schedules(|counters| counters.store_error_count > 0) > 1000);
    assert!(count_schedules(|counters| counters.refused_invocation_count > 0) > 300);
    assert!(count_schedules(|counters| counters.returned_piece_count > 0) > 100);
    assert!(count_schedules(|counters| counters.resumed_piece_count > 0) > 30);
    assert!(count_schedules(|counters| counters.request_counts.contains_key("PUT decision")) > 600);
    assert!(count_schedules(|counters| counters.request_counts.contains_key("PUT segment")) > 30);
    assert!(count_schedules(|counters| counters.request_counts.contains_key("GET blobs")) > 30);
    assert!(count_schedules(|counters| counters.request_counts.contains_key("GET running")) > 0);
    assert!(summaries.iter().filter(|run| !run.is_success).count() > 100);
}

#[test]
fn random_schedules_keep_every_promise_when_every_task_is_divided() {
    let policy = Policy { forces_division: true, ..Policy::default() };
    let run_seed = |seed| run_schedule_with_policy(seed, None, &policy).unwrap_or_else(|error| panic!("{error:#}"));
    let summaries = run_seeds(0..600, run_seed);

    let has_faults_and_pieces = |counters: &Counters| {
        counters.crash_count > 0 && counters.duplicate_count > 0 && counters.returned_piece_count > 10
    };
    let run_count = summaries.iter().filter(|run| has_faults_and_pieces(&run.counters)).count();
    assert!(run_count > 200, "run_count={run_count}");
}

#[test]
fn schedule_repeats_from_its_seed() {
    let run_all = || run_seeds(0..100, |seed| run_schedule(seed, None).unwrap());
    assert_eq!(run_all(), run_all());
}

fn assert_bug_is_caught(bug: InjectedBug, expected_message: &str) {
    let is_caught =
        |seed| run_schedule(seed, Some(bug)).is_err_and(|error| format!("{error:#}").contains(expected_message));
    assert!((0..3000).any(is_caught), "no schedule reported `{expected_message}` for {bug:?}");
}

#[test]
fn unconditional_commit_is_caught() {
    assert_bug_is_caught(InjectedBug::UnconditionalCommit, "wrong answer");
}

#[test]
fn reuse_of_uncommitted_output_is_caught() {
    assert_bug_is_caught(InjectedBug::LostCommitTakenAsWon, "wrong answer");
}

#[test]
fn unconditional_decision_is_caught() {
    assert_decision_bug_is_caught(InjectedBug::UnconditionalDecision);
}

#[test]
fn following_a_lost_decision_is_caught() {
    assert_decision_bug_is_caught(InjectedBug::LostDecisionTakenAsWon);
}

/// Coordinators that have seen different commits divide the partitions differently.
fn assert_decision_bug_is_caught(bug: InjectedBug) {
    let mut builder = crate::create_builder(1.0);
    (builder.duration_spread, builder.size_error_exponent) = (0.9, 1);
    builder.add_scan(100, 4);
    builder.add_elastic_exchange(10);
    builder.add_direct_exchange(1);
    let workload = builder.build_workload();
    // Any change of the requests reshuffles which seeds catch the bug, so the test also requires a rate: one seed in 24.
    let messages = crate::run_with_seeds("fault-free", 240, async |world| {
        world.change_faults(|faults| faults.injected_bug = Some(bug));
        Ok(measure_query(&world, &workload, Policy::default(), false).await.err().map(|error| error.to_string()))
    });
    let caught_count = messages.iter().flatten().filter(|message| message.contains("wrong answer")).count();
    let is_caught_early = messages[..24].iter().flatten().any(|message| message.contains("wrong answer"));
    assert!(is_caught_early && caught_count >= 10, "caught_count={caught_count}, messages={messages:?}");
}

#[test]
fn conflict_taken_as_success_is_caught() {
    assert_bug_is_caught(InjectedBug::ConflictTakenAsWon, "wrong answer");
}

#[test]
fn attempt_id_from_the_payload_is_caught() {
    assert_bug_is_caught(InjectedBug::AttemptIdFromPayload, "wrong answer");
}
