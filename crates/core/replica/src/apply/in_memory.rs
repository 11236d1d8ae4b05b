//! What an applier can do on a thread that must not wait. Whatever it declines goes to it as a task.
//!
//! None of its tasks may be waiting meanwhile, since they must run in order.

use super::{
    Applier, Context, DraftOrder, Drafted, MAX_SMALL_WRITE_BYTES, Reach, ReadResult, Reading,
    evaluate, index_of, publish, stack,
};
use quillmark_ledger::Pooled;

impl Applier {
    /// Works `reading` out, if that takes no waiting and the copy is in service.
    pub(crate) fn read_in_memory(
        &self,
        context: Context<'_>,
        reading: &Reading,
    ) -> Option<ReadResult> {
        let Context { budget, unix_micros, .. } = context;
        let stack = self.is_ready(context).then(|| stack(context, &self.stored, &self.drafts))?;
        let read_result = evaluate::read(stack, reading, Reach::Memory, budget, unix_micros);
        read_result.filter(|_| self.is_ready(context))
    }

    /// Does what [`Task::Draft`](super::Task::Draft) does. `None` if it has done nothing.
    pub fn draft_in_memory(
        &mut self,
        context: Context<'_>,
        order: &DraftOrder,
    ) -> Option<Pooled<Drafted>> {
        let stack = self.is_ready(context).then(|| stack(context, &self.stored, &self.drafts))?;
        let cached_bytes = self.cache.bytes();
        let result = evaluate::draft(stack, &mut self.cache, order, Reach::Memory, context.budget);
        self.account(cached_bytes, context.budget);
        let (draft, drafted) = result.filter(|_| self.is_ready(context))?;
        self.drafts.push(draft);
        Some(drafted)
    }

    /// Does what [`Task::Store`](super::Task::Store) does. If it returns false, that task must do the rest.
    pub fn store_in_memory(&mut self, context: Context<'_>, index: u64, bytes: usize) -> bool {
        let is_simple = bytes <= MAX_SMALL_WRITE_BYTES && self.early_orders.is_empty();
        if !is_simple || !self.is_ready(context) {
            return false;
        }
        self.agreed = index;
        while let Some(next) = self.drafts.first_mut().filter(|it| index_of(it) <= index) {
            publish(next, context);
            let is_written = context.data.try_write(context.group, &next.applied, next.changes());
            if !is_written || !self.is_ready(context) {
                return false;
            }
            self.pass_first_draft();
        }
        true
    }

    /// Whether the head is loaded, the copy in service, and its caches trusted.
    fn is_ready(&self, Context { group, data, .. }: Context<'_>) -> bool {
        !self.is_quarantined
            && self.wary_drafts == 0
            && self.stored.as_ref().is_some_and(|it| !data.is_quarantined(group, it.copy))
    }
}
