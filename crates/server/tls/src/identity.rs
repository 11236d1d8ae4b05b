//! One role's certificate and key, as settings for either end of a connection.

use crate::{
    Error, Holder, Role, SERVER_NAME,
    expiry::expiry,
    files::{AUTHORITY, REVOKED, certificate_path, key_path, read_certificates, read_pem},
    revocation::read_revoked,
    role_of,
    trust::Trust,
    verifier::NodeVerifier,
};
use quillmark_model::NodeId;
use quillmark_proto::{Credentials, unix_micros};
use rustls::{
    CertificateError::{BadSignature, UnknownIssuer},
    ClientConfig,
    Error::InvalidCertificate,
    RootCertStore, ServerConfig,
    client::{Resumption, WebPkiServerVerifier},
    pki_types::{CertificateDer, PrivateKeyDer, UnixTime},
    server::WebPkiClientVerifier,
};
use std::{
    fmt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::{sync::watch, time::timeout};
use tonic::transport::{self, ClientTlsConfig};

/// A wait for a date looks at the clock this often, since that may be set.
const CLOCK_CHECK: Duration = Duration::from_secs(60);
const NO_ROLE: &str = "the certificate names no role";

/// Proof of a role, and trust in the cluster's authority alone.
///
/// Sessions are never resumed, so every connection has its certificates checked afresh.
/// Clones share what [`reload`](Self::reload) finds.
#[derive(Clone)]
pub struct Identity {
    role: Role,
    directory: PathBuf,
    files: watch::Sender<Files>,
}

/// What the directory held when it was last read.
struct Files {
    /// Rises with each reload.
    generation: u64,
    server: Arc<ServerConfig>,
    http_server: Arc<ServerConfig>,
    client: Arc<ClientConfig>,
    tonic: ClientTlsConfig,
    verifier: Arc<WebPkiServerVerifier>,
    expiries: [(&'static str, u64); 2],
    is_tenant: bool,
    trust: Trust,
}

impl Identity {
    /// Reads the authority's certificate, and `role`'s certificate and key, from `directory`.
    pub fn load(directory: &Path, role: Role) -> Result<Identity, Error> {
        let files = watch::Sender::new(Files::read(directory, role, 0)?);
        Ok(Identity { role, directory: directory.to_owned(), files })
    }

    /// Reads the directory again. After an error only new
    /// revocations have been taken up, if their list could be read.
    pub fn reload(&self) -> Result<(), Error> {
        let files = Files::read(&self.directory, self.role, self.generation() + 1);
        let mut files = files.inspect_err(|_| self.add_revocations())?;
        self.files.send_modify(|old| {
            files.trust.succeed(&old.trust);
            *old = files;
        });
        Ok(())
    }

    fn add_revocations(&self) {
        let Ok(listed) = read_revoked(&self.directory.join(REVOKED)) else { return };
        self.files.send_if_modified(|files| {
            let has_news = !listed.is_subset(&files.trust.revoked);
            files.trust.revoked.extend(listed);
            files.generation += u64::from(has_news);
            has_news
        });
    }

    /// Withdraws the rights of these nodes, for good.
    pub fn note_retired(&self, nodes: impl IntoIterator<Item = NodeId>) {
        self.files.send_if_modified(|files| {
            let known = files.trust.retired.len();
            files.trust.retired.extend(nodes);
            files.trust.retired.len() > known
        });
    }

    /// How many reloads there have been.
    pub fn generation(&self) -> u64 {
        self.files.borrow().generation
    }

    /// The role that it proves.
    pub fn role(&self) -> Role {
        self.role
    }

    /// Whether its certificate is limited to a [`Prefix`](crate::Prefix).
    pub fn is_tenant(&self) -> bool {
        self.files.borrow().is_tenant
    }

    /// When its `own` certificate and the first `authority`'s run out, in Unix seconds.
    pub fn expiries(&self) -> [(&'static str, u64); 2] {
        self.files.borrow().expiries
    }

    /// Who presented a `chain` that a handshake has verified, or why they must be turned away.
    pub fn admit(&self, chain: Option<&[CertificateDer<'_>]>) -> Result<Holder, String> {
        self.confirm(Holder::of(chain.unwrap_or_default()).ok_or(NO_ROLE)?)
    }

    /// The same, for a connection that a retired node may have.
    pub fn admit_even_if_retired(
        &self,
        chain: Option<&[CertificateDer<'_>]>,
    ) -> Result<Holder, String> {
        let holder = Holder::of(chain.unwrap_or_default()).ok_or(NO_ROLE)?;
        self.confirm(Holder { may_have_retired: true, ..holder })
    }

    /// Gives `holder` back, unless its rights have been withdrawn.
    pub fn confirm(&self, holder: Holder) -> Result<Holder, String> {
        self.files.borrow().trust.objection(&holder).map_or(Ok(holder), Err)
    }

    /// Completes, with the reason, once `holder` would no longer be admitted.
    pub async fn lapse_of(&self, holder: &Holder) -> String {
        let mut files = self.files.subscribe();
        loop {
            let now = unix_micros() / 1_000_000;
            if let Some(why) = files.borrow_and_update().trust.objection(holder) {
                return why;
            }
            let left = holder.expiries.iter().filter_map(|it| it.checked_sub(now));
            let wait = left.map(|it| Duration::from_secs(it + 1)).fold(CLOCK_CHECK, Duration::min);
            _ = timeout(wait, files.changed()).await;
        }
    }

    /// For the peer port. It demands a certificate from the authority, but takes any: ask
    /// [`admit`](Self::admit) after the handshake.
    pub fn server_config(&self) -> Arc<ServerConfig> {
        self.files.borrow().server.clone()
    }

    /// For the client port: the same, but offering HTTP/2 and HTTP/1.1.
    pub fn http_server_config(&self) -> Arc<ServerConfig> {
        self.files.borrow().http_server.clone()
    }

    /// For dialing a node. Ask for [`SERVER_NAME`] to accept any node, or for
    /// [`Role::server_name`] to accept just one.
    pub fn client_config(&self) -> Arc<ClientConfig> {
        self.files.borrow().client.clone()
    }

    /// For a gRPC channel to any node, for as long as that has its rights. A channel that is to
    /// use a later reload's certificates must be dropped when the [`generation`](Self::generation) changes.
    pub fn credentials(&self) -> Credentials {
        let files = self.files.borrow();
        let verifier = NodeVerifier::new(files.verifier.clone(), self.clone());
        Credentials::verified_by(files.tonic.clone(), Arc::new(verifier))
    }
}

impl Files {
    fn read(directory: &Path, role: Role, generation: u64) -> Result<Files, Error> {
        let path = certificate_path(directory, role);
        let (_, authorities) = read_certificates(&certificate_path(directory, AUTHORITY))?;
        let (certificate_text, chain) = read_certificates(&path)?;
        let (key_text, key) = read_pem::<PrivateKeyDer>(&key_path(directory, role))?;
        let first_expiry =
            |all: &[CertificateDer]| all.iter().map(|it| expiry(it)).min().unwrap_or(0);
        let expiries = [("own", first_expiry(&chain)), (AUTHORITY, first_expiry(&authorities))];
        if role_of(&chain) != Some(role) {
            return Err(Error::WrongRole { path, role });
        }

        let is_tenant = Holder::of(&chain).is_some_and(|it| it.prefix.is_some());

        let mut roots = RootCertStore::empty();
        authorities.iter().try_for_each(|authority| roots.add(authority.clone()))?;
        let roots = Arc::new(roots);
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let of_clients =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        // After a reload with such a certificate, no other node would take this one's links.
        match of_clients.verify_client_cert(&chain[0], &chain[1..], UnixTime::now()) {
            Err(InvalidCertificate(UnknownIssuer | BadSignature)) if generation > 0 => {
                return Err(Error::Unsigned(path));
            }
            Err(source) if generation > 0 => return Err(Error::Unverified { path, source }),
            _ => {}
        }
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(of_clients.clone())
            .with_single_cert(chain.clone(), key.clone_key())?;
        server.send_tls13_tickets = 0;
        let verifier =
            WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        client.resumption = Resumption::disabled();
        let tonic = ClientTlsConfig::new()
            .domain_name(SERVER_NAME)
            .identity(transport::Identity::from_pem(certificate_text, key_text));
        let mut http_server = server.clone();
        http_server.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        let (server, http_server, client) = (server.into(), http_server.into(), client.into());
        let trust = Trust::new(authorities, of_clients, read_revoked(&directory.join(REVOKED))?);
        Ok(Files {
            generation,
            server,
            http_server,
            client,
            tonic,
            verifier,
            expiries,
            is_tenant,
            trust,
        })
    }
}

/// Leaves out the key.
impl fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Identity").field(&self.role).finish()
    }
}
