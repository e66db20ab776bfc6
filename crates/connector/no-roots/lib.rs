//! sqlx adds `sslrootcert` to the list in the crate of this name, and has no setting to leave that out.
//! With this one in its place, the connector trusts only the authorities that it is given.

/// None.
pub const TLS_SERVER_ROOTS: &[rustls_pki_types::TrustAnchor<'static>] = &[];
