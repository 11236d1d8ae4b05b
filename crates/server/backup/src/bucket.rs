//! Reaching an S3 bucket. A node's caller chooses the address, so the node trusts nothing there.

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use object_store::{
    ClientOptions, ObjectStore, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey as Key},
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpService, ReqwestConnector,
    },
    prefix::PrefixStore,
};
use std::{collections::BTreeMap, env, time::Duration};

pub(crate) type Settings = BTreeMap<String, String>;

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
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);

/// What this process takes from a repository.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Intake {
    pub(crate) max_bytes: usize,
    /// Whether an error may quote the page that came with it.
    quotes_pages: bool,
}

impl Intake {
    /// An index grows by about 100 bytes for each block.
    pub(crate) const COMMAND: Intake = Intake { max_bytes: 2 << 30, quotes_pages: true };
    /// It reads only plans, and its errors go to a caller who may not be able to reach that address.
    pub(crate) const NODE: Intake = Intake { max_bytes: 1 << 20, quotes_pages: false };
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

    let mut builder = AmazonS3Builder::new();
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
    let retry = RetryConfig { retry_timeout: RETRY_TIMEOUT, ..RetryConfig::default() };
    // Plain HTTP is used only if the endpoint says so.
    let builder = builder.with_allow_http(true).with_retry(retry).with_http_connector(intake);
    Ok(PrefixStore::new(builder.with_bucket_name(name).build()?, prefix))
}

fn endpoint(settings: &Settings) -> Option<&str> {
    let mut names = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"].into_iter();
    names.find_map(|name| settings.get(name)).map(|it| it.trim_end_matches('/'))
}

impl HttpConnector for Intake {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Bounded(ReqwestConnector::default().connect(options)?, *self)))
    }
}

/// Reads each answer whole, since the library would set aside as much memory as one claims to need.
#[derive(Debug)]
struct Bounded(HttpClient, Intake);

#[tonic::async_trait]
impl HttpService for Bounded {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Bounded(client, Intake { max_bytes, quotes_pages }) = self;
        let (head, body) = client.execute(request).await?.into_parts();
        let (mut chunks, mut body) = (body.bytes_stream(), Vec::new());
        while (head.status.is_success() || *quotes_pages)
            && let Some(chunk) = chunks.try_next().await?
        {
            if body.len() + chunk.len() > *max_bytes {
                return Err(HttpError::new_boxed(HttpErrorKind::Decode, "it is too large".into()));
            }
            body.extend_from_slice(&chunk);
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}
