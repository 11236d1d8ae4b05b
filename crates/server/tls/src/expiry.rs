//! When a certificate runs out. The TLS library checks that date, but does not show it.

use crate::der::fields;
use yasna::{ASN1Result, BERReader, Tag, tags::TAG_UTCTIME};

/// In Unix seconds. A certificate that cannot be read counts as having run out long ago.
pub(crate) fn expiry(certificate: &[u8]) -> u64 {
    let read = || {
        let body = yasna::parse_der(certificate, fields).ok()?.into_iter().next()?;
        let body = yasna::parse_der(&body, fields).ok()?;
        // RFC 5280: an optional version, the serial number, the algorithm, the issuer, the validity.
        let has_version = yasna::parse_der(body.first()?, |it| it.read_tagged_der()).ok()?.tag()
            == Tag::context(0);
        let validity = yasna::parse_der(body.get(3 + usize::from(has_version))?, fields).ok()?;
        yasna::parse_der(validity.get(1)?, unix_seconds).ok()?.try_into().ok()
    };
    read().unwrap_or(0)
}

fn unix_seconds(time: BERReader<'_, '_>) -> ASN1Result<i64> {
    Ok(if time.lookahead_tag()? == TAG_UTCTIME {
        time.read_utctime()?.datetime().unix_timestamp()
    } else {
        time.read_generalized_time()?.datetime().unix_timestamp()
    })
}
