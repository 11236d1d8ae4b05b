//! How the core shows a caller the memory that it is about to use.

/// Something to do with memory, such as fetching it into the processor's cache.
pub trait Visit {
    /// Does it with a value of any type.
    fn visit<V: ?Sized>(&self, value: &V);

    /// Does it with the room for `count` items from the start of `items` on, whether or not there is that much.
    fn visit_room<V>(&self, items: &[V], count: usize);
}
