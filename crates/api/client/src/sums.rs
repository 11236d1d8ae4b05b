//! Sums over many accounts.

use crate::{Client, Error, NodeConnection};
use quillmark_proto::{SumReply, SumRequest};

impl Client {
    /// Has the nodes add up a key at one cut, for each currency. By default that is `balance`, in all accounts, now.
    /// The timeout is for each of its calls, of which a large ledger takes several.
    pub async fn sum(&self, mut request: SumRequest) -> Result<SumReply, Error> {
        loop {
            let sum = |node: NodeConnection| {
                let request = request.clone();
                async move { node.accounts().sum(request).await }
            };
            let reply = self.ask_any(self.options.timeout, sum).await?;
            if reply.next_page_token.is_empty() {
                return Ok(reply);
            }
            request.page_token = reply.next_page_token;
        }
    }
}
