//! Where a backup goes, who can read it there, and what may lie beside it.

use crate::backup::{S3, export, files, populate, replace};
use crate::backup_faults::{id_in, verify};
use crate::harness::{Cluster, GROUPS, QUILLMARK, run, scratch};
use std::{
    ffi::OsStr,
    fs::{self, File, Permissions},
    os::unix::{
        ffi::OsStrExt,
        fs::{MetadataExt, PermissionsExt, chown, symlink},
    },
};
use tokio::process::Command;

async fn with_one_account() -> Cluster {
    let cluster = Cluster::launch(3, |it| it.groups = 2).await;
    cluster.client.put("alice", "name", "Alice").await.unwrap();
    cluster
}

#[tokio::test]
async fn a_mistyped_url_is_refused_and_makes_no_directory() {
    let (s3, cluster, directory) = (S3::start(None).await, with_one_account().await, scratch());
    let tidied = format!("{}/s3:/ledger/x", directory.path().display());
    for location in ["s3:/ledger/x", "s3:ledger/x", "s3//ledger/x", "S3://ledger/x", &tidied] {
        for command in ["backup", "backup --verify", "restore"] {
            let mut command = s3.command_at(&cluster, command, location);
            run(command.current_dir(&directory)).await.fails_with("looks like a URL");
        }
    }
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

#[tokio::test]
async fn a_prefix_is_used_as_it_was_typed_unless_its_series_began_under_the_encoded_one() {
    let (s3, cluster) = (S3::start(None).await, with_one_account().await);
    let shell = async |line, prefix| {
        run(&mut s3.command_at(&cluster, line, &format!("s3://ledger/{prefix}"))).await
    };
    for prefix in ["ledger~1", "zürich/[a]", "50%"] {
        let output = shell("backup", prefix).await;
        assert!(!format!("{output:?}").contains("by way of this command"), "{output:?}");
        let manifest = format!("<Key>{prefix}/{}/manifest<", id_in(&output.succeeds()));
        assert!(s3.ask("GET", "/ledger").await.contains(&manifest), "{manifest}");
        shell("backup --verify", prefix).await.succeeds();
    }

    shell("backup", "old%7E1").await.succeeds();
    assert!(shell("backup", "old~1").await.succeeds().starts_with("Backup 000002-"));
    assert!(shell("backup --verify", "old~1").await.succeeds().contains("intact: 1 keys"));
    assert!(!s3.ask("GET", "/ledger").await.contains("old~1"));
    s3.ask("PUT", "/ledger/old~1/000001-00000000/plan").await;
    shell("backup --verify", "old~1").await.fails_with("there are backups both at");
}

#[tokio::test]
async fn stray_names_beside_the_backups_block_nothing() {
    let (s3, cluster, directory) = (S3::start(None).await, with_one_account().await, scratch());
    for name in [&b"Icon\r"[..], b"Pr\xfcfung.txt", b"000009-00000000"] {
        File::create(directory.path().join(OsStr::from_bytes(name))).unwrap();
    }
    fs::create_dir(directory.path().join(OsStr::from_bytes(b"2027\r\xfc"))).unwrap();
    symlink(".", directory.path().join("here")).unwrap();
    for key in ["/x", "Icon%0D", "2027%0D/x", "a%09b/x"] {
        s3.ask("PUT", &format!("/ledger/nightly/{key}")).await;
    }
    let locations = [directory.path().to_str().unwrap(), "s3://ledger/nightly"];
    for location in locations {
        for line in ["backup", "backup", "backup --list", "backup --verify"] {
            let said = run(&mut s3.command_at(&cluster, line, location)).await.succeeds();
            assert!(said.contains("00000") && !said.contains("partial"), "{said}");
        }
    }
    let (expected, mut cluster) = (export(&cluster).await, cluster);
    for location in locations {
        cluster = replace(cluster, 3, 2).await;
        run(&mut s3.command_at(&cluster, "restore --no-wait", location)).await.succeeds();
        assert_eq!(export(&cluster).await, expected);
    }
}

#[tokio::test]
async fn a_backup_belongs_to_the_group_of_its_location_and_is_closed_to_other_users() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let path = directory.path();
    populate(&cluster).await;
    // Only root may give it any group.
    _ = chown(path, None, Some(4242));
    let back_up = async || {
        let mut shell = Command::new("sh");
        shell.args(["-c", r#"umask 022; "$0" backup "$1" --timeout 30s --address "$2""#]);
        run(shell.arg(QUILLMARK).arg(path).arg(cluster.address(1))).await.succeeds()
    };
    let earlier = path.join(id_in(&back_up().await));
    // As an earlier version left it.
    fs::set_permissions(&earlier, Permissions::from_mode(0o755)).unwrap();
    back_up().await;
    let (all, group) = (files(path, ""), fs::metadata(path).unwrap().gid());
    assert!(all.len() as u64 > 3 * GROUPS);
    for path in all.iter().flat_map(|file| file.ancestors().take_while(|it| *it != path)) {
        let found = fs::metadata(path).unwrap();
        assert_eq!((found.mode() & 0o007, found.gid()), (0, group), "{path:?}");
    }
}

#[tokio::test]
async fn a_backup_or_restore_whose_result_cannot_be_printed_says_that_it_was_done() {
    let (cluster, directory) = (with_one_account().await, scratch());
    let code = async |cluster: &Cluster, line| {
        let mut command = cluster.command(line);
        command.arg(directory.path()).stdout(File::create("/dev/full").unwrap());
        command.status().await.unwrap().code()
    };
    for line in ["backup", "backup --verify"] {
        assert_eq!(code(&cluster, line).await, Some(6), "{line}");
    }
    verify(directory.path()).await;
    let (expected, cluster) = (export(&cluster).await, replace(cluster, 3, 2).await);
    assert_eq!(code(&cluster, "restore --no-wait").await, Some(6));
    assert_eq!(export(&cluster).await, expected);
}

#[tokio::test]
async fn a_profile_is_refused_by_name_unless_keys_are_given_too() {
    let (s3, cluster) = (S3::start(None).await, with_one_account().await);
    let mut command = s3.command(&cluster, "backup --list");
    run(command.env("AWS_PROFILE", "ledger")).await.succeeds();
    command.env_remove("AWS_ACCESS_KEY_ID").env_remove("AWS_SECRET_ACCESS_KEY");
    run(&mut command).await.fails_with("AWS_PROFILE is set");
}

#[tokio::test]
async fn a_backup_succeeds_though_each_conditional_write_has_its_connection_reset() {
    let (s3, cluster) = (S3::start(None).await, with_one_account().await);
    run(s3.command(&cluster, "backup").env("AWS_ACCESS_KEY_ID", "rude")).await.succeeds();
    let said = run(&mut s3.command(&cluster, "backup --verify")).await.succeeds();
    assert!(said.contains("intact: 1 keys"), "{said}");
}

#[tokio::test]
async fn the_group_may_add_to_a_folder_that_a_node_made_if_the_commands_umask_says_so() {
    let (cluster, directory) = (with_one_account().await, scratch());
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"umask 007; "$0" backup "$1" --timeout 30s --address "$2""#]);
    let said = run(shell.arg(QUILLMARK).arg(directory.path()).arg(cluster.address(1))).await;
    let parts = directory.path().join(id_in(&said.succeeds())).join("parts");
    assert_eq!(fs::metadata(parts).unwrap().mode() & 0o777, 0o770);
}

/// No container engine is at hand, so this reads the image's recipe.
#[test]
fn the_image_has_the_root_certificates_without_which_no_bucket_opens() {
    let recipe = include_str!("../../../../deploy/Containerfile");
    let mut steps = recipe.rsplit("\nFROM ").next().unwrap().lines();
    assert!(steps.any(|it| it.contains("apt-get install") && it.contains(" ca-certificates")));
}
