//! The one rule for whether a certificate is still good, on a new connection and an open one alike.

use crate::{Holder, Role};
use quillmark_model::NodeId;
use rustls::{
    pki_types::{CertificateDer, UnixTime},
    server::danger::ClientCertVerifier,
};
use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
};

/// Whom a process believes at present.
pub(crate) struct Trust {
    authorities: Vec<CertificateDer<'static>>,
    /// Checks a chain against those. Every role's certificate is good for a client.
    verifier: Arc<dyn ClientCertVerifier>,
    /// Until then, a chain that a handshake has verified need not have its signatures checked again.
    has_lost_authority: bool,
    pub(crate) revoked: HashSet<String>,
    pub(crate) retired: BTreeSet<NodeId>,
}

impl Trust {
    pub(crate) fn new(
        authorities: Vec<CertificateDer<'static>>,
        verifier: Arc<dyn ClientCertVerifier>,
        revoked: HashSet<String>,
    ) -> Trust {
        Trust {
            authorities,
            verifier,
            has_lost_authority: false,
            revoked,
            retired: BTreeSet::new(),
        }
    }

    /// Takes over what no file says.
    pub(crate) fn succeed(&mut self, old: &Trust) {
        self.has_lost_authority = old.has_lost_authority
            || old.authorities.iter().any(|it| !self.authorities.contains(it));
        self.retired.clone_from(&old.retired);
    }

    /// Why `holder` has no rights now, though a handshake has verified its chain.
    pub(crate) fn objection(&self, holder: &Holder) -> Option<String> {
        let now = UnixTime::now();
        let has_passed = |&expiry: &u64| expiry < now.as_secs();
        let verify = || self.verifier.verify_client_cert(&holder.chain[0], &holder.chain[1..], now);
        let why = if holder
            .aliases
            .iter()
            .chain([&holder.fingerprint])
            .any(|it| self.revoked.contains(it))
        {
            "is revoked"
        } else if has_passed(&holder.expiries[0]) {
            "has expired"
        } else if matches!(holder.role, Role::Node(node) if self.retired.contains(&node))
            && !holder.may_have_retired
        {
            "has retired"
        } else if (self.has_lost_authority || holder.expiries.iter().any(has_passed))
            && verify().is_err()
        {
            "is of an authority that is no longer trusted"
        } else {
            return None;
        };
        Some(format!("{holder} {why}"))
    }
}
