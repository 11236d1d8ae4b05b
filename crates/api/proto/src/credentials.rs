//! How a caller proves who it is, and judges the node that answers.

use futures::future::BoxFuture;
use rustls::client::danger::ServerCertVerifier;
use std::{sync::Arc, time::Duration};
use tonic::transport::{ClientTlsConfig, Endpoint, Error};

/// Judges a node's certificate in the handshake, and for as long as the connection lasts.
pub trait Verifier: ServerCertVerifier {
    /// One like it for a single channel, which makes one connection at a time.
    fn for_channel(&self) -> Arc<dyn Verifier>;

    /// Completes, with the reason, once the next certificate that it verifies is no longer good.
    fn lapse_of_next(&self) -> BoxFuture<'static, String>;
}

/// Settings for mutual TLS. Those made from a plain [`ClientTlsConfig`] know of no revocations.
#[derive(Debug, Clone)]
pub struct Credentials {
    settings: ClientTlsConfig,
    pub(crate) verifier: Option<Arc<dyn Verifier>>,
}

impl Credentials {
    /// `verifier` alone judges a node's certificate, so `settings` must name no authority.
    pub fn verified_by(settings: ClientTlsConfig, verifier: Arc<dyn Verifier>) -> Credentials {
        Credentials { settings, verifier: Some(verifier) }
    }
}

impl From<ClientTlsConfig> for Credentials {
    fn from(settings: ClientTlsConfig) -> Credentials {
        Credentials { settings, verifier: None }
    }
}

/// The way to the client port at `address`, which is plain if there are no `credentials`.
///
/// `timeout` bounds the handshake, whenever the channel connects. A node that died in it would
/// otherwise hold it for ever. A channel that lasts needs a [`route`](crate::dial::route).
pub fn endpoint(
    address: &str,
    credentials: Option<&Credentials>,
    timeout: Duration,
) -> Result<Endpoint, Error> {
    let scheme = if credentials.is_some() { "https" } else { "http" };
    let endpoint = Endpoint::from_shared(format!("{scheme}://{address}"))?;
    let endpoint = endpoint.http2_max_header_list_size(crate::DIRECT_MARK);
    let Some(Credentials { settings, verifier }) = credentials.cloned() else {
        return Ok(endpoint);
    };
    match verifier {
        Some(verifier) => endpoint.tls_config_with_verifier(settings.timeout(timeout), verifier),
        None => endpoint.tls_config(settings.timeout(timeout)),
    }
}
