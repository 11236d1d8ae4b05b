//! One group, driven by hand. The simulator covers what chance can reach; these pin down the
//! places where the Raft library is known to bite, and what a confused peer can send.

mod agreement;
mod answers;
mod backlog;
mod crowded_pool;
mod fixture;
mod forgetting;
mod full_disks;
mod handover;
mod oversized;
mod pace;
mod reads;
mod reinstatement;
mod rejoining;
mod resends;
mod room;
mod scrubbing;
mod second_failure;
mod standstills;
mod steady;
mod traps;
mod wire;
mod withdrawal;
