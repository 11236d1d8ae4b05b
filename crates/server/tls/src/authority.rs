//! Makes certificates.

use crate::{
    Error, Holder, Permission, Prefix, Role, SERVER_NAME,
    files::{
        AUTHORITY, REVOKED, certificate_path, key_path, read, read_certificates, read_pem, sync,
    },
    revocation::copy_list,
};
use quillmark_model::NodeId;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::pki_types::CertificateDer;
use std::{
    fmt::Display,
    fs,
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};
use time::{Duration, OffsetDateTime};

const AUTHORITY_LIFETIME: Duration = Duration::days(3650);
const LIFETIME: Duration = Duration::days(825);
/// Certificates are dated back, so that a machine with a slow clock accepts a new one.
const CLOCK_SKEW: Duration = Duration::days(1);

/// Fills `directory` with an authority and certificates for an admin, a client and `nodes`.
/// Whatever is already there is kept, so calling it again adds nodes to the same cluster.
pub fn generate(directory: &Path, nodes: impl IntoIterator<Item = NodeId>) -> Result<(), Error> {
    let authority = Authority::open(directory)?;
    for role in [Role::Admin, Role::Client].into_iter().chain(nodes.into_iter().map(Role::Node)) {
        if !has_certificate(directory, role)? {
            authority.issue(role)?;
        }
    }
    Ok(())
}

fn exists(path: &Path) -> Result<bool, Error> {
    path.try_exists().map_err(Error::file(path))
}

/// Fails for a file that holds none, as a crash or a full disk may leave it.
fn has_certificate(directory: &Path, name: impl Display) -> Result<bool, Error> {
    let path = certificate_path(directory, name);
    if !exists(&path)? {
        return Ok(false);
    }
    match read_pem::<CertificateDer>(&path) {
        Err(Error::Pem { path, .. }) => Err(Error::Incomplete(path)),
        found => found.map(|_| true),
    }
}

/// The signer of a cluster's certificates.
pub struct Authority {
    directory: PathBuf,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// The authority in `directory`, which is made if there is none. Its key is never replaced.
    pub fn open(directory: &Path) -> Result<Authority, Error> {
        let now = OffsetDateTime::now_utc();
        let mut parameters = parameters(AUTHORITY, Vec::new(), now + AUTHORITY_LIFETIME)?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];

        let key = if has_certificate(directory, AUTHORITY)? {
            read_authoritys_key(directory)?
        } else {
            fs::create_dir_all(directory).map_err(Error::file(directory))?;
            if key_path(directory, AUTHORITY).symlink_metadata().is_ok() {
                return Err(Error::KeyAlone(directory.into()));
            }
            let key = KeyPair::generate()?;
            save(directory, AUTHORITY, &parameters.self_signed(&key)?, &key)?;
            key
        };
        Ok(Authority { directory: directory.to_owned(), issuer: Issuer::new(parameters, key) })
    }

    /// Writes a new key and certificate for `role`, in place of any earlier ones.
    pub fn issue(&self, role: Role) -> Result<(), Error> {
        self.issue_until(role, OffsetDateTime::now_utc() + LIFETIME)
    }

    /// Like [`issue`](Self::issue), but the certificate has already expired. For testing refusals.
    pub fn issue_expired(&self, role: Role) -> Result<(), Error> {
        self.issue_until(role, OffsetDateTime::now_utc() - Duration::HOUR)
    }

    /// The same, for a certificate that expires in so many seconds.
    pub fn issue_brief(&self, role: Role, seconds: i64) -> Result<(), Error> {
        self.issue_until(role, OffsetDateTime::now_utc() + Duration::seconds(seconds))
    }

    /// Makes a certificate for one application or operator, in a folder that holds all that they
    /// need, and returns that folder. It renews one that has been deleted from there.
    pub fn issue_to(
        &self,
        name: &str,
        role: Role,
        permission: Permission,
    ) -> Result<PathBuf, Error> {
        self.issue_in_folder(name, role, role.dns_name(), permission)
    }

    /// The same, for an application that may use only the accounts whose names begin with `prefix`.
    pub fn issue_to_tenant(
        &self,
        name: &str,
        prefix: &Prefix,
        permission: Permission,
    ) -> Result<PathBuf, Error> {
        self.issue_in_folder(name, Role::Client, prefix.dns_name(), permission)
    }

    fn issue_in_folder(
        &self,
        name: &str,
        role: Role,
        name_of_role: String,
        permission: Permission,
    ) -> Result<PathBuf, Error> {
        let (mut names, folder) = (Holder::dns_names(name, permission)?, self.directory.join(name));
        names.push(name_of_role);
        // No node could start with a folder in the list's place.
        if name == REVOKED {
            return Err(Error::ReservedName);
        }
        let authority = read(&certificate_path(&self.directory, AUTHORITY))?;
        let its_authority = certificate_path(&folder, AUTHORITY);
        let holds = |role| exists(&certificate_path(&folder, role));
        if !exists(&folder)? {
            fs::create_dir(&folder).map_err(Error::file(&folder))?;
            write(&its_authority, &authority, 0o644)?;
        } else if holds(Role::Client)?
            || holds(Role::Admin)?
            || !read(&its_authority).is_ok_and(|it| it == authority)
        {
            return Err(Error::Taken(name.into()));
        }
        // Before the certificate, so that no folder which can be used trusts a revoked node.
        copy_list(&self.directory, &folder)?;
        self.sign(&folder, role, names, OffsetDateTime::now_utc() + LIFETIME)?;
        Ok(folder)
    }

    fn issue_until(&self, role: Role, expiry: OffsetDateTime) -> Result<(), Error> {
        self.sign(&self.directory, role, vec![role.dns_name()], expiry)
    }

    fn sign(
        &self,
        folder: &Path,
        role: Role,
        mut names: Vec<String>,
        expiry: OffsetDateTime,
    ) -> Result<(), Error> {
        let mut usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if let Role::Node(_) = role {
            names.push(SERVER_NAME.to_owned());
            usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let name = role.to_string();
        let mut parameters = parameters(&name, names, expiry)?;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = usages;
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        // A file that is merely overwritten would keep its old permissions.
        for earlier in [certificate_path(folder, &name), key_path(folder, &name)] {
            let _ = fs::remove_file(earlier);
        }
        save(folder, &name, &parameters.signed_by(&key, &self.issuer)?, &key)
    }
}

/// While an authority is being replaced, its certificate may be any of several in the file.
fn read_authoritys_key(directory: &Path) -> Result<KeyPair, Error> {
    let key = KeyPair::from_pem(&read(&key_path(directory, AUTHORITY))?)?;
    let (_, certificates) = read_certificates(&certificate_path(directory, AUTHORITY))?;
    let mut anchors = certificates.iter().flat_map(webpki::anchor_from_trusted_cert);
    match anchors.any(|it| it.subject_public_key_info.ends_with(key.public_key_raw())) {
        true => Ok(key),
        false => Err(Error::KeyMismatch(directory.into())),
    }
}

fn parameters(
    subject: &str,
    names: Vec<String>,
    expiry: OffsetDateTime,
) -> Result<CertificateParams, Error> {
    let mut parameters = CertificateParams::new(names)?;
    parameters.distinguished_name.push(DnType::CommonName, format!("Quillmark {subject}"));
    parameters.not_before = OffsetDateTime::now_utc() - CLOCK_SKEW;
    parameters.not_after = expiry;
    Ok(parameters)
}

/// The key goes first, because a certificate's presence is taken to mean that the pair is whole.
fn save(
    directory: &Path,
    name: &str,
    certificate: &rcgen::Certificate,
    key: &KeyPair,
) -> Result<(), Error> {
    write(&key_path(directory, name), &key.serialize_pem(), 0o600)?;
    write(&certificate_path(directory, name), &certificate.pem(), 0o644)
}

/// Fails if the file exists.
fn write(path: &Path, text: &str, mode: u32) -> Result<(), Error> {
    let create = || {
        let mut file = fs::File::options().write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(text.as_bytes())?;
        sync(&file, path)
    };
    create().map_err(Error::file(path))
}
