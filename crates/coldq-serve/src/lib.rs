//! An Arrow Flight SQL endpoint for JDBC and ADBC clients on the analyst's own machine.
//!
//! It is a client like the shell: it plans, launches workers and reads saved results, and runs no data operator.

mod authorization;
mod ingestion;
mod metadata;
mod rows;
mod service;
mod session_options;
mod statements;

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow_flight::flight_service_server::FlightServiceServer;
use coldq_client::{QueryOptions, Session};
use tonic::service::interceptor::InterceptedService;
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;

use crate::authorization::TokenCheck;
use crate::service::Service;
use crate::statements::StatementRunner;

const MIN_TOKEN_LENGTH: usize = 16;
/// Bounds a statement's text, and a batch of its parameters.
const MAX_REQUEST_BYTES: usize = 64 << 20;

pub fn generate_token() -> String {
    format!("{:032x}", rand::random::<u128>())
}

pub struct Endpoint {
    connections: TcpIncoming,
    token_check: TokenCheck,
}

impl Endpoint {
    /// Port 0 selects a free one.
    pub fn bind_loopback(port: u16, token: &str) -> Result<Self> {
        ensure!(
            token.len() >= MIN_TOKEN_LENGTH && token.bytes().all(|byte| byte.is_ascii_graphic()),
            "the token must have at least {MIN_TOKEN_LENGTH} printable ASCII characters, and no space"
        );
        let connections = TcpIncoming::bind((Ipv4Addr::LOCALHOST, port).into());
        let connections = connections.with_context(|| format!("cannot listen on port {port}"))?;
        Ok(Self { connections: connections.with_nodelay(Some(true)), token_check: TokenCheck::new(token) })
    }

    pub fn get_address(&self) -> Result<SocketAddr> {
        Ok(self.connections.local_addr()?)
    }

    /// All connections share `session`, which must not keep open transactions.
    /// After `shutdown`, returns once the running statements are cancelled.
    pub async fn serve_requests(
        self,
        session: Session,
        options: QueryOptions,
        shutdown: impl Future<Output = ()>,
    ) -> Result<()> {
        let runner = Arc::new(StatementRunner::new(session, options));
        let service =
            FlightServiceServer::new(Service::new(runner.clone())).max_decoding_message_size(MAX_REQUEST_BYTES);
        let router = Server::builder().add_service(InterceptedService::new(service, self.token_check));
        tokio::select! {
            result = router.serve_with_incoming(self.connections) => result?,
            () = shutdown => runner.cancel_statements().await,
        }
        Ok(())
    }
}
