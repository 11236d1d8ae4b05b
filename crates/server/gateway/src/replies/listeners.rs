//! The streams that take notices, for the experiment with three hops.

use crate::replies::queue::ReplyQueue;
use parking_lot::Mutex;
use quillmark_proto::Notice;
use rustc_hash::FxHashMap;
use std::sync::{Arc, Weak};

/// Open `Pipeline` streams, by the listener that each has named.
#[derive(Debug, Clone, Default)]
pub struct Listeners(Arc<Mutex<FxHashMap<u64, Weak<ReplyQueue>>>>);

impl Listeners {
    pub(crate) fn add(&self, listener: u64, stream: &Arc<ReplyQueue>) {
        let mut streams = self.0.lock();
        streams.retain(|_, stream| stream.strong_count() > 0);
        streams.insert(listener, Arc::downgrade(stream));
    }

    /// Sends each notice to its listener, if that has a stream here. It never blocks.
    pub fn notify(&self, mut notices: Vec<(u64, Notice)>) {
        while let Some(&(listener, _)) = notices.first() {
            let own = notices.extract_if(.., |(other, _)| *other == listener);
            let own: Vec<Notice> = own.map(|(_, notice)| notice).collect();
            let stream = self.0.lock().get(&listener).and_then(Weak::upgrade);
            if let Some(stream) = stream {
                stream.notify(own);
            }
        }
    }
}
