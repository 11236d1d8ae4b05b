//! The files of a certificate directory, as people save and join them.

use quillmark_tls::{Authority, Error, Identity, Permission, Role, generate, revoke};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use std::fs;
use tempfile::TempDir;

fn cluster() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    generate(directory.path(), [1]).unwrap();
    directory
}

fn text(directory: &TempDir, name: &str) -> String {
    fs::read_to_string(directory.path().join(name)).unwrap()
}

fn admits(node: &Identity, directory: &TempDir, name: &str) -> bool {
    node.admit(Some(&[CertificateDer::from_pem_file(directory.path().join(name)).unwrap()])).is_ok()
}

#[test]
fn no_authority_is_lost_to_the_way_its_file_was_saved() {
    let (old, new) = (cluster(), cluster());
    let [first, second] = [&old, &new].map(|it| text(it, "authority.crt"));
    let node = Identity::load(old.path(), Role::Node(1)).unwrap();
    for (first, second) in [(&first, &second), (&second, &first)] {
        for saved in [
            format!("\u{feff}{first}\u{feff}{second}"),
            format!("{}{second}", first.trim_end()),
            format!("{first}{}{second}", text(&new, "client.key").trim_end()),
            format!("{first}  {second}"),
            format!("{first}{second}").replace('\n', " \r\n\t"),
        ] {
            fs::write(old.path().join("authority.crt"), &saved).unwrap();
            node.reload().unwrap();
            assert!([&old, &new].iter().all(|it| admits(&node, it, "client.crt")), "{saved}");
        }
    }
}

#[test]
fn a_node_refuses_authorities_that_leave_its_own_out() {
    let (old, new) = (cluster(), cluster());
    let node = Identity::load(old.path(), Role::Node(1)).unwrap();
    fs::write(old.path().join("authority.crt"), text(&new, "authority.crt")).unwrap();
    assert!(node.reload().unwrap_err().to_string().contains("has signed"));
    assert!(admits(&node, &old, "client.crt"));
}

#[test]
fn every_certificate_in_a_file_is_revoked() {
    let directory = cluster();
    let both = directory.path().join("both.crt");
    fs::write(&both, text(&directory, "client.crt") + &text(&directory, "admin.crt")).unwrap();
    fs::write(directory.path().join("revoked"), "\u{feff}").unwrap();
    revoke(directory.path(), &both).unwrap();
    let node = Identity::load(directory.path(), Role::Node(1)).unwrap();
    assert!(!admits(&node, &directory, "client.crt") && !admits(&node, &directory, "admin.crt"));
    let refusal: Error =
        revoke(directory.path(), &directory.path().join("authority.crt")).unwrap_err();
    assert!(refusal.to_string().contains("remove it from"), "{refusal}");
}

#[test]
fn no_application_takes_the_name_of_the_list() {
    let directory = cluster();
    let issued = Authority::open(directory.path()).unwrap().issue_to(
        "revoked",
        Role::Client,
        Permission::Write,
    );
    assert!(issued.is_err());
    Identity::load(directory.path(), Role::Node(1)).unwrap();
}

#[test]
fn an_authority_that_is_commented_out_is_not_trusted() {
    let (own, other) = (cluster(), cluster());
    let [first, second] = [&other, &own].map(|it| text(it, "authority.crt"));
    let after_an_end = format!("{}--", second.trim_end());
    let marked = ["#", "-- ", "-----", &after_an_end].map(|mark| format!("{mark}{first}"));
    for comment in marked.into_iter().chain([format!("# {}\n", first.replace('\n', "\n# "))]) {
        fs::write(own.path().join("authority.crt"), first.clone() + &second).unwrap();
        let node = Identity::load(own.path(), Role::Node(1)).unwrap();
        fs::write(own.path().join("authority.crt"), comment + &second).unwrap();
        node.reload().unwrap();
        assert!(admits(&node, &own, "client.crt") && !admits(&node, &other, "client.crt"));
    }
}

#[test]
fn applications_distrust_a_revoked_node_whether_they_were_issued_before_or_after() {
    let directory = cluster();
    let (home, authority) = (directory.path(), Authority::open(directory.path()).unwrap());
    let earlier = authority.issue_to("earlier", Role::Client, Permission::Write).unwrap();
    revoke(&earlier, &home.join("admin.crt")).unwrap();
    assert_eq!(
        revoke(home, &home.join("node-1.crt")).unwrap().folders,
        std::slice::from_ref(&earlier)
    );
    let later = authority.issue_to("later", Role::Client, Permission::Write).unwrap();
    for (folder, trusts_admin) in [(earlier, false), (later, true)] {
        let application = Identity::load(&folder, Role::Client).unwrap();
        assert!(!admits(&application, &directory, "node-1.crt"), "{folder:?}");
        assert_eq!(admits(&application, &directory, "admin.crt"), trusts_admin, "{folder:?}");
    }
}

#[test]
fn no_application_is_issued_while_the_list_cannot_be_read() {
    let directory = cluster();
    fs::write(directory.path().join("revoked"), "damaged").unwrap();
    let authority = Authority::open(directory.path()).unwrap();
    authority.issue_to("billing", Role::Client, Permission::Write).unwrap_err();
    assert!(!directory.path().join("billing/client.crt").exists());
    fs::write(directory.path().join("revoked"), "").unwrap();
    authority.issue_to("billing", Role::Client, Permission::Write).unwrap();
}

#[test]
fn nothing_is_signed_with_the_key_of_another_authority() {
    let (own, other) = (cluster(), cluster());
    fs::write(own.path().join("authority.key"), text(&other, "authority.key")).unwrap();
    assert!(matches!(generate(own.path(), [2]), Err(Error::KeyMismatch(_))));
    assert!(!own.path().join("node-2.crt").exists());

    let both = text(&own, "authority.crt") + &text(&other, "authority.crt");
    fs::write(own.path().join("authority.crt"), both).unwrap();
    generate(own.path(), [2]).unwrap();
    Identity::load(own.path(), Role::Node(2)).unwrap().reload().unwrap();
}

#[test]
fn a_node_keeps_its_certificate_if_it_is_given_an_expired_one() {
    let directory = cluster();
    let node = Identity::load(directory.path(), Role::Node(1)).unwrap();
    let before = node.expiries();
    Authority::open(directory.path()).unwrap().issue_expired(Role::Node(1)).unwrap();
    revoke(directory.path(), &directory.path().join("client.crt")).unwrap();
    assert!(node.reload().unwrap_err().to_string().contains("expired"));
    assert_eq!(node.expiries(), before);
    assert!(!admits(&node, &directory, "client.crt"), "revocations are taken up all the same");
}
