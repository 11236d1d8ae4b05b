//! Who is let in, shown by handshakes in memory.

use quillmark_tls::{Authority, Error, Identity, Role, SERVER_NAME, generate, role_of};
use rustls::{
    CertificateError, ClientConnection, Connection, Error::InvalidCertificate, ServerConnection,
    pki_types::ServerName,
};
use std::{fs, os::unix::fs::PermissionsExt};
use tempfile::TempDir;

fn cluster() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    generate(directory.path(), [1, 2]).unwrap();
    directory
}

fn load(directory: &TempDir, role: Role) -> Identity {
    Identity::load(directory.path(), role).unwrap()
}

fn any_node() -> ServerName<'static> {
    SERVER_NAME.try_into().unwrap()
}

fn deliver(from: &mut Connection, to: &mut Connection) -> Result<(), rustls::Error> {
    let mut bytes = Vec::new();
    while from.wants_write() {
        from.write_tls(&mut bytes).unwrap();
    }
    let mut unread = &bytes[..];
    while !unread.is_empty() {
        to.read_tls(&mut unread).unwrap();
        to.process_new_packets()?;
    }
    Ok(())
}

/// The role that the server sees.
fn connect(
    client: &Identity,
    server: &Identity,
    name: ServerName<'static>,
) -> Result<Option<Role>, rustls::Error> {
    let mut client = Connection::from(ClientConnection::new(client.client_config(), name)?);
    let mut server = Connection::from(ServerConnection::new(server.server_config())?);
    while server.is_handshaking() {
        deliver(&mut client, &mut server)?;
        deliver(&mut server, &mut client)?;
    }
    Ok(server.peer_certificates().and_then(role_of))
}

#[test]
fn a_node_sees_the_role_of_whoever_connects() {
    let directory = cluster();
    let node = load(&directory, Role::Node(1));
    for role in [Role::Node(2), Role::Admin, Role::Client] {
        assert_eq!(connect(&load(&directory, role), &node, any_node()), Ok(Some(role)));
    }
}

#[test]
fn nobody_can_serve_under_anothers_name() {
    let directory = cluster();
    let client = load(&directory, Role::Client);
    let node = load(&directory, Role::Node(1));
    assert!(connect(&client, &load(&directory, Role::Admin), any_node()).is_err());
    assert!(connect(&client, &node, Role::Node(2).server_name()).is_err());
    assert!(connect(&client, &node, Role::Node(1).server_name()).is_ok());
}

#[test]
fn a_foreign_or_expired_certificate_is_refused() {
    let (directory, foreign) = (cluster(), cluster());
    let node = load(&directory, Role::Node(1));
    fs::copy(directory.path().join("authority.crt"), foreign.path().join("authority.crt")).unwrap();
    let refusal = connect(&load(&foreign, Role::Client), &node, any_node());
    assert!(matches!(refusal, Err(InvalidCertificate(_))));

    Authority::open(directory.path()).unwrap().issue_expired(Role::Client).unwrap();
    let refusal = connect(&load(&directory, Role::Client), &node, any_node());
    assert!(matches!(refusal, Err(InvalidCertificate(CertificateError::ExpiredContext { .. }))));
}

#[test]
fn a_node_added_later_is_trusted_by_the_first_ones() {
    let directory = cluster();
    let first = load(&directory, Role::Node(1));
    generate(directory.path(), [3]).unwrap();
    let added = load(&directory, Role::Node(3));
    assert_eq!(connect(&added, &first, any_node()), Ok(Some(Role::Node(3))));
}

#[test]
fn keys_are_private_and_a_renamed_certificate_is_noticed() {
    let directory = cluster();
    let path = |name| directory.path().join(name);
    for key in ["authority.key", "node-1.key", "admin.key", "client.key"] {
        assert_eq!(fs::metadata(path(key)).unwrap().permissions().mode() & 0o777, 0o600);
    }
    fs::copy(path("client.crt"), path("admin.crt")).unwrap();
    assert!(matches!(Identity::load(directory.path(), Role::Admin), Err(Error::WrongRole { .. })));
}

#[test]
fn every_authority_in_the_file_is_trusted_and_no_other() {
    let [old, new, other] = [(); 3].map(|()| cluster());
    let file = |directory: &TempDir| directory.path().join("authority.crt");
    let both = [&old, &new].map(|it| fs::read_to_string(file(it)).unwrap()).concat();
    [&old, &new, &other].iter().for_each(|it| fs::write(file(it), &both).unwrap());
    let meet = |client, server| {
        connect(&load(client, Role::Admin), &load(server, Role::Node(1)), any_node())
    };
    for (client, server) in [(&old, &new), (&new, &old), (&new, &new)] {
        assert_eq!(meet(client, server), Ok(Some(Role::Admin)));
    }
    assert!(meet(&other, &new).is_err() && meet(&new, &other).is_err());
}
