//! Serialization of the ASOF join's nodes.

use std::sync::Arc;

use coldq_fragment::{
    DecodeContext, EncodeContext, EncodedSortKeys, NodeCodec, Operator, Plan, decode_record, decode_sort_keys,
    encode_record, encode_sort_keys,
};
use datafusion::error::Result;
use datafusion::physical_expr::conjunction;
use datafusion::physical_plan::ExecutionPlan;
use serde::{Deserialize, Serialize};

use super::{AsofJoinExec, AsofSideOutputExec, AsofSpecification, Deferral, Direction, JoinMode, OutputColumn, Probe};
use crate::cells::PieceSelection;

#[derive(Serialize, Deserialize)]
struct JoinRecord {
    left_keys: Vec<Vec<u8>>,
    right_keys: Vec<Vec<u8>>,
    probed_right_keys: Vec<Vec<u8>>,
    /// Each probe's left keys, left time and strictness.
    probes: Vec<(Vec<Vec<u8>>, Vec<u8>, bool)>,
    right_time: Vec<u8>,
    tie_breakers: EncodedSortKeys,
    scan_key_index: Option<usize>,
    key_filter_limit: usize,
    is_left_larger: bool,
    direction: Direction,
    deferral: Deferral,
    right_outputs: Vec<Vec<u8>>,
    output_columns: Vec<OutputColumn>,
    output_schema: Vec<u8>,
    mode: ModeRecord,
}

#[derive(Serialize, Deserialize)]
enum ModeRecord {
    Complete,
    Cell { probe_filter_slot: Option<u32>, pieces: Option<Vec<u8>> },
    Reduce,
}

#[derive(Debug)]
pub(crate) struct AsofJoinCodec;

impl NodeCodec for AsofJoinCodec {
    fn get_node_name(&self) -> &'static str {
        AsofJoinExec::static_name()
    }

    fn encode_node(&self, node: &Plan, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        let join = node.downcast_ref::<AsofJoinExec>().expect("the codec is selected by the node's name");
        let specification = join.get_specification();
        let mode = match join.get_mode() {
            JoinMode::Complete => ModeRecord::Complete,
            JoinMode::Reduce => ModeRecord::Reduce,
            JoinMode::Cell { probe_filters, .. } if probe_filters.is_empty() => {
                ModeRecord::Cell { probe_filter_slot: None, pieces: None }
            }
            JoinMode::Cell { probe_filters, pieces } => {
                let encode_filters =
                    |filters: &Vec<_>| Ok(encode_record(&context.encode_expressions(filters)?)?.into());
                let parameters = probe_filters.iter().map(encode_filters).collect::<Result<_>>()?;
                let pieces = pieces.as_ref().map(|pieces| pieces.encode(context)).transpose()?;
                ModeRecord::Cell { probe_filter_slot: Some(context.add_task_parameters(parameters)?), pieces }
            }
        };
        let encode_probe = |Probe { left_keys, left_time, is_strict }: &Probe| {
            Ok((context.encode_expressions(left_keys)?, context.encode_expression(left_time)?, *is_strict))
        };
        encode_record(&JoinRecord {
            left_keys: context.encode_expressions(&specification.left_keys)?,
            right_keys: context.encode_expressions(&specification.right_keys)?,
            probed_right_keys: context.encode_expressions(&specification.probed_right_keys)?,
            probes: specification.probes.iter().map(encode_probe).collect::<Result<_>>()?,
            right_time: context.encode_expression(&specification.right_time)?,
            tie_breakers: encode_sort_keys(&specification.tie_breakers, context)?,
            scan_key_index: specification.scan_key_index,
            key_filter_limit: specification.key_filter_limit,
            is_left_larger: specification.is_left_larger,
            direction: specification.direction,
            deferral: specification.deferral.clone(),
            right_outputs: context.encode_expressions(&specification.right_outputs)?,
            output_columns: specification.output_columns.clone(),
            output_schema: context.encode_schema(&specification.output_schema)?,
            mode,
        })
    }

    fn decode_node(&self, bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Plan> {
        let record: JoinRecord = decode_record(bytes)?;
        let (left_schema, right_schema) = (children[0].schema(), children[1].schema());
        let mode = match record.mode {
            ModeRecord::Complete => JoinMode::Complete,
            ModeRecord::Reduce => JoinMode::Reduce,
            ModeRecord::Cell { probe_filter_slot: None, .. } => {
                JoinMode::Cell { probe_filters: Arc::default(), pieces: None }
            }
            ModeRecord::Cell { probe_filter_slot: Some(slot), pieces } => {
                let filters: Vec<Vec<u8>> = decode_record(context.get_task_parameter(slot)?)?;
                let mut filters = context.decode_expressions(&filters, &left_schema)?;
                if let Some(pieces) = pieces
                    && let Some(piece) = PieceSelection::decode(&pieces, &left_schema, context)?
                {
                    filters = std::iter::zip(filters, piece.predicates)
                        .map(|(cell, piece)| conjunction([cell, piece]))
                        .collect();
                }
                JoinMode::Cell { probe_filters: Arc::new([filters]), pieces: None }
            }
        };
        let decode_probe = |(left_keys, left_time, is_strict): (Vec<Vec<u8>>, Vec<u8>, bool)| {
            let left_keys = context.decode_expressions(&left_keys, &left_schema)?;
            Ok(Probe { left_keys, left_time: context.decode_expression(&left_time, &left_schema)?, is_strict })
        };
        let specification = AsofSpecification {
            left_keys: context.decode_expressions(&record.left_keys, &left_schema)?,
            right_keys: context.decode_expressions(&record.right_keys, &right_schema)?,
            probed_right_keys: context.decode_expressions(&record.probed_right_keys, &right_schema)?,
            probes: record.probes.into_iter().map(decode_probe).collect::<Result<_>>()?,
            right_time: context.decode_expression(&record.right_time, &right_schema)?,
            tie_breakers: decode_sort_keys(record.tie_breakers, &children[1], context)?,
            scan_key_index: record.scan_key_index,
            key_filter_limit: record.key_filter_limit,
            is_left_larger: record.is_left_larger,
            direction: record.direction,
            deferral: record.deferral,
            right_outputs: context.decode_expressions(&record.right_outputs, &right_schema)?,
            output_columns: record.output_columns,
            output_schema: context.decode_schema(&record.output_schema)?,
        };
        let join = AsofJoinExec::new(Arc::clone(&children[0]), Arc::clone(&children[1]), Arc::new(specification), mode);
        Ok(Arc::new(join.with_history(children.get(2).cloned())))
    }
}

#[derive(Debug)]
pub(crate) struct AsofSideOutputCodec;

impl NodeCodec for AsofSideOutputCodec {
    fn get_node_name(&self) -> &'static str {
        AsofSideOutputExec::static_name()
    }

    fn encode_node(&self, node: &Plan, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(
            &node.downcast_ref::<AsofSideOutputExec>().expect("the codec is selected by the node's name").output,
        )
    }

    fn decode_node(&self, bytes: &[u8], children: &[Plan], _: &DecodeContext<'_>) -> Result<Plan> {
        Ok(Arc::new(AsofSideOutputExec::try_new(Arc::clone(&children[0]), decode_record(bytes)?)?))
    }
}
