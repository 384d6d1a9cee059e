//! The program that the tasks of one stage run, and its serialization.
//!
//! A program has one single-partition physical plan for each output of the stage. On the client, a node may hold data
//! for every task, such as a scan's row groups. Encoding moves that data into the stage's task parameters, and a
//! worker decodes the node with the data of its own task only.

mod codec;
mod exchange_input;
mod key_prefix;
mod node;
mod operator;
mod partition_sample;
mod piece_cursor;
mod program;
mod range_partition;
mod relabel;
mod routing;
mod work_counter;

use std::sync::Arc;

use datafusion::physical_plan::{ExecutionPlan, PhysicalExpr};

pub use codec::{DecodeContext, EncodeContext, NodeCodec, ScanCounters, TaskEnvironment, decode_record, encode_record};
pub use exchange_input::ExchangeInput;
pub use key_prefix::compute_key_prefixes;
pub use node::{
    classify_error, create_plan_properties, evaluate_expressions, evaluate_to_array, relabel_batch, replace_children,
    wrap_task_error,
};
pub use operator::{BatchStream, Operator, OperatorCodec};
pub use piece_cursor::PieceCursor;
pub use program::{EncodedProgram, OutputPlan, Program, Specializer, encode_program};
pub use range_partition::{
    AssignRanges, EncodedSortKeys, RangeTies, ReadSamples, SampleKeys, SelectBoundaries, decode_sort_keys,
    encode_sort_keys,
};
pub use relabel::Relabel;
pub use routing::{Partitioner, Routing};
pub use work_counter::{BufferedRows, WorkCounter};

pub type Plan = Arc<dyn ExecutionPlan>;
pub type Expression = Arc<dyn PhysicalExpr>;
