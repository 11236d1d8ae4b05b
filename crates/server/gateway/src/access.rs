//! Who may call each method.
//!
//! Some fields need more than their method does, and its handler checks those.

/// The least role that may make a call. Each includes those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Access {
    /// Even a certificate with a prefix may. Its handler must show and change no account outside that.
    Tenant,
    Client,
    /// Its handler checks this, and tells the audit log what was asked.
    Admin,
    /// Without TLS anyone passes for a node, so the handler must not take the message on trust.
    Node,
}

impl Access {
    /// Of a method such as `Admin/Inspect`. `None` if it has no row, and so is refused to all.
    pub(crate) fn of(method: &str) -> Option<Access> {
        Some(match method {
            "Ledger/Execute" | "Ledger/Pipeline" | "Cluster/GetMap" | "Cluster/GetStatus"
            | "Accounts/Sum" | "Archive/ReadGroups" | "Accounts/List" | "Changes/Now"
            | "Changes/Follow" => Access::Tenant,
            "Admin/Inspect" | "Admin/GetCensus" | "Admin/GetHealth" | "Admin/GetFigures"
            | "Admin/ListSlow" | "Admin/GetRetention" => Access::Client,
            "Cluster/Move"
            | "Admin/NoteBackup"
            | "Admin/Init"
            | "Admin/Change"
            | "Admin/ListSurvivors"
            | "Admin/Revive"
            | "Admin/ListIntents"
            | "Admin/EndIntent"
            | "Admin/MakeLateLeg"
            | "Admin/InspectCopy"
            | "Admin/Mend"
            | "Admin/Condemn"
            | "Admin/InjectFault"
            | "Archive/BeginBackup"
            | "Archive/RelayGroups"
            | "Changes/Expire" => Access::Admin,
            "Admin/ReadRecords"
            | "Admin/ReadMembership"
            | "Admin/GetHorizon"
            | "Admin/AskFeed"
            | "Admin/GetRemovalAck"
            | "Admin/Relay"
            | "Admin/GetBeginning" => Access::Node,
            _ => return None,
        })
    }
}
