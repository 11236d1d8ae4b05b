//! The commands that read and write accounts.

pub(super) mod account;
pub(super) mod accounts;
pub(super) mod add;
pub(super) mod change;
pub(super) mod changes;
pub(super) mod cursor_file;
pub(super) mod delete;
pub(super) mod execute;
pub(super) mod get;
pub(super) mod hold;
pub(super) mod payment;
pub(super) mod put;
pub(super) mod scan;
pub(super) mod statement;
pub(super) mod torn_line;
pub(super) mod transact;
pub(super) mod transfer;
