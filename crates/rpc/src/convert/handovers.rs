//! Handovers. They travel in the protocol's own encoding, which is what is signed.

use std::sync::Arc;

use tidewater_protocol::{CertifiedHandover, codec};

use super::Malformed;
use crate::proto;

impl From<&[Arc<CertifiedHandover>]> for proto::GetHandoversResponse {
    fn from(handovers: &[Arc<CertifiedHandover>]) -> Self {
        Self { handovers: handovers.iter().map(|it| codec::encode(it).into()).collect() }
    }
}

impl TryFrom<proto::GetHandoversResponse> for Vec<CertifiedHandover> {
    type Error = Malformed;

    fn try_from(message: proto::GetHandoversResponse) -> Result<Self, Malformed> {
        let decode = |bytes: &[u8]| codec::decode(bytes).map_err(|_| Malformed("handover"));
        message.handovers.iter().map(|bytes| decode(bytes)).collect()
    }
}
