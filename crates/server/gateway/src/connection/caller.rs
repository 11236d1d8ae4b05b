//! Who is on the other end of a connection.

use crate::{
    access::Access, connection::cancellation_check::CancellationCheck, shared::pool::Owner,
};
use quillmark_tls::{Holder, Permission, Role, audit};
use std::{
    fmt::{Debug, Display},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

/// The listener attaches this to every call.
#[derive(Debug, Clone)]
pub(crate) struct Caller {
    pub(crate) connection: u64,
    pub(crate) address: SocketAddr,
    pub(crate) round_trip: Duration,
    /// The call had reached this machine by then.
    pub(crate) arrived_unix_micros: u64,
    pub(crate) cancellation_check: CancellationCheck,
    /// On a plain port there is none, and every caller is an admin.
    pub(crate) holder: Option<Arc<Holder>>,
}

impl Caller {
    pub(crate) fn of<T>(call: &tonic::Request<T>) -> &Caller {
        call.extensions().get().expect("the listener names the caller")
    }

    /// Whom its holdings count against. A renewed certificate counts as the old one.
    pub(crate) fn owner(&self) -> Owner {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let holder = self.holder.as_ref().map(|it| (it.role.to_string(), &it.name, it.permission));
        [hasher.hash_one(holder), hasher.hash_one(self.address.ip()), self.connection]
    }

    pub(crate) fn may_write(&self) -> bool {
        self.holder.as_ref().is_none_or(|holder| holder.permission >= Permission::Write)
    }

    pub(crate) fn may_set_rules(&self) -> bool {
        self.is_admin()
            || self.holder.as_ref().is_some_and(|it| it.permission == Permission::SetRules)
    }

    pub(crate) fn access(&self) -> Access {
        match self.holder.as_deref() {
            Some(Holder { prefix: Some(_), .. }) => Access::Tenant,
            Some(Holder { role: Role::Client, .. }) => Access::Client,
            Some(Holder { role: Role::Admin, .. }) => Access::Admin,
            Some(Holder { role: Role::Node(_), .. }) | None => Access::Node,
        }
    }

    pub(crate) fn is_admin(&self) -> bool {
        self.access() >= Access::Admin
    }

    /// Whether it may give this administrative `command`. Either way the audit log is told.
    pub(crate) fn may_give(&self, command: impl Debug) -> bool {
        self.audit(command, self.is_admin());
        self.is_admin()
    }

    pub(crate) fn audit(&self, command: impl Debug, allowed: bool) {
        audit::command(self.name(), self.address, command, allowed);
    }

    /// The same as [`may_give`](Self::may_give), for one of the many calls of a single `act`.
    pub(crate) fn may_go_on_with(&self, act: impl Debug) -> bool {
        audit::repeated_command(self.name(), self.address, act, self.is_admin());
        self.is_admin()
    }

    fn name(&self) -> &dyn Display {
        self.holder.as_ref().map_or(&"anyone (no TLS)", |holder| holder)
    }
}
