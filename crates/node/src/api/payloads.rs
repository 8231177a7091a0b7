//! What every kind of put demands of its payload, before the upload and after it.

use axum::body::{Body, Bytes};
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::http::StatusCode;
use larkspur_builder::hash_payload;
use larkspur_gateway::{Client, Gateway};
use larkspur_http::http::Problem;
use larkspur_rollup::bundle::{Digest, ENTRY_BYTES, Payload};
use larkspur_rollup::frames::{OP_NODE_FRAME_BYTES_MAX, longest_frame};
use larkspur_rollup::namespace::Namespace;
use serde::Deserialize;

use super::limits::{Limits, OP_NODE_INPUT_BYTES_MAX};

#[derive(Deserialize)]
pub(super) struct PutOptions {
    namespace: Option<String>,
    after: Option<u64>,
}

pub(super) type NamespaceInQuery = Result<Query<PutOptions>, QueryRejection>;

pub(super) fn namespace_in(query: NamespaceInQuery) -> Result<Option<Namespace>, Problem> {
    let Query(PutOptions { namespace, .. }) = query.map_err(Problem::bad_request)?;
    namespace.map(Namespace::try_from).transpose().map_err(Problem::bad_request)
}

/// A payload that has been announced, and that is not known to be too long.
pub(super) struct Upload<'a> {
    limits: &'a Limits,
    bytes_max: usize,
    namespace: Option<Namespace>,
    /// The digest in the client's own commitment.
    claimed: Option<Digest>,
    /// Only a copy in a later slot than this counts for its put.
    pub after: Option<u64>,
    /// The least that it will hold.
    pub declared_bytes: usize,
}

impl<'a> Upload<'a> {
    pub fn expect(
        gateway: &Gateway,
        limits: &'a Limits,
        query: NamespaceInQuery,
        claimed: Option<Digest>,
        body: &Body,
    ) -> Result<Self, Problem> {
        let after = query.as_ref().ok().and_then(|options| options.after);
        let (namespace, declared_bytes) =
            (namespace_in(query)?, limits.uploads.declared_bytes(body)?);
        let upload = Self {
            limits,
            bytes_max: gateway.payload_bytes_max(),
            namespace,
            claimed,
            after,
            declared_bytes,
        };
        upload.check_length(declared_bytes).map(|()| upload)
    }

    /// Makes the payload of the `bytes` that have come.
    pub async fn check(&self, client: &Client, bytes: Bytes) -> Result<Payload, Problem> {
        self.check_length(bytes.len())?;
        let payload = Payload { namespace: self.namespace, ..hash_payload(bytes).await };
        if self.claimed.is_some_and(|digest| digest != payload.digest) {
            return Err(Problem::bad_request("the commitment is not the Keccak-256 of the body"));
        }
        let (frame, frame_bytes_max) = (longest_frame(&payload.bytes), self.limits.frame_bytes_max);
        if frame > Some(frame_bytes_max) {
            let message = format!(
                "op-node drops a frame with over {frame_bytes_max} bytes of data; lower the batcher's \
                 --max-l1-tx-size-bytes"
            );
            // op-batcher logs only the status.
            tracing::warn!(client = client.name, "refused a put: {message}");
            return Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, message));
        }
        Ok(payload)
    }

    fn check_length(&self, bytes: usize) -> Result<(), Problem> {
        let (keccak_max, marked_max) = (self.limits.keccak_bytes_max, self.bytes_max - ENTRY_BYTES);
        let message = if self.claimed.is_some() && bytes > keccak_max {
            // A rollup's batcher would take such a put for done, and its nodes would never derive from it.
            format!(
                "op-node skips inputs of over {OP_NODE_INPUT_BYTES_MAX} bytes under Keccak commitments, so \
                 this gateway takes at most {keccak_max}; use smaller frames, or for frames of up to \
                 {OP_NODE_FRAME_BYTES_MAX} bytes generic commitments"
            )
        } else if self.namespace.is_some() && bytes > marked_max {
            format!("a payload in a namespace has at most {marked_max} bytes on this network")
        } else {
            return Ok(());
        };
        Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, message))
    }
}
