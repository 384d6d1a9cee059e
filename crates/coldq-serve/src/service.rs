//! The calls of Flight SQL. `GetFlightInfo` starts a statement, and returns once a query is planned or a write has ended.
//! `DoGet` waits for the query, because it is the only call that JDBC's `cancel` and query timeout interrupt.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema};
use arrow_flight::decode::FlightRecordBatchStream;
use arrow_flight::error::FlightError;
use arrow_flight::sql::server::{FlightSqlService, PeekableFlightDataStream};
use arrow_flight::sql::{self, ProstMessageExt};
use arrow_flight::{
    Action, FlightData, FlightDescriptor, FlightEndpoint, FlightInfo, HandshakeRequest, HandshakeResponse, Ticket,
};
use bytes::Bytes;
use datafusion::common::ScalarValue;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use moka::sync::Cache;
use prost::Message;
use tonic::{Request, Response, Status, Streaming};

use crate::authorization::AUTHORIZATION;
use crate::ingestion::{IngestionGuard, create_ingestion_error};
use crate::rows::Rows;
use crate::session_options::run_session_action;
use crate::statements::{Result, StatementRunner, convert_error, convert_parameters, create_internal_error};
use crate::{generate_token, metadata};

const TICKET_LIFETIME: Duration = Duration::from_secs(600);
/// Ends the prepared statements of clients that never closed them.
const PREPARED_IDLE_TIMEOUT: Duration = Duration::from_secs(7 * 86_400);

type InfoRequest = Request<FlightDescriptor>;
type InfoResult = Result<Response<FlightInfo>>;
type PutRequest = Request<PeekableFlightDataStream>;
type StreamResult<T> = Result<Response<Pin<Box<dyn Stream<Item = Result<T>> + Send>>>>;

#[derive(Clone)]
struct PreparedText {
    sql: String,
    parameters: Vec<ScalarValue>,
}

pub struct Service {
    runner: Arc<StatementRunner>,
    rows_by_ticket: Cache<Bytes, Rows>,
    texts_by_handle: Cache<Bytes, PreparedText>,
    ingestion_guard: IngestionGuard,
}

fn encode_schema(schema: &Schema) -> Result<Bytes> {
    Ok(FlightInfo::new().try_with_schema(schema).map_err(create_internal_error)?.schema)
}

/// Returns the schema of a prepared query whose columns are unknown until it runs, which the protocol lets a server omit.
/// JDBC would then run the query as an update, so it gets a placeholder, which the execution replaces.
fn encode_unknown_schema(request: &Request<Action>) -> Result<Bytes> {
    let user_agent = request.metadata().get("user-agent").and_then(|value| value.to_str().ok());
    match user_agent.is_some_and(|user_agent| user_agent.contains("grpc-java")) {
        true => encode_schema(&Schema::new(vec![Field::new("unknown", DataType::Utf8, true)])),
        false => Ok(Bytes::new()),
    }
}

/// Returns the values of each execution. A client that binds no column asks for one execution.
async fn read_parameter_rows(request: PutRequest) -> Result<Vec<Vec<ScalarValue>>> {
    let messages = request.into_inner().try_filter(|message| std::future::ready(!message.data_header.is_empty()));
    let mut batches = FlightRecordBatchStream::new_from_flight_data(messages.err_into::<FlightError>());
    let mut rows = Vec::new();
    while let Some(batch) = batches.try_next().await? {
        let describe_error = |error| Status::invalid_argument(format!("cannot bind the parameters: {error}"));
        rows.extend(convert_parameters(&batch).map_err(describe_error)?);
    }
    let has_columns = batches.schema().is_some_and(|schema| !schema.fields().is_empty());
    Ok(if rows.is_empty() && !has_columns { vec![Vec::new()] } else { rows })
}

impl Service {
    pub fn new(runner: Arc<StatementRunner>) -> Self {
        Self {
            runner,
            rows_by_ticket: Cache::builder().time_to_live(TICKET_LIFETIME).build(),
            texts_by_handle: Cache::builder().time_to_idle(PREPARED_IDLE_TIMEOUT).build(),
            ingestion_guard: IngestionGuard::new(),
        }
    }

    /// Java's and C++'s clients reject a response that does not repeat the descriptor of `request`.
    fn offer_rows(&self, request: InfoRequest, rows: Rows) -> InfoResult {
        let ticket = sql::TicketStatementQuery { statement_handle: generate_token().into() };
        let endpoint = FlightEndpoint::new().with_ticket(Ticket::new(ticket.as_any().encode_to_vec()));
        let info = FlightInfo { schema: encode_schema(&rows.get_schema())?, ..FlightInfo::new() };
        self.rows_by_ticket.insert(ticket.statement_handle, rows);
        Ok(Response::new(info.with_descriptor(request.into_inner()).with_endpoint(endpoint).with_ordered(true)))
    }

    fn offer_metadata(&self, request: InfoRequest, batch: anyhow::Result<RecordBatch>) -> InfoResult {
        self.offer_rows(request, Rows::Local(batch.map_err(|error| Status::unknown(format!("{error:#}")))?))
    }

    fn get_prepared_text(&self, handle: &Bytes) -> Result<PreparedText> {
        self.texts_by_handle
            .get(handle)
            .ok_or_else(|| Status::not_found("the prepared statement is closed; prepare it again"))
    }
}

#[tonic::async_trait]
impl FlightSqlService for Service {
    type FlightService = Self;

    async fn do_handshake(&self, request: Request<Streaming<HandshakeRequest>>) -> StreamResult<HandshakeResponse> {
        let mut response = Response::new(stream::iter([Ok(HandshakeResponse::default())]).boxed());
        let header = request.metadata().get(AUTHORIZATION).expect("the interceptor has checked the token");
        response.metadata_mut().insert(AUTHORIZATION, header.clone());
        Ok(response)
    }

    async fn get_flight_info_statement(&self, command: sql::CommandStatementQuery, request: InfoRequest) -> InfoResult {
        self.ingestion_guard.check_statement(&request, &command.query)?;
        self.offer_rows(request, self.runner.start_statement(command.query, Vec::new()).await?)
    }

    async fn do_get_statement(
        &self,
        ticket: sql::TicketStatementQuery,
        _: Request<Ticket>,
    ) -> StreamResult<FlightData> {
        let rows = self.rows_by_ticket.get(&ticket.statement_handle);
        let rows =
            rows.ok_or_else(|| Status::not_found("the ticket has expired; `coldq result` reads a saved result"))?;
        Ok(Response::new(rows.encode_batches()))
    }

    async fn do_put_statement_update(&self, command: sql::CommandStatementUpdate, _: PutRequest) -> Result<i64> {
        self.runner.run_update(command.query, Vec::new()).await
    }

    async fn do_put_statement_ingest(&self, _: sql::CommandStatementIngest, _: PutRequest) -> Result<i64> {
        Err(create_ingestion_error())
    }

    async fn do_action_create_prepared_statement(
        &self,
        sql::ActionCreatePreparedStatementRequest { query, .. }: sql::ActionCreatePreparedStatementRequest,
        request: Request<Action>,
    ) -> Result<sql::ActionCreatePreparedStatementResult> {
        let parameter_count = coldq_client::count_parameters(&query).map_err(convert_error)?;
        let parameter_fields: Vec<_> =
            (1..=parameter_count).map(|number| Field::new(format!("${number}"), DataType::Utf8, true)).collect();
        // Execution reports any error.
        let dataset_schema = match self.runner.describe_statement(query.clone()).await {
            Ok(row_schema) => encode_schema(&row_schema)?,
            Err(_) => encode_unknown_schema(&request)?,
        };
        let handle = Bytes::from(generate_token());
        self.texts_by_handle.insert(handle.clone(), PreparedText { sql: query, parameters: Vec::new() });
        Ok(sql::ActionCreatePreparedStatementResult {
            prepared_statement_handle: handle,
            dataset_schema,
            parameter_schema: encode_schema(&Schema::new(parameter_fields))?,
        })
    }

    async fn do_action_close_prepared_statement(
        &self,
        command: sql::ActionClosePreparedStatementRequest,
        _: Request<Action>,
    ) -> Result<()> {
        self.texts_by_handle.invalidate(&command.prepared_statement_handle);
        Ok(())
    }

    async fn do_put_prepared_statement_query(
        &self,
        command: sql::CommandPreparedStatementQuery,
        request: PutRequest,
    ) -> Result<sql::DoPutPreparedStatementResult> {
        let handle = command.prepared_statement_handle;
        let [parameters] = read_parameter_rows(request).await?.try_into().map_err(|rows: Vec<_>| {
            Status::invalid_argument(format!("a query takes one row of parameters, not {}", rows.len()))
        })?;
        self.texts_by_handle.insert(handle.clone(), PreparedText { parameters, ..self.get_prepared_text(&handle)? });
        Ok(sql::DoPutPreparedStatementResult { prepared_statement_handle: Some(handle) })
    }

    async fn get_flight_info_prepared_statement(
        &self,
        command: sql::CommandPreparedStatementQuery,
        request: InfoRequest,
    ) -> InfoResult {
        let PreparedText { sql, parameters } = self.get_prepared_text(&command.prepared_statement_handle)?;
        self.ingestion_guard.check_statement(&request, &sql)?;
        self.offer_rows(request, self.runner.start_statement(sql, parameters).await?)
    }

    async fn do_put_prepared_statement_update(
        &self,
        command: sql::CommandPreparedStatementUpdate,
        request: PutRequest,
    ) -> Result<i64> {
        let (text, mut row_count) = (self.get_prepared_text(&command.prepared_statement_handle)?, 0);
        for (row_index, parameters) in read_parameter_rows(request).await?.into_iter().enumerate() {
            row_count +=
                self.runner.run_update(text.sql.clone(), parameters).await.map_err(|status| match row_index {
                    0 => status,
                    _ => Status::new(
                        status.code(),
                        format!("{}; the first {row_index} rows of parameters are committed", status.message()),
                    ),
                })?;
        }
        Ok(row_count)
    }

    async fn get_flight_info_catalogs(&self, command: sql::CommandGetCatalogs, request: InfoRequest) -> InfoResult {
        self.offer_metadata(request, metadata::list_catalogs(command))
    }

    async fn get_flight_info_schemas(&self, command: sql::CommandGetDbSchemas, request: InfoRequest) -> InfoResult {
        self.offer_metadata(request, metadata::list_schemas(command))
    }

    async fn get_flight_info_tables(&self, command: sql::CommandGetTables, request: InfoRequest) -> InfoResult {
        if let Some(table_name) = &command.table_name_filter_pattern {
            self.ingestion_guard.record_lookup(&request, table_name);
        }
        self.offer_metadata(request, metadata::list_tables(&self.runner, command).await)
    }

    async fn get_flight_info_table_types(
        &self,
        command: sql::CommandGetTableTypes,
        request: InfoRequest,
    ) -> InfoResult {
        self.offer_metadata(request, metadata::list_table_types(command))
    }

    async fn get_flight_info_sql_info(&self, command: sql::CommandGetSqlInfo, request: InfoRequest) -> InfoResult {
        self.offer_metadata(request, metadata::describe_server(command))
    }

    async fn get_flight_info_primary_keys(&self, _: sql::CommandGetPrimaryKeys, request: InfoRequest) -> InfoResult {
        self.offer_metadata(request, Ok(metadata::list_primary_keys()))
    }

    async fn get_flight_info_exported_keys(&self, _: sql::CommandGetExportedKeys, request: InfoRequest) -> InfoResult {
        self.offer_metadata(request, Ok(metadata::list_foreign_keys()))
    }

    async fn get_flight_info_imported_keys(&self, _: sql::CommandGetImportedKeys, request: InfoRequest) -> InfoResult {
        self.offer_metadata(request, Ok(metadata::list_foreign_keys()))
    }

    async fn get_flight_info_cross_reference(
        &self,
        _: sql::CommandGetCrossReference,
        request: InfoRequest,
    ) -> InfoResult {
        self.offer_metadata(request, Ok(metadata::list_foreign_keys()))
    }

    async fn do_action_fallback(&self, request: Request<Action>) -> StreamResult<arrow_flight::Result> {
        let body = run_session_action(request.into_inner())?;
        Ok(Response::new(stream::iter([Ok(arrow_flight::Result { body })]).boxed()))
    }

    async fn register_sql_info(&self, _: i32, _: &sql::SqlInfo) {}
}
