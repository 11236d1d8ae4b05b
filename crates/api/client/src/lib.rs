//! A client that routes straight to leaders, batches, and retries safely.
//!
//! ```no_run
//! use quillmark_client::{Client, Op, Options};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(["127.0.0.1:7101"], Options::default()).await?;
//! let posting = [
//!     Op::expect_missing("entry/17"),
//!     Op::put("entry/17", "coffee"),
//!     Op::add("balance", -350, Some(0)),
//! ];
//! let committed = client.execute("alice", posting).await?;
//! println!("posted at version {}", committed.version);
//! # Ok(())
//! # }
//! ```
//!
//! A request goes from [`Client`] to a *lane*, one task that holds a *link* (a `Pipeline` stream)
//! to each node it has needed. The lane's *dispatcher* picks the node, and sends further copies of
//! the request until one is answered or the deadline passes. It keeps to the *window* that a node gives
//! for a busy group, so requests that would only be refused never leave this process.
//! If the leader stays out of this process's reach, the copies are *relayed* by another node,
//! or by a seed. So one forwarded port is enough for requests.

mod answer;
mod call;
mod client;
mod dispatcher;
mod hints;
mod init;
mod lane;
mod link;
mod links;
mod map;
mod node;
mod options;
mod overdue;
mod patience;
mod refresh;
mod relay;
mod route;
mod seeds;
mod windows;
mod wire;

pub use answer::{Committed, Error, Page};
pub use client::Client;
pub use init::{Init, InitError};
pub use map::Map;
pub use node::{ConnectError, NodeConnection};
pub use options::{Clock, Options};
pub use quillmark_proto::{self as proto, Credentials, Op};
