//! Judges the certificate of a node whose client port is called.

use crate::{Holder, Identity};
use quillmark_proto::Verifier;
use rustls::{
    CertificateError, DigitallySignedStruct, Error, SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
};
use std::{
    iter,
    pin::Pin,
    sync::{Arc, Mutex},
};
use tokio::sync::oneshot;

/// The usual checks, and then whether `identity` admits the node.
#[derive(Debug)]
pub(crate) struct NodeVerifier {
    usual: Arc<WebPkiServerVerifier>,
    identity: Identity,
    /// Tells the connection that is being made who has answered.
    connecting: Mutex<Option<oneshot::Sender<Holder>>>,
}

impl NodeVerifier {
    pub(crate) fn new(usual: Arc<WebPkiServerVerifier>, identity: Identity) -> NodeVerifier {
        NodeVerifier { usual, identity, connecting: Mutex::default() }
    }
}

impl Verifier for NodeVerifier {
    fn for_channel(&self) -> Arc<dyn Verifier> {
        Arc::new(NodeVerifier::new(self.usual.clone(), self.identity.clone()))
    }

    fn lapse_of_next(&self) -> Pin<Box<dyn Future<Output = String> + Send>> {
        let (identity, (sender, holder)) = (self.identity.clone(), oneshot::channel());
        *self.connecting.lock().expect("no panic is survived") = Some(sender);
        Box::pin(async move {
            match holder.await {
                Ok(holder) => identity.lapse_of(&holder).await,
                Err(_) => "its handshake was given up".into(),
            }
        })
    }
}

impl ServerCertVerifier for NodeVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verified =
            self.usual.verify_server_cert(certificate, intermediates, name, ocsp, now)?;
        let chain = Vec::from_iter(iter::once(certificate).chain(intermediates).cloned());
        let holder = self.identity.admit(Some(&chain)).map_err(|_| CertificateError::Revoked)?;
        if let Some(connection) = self.connecting.lock().expect("no panic is survived").take() {
            _ = connection.send(holder);
        }
        Ok(verified)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
