//! Stage graphs, object keys and stored records.

pub mod base64_bytes;
pub mod cost;
mod deployment;
pub mod ipc_schema;
mod piece;
mod program_version;
mod query_id;
mod records;
pub mod schedule;
mod stage_graph;
mod statistics;
mod task;

pub use deployment::{Deployment, FUNCTION_COUNT, SCRATCH_BUCKET_COUNT};
pub use piece::{Axis, Cut, Piece, TaskPiece};
pub use program_version::{ProgramVersion, VERSION_REQUEST};
pub use query_id::{FunctionSet, QueryId};
pub use records::{
    FORMAT_VERSION, FailureKind, FormatError, INVOCATION_FORMAT_VERSION, Outcome, QueryContext, QueryFailure,
    QueryRecord, RerunDecision, ResultManifest, ResultPart, WriteOutcome, decode_invocation, decode_record,
    encode_invocation, encode_record,
};
pub use stage_graph::{DataSize, Distribution, ProgramKind, SizeCondition, Stage, StageGraph, StageInput, StageOutput};
pub use statistics::{AttemptKind, AttemptRecord, QueryStatistics, StageStatistics, Usage};
pub use task::{TaskError, TaskExecutor, TaskIo, TaskMetrics, TaskProgress, TaskRequest, WorkCount};
