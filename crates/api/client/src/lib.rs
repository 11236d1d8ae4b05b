//! A client that routes straight to leaders, batches, and retries safely.
//!
//! ```no_run
//! use futures::TryStreamExt;
//! use quillmark_client::{Client, Options, Period, Transfer};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(["127.0.0.1:7101"], Options::default()).await?;
//! let coffee = Transfer::new("alice", "shop", 350).fee("fees", 5).memo("coffee");
//! client.transfer("order-17", &coffee).await?;
//!
//! let mut changes = client.statement("alice", Period::default());
//! while let Some(change) = changes.try_next().await? {
//!     println!("{} {:?} {:?}", change.time, change.memo, change.keys);
//! }
//! # Ok(())
//! # }
//! ```
//!
//! A request goes from [`Client`] to a *driver*, one task that holds a *link* (a `Pipeline` stream)
//! to each node it has needed. The driver's *dispatcher* picks the node, and sends further copies of
//! the request until one is answered or the deadline passes. It keeps to the *window* that a node gives
//! for a busy group, so requests that would only be refused never leave this process.
//! A *throttle* for each node does the same when the whole node has too much work.
//! If the leader stays out of this process's reach, the copies are *relayed* by another node,
//! or by a seed. So one forwarded port is enough for requests.

mod answer;
mod any_node;
mod call;
mod client;
mod dispatcher;
mod driver;
mod feed;
mod fresh_ids;
mod hints;
mod init;
mod limit;
mod link;
mod links;
mod map;
mod node;
mod options;
mod overdue;
mod patience;
mod places;
mod refresh;
mod relay;
mod route;
mod rules;
mod seeds;
mod statement;
mod sums;
mod throttle;
mod transfer;
mod windows;
mod wire;

pub use answer::{Committed, Error, Page, Transacted};
pub use client::Client;
pub use feed::{Feed, FeedError};
pub use init::{Init, InitError};
pub use map::Map;
pub use node::{ConnectError, NodeConnection};
pub use options::{Clock, Options};
pub use quillmark_proto::{self as proto, Change, Credentials, Leg, Op};
pub use statement::Period;
pub use transfer::{Paid, Transfer, payment_key};
