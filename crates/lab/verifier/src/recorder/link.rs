//! A connection to one node, which sends one copy of a request and never retries.

use crate::api::accounts_client::AccountsClient;
use crate::api::admin_client::AdminClient;
use crate::api::archive_client::ArchiveClient;
use crate::api::changes_client::ChangesClient;
use crate::api::{self, cluster_client::ClusterClient, ledger_client::LedgerClient, reply};
use anyhow::Result;
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};
use tokio_stream::wrappers::ReceiverStream;
use tonic::IntoRequest;
use tonic::transport::{Channel, Endpoint};

const MAX_UNSENT: usize = 4096;
/// The API's mark of a connection that no proxy has made. Without it, every write needs an id.
const DIRECT_MARK: u32 = 71_011;

pub(crate) struct Link {
    pub(crate) id: u32,
    channel: Channel,
    stream: Arc<Mutex<Option<Stream>>>,
}

struct Stream {
    requests: mpsc::Sender<api::RequestBatch>,
    waiting: HashMap<u64, oneshot::Sender<api::Reply>>,
    next_tag: u64,
}

impl Link {
    pub(crate) fn new(id: u32, address: &str) -> Result<Self> {
        let channel = Endpoint::from_shared(format!("http://{address}"))?
            .http2_max_header_list_size(DIRECT_MARK)
            .connect_timeout(Duration::from_secs(1))
            .http2_keep_alive_interval(Duration::from_secs(2))
            .keep_alive_timeout(Duration::from_secs(6))
            .connect_lazy();
        Ok(Self { id, channel, stream: Arc::default() })
    }

    pub(crate) fn cluster(&self) -> ClusterClient<Channel> {
        ClusterClient::new(self.channel.clone()).max_decoding_message_size(usize::MAX)
    }

    pub(crate) fn accounts(&self) -> AccountsClient<Channel> {
        AccountsClient::new(self.channel.clone())
    }

    pub(crate) fn admin(&self) -> AdminClient<Channel> {
        AdminClient::new(self.channel.clone())
    }

    pub(crate) fn changes(&self) -> ChangesClient<Channel> {
        ChangesClient::new(self.channel.clone())
    }

    pub(crate) fn archive(&self) -> ArchiveClient<Channel> {
        ArchiveClient::new(self.channel.clone()).max_decoding_message_size(usize::MAX)
    }

    /// Sends the request through `Execute`. No reply means an unknown outcome.
    pub(crate) async fn execute(
        &self,
        request: impl IntoRequest<api::Request>,
    ) -> Option<api::Reply> {
        match LedgerClient::new(self.channel.clone()).execute(request).await {
            Ok(reply) => Some(reply.into_inner()),
            Err(status) => {
                let name = status.metadata().get("quillmark-refusal")?.to_str().ok()?;
                let reason = api::refusal::Reason::from_str_name(name).unwrap_or_default().into();
                let message = status.message().into();
                let refusal = api::Refusal { reason, message, ..Default::default() };
                Some(api::Reply {
                    outcome: Some(reply::Outcome::Refusal(refusal)),
                    ..Default::default()
                })
            }
        }
    }

    /// Sends the request on this node's one `Pipeline` stream, which is opened when needed.
    pub(crate) async fn pipeline(&self, mut request: api::Request) -> Option<api::Reply> {
        let (sender, reply) = oneshot::channel();
        {
            let mut stream = self.stream.lock();
            let stream = stream.get_or_insert_with(|| self.open());
            stream.next_tag += 1;
            request.tag = stream.next_tag;
            stream.requests.try_send(api::RequestBatch { requests: vec![request] }).ok()?;
            stream.waiting.insert(stream.next_tag, sender);
        }
        reply.await.ok()
    }

    fn open(&self) -> Stream {
        let (requests, unsent) = mpsc::channel(MAX_UNSENT);
        let (mut ledger, shared) = (LedgerClient::new(self.channel.clone()), self.stream.clone());
        tokio::spawn(async move {
            if let Ok(replies) = ledger.pipeline(ReceiverStream::new(unsent)).await {
                let mut replies = replies.into_inner();
                while let Ok(Some(batch)) = replies.message().await {
                    for reply in batch.replies {
                        let caller =
                            shared.lock().as_mut().and_then(|s| s.waiting.remove(&reply.tag));
                        caller.map(|caller| caller.send(reply));
                    }
                }
            }
            *shared.lock() = None;
        });
        Stream { requests, waiting: HashMap::new(), next_tag: 0 }
    }
}
