//! The rules of `docs/spec/ledger.md`, tested through the ledger's public interface.

mod books;
mod checkpoints;
mod claims_replay;
mod governance;
mod holds;
mod issuers;
mod model;
mod old_versions;
mod orders;
mod policies;
mod replay;
mod rules;
mod tentative;
