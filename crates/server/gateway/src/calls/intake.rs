//! Lets a call's request be read only if its caller may make it, and decoded only if that fits.

use crate::{
    access::Access,
    calls::{
        header,
        messages::{Messages, UNCOMPRESSED, prefix},
        turn_down,
    },
    connection::{EXECUTE_PATH, PIPELINE_PATH, caller::Caller},
    requests::{
        ingress::invalid,
        wire::{Field, take_field},
    },
    shared::{Shared, reserved_part::ReservedPart},
};
use axum::{body::Body, extract::Request, response::Response};
use bytes::Bytes;
use futures::stream;
use quillmark_proto::limits::{BATCH_BYTES, Invalid, LISTED_MESSAGES};
use std::{convert::Infallible, iter, sync::Arc};
use tonic::{Code, Status, metadata::MetadataValue};

/// So much is read of a command whose caller may not give it, for the sake of the audit log.
const REFUSED_COMMAND_BYTES: usize = 1 << 10;
/// What every call is counted as covers a request of this size.
const TINY_BYTES: usize = 32;
/// A request is held as it came, decoded, and once more for each attempt.
const COPIES: usize = 3;
/// In the lists of other calls, a byte can decode to a number, and two to a whole message.
const BYTES_PER_BYTE: usize = 8;
const BYTES_PER_MESSAGE: usize = 256;

/// What a call that has been let in has to say.
pub(crate) enum Content {
    /// Messages that have yet to be read.
    Stream(Body),
    /// Its only one.
    Message(Bytes),
}

impl Content {
    /// As it came.
    pub(crate) fn into_body(self) -> Body {
        match self {
            Content::Stream(body) => body,
            Content::Message(message) => {
                let parts = [Bytes::copy_from_slice(&prefix(message.len())), message];
                Body::from_stream(stream::iter(parts.map(Ok::<_, Infallible>)))
            }
        }
    }
}

/// Has `next` answer the call, unless it is refused.
pub(super) async fn check<F: Future<Output = Response>>(
    shared: &Shared,
    call: Request,
    next: impl FnOnce(Request<Content>) -> F,
) -> Response {
    let (head, body) = call.into_parts();
    let caller: &Caller = head.extensions.get().expect("the listener names the caller");
    let claim: &Arc<ReservedPart> = head.extensions.get().expect("every call is counted");
    let path = head.uri.path();
    if header(&head.headers, "grpc-encoding").is_some_and(|it| it != "identity") {
        let mut status = shared.refuse(invalid(UNCOMPRESSED));
        status
            .metadata_mut()
            .insert("grpc-accept-encoding", MetadataValue::from_static("identity"));
        // The requests of a pipeline have no end to wait for.
        return if path == PIPELINE_PATH {
            status.into_http()
        } else {
            turn_down(body, claim, status).await
        };
    }
    let content = if path == PIPELINE_PATH {
        Content::Stream(body)
    } else if path.starts_with("/grpc.reflection.") {
        // It reads a stream of questions, and only as fast as its answers are read.
        if !claim.try_grow(shared.stream_window) {
            return shared.out_of_memory().into_http();
        }
        Content::Stream(body)
    } else {
        let mut messages = Messages::new(body, caller.cancellation_check.clone());
        match only_message(shared, &mut messages, path, caller, claim).await {
            Ok(message) => Content::Message(message),
            Err(status) => return turn_down(messages.into_body(), claim, status).await,
        }
    };
    next(Request::from_parts(head, content)).await
}

async fn only_message(
    shared: &Shared,
    messages: &mut Messages,
    path: &str,
    caller: &Caller,
    claim: &ReservedPart,
) -> Result<Bytes, Status> {
    // Nothing runs of a call whose framing is wrong, and its caller is to know that.
    let unreadable = |status: Status| match status.code() {
        Code::Unimplemented | Code::Internal => shared.refuse(invalid(status.message())),
        _ => status,
    };
    let length = messages.next_length().await.map_err(unreadable)?;
    let length = length.ok_or_else(|| shared.refuse(invalid("the call has no message")))?;
    if let Some(method) = path.strip_prefix("/quillmark.v1.") {
        match Access::of(method).ok_or_else(|| Status::unimplemented(method))? {
            needed if needed <= caller.access() => {}
            Access::Admin if length <= REFUSED_COMMAND_BYTES => {}
            needed => {
                return Err(shared.deny(
                    caller,
                    needed,
                    format_args!("{method}, of {length} bytes"),
                ));
            }
        }
    }
    let is_execute = path == EXECUTE_PATH;
    if length > BATCH_BYTES {
        let why = if is_execute { Invalid::TooLarge } else { Invalid::Message };
        return Err(shared.refuse(invalid(why)));
    }
    let make_room = |bytes| match length <= TINY_BYTES || claim.try_grow(bytes) {
        true => Ok(()),
        false => Err(shared.out_of_memory()),
    };
    make_room(length * COPIES)?;
    let message = messages.read(length).await.map_err(unreadable)?;
    if !is_execute {
        let mut rest = &message[..];
        let fields = iter::from_fn(|| take_field(&mut rest));
        let listed = fields.filter(|(_, field)| matches!(field, Field::Bytes(_))).count();
        if listed > LISTED_MESSAGES {
            return Err(shared.refuse(invalid(Invalid::Messages)));
        }
        make_room(length * BYTES_PER_BYTE + listed * BYTES_PER_MESSAGE)?;
    }
    Ok(message)
}
