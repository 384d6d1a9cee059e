//! Encodes a scan as a stage, and runs its tasks as workers do.

use std::sync::Arc;

use anyhow::Result;
use coldq_fragment::{
    EncodedProgram, OutputPlan, PieceCursor, Plan, Program, Routing, TaskEnvironment, encode_program,
};
use coldq_protocol::{Axis, Cut, Piece};
use coldq_scan::{TableScanCodec, TableScanExec};
use datafusion::prelude::SessionContext;

use crate::fixture::{CollectingIo, Fixture, collect_rows, list_ids};

pub async fn run_tasks(
    fixture: &Fixture,
    session: &SessionContext,
    scan: TableScanExec,
    task_count: u32,
    task_indices: std::ops::Range<u32>,
    piece_count: u32,
) -> Result<Vec<Vec<i64>>> {
    let program = encode_scan(scan, task_count)?;
    let mut results = Vec::new();
    for (task_index, index) in itertools::iproduct!(task_indices, 0..piece_count) {
        let cursor = Arc::new(PieceCursor::new(create_piece(0, index, piece_count)));
        let plan = decode_task(fixture, session, &program, task_index, cursor)?;
        results.push(list_ids(&collect_rows(plan, session).await?));
    }
    Ok(results)
}

pub fn create_piece(first_position: u64, index: u32, count: u32) -> Piece {
    Piece::WHOLE_TASK.add_cut(Cut { axis: Axis::Rows { first_position }, index, count })
}

pub fn encode_scan(scan: TableScanExec, task_count: u32) -> Result<EncodedProgram> {
    let outputs = [OutputPlan { plan: Arc::new(scan), routing: Routing::SINGLE_PARTITION, is_side_output: false }];
    Ok(encode_program(&outputs, task_count, "UTC", &[&TableScanCodec])?)
}

pub fn decode_task(
    fixture: &Fixture,
    session: &SessionContext,
    program: &EncodedProgram,
    task_index: u32,
    piece: Arc<PieceCursor>,
) -> Result<Plan> {
    let (store, io) = (Arc::clone(&fixture.store), Arc::new(CollectingIo::default()));
    let parameters = program.task_parameters.get(task_index as usize).cloned().unwrap_or_default();
    let outputs = Program::parse(&program.program)?.decode_outputs(
        &parameters,
        &TaskEnvironment { piece, store, io, scan_counters: Arc::default() },
        &session.task_ctx(),
        &[&TableScanCodec],
        coldq_fragment::Specializer { specialize_node: Ok, specialize_expression: |expression, _| Ok(expression) },
    )?;
    Ok(Arc::clone(&outputs[0].plan))
}
