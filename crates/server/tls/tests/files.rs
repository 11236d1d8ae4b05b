//! The files of a certificate directory, as people save and join them.

use quillmark_tls::{Authority, Error, Identity, Role, generate, revoke};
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
    let issued =
        Authority::open(directory.path()).unwrap().issue_to("revoked", Role::Client, false);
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
