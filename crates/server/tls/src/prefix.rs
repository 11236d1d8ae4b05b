//! The part of the ledger to which a tenant's certificate is limited.
//!
//! The prefix is in the DNS name that gives the certificate its role, in place of `client`. So a
//! program that does not understand prefixes finds no role there, and refuses the certificate.

use crate::{Error, role::DOMAIN};
use data_encoding::HEXLOWER;
use std::fmt;

const TENANT: &str = ".tenant";
/// In hexadecimal, a prefix must fit in the 253 characters of a DNS name.
pub(crate) const MAX_PREFIX_BYTES: usize = 93;
/// A label of a DNS name has at most 63 characters.
const BYTES_PER_LABEL: usize = 31;

/// What the name of each of a tenant's accounts begins with. It is never empty.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Prefix(Vec<u8>);

impl Prefix {
    /// Fails if `bytes` are empty, or too long for a certificate.
    pub fn new(bytes: impl Into<Vec<u8>>) -> Result<Prefix, Error> {
        let bytes = bytes.into();
        match bytes.len() {
            1..=MAX_PREFIX_BYTES => Ok(Prefix(bytes)),
            length => Err(Error::PrefixLength(length)),
        }
    }

    /// The bytes that the names begin with.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Whether `account` is one of the tenant's.
    pub fn covers(&self, account: &[u8]) -> bool {
        account.starts_with(&self.0)
    }

    pub(crate) fn dns_name(&self) -> String {
        let labels = Vec::from_iter(self.0.chunks(BYTES_PER_LABEL).map(|it| HEXLOWER.encode(it)));
        format!("{}{TENANT}{DOMAIN}", labels.join("."))
    }

    pub(crate) fn from_dns_name(name: &str) -> Option<Prefix> {
        let digits = name.strip_suffix(DOMAIN)?.strip_suffix(TENANT)?.replace('.', "");
        Prefix::new(HEXLOWER.decode(digits.as_bytes()).ok()?).ok()
    }
}

impl fmt::Display for Prefix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.escape_ascii().fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustls::pki_types::DnsName;

    #[test]
    fn a_prefix_of_any_allowed_length_and_bytes_survives_its_dns_name() {
        for length in 1..=MAX_PREFIX_BYTES {
            let prefix = Prefix::new(Vec::from_iter((0..length).map(|it| (it * 7) as u8))).unwrap();
            DnsName::try_from(prefix.dns_name()).unwrap();
            assert_eq!(Prefix::from_dns_name(&prefix.dns_name()), Some(prefix));
        }
        Prefix::new("").unwrap_err();
        Prefix::new([b'a'; MAX_PREFIX_BYTES + 1]).unwrap_err();
    }

    #[test]
    fn a_malformed_name_is_no_prefix() {
        for start in [".tenant", "6.tenant", "zz.tenant", "61.holder", "tenant", "client"] {
            assert_eq!(Prefix::from_dns_name(&format!("{start}{DOMAIN}")), None, "{start}");
        }
    }
}
