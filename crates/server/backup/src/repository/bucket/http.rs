//! The requests to a bucket: their size, their time, and which are repeated.

use crate::repository::{
    names::{OWNERS, is_id, owner_number},
    pack::PART_BYTES,
};
use futures::TryStreamExt;
use object_store::{
    ClientOptions, RetryConfig,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpService, ReqwestConnector,
    },
};
use std::{
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::{Instant, timeout};

/// For how long an address that has never answered may refuse connections.
const FIRST_CONNECTION: Duration = Duration::from_secs(3);
/// An upload shows no progress, so it is given the time that it would take at this rate.
const SLOWEST_UPLOAD_BYTES_PER_SECOND: u64 = 32 << 10;

/// What this process takes from a repository.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Intake {
    pub(crate) max_bytes: usize,
    /// Whether an error may quote the page that came with it.
    quotes_pages: bool,
    /// A request fails once nothing has come for this long. One that gets on may take any time.
    silence: Duration,
    /// For how long a request that fails is sent again.
    retry_for: Duration,
}

impl Intake {
    /// An index grows by about 100 bytes for each block.
    pub(crate) const COMMAND: Intake = Intake {
        max_bytes: 2 << 30,
        quotes_pages: true,
        silence: Duration::from_secs(20),
        retry_for: Duration::from_secs(600),
    };
    /// It reads only plans and its own parts, and its errors go to a caller who may not be able to reach that address.
    /// If it gives up, that caller takes over.
    pub(crate) const NODE: Intake = Intake {
        max_bytes: PART_BYTES as usize + (1 << 20),
        quotes_pages: false,
        silence: Duration::from_secs(8),
        retry_for: Duration::from_secs(30),
    };

    /// Only time bounds the retries. The library's usual ten would be over in three seconds.
    pub(super) fn retries(self) -> RetryConfig {
        RetryConfig { max_retries: usize::MAX, retry_timeout: self.retry_for, ..<_>::default() }
    }
}

impl HttpConnector for Intake {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(Bounded::new(client, *self)))
    }
}

/// Reads each answer whole, since the library would set aside as much memory as one claims to need.
#[derive(Debug)]
struct Bounded {
    client: HttpClient,
    intake: Intake,
    first_call: OnceLock<Instant>,
    has_answered: AtomicBool,
}

impl Bounded {
    fn new(client: HttpClient, intake: Intake) -> Bounded {
        Bounded { client, intake, first_call: OnceLock::new(), has_answered: false.into() }
    }

    /// An address that has never answered is more likely mistyped than down, so its errors soon become final.
    async fn execute(
        &self,
        request: HttpRequest,
        limit: Duration,
    ) -> Result<HttpResponse, HttpError> {
        let first_call = *self.first_call.get_or_init(Instant::now);
        let answer = within(limit, self.client.execute(request)).await;
        let had_answered = self.has_answered.fetch_or(answer.is_ok(), Relaxed);
        answer.map_err(|error| match error.kind() {
            HttpErrorKind::Connect if !had_answered && first_call.elapsed() > FIRST_CONNECTION => {
                HttpError::new(HttpErrorKind::Unknown, error)
            }
            _ => error,
        })
    }
}

#[tonic::async_trait]
impl HttpService for Bounded {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Intake { max_bytes, quotes_pages, silence, .. } = self.intake;
        let is_listing = request.uri().query().is_some_and(|it| it.contains("list-type=2"));
        let upload = request.body().content_length() as u64 / SLOWEST_UPLOAD_BYTES_PER_SECOND;
        let answer = self.execute(request, silence + Duration::from_secs(upload));
        let (head, body) = answer.await?.into_parts();
        let (mut chunks, mut body) = (body.bytes_stream(), Vec::new());
        let shows_page = head.status.is_success() || quotes_pages;
        while (shows_page || head.status == 400)
            && let Some(chunk) = within(silence, chunks.try_next()).await?
        {
            if body.len() + chunk.len() > max_bytes {
                return Err(HttpError::new_boxed(HttpErrorKind::Decode, "it is too large".into()));
            }
            body.extend_from_slice(&chunk);
        }
        // That is how S3 ends an upload that has stalled. The library repeats no 400.
        if head.status == 400 && String::from_utf8_lossy(&body).contains("<Code>RequestTimeout<") {
            return Err(HttpError::new_boxed(HttpErrorKind::Request, "RequestTimeout".into()));
        }
        // The library would repeat it like any other 5xx.
        if head.status == 501 {
            return Err(HttpError::new_boxed(HttpErrorKind::Unknown, "501 Not Implemented".into()));
        }
        if !shows_page {
            body.clear();
        } else if is_listing {
            body = only_backups(&String::from_utf8_lossy(&body)).into();
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// Fails with the one kind of error after which the library repeats even a conditional write. That is
/// safe here: whoever finds that a file exists reads it, and goes by that.
async fn within<T>(
    limit: Duration,
    step: impl Future<Output = Result<T, HttpError>>,
) -> Result<T, HttpError> {
    let outcome = timeout(limit, step).await;
    let silent = |_| HttpError::new_boxed(HttpErrorKind::Request, "it does not answer".into());
    outcome.map_err(silent)?.map_err(|error| match error.kind() {
        HttpErrorKind::Connect | HttpErrorKind::InvalidRequest => error,
        _ => HttpError::new(HttpErrorKind::Request, error),
    })
}

/// Takes all but the folders of backups and the files of owners out of a listing. The library would refuse the whole of it
/// for one key that it does not take for a path.
fn only_backups(listing: &str) -> String {
    let is_backup = |folder: &str| {
        let path = folder.split_once("/</Prefix>").map_or("", |it| it.0);
        path.rsplit(['/', '>']).next().is_some_and(is_id)
    };
    let is_owner = |file: &str| {
        let mut names = file.split_once("</Key>").map_or("", |it| it.0).rsplit(['/', '>']);
        names.next().and_then(owner_number).is_some() && names.next() == Some(OWNERS)
    };
    retain(&retain(listing, "Contents", is_owner), "CommonPrefixes", is_backup)
}

/// `xml` without those elements of this name that are not wanted.
fn retain(mut xml: &str, name: &str, is_wanted: impl Fn(&str) -> bool) -> String {
    let (opening, closing, mut kept) = (format!("<{name}>"), format!("</{name}>"), String::new());
    while let Some((before, rest)) = xml.split_once(&opening)
        && let Some((inside, after)) = rest.split_once(&closing)
    {
        kept += if is_wanted(inside) { &xml[..xml.len() - after.len()] } else { before };
        xml = after;
    }
    kept + xml
}

#[cfg(test)]
mod tests {
    use super::*;
    use bytes::Bytes;
    use futures::{StreamExt, stream};
    use http_body::Frame;
    use http_body_util::StreamBody;
    use object_store::{
        CredentialProvider, ObjectStore, ObjectStoreExt, PutMode,
        aws::{AmazonS3Builder, AwsCredential},
        client::HttpResponseBody,
    };
    use parking_lot::Mutex;
    use std::sync::Arc;
    use tokio::time::sleep;

    /// A bucket that opens no socket. It treats each request as the next of these words says.
    #[derive(Debug, Clone)]
    struct Script(Arc<Mutex<Vec<&'static str>>>);

    impl HttpConnector for Script {
        fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
            Ok(HttpClient::new(Bounded::new(HttpClient::new(self.clone()), Intake::COMMAND)))
        }
    }

    #[tonic::async_trait]
    impl HttpService for Script {
        async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
            let word = self.0.lock().remove(0);
            let pause = match word {
                "reset" => return Err(HttpError::new_boxed(HttpErrorKind::Interrupted, "".into())),
                "times out" => {
                    let page = Bytes::from("<Error><Code>RequestTimeout</Code></Error>");
                    let mut answer = HttpResponse::new(page.into());
                    *answer.status_mut() = 400.try_into().unwrap();
                    return Ok(answer);
                }
                "refuses" => return Err(HttpError::new_boxed(HttpErrorKind::Connect, "".into())),
                "is throttled" => return Ok(empty(503)),
                "lacks it" => return Ok(empty(501)),
                "is locked" if !request.headers().contains_key("x-amz-checksum-sha256") => {
                    return Ok(empty(400));
                }
                "is locked" | "answers" => Duration::ZERO,
                "silent" => std::future::pending().await,
                "stalls" => Duration::from_secs(3_600),
                "trickles" => Duration::from_secs(15),
                _ => unreachable!(),
            };
            let chunks = stream::iter(0..10).then(move |_| async move {
                sleep(pause).await;
                Ok(Frame::data(Bytes::from("x")))
            });
            let mut answer = HttpResponse::new(HttpResponseBody::new(StreamBody::new(chunks)));
            answer.headers_mut().insert("content-length", 10.into());
            answer.headers_mut().insert("etag", 1.into());
            Ok(answer)
        }
    }

    fn empty(status: u16) -> HttpResponse {
        let mut answer = HttpResponse::new(Bytes::new().into());
        *answer.status_mut() = status.try_into().unwrap();
        answer
    }

    fn scripted() -> (Script, impl ObjectStore) {
        let script = Script(Arc::default());
        let bucket =
            crate::repository::bucket::builder(Intake::COMMAND).with_http_connector(script.clone());
        let bucket = bucket.with_endpoint("https://script.invalid").with_bucket_name("ledger");
        (script, bucket.with_access_key_id("a").with_secret_access_key("b").build().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn an_outage_is_outlasted_but_a_wrong_address_or_a_missing_feature_is_not() {
        for (before, fault, succeeds) in [
            (None, "is throttled", true),
            (Some("answers"), "refuses", true),
            (None, "refuses", false),
            (Some("answers"), "lacks it", false),
        ] {
            let ((script, bucket), name) = (scripted(), "plan".into());
            script.0.lock().extend(before.into_iter().chain([fault; 40]).chain(["answers"]));
            if before.is_some() {
                bucket.put(&name, "plan".into()).await.unwrap();
            }
            assert_eq!(bucket.put(&name, "plan".into()).await.is_ok(), succeeds, "{fault}");
        }
    }

    #[tokio::test]
    async fn every_write_has_the_checksum_that_object_lock_demands() {
        let (script, bucket) = scripted();
        for mode in [PutMode::Create, PutMode::Overwrite] {
            script.0.lock().push("is locked");
            bucket.put_opts(&"plan".into(), "plan".into(), mode.into()).await.unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn requests_that_break_off_or_stall_are_repeated_and_slow_ones_are_waited_for() {
        let (script, bucket) = scripted();
        let (faults, name) =
            (["reset", "times out", "silent", "stalls", "trickles"], "plan".into());

        script.0.lock().extend(faults);
        assert_eq!(bucket.get(&name).await.unwrap().bytes().await.unwrap().len(), 10);
        script.0.lock().extend(faults);
        bucket.put_opts(&name, "plan".into(), PutMode::Create.into()).await.unwrap();
        assert!(script.0.lock().is_empty());
    }

    /// Counts the requests that are signed.
    #[derive(Debug, Default)]
    struct Keys(Mutex<usize>);

    #[tonic::async_trait]
    impl CredentialProvider for Keys {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
            *self.0.lock() += 1;
            Ok(Arc::new(AwsCredential { key_id: "a".into(), secret_key: "b".into(), token: None }))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_is_signed_only_once_it_has_its_turn() {
        let (script, keys) =
            (Script(Arc::new(vec!["silent"; 100].into())), Arc::new(Keys::default()));
        let bucket = AmazonS3Builder::new().with_http_connector(script.clone());
        let bucket = bucket.with_endpoint("https://script.invalid").with_bucket_name("ledger");
        let bucket =
            crate::repository::bucket::build(bucket.with_credentials(keys.clone())).unwrap();
        let name = "part".into();
        let puts = futures::future::join_all((0..100).map(|_| bucket.put(&name, "x".into())));
        assert!(timeout(Duration::from_secs(1), puts).await.is_err());
        assert_eq!((*keys.0.lock(), 100 - script.0.lock().len()), (32, 32));
    }
}
