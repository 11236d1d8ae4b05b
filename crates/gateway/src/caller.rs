//! Who is on the other end of a connection.

use quillmark_tls::Role;

/// The listener attaches this to every call.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Caller {
    pub(crate) connection: u64,
    pub(crate) role: Role,
}

impl Caller {
    pub(crate) fn of<T>(call: &tonic::Request<T>) -> Caller {
        *call.extensions().get().expect("the listener names the caller")
    }

    pub(crate) fn may_administer(self) -> bool {
        matches!(self.role, Role::Admin | Role::Node(_))
    }
}
