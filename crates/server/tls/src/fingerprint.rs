//! The names by which a certificate is revoked.
//!
//! A fingerprint covers the signature too, and the ECDSA signature `(r, n - s)` is valid whenever
//! `(r, s)` is. So anyone can make a second certificate of theirs, with another fingerprint. There
//! is no third, since the TLS library takes only DER, and numbers below `n`.

use crate::der::fields;
use ring::digest::{SHA256, digest};

/// The order `n` of each curve on which the TLS library checks signatures: P-256 and P-384.
const ORDERS: [&[u8]; 2] = [
    b"\xff\xff\xff\xff\x00\x00\x00\x00\xff\xff\xff\xff\xff\xff\xff\xff\
      \xbc\xe6\xfa\xad\xa7\x17\x9e\x84\xf3\xb9\xca\xc2\xfc\x63\x25\x51",
    b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\
      \xff\xff\xff\xff\xff\xff\xff\xff\xc7\x63\x4d\x81\xf4\x37\x2d\xdf\
      \x58\x1a\x0d\xb2\x48\xb0\xa7\x7a\xec\xec\x19\x6a\xcc\xc5\x29\x73",
];

/// The certificate's SHA-256, in hexadecimal.
pub(crate) fn fingerprint(certificate: &[u8]) -> String {
    digest(&SHA256, certificate).as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}

/// The fingerprints of all that may be this certificate with its other signature. A certificate does
/// not say which curve its authority uses, so there is one for each.
pub(crate) fn aliases(certificate: &[u8]) -> Vec<String> {
    ORDERS
        .iter()
        .filter_map(|order| negated(certificate, order))
        .map(|it| fingerprint(&it))
        .collect()
}

/// The certificate with `order - s` in its signature, if that is one of ECDSA.
fn negated(certificate: &[u8], order: &[u8]) -> Option<Vec<u8>> {
    let [body, algorithm, signature] = &yasna::parse_der(certificate, fields).ok()?[..] else {
        return None;
    };
    let (signature, _) = yasna::parse_der(signature, |it| it.read_bitvec_bytes()).ok()?;
    let [r, s] = &yasna::parse_der(&signature, fields).ok()?[..] else { return None };
    let (s, _) = yasna::parse_der(s, |it| it.read_bigint_bytes()).ok()?;
    let s = difference(order, s.strip_prefix(&[0]).unwrap_or(&s))?;
    let signature = yasna::construct_der(|writer| {
        writer.write_sequence(|writer| {
            writer.next().write_der(r);
            writer.next().write_bigint_bytes(&s, true);
        });
    });
    Some(yasna::construct_der(|writer| {
        writer.write_sequence(|writer| {
            writer.next().write_der(body);
            writer.next().write_der(algorithm);
            writer.next().write_bitvec_bytes(&signature, 8 * signature.len());
        });
    }))
}

/// Of two big-endian numbers, unless it is negative.
fn difference(larger: &[u8], smaller: &[u8]) -> Option<Vec<u8>> {
    let (mut digits, mut taken, mut borrow) = (larger.to_vec(), smaller.iter().rev(), false);
    for digit in digits.iter_mut().rev() {
        (*digit, borrow) = digit.borrowing_sub(taken.next().copied().unwrap_or(0), borrow);
    }
    (!borrow && taken.next().is_none()).then_some(digits)
}
