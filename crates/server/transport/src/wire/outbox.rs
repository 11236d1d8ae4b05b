//! What waits to go to one peer, and how it is cut into frames.

use super::{ITEM_LIMIT, class::Class, record, rope::Rope};
use bytes::Bytes;
use quillmark_model::Envelope;
use std::{collections::VecDeque, time::Instant};

/// Items of one class that were queued together.
#[derive(Debug, Clone, Copy)]
pub(crate) struct MessageBatch {
    pub(crate) class: Class,
    pub(crate) items: u64,
    pub(crate) queued: Instant,
    /// Where they end, among all the bytes that the class has carried.
    end: usize,
}

#[derive(Default)]
struct Queue {
    bytes: Rope,
    batches: VecDeque<MessageBatch>,
    /// How many bytes have left.
    gone: usize,
}

/// One bounded queue for each class.
#[derive(Default)]
pub(crate) struct Outbox {
    queues: [Queue; Class::ALL.len()],
    is_due: bool,
    /// Whether the last frame could not take all that was waiting.
    has_leftovers: bool,
}

impl Outbox {
    /// False if it is too large, or its class is full.
    pub(crate) fn push(&mut self, class: Class, envelope: &Envelope, now: Instant) -> bool {
        self.push_with(class, now, |bytes| record::encode(envelope, bytes))
    }

    /// The same for a control message.
    pub(crate) fn push_control(&mut self, control_message: &Bytes, now: Instant) -> bool {
        self.push_control_into(Class::of_control(control_message), control_message, now)
    }

    /// The same, for a `class` that carries control messages.
    pub(crate) fn push_control_into(
        &mut self,
        class: Class,
        control_message: &Bytes,
        now: Instant,
    ) -> bool {
        control_message.len() <= ITEM_LIMIT
            && self.push_with(class, now, |bytes| {
                bytes.end().extend_from_slice(&(control_message.len() as u32).to_le_bytes());
                bytes.append(control_message);
                true
            })
    }

    fn push_with(
        &mut self,
        class: Class,
        now: Instant,
        put: impl FnOnce(&mut Rope) -> bool,
    ) -> bool {
        let Queue { bytes, batches, gone } = &mut self.queues[class as usize];
        if bytes.len() + batches.len() * size_of::<MessageBatch>() >= class.capacity()
            || !put(bytes)
        {
            return false;
        }
        let end = *gone + bytes.len();
        match batches.back_mut() {
            Some(last) if last.queued == now => (last.items, last.end) = (last.items + 1, end),
            _ => batches.push_back(MessageBatch { class, items: 1, queued: now, end }),
        }
        self.is_due |= class != Class::Lazy;
        true
    }

    pub(crate) fn holds(&self, class: Class) -> bool {
        !self.queues[class as usize].batches.is_empty()
    }

    /// Makes the lazy messages now waiting reason enough for a frame.
    pub(crate) fn hurry(&mut self) {
        self.is_due |= self.holds(Class::Lazy);
    }

    /// Whether a frame should be sent.
    pub(crate) fn is_due(&self) -> bool {
        self.is_due
    }

    /// Appends the next piece of every class to `out`, and each batch that ends to `ended`.
    pub(crate) fn cut(&mut self, out: &mut Vec<u8>, ended: &mut Vec<MessageBatch>) {
        self.has_leftovers = false;
        for (class, Queue { bytes, batches, gone }) in Class::ALL.into_iter().zip(&mut self.queues)
        {
            let length = bytes.len().min(class.share());
            out.extend(u16::try_from(length).expect("shares are small").to_le_bytes());
            bytes.cut(length, out);
            *gone += length;
            while let Some(batch) = batches.pop_front_if(|batch| batch.end <= *gone) {
                ended.push(batch);
            }
            self.has_leftovers |= !batches.is_empty();
        }
        // What is left may be the second half of a lazy message, or the start of a long backlog.
        self.is_due = self.has_leftovers;
    }

    /// Whether every class is sure to begin with a whole item.
    pub(crate) fn is_between_items(&self) -> bool {
        !self.has_leftovers
    }

    pub(crate) fn items(&self) -> u64 {
        self.queues.iter().flat_map(|queue| &queue.batches).map(|batch| batch.items).sum()
    }
}
