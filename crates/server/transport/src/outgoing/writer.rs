//! Builds frames and writes them to one connection.

use crate::{
    connection::Stream,
    metrics::Metrics,
    wire::{
        frame::{Framer, HEADER},
        lane::Lane,
        outbox::{Outbox, Receipt},
    },
};
use quillmark_model::Stamp;
use quillmark_telemetry::Stage;
use std::{io, time::Instant};
use tokio::io::{AsyncWriteExt, WriteHalf};

pub(crate) struct Writer {
    stream: WriteHalf<Stream>,
    framer: Framer,
    /// The frame being written, or nothing.
    frame: Vec<u8>,
    receipts: Vec<Receipt>,
}

impl Writer {
    pub(crate) fn new(stream: WriteHalf<Stream>) -> Writer {
        Writer { stream, framer: Framer::default(), frame: Vec::new(), receipts: Vec::new() }
    }

    /// Writes a frame that holds nothing but the stamp.
    pub(crate) async fn greet(&mut self, stamp: Stamp, metrics: &Metrics) -> io::Result<()> {
        self.fill(&mut Outbox::default());
        self.write(stamp, metrics).await.map(drop)
    }

    /// Starts a frame. This is the only step that needs the link's lock.
    pub(crate) fn fill(&mut self, outbox: &mut Outbox) {
        assert!(self.frame.is_empty(), "the last frame is unfinished");
        self.frame.extend([0; HEADER]);
        outbox.cut(&mut self.frame, &mut self.receipts);
    }

    /// Completes the frame with the stamp, writes it, and returns its size.
    pub(crate) async fn write(&mut self, stamp: Stamp, metrics: &Metrics) -> io::Result<usize> {
        postcard::to_io(&stamp, &mut self.frame).expect("a vector takes any stamp");
        let (header, payload) = self.frame.split_at_mut(HEADER);
        header.copy_from_slice(&self.framer.header(payload));
        self.stream.write_all(&self.frame).await?;
        self.stream.flush().await?;
        self.account(metrics);
        Ok(self.frame.drain(..).len())
    }

    fn account(&mut self, metrics: &Metrics) {
        let now = Instant::now();
        metrics.frames_sent.add(1);
        metrics.bytes_sent.add(self.frame.len() as u64);
        for Receipt { lane, items, queued } in self.receipts.drain(..) {
            let sent =
                if lane.carries_notes() { &metrics.notes_sent } else { &metrics.messages_sent };
            sent.add(items);
            // No request waits for the other lanes.
            if matches!(lane, Lane::Quiet | Lane::Hot) {
                let wait = now - queued;
                for _ in 0..items {
                    metrics.telemetry.record(Stage::PeerLink, lane == Lane::Hot, wait);
                }
            }
        }
    }
}
