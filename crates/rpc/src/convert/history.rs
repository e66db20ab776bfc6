//! Raw blocks, batches and governance. They travel in the protocol's own encoding, which is what is hashed.

use tidewater_protocol::{Batch, BatchDigest, Governance, codec};

use super::{Malformed, copy, fixed};
use crate::{BlockPage, proto};

impl From<BlockPage> for proto::GetBlocksResponse {
    fn from(page: BlockPage) -> Self {
        let results = page.results.iter().map(Into::into).collect();
        let sealed_cut = page.sealed.map(|it| codec::encode(&it)).unwrap_or_default().into();
        Self { commit: codec::encode(&(page.blocks, page.proof)).into(), results, sealed_cut }
    }
}

impl TryFrom<proto::GetBlocksResponse> for BlockPage {
    type Error = Malformed;

    fn try_from(message: proto::GetBlocksResponse) -> Result<Self, Malformed> {
        let (blocks, proof) = codec::decode(&message.commit).map_err(|_| Malformed("commit"))?;
        let sealed = (!message.sealed_cut.is_empty()).then(|| codec::decode(&message.sealed_cut));
        Ok(Self {
            blocks,
            proof,
            sealed: sealed.transpose().map_err(|_| Malformed("sealed cut"))?,
            results: message
                .results
                .into_iter()
                .map(TryInto::try_into)
                .collect::<Result<_, _>>()?,
        })
    }
}

impl From<&[BatchDigest]> for proto::GetBatchesRequest {
    fn from(digests: &[BatchDigest]) -> Self {
        Self { digests: digests.iter().map(|digest| copy(&digest.0)).collect() }
    }
}

impl TryFrom<proto::GetBatchesRequest> for Vec<BatchDigest> {
    type Error = Malformed;

    fn try_from(message: proto::GetBatchesRequest) -> Result<Self, Malformed> {
        message.digests.iter().map(|digest| fixed(digest, "batch digest")).collect()
    }
}

impl From<Vec<Batch>> for proto::GetBatchesResponse {
    fn from(batches: Vec<Batch>) -> Self {
        Self { batches: batches.iter().map(|batch| codec::encode(batch).into()).collect() }
    }
}

impl TryFrom<proto::GetBatchesResponse> for Vec<Batch> {
    type Error = Malformed;

    fn try_from(message: proto::GetBatchesResponse) -> Result<Self, Malformed> {
        message
            .batches
            .iter()
            .map(|batch| codec::decode(batch).map_err(|_| Malformed("batch")))
            .collect()
    }
}

impl From<&Governance> for proto::GetGovernanceResponse {
    fn from(governance: &Governance) -> Self {
        Self { governance: codec::encode(governance).into(), share: None }
    }
}

impl TryFrom<proto::GetGovernanceResponse> for Governance {
    type Error = Malformed;

    fn try_from(message: proto::GetGovernanceResponse) -> Result<Self, Malformed> {
        let bytes = &message.governance;
        codec::decode(bytes).or_else(|_| Self::decode_early(bytes).ok_or(Malformed("governance")))
    }
}
