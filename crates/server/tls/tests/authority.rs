//! Making and revoking certificates, and the audit log.

use num_bigint::BigUint;
use quillmark_tls::{Authority, Identity, Permission, Role, audit, generate, revoke};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use std::{fs, path::Path};
use tempfile::TempDir;

const P384_ORDER: &[u8] = b"ffffffffffffffffffffffffffffffffffffffffffffffff\
                            c7634d81f4372ddf581a0db248b0a77aecec196accc52973";

fn cluster() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    generate(directory.path(), 1..=20).unwrap();
    directory
}

fn certificate(directory: &Path, role: Role) -> CertificateDer<'static> {
    CertificateDer::from_pem_file(directory.join(format!("{role}.crt"))).unwrap()
}

fn revoke_role(directory: &Path, role: Role) {
    revoke(directory, &directory.join(format!("{role}.crt"))).unwrap();
}

fn is_admitted(directory: &Path, certificate: CertificateDer<'_>) -> bool {
    Identity::load(directory, Role::Node(1)).unwrap().admit(Some(&[certificate])).is_ok()
}

/// The same certificate, with `n - s` for the `s` of its signature.
fn with_other_signature(certificate: &[u8]) -> CertificateDer<'static> {
    let fields = |der: &[u8]| {
        yasna::parse_der(der, |it| it.collect_sequence_of(|field| field.read_der())).unwrap()
    };
    let sequence = |fields: Vec<Vec<u8>>| {
        yasna::construct_der(|it| {
            it.write_sequence(|it| fields.iter().for_each(|field| it.next().write_der(field)));
        })
    };
    let mut parts = fields(certificate);
    let mut numbers = fields(&yasna::parse_der(&parts[2], |it| it.read_bitvec_bytes()).unwrap().0);
    let s =
        BigUint::parse_bytes(P384_ORDER, 16).unwrap() - BigUint::from_bytes_be(&numbers[1][2..]);
    numbers[1] = yasna::construct_der(|it| it.write_bigint_bytes(&s.to_bytes_be(), true));
    let signature = sequence(numbers);
    parts[2] = yasna::construct_der(|it| it.write_bitvec_bytes(&signature, 8 * signature.len()));
    sequence(parts).into()
}

#[test]
fn a_revoked_certificate_stays_revoked_under_its_other_signature() {
    let home = cluster();
    let directory = home.path();
    for role in (2..=20).map(Role::Node).chain([Role::Client, Role::Admin]) {
        let altered = with_other_signature(&certificate(directory, role));
        assert!(is_admitted(directory, altered.clone()));
        revoke_role(directory, role);
        assert!(!is_admitted(directory, certificate(directory, role)));
        assert!(!is_admitted(directory, altered));
    }
}

#[test]
fn a_certificate_is_revoked_though_the_list_lacks_its_last_newline() {
    let home = cluster();
    let (directory, list) = (home.path(), home.path().join("revoked"));
    revoke_role(directory, Role::Admin);
    fs::write(&list, fs::read_to_string(&list).unwrap().trim_end()).unwrap();
    revoke_role(directory, Role::Client);
    for role in [Role::Admin, Role::Client] {
        assert!(!is_admitted(directory, certificate(directory, role)));
    }
}

#[test]
fn a_link_to_a_missing_list_is_not_taken_for_no_list() {
    let (home, share) = (cluster(), tempfile::tempdir().unwrap());
    let (directory, list) = (home.path(), share.path().join("revoked"));
    revoke_role(directory, Role::Client);
    fs::rename(directory.join("revoked"), &list).unwrap();
    std::os::unix::fs::symlink(&list, directory.join("revoked")).unwrap();
    revoke_role(directory, Role::Node(2));
    let node = Identity::load(directory, Role::Node(1)).unwrap();

    fs::remove_file(&list).unwrap();
    assert!(node.reload().is_err());
    assert!(node.admit(Some(&[certificate(directory, Role::Client)])).is_err());
    for role in [Role::Node(1), Role::Admin] {
        assert!(Identity::load(directory, role).is_err());
    }
    assert!(revoke(directory, &directory.join("admin.crt")).is_err(), "it began a new list");
}

#[test]
fn the_authoritys_key_is_never_replaced() {
    let (home, vault) = (cluster(), tempfile::tempdir().unwrap());
    let key = vault.path().join("authority.key");
    fs::rename(home.path().join("authority.key"), &key).unwrap();
    let before = fs::read(&key).unwrap();
    assert!(Authority::open(vault.path()).is_err() && generate(vault.path(), [4]).is_err());
    assert_eq!(fs::read(&key).unwrap(), before);
    assert_eq!(fs::read_dir(vault.path()).unwrap().count(), 1);
}

#[test]
fn a_certificate_that_was_cut_short_is_not_taken_for_whole() {
    let home = cluster();
    for name in [Role::Node(2).to_string(), "authority".into()] {
        let path = home.path().join(format!("{name}.crt"));
        let whole = fs::read(&path).unwrap();
        for length in [0, whole.len() / 2] {
            fs::write(&path, &whole[..length]).unwrap();
            let error = generate(home.path(), 1..=3).unwrap_err().to_string();
            assert!(error.contains(&format!("{name}.crt")), "{error}");
        }
        fs::write(&path, whole).unwrap();
    }
    generate(home.path(), 1..=3).unwrap();
}

#[test]
fn refused_commands_neither_fill_the_audit_log_nor_hide_those_of_others() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let subscriber = tracing_subscriber::fmt().with_writer(log.reopen().unwrap()).finish();
    let from = "127.0.0.1:1".parse().unwrap();
    tracing::subscriber::with_default(subscriber, || {
        for _ in 0..10_000 {
            audit::command("reports", from, "flood", false);
        }
        audit::command("billing", from, "attempt", false);
        for _ in 0..1_000 {
            audit::command("ada", from, "order", true);
        }
    });
    let text = fs::read_to_string(log.path()).unwrap();
    let counts = ["flood", "attempt", "order"].map(|command| text.matches(command).count());
    assert!(matches!(counts, [100..=120, 1, 1_000]), "{counts:?}");
}

#[test]
fn a_reload_that_fails_on_another_file_still_takes_up_new_revocations() {
    for name in ["node-1.crt", "node-1.key", "authority.crt"] {
        let home = cluster();
        let directory = home.path();
        revoke_role(directory, Role::Admin);
        let node = Identity::load(directory, Role::Node(1)).unwrap();
        let admits = |role| node.admit(Some(&[certificate(directory, role)])).is_ok();
        fs::remove_file(directory.join(name)).unwrap();
        fs::remove_file(directory.join("revoked")).unwrap();
        revoke_role(directory, Role::Client);
        assert!(node.reload().is_err());
        assert_eq!([Role::Admin, Role::Client, Role::Node(2)].map(admits), [false, false, true]);
        assert_eq!(node.generation(), 1, "channels to a revoked node must be dropped");
    }
}

#[test]
fn an_applications_certificate_is_renewed_once_its_two_files_are_deleted() {
    let home = cluster();
    let authority = Authority::open(home.path()).unwrap();
    let folder = authority.issue_to("billing", Role::Client, Permission::Write).unwrap();
    for role in [Role::Client, Role::Admin] {
        authority.issue_to("billing", role, Permission::Write).unwrap_err();
    }
    fs::write(folder.join("revoked"), "").unwrap();
    let pair = ["client.crt", "client.key"].map(|name| folder.join(name));
    pair.iter().for_each(|path| fs::remove_file(path).unwrap());
    authority.issue_to("billing", Role::Client, Permission::Write).unwrap();
    assert!(pair.iter().all(|path| path.exists()) && folder.join("revoked").exists());
}
