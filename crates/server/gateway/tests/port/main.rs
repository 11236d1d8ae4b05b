//! The client port over real sockets, in front of a scripted node.

mod access;
mod cancelled;
mod certificates;
mod congested;
mod cross_site;
mod crowds;
mod execute;
mod feed_memory;
mod floods;
mod framing;
mod greed;
mod harness;
mod ids;
mod lists;
mod operators;
mod pipeline;
mod small_frames;
mod stood_still;
mod strangers;
mod waiting;
mod wire;
