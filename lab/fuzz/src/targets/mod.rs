//! What is fuzzed. Each module says what must hold for it.

mod admin_port;
mod archive;
mod checkpoint;
mod chunk;
mod client_port;
mod connector;
mod disk;
mod documents;
mod figures;
mod grpc;
mod orders;
mod peer;
mod pieces;
pub(crate) mod proofs;
mod proposal;
mod sheet;
mod signatures;
mod signer;
mod signposts;
mod texts;

/// One way into the system.
#[derive(Clone, Copy)]
pub struct Target {
    /// What `scripts/campaigns/fuzz` calls it.
    pub name: &'static str,
    /// Sound inputs to start from.
    pub examples: fn() -> Vec<Vec<u8>>,
    /// Takes any bytes, and says whether they got past the first decoder. Panics on a bug.
    pub run: fn(&[u8]) -> bool,
}

/// Every target.
pub const TARGETS: [Target; 20] = [
    Target { name: "peer", examples: peer::examples, run: peer::run },
    Target { name: "proofs", examples: proofs::examples, run: proofs::run },
    Target { name: "signatures", examples: signatures::examples, run: signatures::run },
    Target { name: "orders", examples: orders::examples, run: orders::run },
    Target { name: "grpc", examples: grpc::examples, run: grpc::run },
    Target { name: "client-port", examples: client_port::examples, run: client_port::run },
    Target { name: "admin-port", examples: admin_port::examples, run: admin_port::run },
    Target { name: "documents", examples: documents::examples, run: documents::run },
    Target { name: "disk", examples: disk::examples, run: disk::run },
    Target { name: "chunk", examples: chunk::examples, run: chunk::run },
    Target { name: "signer", examples: signer::examples, run: signer::run },
    Target { name: "archive", examples: archive::examples, run: archive::run },
    Target { name: "checkpoint", examples: checkpoint::examples, run: checkpoint::run },
    Target { name: "connector", examples: connector::examples, run: connector::run },
    Target { name: "proposal", examples: proposal::examples, run: proposal::run },
    Target { name: "figures", examples: figures::examples, run: figures::run },
    Target { name: "sheet", examples: sheet::examples, run: sheet::run },
    Target { name: "signposts", examples: signposts::examples, run: signposts::run },
    Target { name: "pieces", examples: pieces::examples, run: pieces::run },
    Target { name: "texts", examples: texts::examples, run: texts::run },
];
