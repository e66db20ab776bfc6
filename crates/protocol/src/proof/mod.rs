//! What validators sign so that a client or an auditor need trust none of them.

pub(crate) mod anchor;
pub(crate) mod attestation;
pub(crate) mod cut;
pub(crate) mod handover;
pub(crate) mod inclusions;
pub(crate) mod merkle;
pub(crate) mod mountain_range;
pub(crate) mod receipt;
pub(crate) mod sealed_cut;
pub(crate) mod survey;
