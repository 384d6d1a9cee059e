//! Collects fragments into stages, and encodes them as a stage graph.

use std::collections::BTreeMap;
use std::sync::Arc;

use coldq_csv::CsvScan;
use coldq_fragment::{ExchangeInput, Operator, OutputPlan, Plan, Routing, encode_program};
use coldq_operators::BufferRows;
use coldq_protocol::{DataSize, Distribution, ProgramKind, SizeCondition, Stage, StageGraph, StageInput, StageOutput};
use coldq_scan::TableScanExec;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::error::Result;

use crate::cost::{EXCHANGE_COMPRESSION_RATIO, estimate_transfer_seconds};
use crate::distribute::relation::Fragment;
use crate::elasticity::mark_elastic_stages;
use crate::estimate::PrunedScan;

/// A stage before encoding.
///
/// Its `ExchangeInput` nodes name stages by their index in the [`StageBuilder`], until that finishes.
#[derive(Debug, Clone)]
pub(crate) struct StageDraft {
    pub task_count: u32,
    pub outputs: Vec<OutputPlan>,
    output_sizes: Vec<DataSize>,
    /// By output index.
    relay_plans: BTreeMap<usize, Plan>,
    pub is_splittable: bool,
    conditions: Vec<SizeCondition>,
    work_seconds: f64,
    /// The scans that get their splits from a join's other input.
    pub pruned_scans: Vec<PrunedScan>,
}

/// An output that a fragment's rows are written to.
#[derive(Debug, Clone)]
pub(crate) struct CommittedOutput {
    pub stage_index: u32,
    pub output_index: u32,
    pub fragment: Fragment,
    /// Finite in an alternative that runs only if the output is small.
    pub max_row_count: f64,
    /// Set if every task of a consumer is to read all rows.
    pub broadcast_plan: Option<Plan>,
}

impl CommittedOutput {
    pub fn create_input(&self, distribution: Distribution) -> StageInput {
        StageInput::new(self.stage_index, self.output_index, distribution)
    }

    /// Returns a fragment whose task `i` reads the rows of task `i` of this output.
    pub fn read_aligned(&self) -> Result<Fragment> {
        Ok(Fragment { partitioning: self.fragment.partitioning.clone(), ..self.read_rows(Distribution::Aligned)? })
    }

    /// Returns a fragment with the task count of this output, and no known partitioning.
    pub fn read_rows(&self, distribution: Distribution) -> Result<Fragment> {
        let Fragment { ref plan, task_count, row_count, byte_count, growth_factor, .. } = self.fragment;
        let plan = ExchangeInput::new(vec![self.create_input(distribution)], plan.schema()).into_plan(Vec::new())?;
        Ok(Fragment { byte_count, growth_factor, ..Fragment::new(plan, task_count, row_count) })
    }
}

#[derive(Debug, Default)]
pub(crate) struct StageBuilder {
    pub drafts: Vec<StageDraft>,
    /// Those of the alternatives that are being planned, outermost first. They apply to each stage that is opened.
    pub conditions: Vec<SizeCondition>,
}

impl StageBuilder {
    pub fn open_stage(&mut self, fragment: &mut Fragment) -> u32 {
        *fragment.stage_index.get_or_insert_with(|| {
            self.drafts.push(StageDraft {
                task_count: fragment.task_count,
                outputs: Vec::new(),
                output_sizes: Vec::new(),
                relay_plans: BTreeMap::new(),
                is_splittable: true,
                conditions: self.conditions.clone(),
                work_seconds: 0.0,
                pruned_scans: Vec::new(),
            });
            self.drafts.len() as u32 - 1
        })
    }

    /// Returns a fragment that runs `plan` in the tasks of `main_fragment`, after its plan. The two plans share the
    /// nodes that they hold as the same `Arc`. `main_fragment` may still be extended, and must be consumed.
    pub fn create_side_output(&mut self, main_fragment: &mut Fragment, plan: Plan, row_count: f64) -> Fragment {
        Fragment {
            stage_index: Some(self.open_stage(main_fragment)),
            is_side_output: true,
            is_splittable: main_fragment.is_splittable,
            ..Fragment::new(plan, main_fragment.task_count, row_count)
        }
    }

    /// Makes `fragment` an output of its stage.
    pub fn add_output(&mut self, mut fragment: Fragment, routing: Routing) -> CommittedOutput {
        let stage_index = self.open_stage(&mut fragment);
        let draft = &mut self.drafts[stage_index as usize];
        draft.is_splittable &= fragment.is_splittable;
        draft.work_seconds += fragment.work_seconds + estimate_transfer_seconds(fragment.byte_count);
        let byte_count = (fragment.byte_count * EXCHANGE_COMPRESSION_RATIO) as u64;
        draft.output_sizes.push(DataSize { row_count: fragment.row_count.ceil() as u64, byte_count });
        draft.outputs.push(OutputPlan {
            plan: Arc::clone(&fragment.plan),
            routing,
            is_side_output: fragment.is_side_output,
        });
        CommittedOutput {
            stage_index,
            output_index: draft.outputs.len() as u32 - 1,
            fragment,
            max_row_count: f64::INFINITY,
            broadcast_plan: None,
        }
    }

    /// If `rows` reads one output of a single task that runs under the current conditions, returns those rows in that task.
    pub fn read_in_producer(&mut self, rows: Fragment) -> Result<Fragment> {
        let Some(&[source]) = ExchangeInput::find_in(&rows.plan).map(ExchangeInput::get_sources) else {
            return Ok(rows);
        };
        let draft = &mut self.drafts[source.stage_index as usize];
        let output = &mut draft.outputs[source.output_index as usize];
        let is_local =
            draft.task_count == 1 && draft.conditions == self.conditions && output.routing.partition_count == 1;
        if !is_local || output.is_side_output || rows.stage_index.is_some() {
            return Ok(rows);
        }
        if BufferRows::find_in(&output.plan).is_none() {
            output.plan = BufferRows::default().into_plan(vec![Arc::clone(&output.plan)])?;
        }
        Ok(Fragment {
            stage_index: Some(source.stage_index),
            ..Fragment::new(Arc::clone(&output.plan), 1, rows.row_count)
        })
    }

    /// Sets the plan that an intermediate level of the exchange of `output` runs.
    pub fn set_relay_plan(&mut self, output: &CommittedOutput, plan: Plan) {
        self.drafts[output.stage_index as usize].relay_plans.insert(output.output_index as usize, plan);
    }

    pub fn get_max_task_count(&self) -> u32 {
        self.drafts.iter().map(|draft| draft.task_count).max().unwrap_or(0)
    }

    /// Encodes the stages that `result_stage_index` depends on, producers first.
    pub fn finish(self, result_stage_index: u32, time_zone: &str) -> Result<FinishedStages> {
        let mut draft_indices = Vec::new();
        self.order_drafts(result_stage_index, &mut draft_indices)?;
        let mut drafts: Vec<_> = draft_indices.iter().map(|&index| self.drafts[index as usize].clone()).collect();
        for condition in drafts.iter_mut().flat_map(|draft| &mut draft.conditions) {
            condition.stage_index = self.order_drafts(condition.stage_index, &mut draft_indices)?;
        }
        declare_input_routings(&drafts)?;
        let mut stages: Vec<Stage> = drafts.iter().map(|draft| draft.encode(time_zone)).collect::<Result<_>>()?;
        mark_elastic_stages(&mut stages, &drafts);
        Ok(FinishedStages { graph: StageGraph { stages, ..StageGraph::default() }, drafts })
    }

    /// Appends a draft to `ordered_indices` after its producers, and returns its position there.
    fn order_drafts(&self, draft_index: u32, ordered_indices: &mut Vec<u32>) -> Result<u32> {
        if let Some(position) = ordered_indices.iter().position(|&index| index == draft_index) {
            return Ok(position as u32);
        }
        for condition in &self.drafts[draft_index as usize].conditions {
            self.order_drafts(condition.stage_index, ordered_indices)?;
        }
        for output in &self.drafts[draft_index as usize].outputs {
            output.plan.apply(|node| {
                if let Some(input) = ExchangeInput::find_in(node) {
                    input.number_stages(|producer_index| self.order_drafts(producer_index, ordered_indices))?;
                }
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        ordered_indices.push(draft_index);
        Ok(ordered_indices.len() as u32 - 1)
    }
}

/// `drafts` are in their final order.
fn declare_input_routings(drafts: &[StageDraft]) -> Result<()> {
    let get_routing =
        |input: &StageInput| drafts[input.stage_index as usize].outputs[input.output_index as usize].routing.clone();
    let declare_routings = |node: &Plan| {
        ExchangeInput::find_in(node).inspect(|input| input.declare_routings(get_routing));
        Ok(TreeNodeRecursion::Continue)
    };
    drafts.iter().flat_map(|draft| &draft.outputs).try_for_each(|output| output.plan.apply(declare_routings).map(drop))
}

#[derive(Debug)]
pub(crate) struct FinishedStages {
    pub graph: StageGraph,
    /// In the order of `graph.stages`.
    pub drafts: Vec<StageDraft>,
}

impl StageDraft {
    fn encode(&self, time_zone: &str) -> Result<Stage> {
        for output in &self.outputs {
            output.plan.apply(|node| {
                node.downcast_ref().map_or(Ok(()), TableScanExec::refuse_archived_files)?;
                CsvScan::find_in(node).map_or(Ok(()), CsvScan::refuse_archived_files)?;
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        let encoded = encode_program(&self.outputs, self.task_count, time_zone, coldq_operators::NODE_CODECS)?;
        let describe_output = |(output_index, output): (usize, &OutputPlan)| {
            let encode_relay = |plan: &Plan| {
                let outputs =
                    [OutputPlan { plan: Arc::clone(plan), routing: output.routing.clone(), is_side_output: false }];
                encode_program(&outputs, 1, time_zone, coldq_operators::NODE_CODECS).map(|encoded| encoded.program)
            };
            Ok(StageOutput {
                schema: output.plan.schema(),
                partition_count: output.routing.partition_count,
                estimated_size: self.output_sizes[output_index],
                relay_program: self.relay_plans.get(&output_index).map(encode_relay).transpose()?,
            })
        };
        Ok(Stage {
            label: crate::explain::create_stage_label(&self.outputs),
            task_count: self.task_count,
            is_elastic: false,
            conditions: self.conditions.clone(),
            program_kind: ProgramKind::Fragment,
            program: encoded.program,
            task_parameters: encoded.task_parameters,
            inputs: encoded.inputs,
            outputs: self.outputs.iter().enumerate().map(describe_output).collect::<Result<_>>()?,
            is_splittable: self.is_splittable,
            estimated_task_seconds: self.work_seconds / f64::from(self.task_count),
        })
    }
}
