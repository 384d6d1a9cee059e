//! A TCP proxy between every pair of nodes, so that a test can partition them.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::Node;

const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// With a test's own delay of 300 ms, a longer stall makes a ping time out.
const MIN_STALL: Duration = Duration::from_millis(300);
/// After a stall, the nodes probe their peers within a second, and their older reports expire within two more.
const STALL_RECOVERY_TIME: Duration = Duration::from_secs(3);

/// The bytes of one read.
pub struct Segment<'a> {
    pub sender: Node,
    pub receiver: Node,
    /// The end that accepted the connection.
    pub server: Node,
    pub size: usize,
    pub bytes: &'a [u8],
}

/// Returns the delay of a segment, or `None` if it cannot pass.
type LinkRule = Box<dyn Fn(&Segment) -> Option<Duration> + Send + Sync>;

pub struct Network {
    rule: watch::Sender<Option<LinkRule>>,
    proxies: JoinSet<io::Result<()>>,
    stall_record: watch::Receiver<StallRecord>,
}

struct StallRecord {
    check_time: Instant,
    recovery_time: Instant,
}

impl Network {
    pub fn new() -> Self {
        let now = Instant::now();
        let (sender, stall_record) = watch::channel(StallRecord { check_time: now, recovery_time: now });
        let mut proxies = JoinSet::new();
        proxies.spawn(async move {
            loop {
                sleep(STALL_CHECK_INTERVAL).await;
                sender.send_modify(|record| {
                    let now = Instant::now();
                    if now - record.check_time > MIN_STALL {
                        eprintln!("the proxies stalled for {:?}", now - record.check_time);
                        record.recovery_time = now + STALL_RECOVERY_TIME;
                    }
                    record.check_time = now;
                });
            }
        });
        Self { rule: watch::Sender::default(), proxies, stall_record }
    }

    /// Returns whether the nodes may still react to a stall of the test's thread, which runs all proxies. Such a stall
    /// cuts every link, so it is a fault that the test did not inject.
    pub fn has_stalled_recently(&self) -> bool {
        let record = self.stall_record.borrow();
        record.check_time.elapsed() > MIN_STALL || Instant::now() < record.recovery_time
    }

    /// Returns the address at which `source` reaches `target`.
    pub async fn add_link(&mut self, source: Node, target: Node, target_address: &str) -> io::Result<String> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?.to_string();
        let link = Link { ends: [source, target], server: target, rule: self.rule.subscribe() };
        let target_address = target_address.to_owned();
        self.proxies.spawn(async move {
            loop {
                let (stream, _) = listener.accept().await?;
                tokio::spawn(link.clone().forward_connection(stream, target_address.clone()));
            }
        });
        Ok(address)
    }

    /// Replaces the conditions. Bytes that cannot pass are delivered when they can, as TCP would retransmit them.
    pub fn delay_links(&self, get_delay: impl Fn(Node, Node) -> Option<Duration> + Send + Sync + 'static) {
        self.rule.send_replace(Some(Box::new(move |segment| get_delay(segment.sender, segment.receiver))));
    }

    /// Replaces the conditions. A blocked segment also holds back the later ones of its connection.
    pub fn block_segments(&self, is_blocked: impl Fn(&Segment) -> bool + Send + Sync + 'static) {
        self.rule.send_replace(Some(Box::new(move |segment| (!is_blocked(segment)).then_some(Duration::ZERO))));
    }

    pub fn cut_links(&self, is_cut: impl Fn(Node, Node) -> bool + Send + Sync + 'static) {
        self.delay_links(move |sender, receiver| (!is_cut(sender, receiver)).then_some(Duration::ZERO));
    }

    /// Lets `nodes` reach one another and no other node.
    pub fn isolate_nodes(&self, nodes: &[Node]) {
        let nodes = nodes.to_vec();
        self.cut_links(move |sender, receiver| nodes.contains(&sender) != nodes.contains(&receiver));
    }
}

#[derive(Clone)]
struct Link {
    ends: [Node; 2],
    server: Node,
    rule: watch::Receiver<Option<LinkRule>>,
}

impl Link {
    async fn forward_connection(self, mut source: TcpStream, target_address: String) -> io::Result<()> {
        let mut target = TcpStream::connect(target_address).await?;
        source.set_nodelay(true)?;
        target.set_nodelay(true)?;
        let ((source_reader, source_writer), (target_reader, target_writer)) = (source.split(), target.split());
        let reverse_link = Self { ends: [self.ends[1], self.ends[0]], ..self.clone() };
        tokio::select! {
            result = self.forward_bytes(source_reader, target_writer) => result,
            result = reverse_link.forward_bytes(target_reader, source_writer) => result,
        }
    }

    async fn forward_bytes(mut self, mut reader: ReadHalf<'_>, mut writer: WriteHalf<'_>) -> io::Result<()> {
        let mut buffer = vec![0; 64 << 10];
        loop {
            let byte_count = reader.read(&mut buffer).await?;
            let segment = Segment {
                sender: self.ends[0],
                receiver: self.ends[1],
                server: self.server,
                size: byte_count,
                bytes: &buffer[..byte_count],
            };
            let mut delay = None;
            let is_open = |rule: &Option<LinkRule>| {
                delay = rule.as_ref().map_or(Some(Duration::ZERO), |get_delay| get_delay(&segment));
                delay.is_some()
            };
            self.rule.wait_for(is_open).await.map(drop).map_err(io::Error::other)?;
            if let Some(delay) = delay.filter(|delay| !delay.is_zero()) {
                sleep(delay).await;
            }
            if byte_count == 0 {
                return Ok(());
            }
            writer.write_all(&buffer[..byte_count]).await?;
        }
    }
}
