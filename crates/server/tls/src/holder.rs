//! Who holds a certificate, beyond its role.

use crate::{
    Error, Prefix, Role,
    expiry::expiry,
    fingerprint::{aliases, fingerprint},
    role::DOMAIN,
    role_of,
};
use rustls::pki_types::CertificateDer;
use std::fmt;

/// The DNS names that carry these, after the fashion of roles.
const READ_ONLY: &str = "read-only";
const SET_RULES: &str = "set-rules";
const HOLDER: &str = ".holder";

/// What an application may do to accounts. Each includes those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Permission {
    /// It may only read.
    Read,
    /// It may write, within each account's rules.
    Write,
    /// It may also open accounts and change their rules, as any admin may.
    SetRules,
}

impl Permission {
    fn label(self) -> Option<&'static str> {
        match self {
            Permission::Read => Some(READ_ONLY),
            Permission::Write => None,
            Permission::SetRules => Some(SET_RULES),
        }
    }
}

/// What a verified certificate says of whoever presented it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Holder {
    /// What it may do.
    pub role: Role,
    /// The application or operator that it was made for. Without one it is shared by its role.
    pub name: Option<String>,
    /// What it may do to accounts.
    pub permission: Permission,
    /// If it is a tenant's, what the names of the only accounts that it may use begin with.
    pub prefix: Option<Prefix>,
    /// The certificate's SHA-256, in hexadecimal.
    pub fingerprint: String,
    /// The other fingerprints that the same certificate can have.
    pub(crate) aliases: Vec<String>,
    /// The certificate, and any intermediates.
    pub(crate) chain: Vec<CertificateDer<'static>>,
    /// The last second in which each is valid, in Unix time.
    pub(crate) expiries: Vec<u64>,
    /// Whether its connection is one that a retired node may have.
    pub may_have_retired: bool,
}

impl Holder {
    /// `None` unless the chain names exactly one role.
    pub(crate) fn of(chain: &[CertificateDer<'_>]) -> Option<Holder> {
        let certificate = webpki::EndEntityCert::try_from(chain.first()?).ok()?;
        let labels = || certificate.valid_dns_names().filter_map(|name| name.strip_suffix(DOMAIN));
        Some(Holder {
            role: role_of(chain)?,
            name: labels().find_map(|label| label.strip_suffix(HOLDER)).map(Into::into),
            permission: [Permission::Read, Permission::SetRules]
                .into_iter()
                .find(|it| labels().any(|label| Some(label) == it.label()))
                .unwrap_or(Permission::Write),
            prefix: certificate.valid_dns_names().find_map(Prefix::from_dns_name),
            fingerprint: fingerprint(&chain[0]),
            aliases: aliases(&chain[0]),
            chain: chain.iter().map(|it| it.clone().into_owned()).collect(),
            expiries: chain.iter().map(|it| expiry(it)).collect(),
            may_have_retired: false,
        })
    }

    /// What history calls the caller of its write. Only a node, which forwards others' writes, is believed in what it has `claimed`.
    pub fn caller_of(&self, claimed: String) -> String {
        match (self.role, &self.name) {
            (Role::Node(_), _) if !claimed.is_empty() => claimed,
            (Role::Client, Some(name)) => name.clone(),
            (role, Some(name)) => format!("{name} ({role})"),
            (role, None) => format!("({role})"),
        }
    }

    pub(crate) fn dns_names(name: &str, permission: Permission) -> Result<Vec<String>, Error> {
        let is_allowed = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
        if !(1..=63).contains(&name.len())
            || !name.bytes().all(is_allowed)
            || name.trim_matches('-') != name
        {
            return Err(Error::Name(name.into()));
        }
        let limit = permission.label().map(|label| format!("{label}{DOMAIN}"));
        Ok([format!("{name}{HOLDER}{DOMAIN}")].into_iter().chain(limit).collect())
    }
}

/// As in `billing (client, 3fa9c2d41b07)`.
impl fmt::Display for Holder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = self.name.as_deref().unwrap_or("unnamed");
        write!(formatter, "{name} ({}, {})", self.role, &self.fingerprint[..12])
    }
}
