//! Code that is needed only for ledgers that hold data of version 0.2, which kept no history.

pub(super) mod beginning;
pub(super) mod oldest;
