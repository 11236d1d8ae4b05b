//! Reaching an S3 bucket. A node's caller chooses the address, so the node trusts nothing there.

mod http;

pub(crate) use http::Intake;

use anyhow::{Context, Result, bail, ensure};
use object_store::{
    ClientOptions, ObjectStore,
    aws::{AmazonS3Builder, AmazonS3ConfigKey as Key, Checksum},
    limit::LimitStore,
    path::Path,
    prefix::PrefixStore,
};
use std::{collections::BTreeMap, env};

pub(crate) type Settings = BTreeMap<String, String>;

/// Any more would only share the same link.
const REQUESTS_AT_ONCE: usize = 32;
/// What the caller's environment lends to the nodes. None may make a node read a file of its own.
pub(crate) const SHARED_SETTINGS: [&str; 11] = [
    "AWS_ACCESS_KEY_ID",
    "AWS_SECRET_ACCESS_KEY",
    "AWS_SESSION_TOKEN",
    "AWS_REGION",
    "AWS_DEFAULT_REGION",
    "AWS_ENDPOINT",
    "AWS_ENDPOINT_URL",
    "AWS_ENDPOINT_URL_S3",
    "AWS_VIRTUAL_HOSTED_STYLE_REQUEST",
    "AWS_SERVER_SIDE_ENCRYPTION",
    "AWS_SSE_KMS_KEY_ID",
];
/// The library reads none of the files that these refer to, and would act as the machine instead.
const PROFILE_SETTINGS: [&str; 4] =
    ["AWS_PROFILE", "AWS_DEFAULT_PROFILE", "AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE"];

/// `address` as it is meant, and as it is with some characters percent-encoded. Versions up to 0.2
/// wrote under the second.
pub(crate) fn spellings(address: &str) -> [String; 2] {
    let (name, prefix) = address.split_once('/').unwrap_or((address, ""));
    let folders = prefix.split('/').filter(|it| !it.is_empty()).collect::<Vec<_>>().join("/");
    [folders, Path::from(prefix).into()]
        .map(|it| format!("{name}/{it}").trim_end_matches('/').into())
}

/// `address` is `BUCKET/PREFIX`. The process's own credentials go only to its own endpoint.
pub(crate) fn open(
    address: &str,
    lent: &Settings,
    intake: Intake,
) -> Result<impl ObjectStore + use<>> {
    // It fails only if it has been done already.
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let (name, prefix) = address.split_once('/').unwrap_or((address, ""));
    // These become part of a host's name.
    let is_plain = |text: &str, marks: &str| {
        text.chars().all(|it| it.is_ascii_alphanumeric() || marks.contains(it))
    };
    ensure!(is_plain(name, "-_."), "that is not the name of a bucket");
    let prefix = Path::parse(prefix).context("that is not a prefix of keys")?;
    let mut regions = ["AWS_REGION", "AWS_DEFAULT_REGION"].iter().filter_map(|it| lent.get(*it));
    ensure!(regions.all(|it| is_plain(it, "-_")), "that is not the name of a region");

    let own = env::vars_os().filter_map(|(a, b)| a.into_string().ok().zip(b.into_string().ok()));
    let own: Settings = own.filter(|(name, _)| name.starts_with("AWS_")).collect();
    let chosen = endpoint(lent).or(endpoint(&own));
    let is_foreign = chosen != endpoint(&own);
    let has_keys = lent.contains_key("AWS_ACCESS_KEY_ID");
    ensure!(
        has_keys || !is_foreign,
        "it was given no keys, and keeps its own for its own endpoint"
    );

    let is_set = |name: &str| own.get(name).is_some_and(|it| !it.is_empty());
    if !has_keys
        && !is_set("AWS_ACCESS_KEY_ID")
        && let Some(name) = PROFILE_SETTINGS.into_iter().find(|it| is_set(it))
    {
        bail!(
            "{name} is set, but profiles are not read. Unset it to use this machine's role, or set \
             the keys, as `aws configure export-credentials --format env` prints them"
        );
    }

    let mut builder = builder(intake);
    for (name, value) in &own {
        match name.to_ascii_lowercase().parse() {
            Ok(Key::AccessKeyId | Key::SecretAccessKey | Key::Token) if has_keys => {}
            Ok(Key::Encryption(_)) if is_foreign => {}
            Ok(key) => builder = builder.with_config(key, value),
            Err(_) => {}
        }
    }
    for (name, value) in lent.iter().filter(|(name, _)| SHARED_SETTINGS.contains(&&name[..])) {
        builder = builder.with_config(name.to_ascii_lowercase().parse()?, value);
    }
    if let Some(chosen) = chosen {
        builder = builder.with_config(Key::S3Endpoint, chosen);
    }
    // Plain HTTP is used only if the endpoint says so.
    let builder = builder.with_allow_http(true);
    Ok(PrefixStore::new(build(builder.with_bucket_name(name))?, prefix))
}

fn builder(intake: Intake) -> AmazonS3Builder {
    AmazonS3Builder::new()
        // `Intake` bounds silence instead, so that a slow link only takes longer.
        .with_client_options(ClientOptions::new().with_timeout_disabled())
        // A bucket with Object Lock refuses a write without one. The signature needs this hash anyway.
        .with_checksum_algorithm(Checksum::SHA256)
        .with_retry(intake.retries())
        .with_http_connector(intake)
}

/// A request waits for its turn before it is signed, since a signature lasts only 15 minutes.
fn build(builder: AmazonS3Builder) -> Result<impl ObjectStore> {
    Ok(LimitStore::new(builder.build()?, REQUESTS_AT_ONCE))
}

fn endpoint(settings: &Settings) -> Option<&str> {
    let mut names = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"].into_iter();
    names.find_map(|name| settings.get(name)).map(|it| it.trim_end_matches('/'))
}
