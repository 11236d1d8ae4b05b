//! Reading the parts of a certificate that the TLS library does not show.

use yasna::{ASN1Result, BERReader};

/// The members of a sequence, still encoded.
pub(crate) fn fields(sequence: BERReader<'_, '_>) -> ASN1Result<Vec<Vec<u8>>> {
    sequence.collect_sequence_of(|field| field.read_der())
}
